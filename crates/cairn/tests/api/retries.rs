//! The client's retries.

use cairn_client::{Client, ClientOptions, Error, PutResponse};
use cairn_node::config::Scope;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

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
