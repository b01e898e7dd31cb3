//! Each form of an operator's file gives the result of its clean equivalent, or an error that names the cause.

use serde_json::{Value, json};

use crate::workspace::{CONTACT_HEADER, Workspace};

fn create_fleet() -> Workspace {
    let workspace = Workspace::new();
    workspace
        .write_file("nodes.csv", "node,role,storage_bytes,description\nnorth,station,1e9,\nrelay,satellite,1e9,\n");
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from nodes.csv");
    workspace
}

#[test]
fn a_row_that_looks_like_a_comment_enrols_no_node() {
    let workspace = create_fleet();
    workspace.write_file("more.csv", "node,role,storage_bytes\nrover,robot,1e9\n#spare,robot,1e9\n");
    workspace.assert_refused("fleet add --from more.csv", "line 3: node \"#spare\" starts with #");
    workspace.run_command("fleet add rover --role robot --storage-gb 1");
    workspace.run_command("fleet add #spare --role robot --storage-gb 1");
}

#[test]
fn contacts_take_iso_times_and_default_link_parameters() {
    let workspace = create_fleet();
    let publish_plan = |content: &str, options: &str| {
        workspace.write_file("contacts.csv", content);
        let command = format!("plan publish contacts.csv --offline --allow-expired --force {options}");
        workspace.try_command(&command)?;
        let start = workspace.run_command("plan show --output signed.csv");
        Ok::<_, String>(start + &workspace.read_file("signed.csv"))
    };
    let expected =
        publish_plan(&format!("{CONTACT_HEADER}60,600,north,relay,1e6,2e6,full,0,0"), "--start 2040-07-01T00:00:00Z");
    assert!(expected.as_ref().unwrap().contains("--start 2040-07-01T00:01:00Z"));
    let format_plan = |header: &str, period: &str| {
        format!("{header},node_a,node_b,rate_ab_bps,rate_ba_bps\n{period},north,relay,1e6,2e6")
    };
    for (header, period, options) in [
        ("start_s,end_s", "60,600", "--start 2040-07-01"),
        ("start_s,end_s", "2040-07-01T00:01:00Z,2040-07-01T00:10:00Z", ""),
        ("Start Time,End Time", "2040-07-01 02:01:00+02:00,2040-07-01 00:10:00 UTC", ""),
        ("start,end", "2040-07-01 00:01,2040-07-01 00:10", "--utc"),
    ] {
        assert_eq!(publish_plan(&format_plan(header, period), options), expected, "{period}");
    }
    for (header, period, cause) in [
        ("start_s,end_s", "60,600", "needs --start"),
        ("start,end", "2040-07-01 00:01,2040-07-01 00:10", "has no UTC offset"),
        ("start,end", "07/01/2040 00:01,07/01/2040 00:10", "neither seconds nor an ISO 8601 time"),
        ("loss,start_s,end_s", ",2040-07-01T00:01:00Z,2040-07-01T00:10:00Z", "loss \"\" is not a finite number"),
        ("Delay (s),start_s,end_s", "1,60,600", "name it delay_ms"),
    ] {
        let message = publish_plan(&format_plan(header, period), "").unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn areas_take_another_name_property_and_other_formats_are_named() {
    let workspace = create_fleet();
    let geometry = json!({"type": "Polygon", "coordinates": [[[20, 68], [20.1, 68], [20, 68.1], [20, 68]]]});
    let feature = json!({"type": "Feature", "properties": {"HUC_NAME": "valley"}, "geometry": geometry});
    workspace.write_file("areas.geojson", json!({"type": "FeatureCollection", "features": [feature]}).to_string());
    workspace.assert_refused("fleet update --areas areas.geojson", "only [\"HUC_NAME\"]; see --name-property");
    workspace.run_command("fleet update --areas areas.geojson --name-property huc_name");
    let manifest: Value = serde_json::from_str(&workspace.run_command("fleet show --json")).unwrap();
    assert_eq!(manifest["areas"], json!(["valley"]));

    for (name, content, format) in [
        ("areas.shp", &b"\0\0\x27\x0a\xff"[..], "a Shapefile"),
        ("areas.dat", b"SQLite format 3\0\xff", "a GeoPackage"),
        ("areas.kml", b"<?xml version=\"1.0\"?><kml/>", "KML"),
    ] {
        workspace.write_file(name, content);
        for command in ["fleet update --areas", "query --token none --geometry"] {
            workspace.assert_refused(&format!("{command} {name}"), format);
            workspace.assert_refused(
                &format!("{command} {name}"),
                &format!("ogr2ogr -f GeoJSON -t_srs EPSG:4326 converted.geojson '{name}'"),
            );
        }
    }
}

#[test]
fn misspelled_keys_and_columns_are_refused() {
    let workspace = create_fleet();
    let kind = "[kinds.ice]\nweight = 1\nhalf_life_s = 60\n";
    for (content, expected) in [
        (format!("{kind}max_age = 5"), "key \"max_age\" of kind \"ice\" is unknown"),
        (format!("{kind}[kind.snow]"), "key \"kind\" is unknown"),
        (kind.replace("weight = 1", "weight = 1e308"), "weight 1e308 of kind \"ice\" is not a number from 0 to 1e12"),
    ] {
        workspace.write_file("kinds.toml", content);
        workspace.assert_refused("fleet update --kinds kinds.toml", expected);
    }
    for column in ["ip", "IP Address", "host"] {
        workspace
            .write_file("nodes.csv", format!("node,role,storage_bytes,{column}\nsouth,station,1e9,127.0.0.1:7701\n"));
        workspace.assert_refused(
            "fleet add --from nodes.csv",
            &format!("{column:?}, which would be ignored; name it address"),
        );
    }
    workspace.write_file("nodes.xlsx", b"PK\x03\x04\xff");
    workspace.assert_refused("fleet add --from nodes.xlsx", "save it as CSV");
}
