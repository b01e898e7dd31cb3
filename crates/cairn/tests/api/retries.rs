//! The client's retries.

use std::time::{Duration, Instant};

use cairn_client::{Client, ClientOptions, Error, PutResponse, WatchRequest};
use cairn_node::config::Scope;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::fixture::{TestNode, build_parameters};

/// Puts through a relay that loses the first response, and checks that the node stores one observation.
async fn put_with_lost_response(retry_count: u32) -> Result<PutResponse, Error> {
    let (node, listener) = (TestNode::start_robot(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (url, node_address) = (format!("http://{}", listener.local_addr().unwrap()), node.address);
    tokio::spawn(async move {
        let connect_pair =
            async || (listener.accept().await.unwrap().0, TcpStream::connect(node_address).await.unwrap());
        let (mut downstream, mut upstream) = connect_pair().await;
        let (mut response, mut request) = upstream.split();
        tokio::select! {
            _ = tokio::io::copy(&mut downstream, &mut request) => {}
            _ = response.read_u8() => {}
        }
        drop(downstream);
        let (mut downstream, mut upstream) = connect_pair().await;
        tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await
    });
    let options = ClientOptions { retry_count, ..ClientOptions::default() };
    let client = Client::with_options(&url, node.get_token(Scope::Write), options).unwrap();
    let result = client.put_observation(&build_parameters("scan", 0), "text/plain", "x").await;
    assert_eq!(node.build_client(Scope::Read).get_status().await.unwrap().observation_count, 1);
    result
}

#[tokio::test]
async fn retry_after_a_lost_response_is_a_repeat() {
    assert!(!put_with_lost_response(1).await.unwrap().is_new);
}

#[tokio::test]
async fn retries_can_be_turned_off() {
    assert!(matches!(put_with_lost_response(0).await, Err(Error::Transport(_))));
}

/// Returns a socket that refuses connections until it listens, and a client of it.
fn reserve_address(token: &str, options: ClientOptions) -> (TcpSocket, Client) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = Client::with_options(&format!("http://{}", socket.local_addr().unwrap()), token, options).unwrap();
    (socket, client)
}

#[tokio::test]
async fn put_outlasts_a_restart_and_then_waits_for_retry_after() {
    let node = TestNode::start_robot();
    let (socket, client) = reserve_address(node.get_token(Scope::Write), ClientOptions::default());
    let node_address = node.address;
    let relay = tokio::spawn(async move {
        tokio::time::sleep(Duration::from_millis(2000)).await;
        let listener = socket.listen(1).unwrap();
        let mut refused = listener.accept().await.unwrap().0;
        refused.read_u8().await.unwrap();
        let refused_at = Instant::now();
        let response = b"HTTP/1.1 503 \r\nretry-after: 4\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
        refused.write_all(response).await.unwrap();
        let mut downstream = listener.accept().await.unwrap().0;
        let mut upstream = TcpStream::connect(node_address).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await });
        refused_at.elapsed()
    });
    assert!(client.put_observation(&build_parameters("scan", 0), "text/plain", "x").await.unwrap().is_new);
    assert!(relay.await.unwrap() >= Duration::from_secs(4));
}

#[tokio::test]
async fn upload_may_take_longer_than_the_timeout_while_it_progresses() {
    let node = TestNode::start_robot();
    let timeout = Duration::from_secs(4);
    let options = ClientOptions { retry_count: 0, timeout, ..ClientOptions::default() };
    let (socket, client) = reserve_address(node.get_token(Scope::Write), options);
    let listener = socket.listen(1).unwrap();
    let mut upstream = TcpStream::connect(node.address).await.unwrap();
    tokio::spawn(async move {
        let mut downstream = listener.accept().await.unwrap().0;
        for _ in 0..20 {
            tokio::time::sleep(timeout / 16).await;
            tokio::io::copy(&mut (&mut downstream).take(1_000_000), &mut upstream).await.unwrap();
        }
        tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await
    });
    client.put_observation(&build_parameters("scan", 0), "text/plain", vec![0; 20_000_000]).await.unwrap();
}

#[tokio::test]
async fn frozen_node_times_out() {
    let options = ClientOptions { retry_count: 1, timeout: Duration::from_millis(100), ..ClientOptions::default() };
    let (socket, client) = reserve_address("token", options);
    let _listener = socket.listen(2).unwrap();
    assert!(matches!(client.get_status().await, Err(Error::Timeout(_))));
}

