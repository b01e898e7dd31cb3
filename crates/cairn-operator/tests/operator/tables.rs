//! The CSV reader on files as people save them.

use cairn_operator::table::{self, read_large_table, read_table, write_table};

use crate::assert_error;

fn parse_table(bytes: impl AsRef<[u8]>) -> table::Result<Vec<(String, f64, u64)>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_table(file.path(), ["name", "time_s", "size_bytes", "comment?"], |[name, time, size, _]| {
        Ok((name.text().to_owned(), time.parse_number()?, size.parse_integer()?))
    })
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
