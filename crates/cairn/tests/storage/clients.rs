//! Idle and slow clients take bounded resources, and none that other clients need.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::*;

const PUT: &str = "POST /v1/observations?kind=thaw_hole&lat=68.02&lon=-150&captured_at=2027-01-01T00:00:00Z";

fn read_status(stream: &mut TcpStream) -> String {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

/// Returns once the node has read all that was written to `stream`, of which the kernel buffers megabytes.
fn wait_until_read(stream: &TcpStream) {
    let [local, peer] = [stream.local_addr(), stream.peer_addr()].map(|it| format!(":{:04X}", it.unwrap().port()));
    // An established socket, with empty send and receive queues.
    let is_drained = |row: &&str| row.contains(&local) && row.contains(&peer) && row.contains(" 01 00000000:00000000 ");
    let deadline = Instant::now() + Duration::from_secs(60);
    while std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_drained).count() < 2 {
        assert!(Instant::now() < deadline, "the node has not read the request");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[tokio::test]
async fn idle_connections_leave_descriptors_to_the_store_and_to_other_clients() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" "$@""#, BINARY]);
    let node = start_robot(directory.path(), 1 << 30, command);
    let mut slow_put = node.send_head(PUT, "Content-Length: 1\r\nExpect: 100-continue\r\n");
    slow_put.read_exact(&mut [0; 25]).unwrap();
    let _idle_connections: Vec<_> = (0..300).map(|_| node.connect()).collect();
    put_payload(&node.build_client(), vec![1; 9000]).await.unwrap();
    assert!(node.count_descriptors() < 128, "{} descriptors", node.count_descriptors());
    slow_put.write_all(b"x").unwrap();
    assert_eq!(read_status(&mut slow_put), "201");
}

#[tokio::test]
async fn stalled_downloads_take_bounded_memory() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_robot(directory.path(), 1 << 30, Command::new(BINARY));
    let client = node.build_client();
    let id = put_payload(&client, vec![1; 8 << 20]).await.unwrap();
    let initial_bytes = node.read_peak_memory_bytes();
    let request_line = format!("GET /v1/observations/{id}/payload");
    let mut downloads: Vec<_> = (0..60).map(|_| node.send_head(&request_line, "")).collect();
    downloads.iter_mut().for_each(|stream| assert_eq!(read_status(stream), "200"));
    client.get_payload(&client.get_observation(&id).await.unwrap().header).await.unwrap();
    let growth_bytes = node.read_peak_memory_bytes() - initial_bytes;
    assert!(growth_bytes < 160 << 20, "{growth_bytes} bytes for 480 MiB of responses");
}

#[tokio::test]
async fn unfinished_json_bodies_take_bounded_memory() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_robot(directory.path(), 1 << 30, Command::new(BINARY));
    let initial_bytes = node.read_peak_memory_bytes();
    let send_body = |_| {
        let mut stream = node.send_head("POST /v1/query", "Content-Length: 2000001\r\n");
        // The node may close the connection.
        let _ = stream.write_all(&vec![b' '; 2_000_000]);
        stream
    };
    let requests: Vec<_> = (0..300).map(send_body).collect();
    // The bodies wait in the kernel until the node reads them, and it can read them all only by closing connections.
    let is_open = |stream: &&TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    while requests.iter().filter(is_open).count() > 70 {
        std::thread::sleep(Duration::from_millis(20));
    }
    node.build_client().query_area(&serde_json::from_str(r#"{"area": "valley"}"#).unwrap()).await.unwrap();
    let growth_bytes = node.read_peak_memory_bytes() - initial_bytes;
    assert!(growth_bytes < 320 << 20, "{growth_bytes} bytes for 600 MB of bodies");
}

#[tokio::test]
async fn a_put_takes_the_space_of_a_slow_upload() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_robot(directory.path(), 20_000_000, Command::new(BINARY));
    let mut slow_put = node.send_head(PUT, "Content-Length: 17000000\r\nExpect: 100-continue\r\n");
    slow_put.read_exact(&mut [0; 25]).unwrap();
    // Its average rate is high, but it never finishes.
    slow_put.write_all(&vec![1; 16_000_000]).unwrap();
    wait_until_read(&slow_put);
    let mut trickle = slow_put.try_clone().unwrap();
    std::thread::spawn(move || {
        (0..600).try_for_each(|_| trickle.write_all(b"x").map(|()| std::thread::sleep(Duration::from_millis(100))))
    });
    let client = node.build_client();
    let id = put_payload(&client, (0..3_000_000_u32).map(|index| (index % 251) as u8).collect()).await.unwrap();
    assert_eq!(client.get_payload(&client.get_observation(&id).await.unwrap().header).await.unwrap()[300_000], 55);
    assert_eq!(read_status(&mut slow_put), "429");
}
