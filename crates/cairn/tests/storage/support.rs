//! Runs `cairn node` on a bundle, and talks to it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use cairn_client::{Client, ClientOptions};
use cairn_node::ReadyMessage;
use cairn_node::config::{Config, Scope};

pub const BINARY: &str = env!("CARGO_BIN_EXE_cairn");

/// Dropping it kills the process.
pub struct NodeProcess {
    child: Child,
    pub url: String,
    pub token: String,
}

impl NodeProcess {
    pub fn start(bundle: &Path) -> Self {
        Self::start_with(bundle, Command::new(BINARY))
    }

    /// `command` runs the binary, and gets the arguments of `cairn node` appended.
    pub fn start_with(bundle: &Path, mut command: Command) -> Self {
        let log_path = bundle.join("node.log");
        let log = fs::File::options().create(true).append(true).open(&log_path).unwrap();
        command.args(["node", "--exit-on-stdin-close"]).arg(bundle);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let Some(line) = BufReader::new(child.stdout.as_mut().unwrap()).lines().next() else {
            panic!("the node ended with {:?}: {}", child.wait(), fs::read_to_string(log_path).unwrap());
        };
        let ready: ReadyMessage = serde_json::from_str(&line.unwrap()).unwrap();
        let config = Config::load(&bundle.join("node.toml")).unwrap();
        Self { child, url: ready.api_url, token: config.api.find_token(Scope::Admin).unwrap().into() }
    }

    /// Returns a client that never retries.
    pub fn build_client(&self) -> Client {
        let options = ClientOptions { retry_count: 0, ..ClientOptions::default() };
        Client::with_options(&self.url, &self.token, options).unwrap()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns the directory that the given release wrote; see `tests/released/generate.py`.
pub fn get_release_directory(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released").join(release)
}

/// Copies the bundle of `node` from release 75d6e7e into `directory`, and gives its link a free port.
pub fn copy_released_bundle(node: &str, directory: &Path) -> PathBuf {
    let source = get_release_directory("75d6e7e").join("fleet/bundles").join(node);
    assert!(Command::new("cp").arg("-r").args([&source, directory]).status().unwrap().success());
    let bundle = directory.join(node);
    edit_config(&bundle, |config| config["link"]["listen"] = "127.0.0.1:0".into());
    bundle
}

pub fn edit_config(bundle: &Path, edit: impl FnOnce(&mut toml::Table)) {
    let path = bundle.join("node.toml");
    let mut config = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(path, config.to_string()).unwrap();
}
