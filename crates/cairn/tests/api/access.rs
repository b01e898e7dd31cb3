//! Tokens, scopes and TLS.

use std::io::{Read, Write};
use std::time::{Duration, SystemTime};

use cairn_client::{Client, ClientOptions, Error};
use cairn_model::fleet::Role;
use cairn_node::api::{ApiCertificate, describe_expiry};
use cairn_node::config::{Scope, TlsFiles};
use serde_json::Value;

use crate::fixture::{TestNode, expect_problem};

#[tokio::test]
async fn every_documented_operation_requires_its_scope() {
    let node = TestNode::start_robot();
    let document: Value = node.build_request("GET", "/openapi.json").send().await.unwrap().json().await.unwrap();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() >= 14);
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            let required = match (method.as_str(), path.as_str()) {
                (_, path) if path.starts_with("/v1/admin/") => Scope::Admin,
                ("GET", _) | (_, "/v1/query" | "/v1/watch" | "/stac/search") => Scope::Read,
                _ => Scope::Write,
            };
            let build_request = || node.build_anonymous_request(&method, &path.replace(['{', '}'], ""));
            expect_problem(build_request(), 401).await;
            expect_problem(build_request().bearer_auth(&node.get_token(Scope::Admin)[1..]), 401).await;
            for scope in [Scope::Read, Scope::Write, Scope::Admin] {
                let status = build_request().bearer_auth(node.get_token(scope)).send().await.unwrap().status();
                assert!(status != 401 && (status == 403) == (scope < required), "{method} {path}, {scope:?}: {status}");
            }
        }
    }
}

#[tokio::test]
async fn tls_listener_needs_a_client_that_trusts_it() {
    let directory = tempfile::tempdir().unwrap();
    let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let files = TlsFiles { certificate: directory.path().join("api.crt"), key: directory.path().join("api.key") };
    std::fs::write(&files.certificate, own.cert.pem()).unwrap();
    std::fs::write(&files.key, own.signing_key.serialize_pem()).unwrap();
    let node = TestNode::start_with(Role::Robot, |config| config.api.tls = Some(files));

    let get_status = async |scheme: &str, root_pem: String| {
        let options =
            ClientOptions { retry_count: 0, root_certificates_pem: Some(root_pem.into()), ..Default::default() };
        let url = format!("{scheme}://{}", node.address);
        Client::with_options(&url, node.get_token(Scope::Read), options).unwrap().get_status().await
    };
    assert!(matches!(get_status("http", own.cert.pem()).await, Err(Error::Transport(_))));
    assert!(matches!(get_status("https", other.cert.pem()).await, Err(Error::Transport(_))));
    assert_eq!(get_status("https", own.cert.pem()).await.unwrap().node, "local");
    // Concatenated files, each with a byte order mark.
    let roots_pem = format!("\u{feff}{}\u{feff}{}", other.cert.pem(), own.cert.pem());
    assert_eq!(get_status("https", roots_pem).await.unwrap().node, "local");
}

#[tokio::test]
async fn a_watch_ends_when_its_client_closes_its_tls_connection() {
    let directory = tempfile::tempdir().unwrap();
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files = TlsFiles { certificate: directory.path().join("api.crt"), key: directory.path().join("api.key") };
    std::fs::write(&files.certificate, own.cert.pem()).unwrap();
    std::fs::write(&files.key, own.signing_key.serialize_pem()).unwrap();
    let node = TestNode::start_with(Role::Robot, |config| config.api.tls = Some(files));
    // The first client installs the TLS provider.
    node.build_client(Scope::Read);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(own.cert.der().clone()).unwrap();
    let provider = rustls::crypto::CryptoProvider::get_default().unwrap().clone();
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(roots).with_no_client_auth();
    let session = rustls::ClientConnection::new(config.into(), node.address.ip().into()).unwrap();
    let mut stream = rustls::StreamOwned::new(session, std::net::TcpStream::connect(node.address).unwrap());
    let (body, token) = (r#"{"area": "valley", "timeout_s": 50}"#, node.get_token(Scope::Read));
    let head = format!("POST /v1/watch HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    stream.conn.send_close_notify();
    stream.flush().unwrap();
    stream.sock.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    stream.read_exact(&mut [0; 12]).expect("the watch responds before its timeout");
}

#[test]
fn a_certificate_and_a_key_may_have_a_byte_order_mark() {
    let (directory, own) =
        (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let files = TlsFiles { certificate: directory.path().join("api.crt"), key: directory.path().join("api.key") };
    std::fs::write(&files.certificate, format!("\u{feff}{}", own.cert.pem())).unwrap();
    std::fs::write(&files.key, format!("\u{feff}{}", own.signing_key.serialize_pem())).unwrap();
    assert!(ApiCertificate::load(&files).unwrap().expires_at.is_some());
    let combined_pem = format!("\u{feff}{}\u{feff}{}", own.signing_key.serialize_pem(), own.cert.pem());
    std::fs::write(&files.certificate, combined_pem).unwrap();
    assert!(ApiCertificate::load(&files).unwrap().expires_at.is_some());
}

#[test]
fn a_certificate_warns_three_weeks_before_it_expires() {
    let (directory, key) = (tempfile::tempdir().unwrap(), rcgen::KeyPair::generate().unwrap());
    let files = TlsFiles { certificate: directory.path().join("api.crt"), key: directory.path().join("api.key") };
    std::fs::write(&files.key, key.serialize_pem()).unwrap();
    for (day_count, expects_warning) in [(20, true), (22, false)] {
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        parameters.not_after = (SystemTime::now() + Duration::from_secs(day_count * 86_400)).into();
        std::fs::write(&files.certificate, parameters.self_signed(&key).unwrap().pem()).unwrap();
        let expires_at = ApiCertificate::load(&files).unwrap().expires_at.unwrap();
        assert_eq!(describe_expiry(expires_at).is_some(), expects_warning);
    }
}