#[tokio::test]
async fn a_watch_without_a_cursor_keeps_its_start_through_a_retry() {
    let node = TestNode::start_robot();
    let (socket, client) = reserve_address(node.get_token(Scope::Read), ClientOptions::default());
    let listener = socket.listen(1).unwrap();
    let relay = async {
        let (mut downstream, _) = listener.accept().await.unwrap();
        let mut upstream = TcpStream::connect(node.address).await.unwrap();
        // Forwards until a request has had no response for a second.
        let (mut request, mut response) = ([0; 4096], [0; 4096]);
        let mut is_waiting = false;
        loop {
            tokio::select! {
                length = downstream.read(&mut request) => {
                    upstream.write_all(&request[..length.unwrap()]).await.unwrap();
                    is_waiting = !String::from_utf8_lossy(&request).contains(r#""timeout_s":0.0"#);
                    request.fill(0);
                }
                length = upstream.read(&mut response) => downstream.write_all(&response[..length.unwrap()]).await.unwrap(),
                () = tokio::time::sleep(Duration::from_secs(1)), if is_waiting => break,
            }
        }
        let writer = node.build_client(Scope::Write);
        writer.put_observation(&build_parameters("hole", 0), "text/plain", "x").await.unwrap();
        drop((downstream, upstream));
        let (mut downstream, _) = listener.accept().await.unwrap();
        tokio::io::copy_bidirectional(&mut downstream, &mut TcpStream::connect(node.address).await.unwrap()).await
    };
    let request = WatchRequest { area: Some("valley".into()), timeout_s: Some(10.0), ..WatchRequest::default() };
    tokio::select! {
        result = relay => panic!("the relay has ended with {result:?}"),
        changes = client.watch_area(&request) => assert_eq!(changes.unwrap().features.len(), 1),
    }
}

/// The relay stands for socket buffers that take a whole upload at once, and then drain slowly.
#[tokio::test]
async fn buffered_upload_may_take_longer_than_the_timeout_while_the_node_responds() {
    const SIZE_BYTES: usize = 3_000_000;
    let node = TestNode::start_robot();
    let timeout = Duration::from_secs(4);
    let options = ClientOptions { retry_count: 0, timeout, ..ClientOptions::default() };
    let (socket, client) = reserve_address(node.get_token(Scope::Write), options);
    let (listener, node_address) = (socket.listen(4).unwrap(), node.address);
    tokio::spawn(async move {
        for (buffered_bytes, delay) in
            [(SIZE_BYTES, timeout * 3 / 2)].into_iter().chain(std::iter::repeat((0, Duration::ZERO)))
        {
            let (mut downstream, _) = listener.accept().await.unwrap();
            tokio::spawn(async move {
                let mut buffer = vec![0; buffered_bytes];
                downstream.read_exact(&mut buffer).await?;
                tokio::time::sleep(delay).await;
                let mut upstream = TcpStream::connect(node_address).await?;
                upstream.write_all(&buffer).await?;
                tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await
            });
        }
    });
    client.put_observation(&build_parameters("scan", 0), "text/plain", vec![0; SIZE_BYTES]).await.unwrap();
}

/// The relay stands for a station that reads a payload from a slow object store before it responds.
#[tokio::test]
async fn download_may_start_later_than_the_timeout_while_the_node_responds() {
    let node = TestNode::start_robot();
    let (writer, payload) = (node.build_client(Scope::Write), vec![7; 3_000_000]);
    let id = writer.put_observation(&build_parameters("scan", 0), "text/plain", payload.clone()).await.unwrap().id;
    let header = writer.get_observation(&id).await.unwrap().header;
    let timeout = Duration::from_secs(4);
    let options = ClientOptions { retry_count: 0, timeout, ..ClientOptions::default() };
    let (socket, client) = reserve_address(node.get_token(Scope::Read), options);
    let (listener, node_address) = (socket.listen(4).unwrap(), node.address);
    tokio::spawn(async move {
        for delay in std::iter::once(timeout * 3 / 2).chain(std::iter::repeat(Duration::ZERO)) {
            let (mut downstream, _) = listener.accept().await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                tokio::io::copy_bidirectional(&mut downstream, &mut TcpStream::connect(node_address).await?).await
            });
        }
    });
    assert!(client.get_payload(&header).await.unwrap() == payload);
}

