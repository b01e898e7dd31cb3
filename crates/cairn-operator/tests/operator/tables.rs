//! The CSV reader on files as people save them.

use cairn_operator::contacts::{ContactRow, read_contacts, write_contacts};
use cairn_operator::nodes::{NameIndex, read_nodes};
use cairn_operator::table::{self, read_large_table, read_table, write_table};

use crate::assert_error;

fn parse_table(bytes: impl AsRef<[u8]>) -> table::Result<Vec<(String, f64, u64)>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_table(file.path(), ["name", "time_s", "size_bytes", "comment?"], |[name, time, size, _]| {
        Ok((name.text().to_owned(), time.parse_number()?, size.parse_integer()?))
    })
}

fn parse_contacts(text: &str) -> anyhow::Result<Vec<ContactRow>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    read_contacts(file.path(), &NameIndex::new("the test", ["a", "b"]))
}

#[test]
fn variants_give_the_same_rows() {
    let clean = "name,time_s,size_bytes\nå,1234.5,2000000\n";
    let variants = [
        clean,
        "\u{feff}name,time_s,size_bytes\r\nå,1234.5,2000000",
        "name,time_s,size_bytes\rå,1234.5,2000000\r",
        "sep=;\nname;time_s;size_bytes\nå;1.234,5;2.000.000\n",
        "name\ttime_s\tsize_bytes\nå\t1234,5\t2E+06\n",
        "Survey 7,,\n\n Size Bytes ,NAME,other,timeS,\n,,,\n2000000.0, å ,\"x\ny\",1234.5,\n\n,,,\n",
        "\"name\",\"time_s\",\"size_bytes\"\n\"å\",\"1,234.5\",\"2,000,000\"\n",
    ];
    let utf16 = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in variants.map(Vec::from).into_iter().chain([utf16]) {
        assert_eq!(parse_table(bytes).unwrap(), [("å".to_owned(), 1234.5, 2_000_000)]);
    }
}

#[test]
fn ambiguous_and_malformed_rows_are_rejected_with_their_line() {
    let cases: [(&[u8], &str); 7] = [
        (b"a,\"1,234\",5", "line 4: time_s \"1,234\" has either a decimal mark or a thousands separator"),
        (b"a,1,200.000", "line 4: size_bytes \"200.000\" has either"),
        (b"a,1,5,6\n", "line 4: field \"6\" is beyond the header's 3 columns"),
        (b"\r\n\r\na,1,-5\r\n", "line 6: size_bytes \"-5\" is not a non-negative whole number"),
        (b"a,1.2.3,5\n\n", "line 4: time_s \"1.2.3\" is not a finite number"),
        (b"a,1\n", "line 4: size_bytes \"\" is not a finite number"),
        (b"\xe5,1,5\n", "line 4: the text is not UTF-8"),
    ];
    for (row, expected) in cases {
        assert_error(parse_table([b"Title\r\nname,time_s,size_bytes\r\n\r\n", row].concat()), expected);
    }
    assert_error(parse_table("name;time_s;size_bytes\na;3.600;1"), "write 3.6000 or 3600");
    assert_error(parse_table(""), "line 1: the header row lacks name, time_s, size_bytes");
    assert_error(parse_table("name,time_s,size_bytes,Name\n"), "has column name more than once");
    assert_error(parse_table(format!("name,time_s,size_bytes\n\"{}", "a,1,2\n".repeat(500_000))), "unclosed quote");
}

#[test]
fn a_quote_that_would_swallow_rows_is_rejected_with_its_line() {
    let parse_notes = |notes: [&str; 4], newline: &str| {
        let rows = notes[1..].iter().map(|note| format!("a,1,2,{note}{newline}"));
        parse_table(format!("name,time_s,size_bytes,{}{newline}{}", notes[0], String::from_iter(rows)))
    };
    for newline in ["\n", "\r\n"] {
        for (notes, line) in [
            (["note", "", "\"low pass", ""], 3),
            (["note", "\"low pass", "", "\"high pass"], 2),
            (["note", "\"low pass", "\"closed\"", ""], 2),
            (["note", "\"low pass", "", "dish of 12\""], 2),
            (["note", "rain", "\"", "\""], 3),
            (["\"note", "", "", ""], 1),
        ] {
            assert_error(parse_notes(notes, newline), &format!("line {line}: a quote is not closed in this row"));
        }
        let notes = ["\"long\nnote\"", "dish of 12\"", "\"low\" pass", "\"wet,\n\"\"soft\"\", flat\" "];
        assert_eq!(parse_notes(notes, newline).unwrap().len(), 3);
    }
}

#[test]
fn each_line_end_works_in_a_large_table_and_in_line_numbers() {
    for newline in ["\n", "\r\n", "\r"] {
        let text = format!("name,time_s,size_bytes{newline}{}", format!("a,1,2{newline}").repeat(500_000));
        assert_eq!(parse_table(&text).unwrap().len(), 500_000);
        assert_error(parse_table(text + "a,x,2"), "line 500002: time_s");
    }
}

#[test]
fn three_decimals_after_a_digit_group_or_a_unicode_minus_stay_decimals() {
    for (text, expected) in [
        ("1 110.125", 1110.125),
        ("1'110.125", 1110.125),
        ("1\u{a0}110,125", 1110.125),
        ("1.110,125", 1110.125),
        ("1 110 125", 1_110_125.0),
        ("\u{2212}150.375", -150.375),
    ] {
        assert_eq!(parse_table(format!("name,time_s,size_bytes\na,\"{text}\",1")).unwrap()[0].1, expected, "{text}");
    }
    assert_error(parse_table("name,time_s,size_bytes\na,\"\u{2212}150,375\",1"), "has either a decimal mark");
    assert_error(parse_table("name;time_s;size_bytes\na;\u{2212}150.375;1"), "has either a decimal mark");
}

