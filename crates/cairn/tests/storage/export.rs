//! `cairn export` and `cairn get` succeed only once their files are synced.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::process::Command;

use crate::support::*;

#[tokio::test]
async fn a_failed_sync_of_any_output_fails_the_command() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path().canonicalize().unwrap();
    let robot = start_robot(&directory, 1 << 30, Command::new(BINARY));
    let id = put_payload(&robot.build_client(), vec![1; 900]).await.unwrap();
    let [library_path, link_path] = ["fail_sync.so", "failing-prefix"].map(|name| directory.join(name));
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/fail_sync.c");
    let mut compiler = Command::new("cc");
    assert!(compiler.args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).status().unwrap().success());
    let cases = [
        (vec!["export", "-o", "all.csv"], ".tmp".to_owned()),
        (vec!["export", "--payloads", "payloads"], format!("payloads/{}/", &id[..2])),
        (vec!["export"], "stdout".into()),
        (vec!["get", &id, "-o", "payload"], ".tmp".into()),
        (vec!["get", &id, "-o", "-"], "stdout".into()),
    ];
    for (arguments, failing_prefix) in cases {
        for is_failing in [false, true] {
            let output_directory = tempfile::tempdir_in(&directory).unwrap();
            let _ = fs::remove_file(&link_path);
            if is_failing {
                symlink(output_directory.path().join(&failing_prefix), &link_path).unwrap();
            }
            let mut command = Command::new(BINARY);
            command
                .args(&arguments)
                .args(["--url", &robot.url, "--token", &robot.token])
                .current_dir(&output_directory);
            command.envs([("LD_PRELOAD", &library_path), ("FAILING_PREFIX_LINK", &link_path)]);
            let output =
                command.stdout(File::create(output_directory.path().join("stdout")).unwrap()).output().unwrap();
            assert_eq!(output.status.success(), !is_failing, "{arguments:?}: {output:?}");
        }
    }
}

/// The limit on the size of files kills the command in the middle of its write.
#[tokio::test]
async fn a_killed_get_leaves_no_file_under_the_name_of_its_output() {
    let directory = tempfile::tempdir().unwrap();
    let robot = start_robot(directory.path(), 1 << 30, Command::new(BINARY));
    let id = put_payload(&robot.build_client(), vec![1; 100_000]).await.unwrap();
    let path = directory.path().join("payload");
    let run_get = |limit: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit -c 0; ulimit -f {limit}; exec "$@""#), "sh", BINARY, "get", &id, "-o"]);
        command.arg(&path).args(["--url", &robot.url, "--token", &robot.token]).output().unwrap().status
    };
    assert!(run_get("8").code().is_none() && !path.exists());
    assert!(run_get("unlimited").success());
    assert_eq!(fs::read(&path).unwrap(), [1; 100_000]);
}