/// Returns how many downloads and other requests a client starts before it gives up on the payload of `header`, which the
/// server never sends. With `answers_probes`, the server responds to every other request.
async fn count_stalled_requests(header: &cairn_client::Header, answers_probes: bool) -> [usize; 2] {
    let options = ClientOptions { retry_count: 0, timeout: Duration::from_secs(2), ..ClientOptions::default() };
    let (socket, client) = reserve_address("token", options);
    let (listener, mut counts, mut streams) = (socket.listen(8).unwrap(), [0; 2], Vec::new());
    let serve_requests = async {
        while counts[0] + counts[1] < 10 {
            let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap());
            }
            let is_probe = !head.starts_with(b"GET");
            counts[usize::from(is_probe)] += 1;
            if is_probe && answers_probes {
                stream.write_all(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n").await.unwrap();
            }
            streams.push(stream);
        }
    };
    tokio::select! {
        () = serve_requests => {}
        result = client.get_payload(header) => assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}"),
    }
    counts
}

#[tokio::test]
async fn stalled_download_ends_at_its_limit_or_with_a_silent_node_and_is_not_repeated() {
    let node = TestNode::start_robot();
    let writer = node.build_client(Scope::Write);
    let id = writer.put_observation(&build_parameters("scan", 0), "text/plain", vec![7; 1 << 20]).await.unwrap().id;
    let header = writer.get_observation(&id).await.unwrap().header;
    let counts = tokio::join!(count_stalled_requests(&header, true), count_stalled_requests(&header, false));
    assert_eq!(counts, ([1, 4], [1, 1]));
}

/// The node's receive window stays closed for longer than the HTTP library's default `tcp_user_timeout`.
#[tokio::test]
async fn upload_to_a_frozen_node_lasts_for_the_whole_timeout() {
    let options = ClientOptions { retry_count: 0, timeout: Duration::from_secs(34), ..ClientOptions::default() };
    let (socket, client) = reserve_address("token", options);
    let _listener = socket.listen(2).unwrap();
    let result = client.put_observation(&build_parameters("scan", 0), "text/plain", vec![0; 250_000]).await;
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
}

#[tokio::test]
async fn last_attempt_starts_at_the_retry_timeout() {
    let retry_timeout = Duration::from_secs(1);
    let (_socket, client) = reserve_address("token", ClientOptions { retry_timeout, ..ClientOptions::default() });
    let started_at = Instant::now();
    assert!(matches!(client.get_status().await, Err(Error::Transport(_))));
    assert!(started_at.elapsed() >= retry_timeout);
}

#[tokio::test]
async fn delayed_write_on_an_open_connection_is_refused_after_a_later_one() {
    let (node, listener) = (TestNode::start_robot(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let delayed_client = Client::new(&url, node.get_token(Scope::Write)).unwrap();
    let read_request = async {
        let (mut stream, mut request) = (listener.accept().await.unwrap().0, Vec::new());
        while !request.ends_with(b"}") {
            request.push(stream.read_u8().await.unwrap());
        }
        String::from_utf8(request).unwrap()
    };
    let request = tokio::select! {
        request = read_request => request,
        result = delayed_client.put_download_budget(Some(1)) => panic!("expected no response, got {result:?}"),
    };
    let fetch_status = async |request: &str| {
        let (mut stream, mut status_line) = (TcpStream::connect(node.address).await.unwrap(), [0; 12]);
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut status_line).await.unwrap();
        String::from_utf8_lossy(&status_line[9..]).into_owned()
    };
    let client = node.build_client(Scope::Write);
    client.put_download_budget(Some(2)).await.unwrap();
    assert_eq!(fetch_status(&request).await, "409");
    assert_eq!(client.get_download_budget().await.unwrap().bytes_per_day, Some(2));

    // The number of a writer whose clock is ahead neither blocks a later write, nor lets a duplicate replace that.
    let request = request.replace("cairn-write-sequence: ", "cairn-write-sequence: 9");
    assert_eq!(fetch_status(&request).await, "200");
    client.put_download_budget(Some(3)).await.unwrap();
    assert_eq!(fetch_status(&request).await, "409");
    assert_eq!(client.get_download_budget().await.unwrap().bytes_per_day, Some(3));
    assert_eq!(fetch_status(&request.replace("sequence: ", "sequence: x")).await, "400");
}