#[test]
fn large_tables_keep_their_order_and_line_numbers_across_blocks() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), (0..200_000).collect::<Vec<u64>>());
    for name in ["rows.csv", "rows.csv.gz"] {
        let path = directory.path().join(name);
        write_table(&path, &["text", "index"], &rows, |row, _, index| {
            row.add_text("two\nlines, \"quoted\"").add_number(index);
        })
        .unwrap();
        let parsed = read_large_table(&path, ["index"], |[index]| Ok((index.parse_integer()?, index.line()))).unwrap();
        assert!(parsed.into_iter().eq(rows.iter().map(|index| (*index, 2 * index + 3))));
    }
}

#[test]
fn data_rows_above_the_header_are_rejected_and_titles_are_not() {
    let table = "name,time_s,size_bytes\nz,1,2\n";
    assert_error(parse_table(format!("Title\n\na,-1.5,2E+06\n{table}")), "line 3: this data row precedes the header");
    assert_error(parse_table("a;1;2\r\ntime_s;name;size_bytes\r\n"), "line 1: this data row precedes the header");
    for title in ["Survey,2027,", "Exported,2027-07-01", "Robot,Time (s),Size", "Plan,week 7,2nd draft", "-,-,-"] {
        assert_eq!(parse_table(format!("{title}\n{table}")).unwrap().len(), 1, "{title}");
    }
}

#[test]
fn times_with_digit_groups_are_not_read_as_decimals() {
    let parse_rows = |separator: &str, rows: &str| {
        parse_contacts(&format!("start_s end_s node_a node_b rate_ab_bps rate_ba_bps\n{rows}").replace(' ', separator))
    };
    for (separator, mark) in [(";", ","), ("\t", "."), (",", ".")] {
        let passes = "1_200 1_590 a b 9000 9000\n2_700 3_090 a b 9000 9000\n".replace('_', mark);
        assert_error(parse_rows(separator, &passes), "line 2: start_s \"1");
        for link in
            ["0 604_800 a b 2000000 2000000", "0 604_800 a b 2_000_000 2_000_000", "0_5 604_800 a b 9000 2_000_000"]
        {
            assert_error(parse_rows(separator, &link.replace('_', mark)), "write 604.8000 or 604800");
        }
        let decimals = "1_200 1_590 a b 9000 9000\n2_700 393_090 a b 9000 9000\n400 790_5 a b 9000 9000\n";
        assert_eq!(parse_rows(separator, &decimals.replace('_', mark)).unwrap()[1].end_s, 393.09);
    }
    assert_error(parse_rows(",", "46450.0139 46450.0184 a b 9000 9000\n"), "last under 1 s");
}

#[test]
fn a_column_in_percent_or_under_a_similar_name_is_rejected() {
    let parse_column = |name: &str| {
        parse_contacts(&format!("start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,{name}\n0,9,a,b,9000,9000,0.3"))
    };
    assert_error(parse_column("Loss (%)"), "column 7 is \"Loss (%)\", but loss is not in percent");
    for (name, expected) in [("halfDuplex", "duplex"), ("latencyMs", "delay_ms"), ("PacketLoss", "loss")] {
        assert_error(parse_column(name), &format!("would be ignored; name it {expected}"));
    }
    assert_eq!(parse_column("Cloud (%)").unwrap()[0].loss, 0.0);

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "node,role,storage_bytes,download_mb_per_day\na,robot,9000000,250\n").unwrap();
    assert_error(read_nodes(file.path()), "name it download_bytes_per_day");
}

#[test]
fn text_with_any_separator_is_written_in_quotes() {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_table(file.path(), &["name"], &["a;=b", "a\tb"], |row, _, text| _ = row.add_text(text)).unwrap();
    assert_eq!(std::fs::read_to_string(file.path()).unwrap(), "name\n\"a;=b\"\n\"a\tb\"\n");
}

#[test]
fn written_contacts_have_no_ambiguous_number() {
    let header = "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss";
    let text = format!("{header}\n1.1250,720.1250,a,b,9000,9000,full,5.1250,0\n");
    let file = tempfile::NamedTempFile::new().unwrap();
    write_contacts(file.path(), &parse_contacts(&text).unwrap(), |node| ["a", "b"][node.index()]).unwrap();
    assert_eq!(std::fs::read_to_string(file.path()).unwrap(), text);
}

#[test]
fn a_title_may_have_a_number_above_a_column_of_text() {
    let parse_names = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_table(file.path(), ["node", "role"], |[name, _]| Ok(name.text().to_owned()))
    };
    assert_eq!(parse_names("Survey,2027\nnode,role\n101,robot\n").unwrap(), ["101"]);
    assert_error(parse_names("100,robot\nnode,role\n101,robot\n"), "line 1: this data row precedes the header");
}

#[test]
fn a_column_of_another_quantity_is_ignored() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "node,role,storage_bytes,Power budget (W)\na,robot,9000000,250\n").unwrap();
    assert_eq!(read_nodes(file.path()).unwrap()[0].download_bytes_per_day, None);
    for name in ["pathLossDb", "Path loss (dB)"] {
        let text = format!("start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,{name}\n0,9,a,b,9000,9000,160");
        assert_eq!(parse_contacts(&text).unwrap()[0].loss, 0.0);
    }
}
