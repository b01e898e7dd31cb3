//! Runs `cairn node` on a bundle, and talks to it.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use cairn_client::{Client, ClientOptions, PutParameters, Timestamp};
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

    /// Opens a connection, and sends the head of an authorized request with the given further header lines.
    pub fn send_head(&self, request_line: &str, headers: &str) -> TcpStream {
        let mut stream = self.connect();
        write!(stream, "{request_line} HTTP/1.1\r\nAuthorization: Bearer {}\r\n{headers}\r\n", self.token).unwrap();
        stream
    }

    pub fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(self.url.strip_prefix("http://").unwrap()).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream
    }

    /// Returns the highest resident size that the process has had.
    pub fn read_peak_memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
    }

    pub fn count_descriptors(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap().count()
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

pub const RELEASES: [&str; 4] = ["75d6e7e", "051559b", "4119570", "6ddc201"];

/// As [`copy_bundle`], for the first release.
pub fn copy_released_bundle(node: &str, directory: &Path) -> PathBuf {
    copy_bundle(RELEASES[0], node, directory)
}

/// Copies the bundle of `node` into `directory`, and gives its link a free port.
pub fn copy_bundle(release: &str, node: &str, directory: &Path) -> PathBuf {
    let source = get_release_directory(release).join("fleet/bundles").join(node);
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

/// Starts the released robot with a quota of `storage_bytes`, through `command`.
pub fn start_robot(directory: &Path, storage_bytes: i64, command: Command) -> NodeProcess {
    let bundle = copy_released_bundle("robot", directory);
    edit_config(&bundle, |config| config["storage_bytes"] = storage_bytes.into());
    NodeProcess::start_with(&bundle, command)
}

/// Returns the id.
pub async fn put_payload(client: &Client, payload: Vec<u8>) -> Result<String, cairn_client::Error> {
    let parameters = PutParameters::new("terrain_scan", 68.05, -150.0, Timestamp::now());
    Ok(client.put_observation(&parameters, "application/octet-stream", payload).await?.id)
}

/// Returns whether `cairn SUBCOMMAND BUNDLE OPTIONS` succeeded, and all its output.
pub fn run_on_bundle(subcommand: &str, bundle: &Path, options: &[&str]) -> (bool, String) {
    let output = Command::new(BINARY).arg(subcommand).arg(bundle).args(options).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}
