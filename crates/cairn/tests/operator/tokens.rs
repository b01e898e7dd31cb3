//! Named tokens on a running node.

use std::fs::File;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::workspace::{NodeProcess, Workspace, allocate_addresses};

const SECRET: &str = "0123456789abcdef-secret";

#[test]
fn tokens_reload_without_a_restart_and_are_named_in_the_log() {
    let workspace = Workspace::new();
    let [[_, api_address]] = allocate_addresses();
    workspace.run_command("fleet init");
    workspace.run_command(&format!("fleet add north --role station --storage-gb 0.1 --api-listen {api_address}"));
    let (node, config_path) = ("fleet/bundles/north", "fleet/bundles/north/node.toml");
    let original = workspace.read_file(config_path).replace("\"text\"", "\"json\"");
    workspace.write_file(config_path, &original);
    workspace.write_file("original.toml", &original);
    let mut command = workspace.build_command(&format!("node {node} --exit-on-stdin-close"));
    let log = File::create(workspace.0.path().join("log")).unwrap();
    let _process = NodeProcess(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap());
    let run_with_token =
        |arguments: &str| workspace.try_command(&format!("{arguments} --url http://{api_address} --token {SECRET}"));
    let wait_until =
        |is_expected: &dyn Fn(&Value) -> bool| workspace.wait_until("original.toml", "status", is_expected);
    wait_until(&|status| status["node"] == "north");
    assert!(run_with_token("status").unwrap_err().contains("401"));

    let add_token = |scope: &str| {
        format!("{original}\n[[api.tokens]]\nname = \"night shift\"\nsecret = \"{SECRET}\"\nscope = \"{scope}\"\n")
    };
    workspace.write_file(config_path, add_token("read"));
    wait_until(&|_| run_with_token("status").is_ok());
    assert!(run_with_token("fleet publish").unwrap_err().contains("403"));
    workspace.write_file(config_path, add_token("admin"));
    wait_until(&|_| run_with_token("fleet publish").is_ok());

    // A syntax error on the line of a secret neither locks clients out nor reveals it.
    workspace.write_file(config_path, add_token("admin").replace(&format!("{SECRET}\""), SECRET));
    wait_until(&|status| status["warnings"].to_string().contains("node.toml is invalid"));
    run_with_token("status").unwrap();
    workspace.write_file(config_path, &original);
    wait_until(&|_| run_with_token("status").is_err());

    let log = workspace.read_file("log");
    assert!(!log.contains(SECRET) && log.contains("keeping the previous API tokens"), "{log}");
    let entries = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let requests: Vec<_> =
        entries.map(|entry| json!([entry["token"], entry["method"], entry["path"], entry["status"]])).collect();
    for (method, status) in [("GET", 403), ("POST", 204)] {
        assert!(requests.contains(&json!(["night shift", method, "/v1/admin/records", status])), "{log}");
    }
}
