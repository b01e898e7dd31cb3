//! Ranges of payloads, and conditional requests.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use cairn_store::Inspector;

use crate::support::*;

#[tokio::test]
async fn ranges_and_conditions_follow_the_standard_and_read_only_their_chunks() {
    const SIZE_BYTES: usize = 9_000_000;
    let directory = tempfile::tempdir().unwrap();
    let node = start_robot(directory.path(), 1 << 30, Command::new(BINARY));
    let payload: Vec<_> = (0..SIZE_BYTES).map(|index| (index % 251) as u8).collect();
    let etag = format!("\"{}\"", blake3::hash(&payload));
    let id = put_payload(&node.build_client(), payload.clone()).await.unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("{}/v1/observations/{id}/payload", node.url);
    let send_get = async |headers: &[(&str, &str)]| {
        let request = client.get(&url).bearer_auth(&node.token);
        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value)).send().await.unwrap()
    };
    for (header, expected) in [
        ("bytes=0-0", 0..1),
        ("bytes=65535-65536", 65_535..65_537),
        ("bytes=100-", 100..SIZE_BYTES),
        ("bytes=-7", SIZE_BYTES - 7..SIZE_BYTES),
        ("bytes=8999990-99999999999", SIZE_BYTES - 10..SIZE_BYTES),
    ] {
        let response = send_get(&[("Range", header), ("If-Range", &etag)]).await;
        assert_eq!(response.status(), 206, "{header}");
        let content_range = format!("bytes {}-{}/{SIZE_BYTES}", expected.start, expected.end - 1);
        assert_eq!(response.headers()["content-range"], content_range);
        assert!(response.bytes().await.unwrap() == payload[expected], "{header}");
    }
    for (headers, expected_status) in [
        (&[("Range", "bytes=9000000-")][..], 416),
        (&[("Range", "bytes=5-1")], 200),
        (&[("Range", "bytes=0-1,5-6")], 200),
        (&[("Range", "pages=1")], 200),
        (&[("Range", "bytes=0-1"), ("If-Range", "\"other\"")], 200),
        (&[("If-None-Match", &etag)], 304),
        (&[("If-Match", "\"other\"")], 412),
    ] {
        assert_eq!(send_get(headers).await.status(), expected_status, "{headers:?}");
    }
    let head = client.head(&url).bearer_auth(&node.token).send().await.unwrap();
    assert_eq!(head.headers()["content-length"], SIZE_BYTES.to_string());
    assert_eq!(head.headers()["accept-ranges"], "bytes");

    let inspector = Inspector::open(&directory.path().join("robot/data")).unwrap();
    let (path, offset) = inspector.locate_byte(inspector.list_payloads().unwrap().last().unwrap(), 70_000);
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", offset).unwrap();
    assert_eq!(send_get(&[("Range", "bytes=0-65535")]).await.status(), 206);
    assert_eq!(send_get(&[("Range", "bytes=65536-65536")]).await.status(), 404);
}
