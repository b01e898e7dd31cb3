//! Asks a peer that this node's manifest allows no link whether it has a later manifest that does.
//!
//! With a new disk, a node may have only the manifest of its enrolment, and every present peer may be a later one. Or its
//! only peer may have been readmitted, or have returned to a replaced key. Such a peer is sent one request, and only pages
//! that the operator has signed are taken from its answer. The request is an ordinary message, so every release answers it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, RecordList, RecordVersion};
use cairn_model::record::{Audience, Record, RecordKey};
use parking_lot::Mutex;
use quinn::Connection;
use rustls_pki_types::CertificateDer;
use tokio::runtime;
use tokio::time::{Instant, timeout};

use super::receiver::read_message;
use super::tls::get_peer_certificate;
use crate::fleet::certificates::extract_node;
use crate::fleet::manifest::list_member_page_keys;
use crate::fleet::pages::Section;
use crate::fleet::{HeldPages, Keyring, authenticate_member};
use crate::handle::NodeHandle;

/// In real time. The pages of 500 nodes take about 40 s at 8,000 bit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// From the end of one request to the next of the same peer, which may dial several times a second.
const REQUEST_INTERVAL_MS: i64 = 20_000;

#[derive(Default)]
pub struct ManifestRequests {
    /// By peer: the earliest time of the next request.
    due_at: Arc<Mutex<HashMap<NodeId, Instant>>>,
}

impl ManifestRequests {
    pub fn is_due(&self, peer: NodeId) -> bool {
        self.due_at.lock().get(&peer).is_none_or(|time| *time <= Instant::now())
    }

    /// Closes `connection` with `reason`, after a request if one is due. The peer's next dial is judged anew.
    pub fn refuse_link(
        &self,
        connection: Connection,
        reason: String,
        is_isolated: bool,
        handle: &NodeHandle,
        workers: &runtime::Handle,
    ) {
        let certificate = get_peer_certificate(&connection).ok();
        let peer = certificate.as_ref().and_then(|certificate| extract_node(certificate).ok());
        let Some((peer, certificate)) = peer.filter(|peer| self.is_due(*peer)).zip(certificate) else {
            return connection.close(0u32.into(), reason.as_bytes());
        };
        let (handle, due_at) = (handle.clone(), self.due_at.clone());
        due_at.lock().insert(peer, Instant::now() + REQUEST_TIMEOUT);
        workers.spawn(async move {
            let request = async {
                let keys = list_member_page_keys(handle.get_snapshot().fleet.nodes.len(), peer);
                let pages = fetch_pages(&connection, &keys, &handle.keyring).await?;
                apply_pages(pages, &certificate, is_isolated, &handle).await
            };
            if let Ok(Err(error)) = timeout(REQUEST_TIMEOUT, request).await {
                tracing::debug!(peer = peer.0, %error, "a refused peer has sent no manifest that allows it a link");
            }
            due_at.lock().insert(peer, Instant::now() + handle.reporter.clock.to_real_duration(REQUEST_INTERVAL_MS));
            connection.close(0u32.into(), reason.as_bytes());
        });
    }
}

/// Returns the peer's versions of the pages of `keys`.
///
/// The peer sends its superseded pages unasked, and does not mark the end of an answer. So the small page of settings is
/// requested twice behind `keys`, and its repeat is the end.
async fn fetch_pages(connection: &Connection, keys: &[RecordKey], keyring: &Keyring) -> Result<Vec<Record>> {
    let end_key = Section::Settings.get_key(Audience::All, 0);
    // Dropping the stream would end it, and the peer would close the connection.
    let mut output = connection.open_uni().await?;
    for keys in [keys, &[end_key], &[end_key]] {
        let entries = keys.iter().map(|key| RecordVersion::new(*key, 0)).collect();
        let request = Message::Request(RecordList { entries, is_last: false }).into_bytes();
        output.write_all(&[&(request.len() as u32).to_be_bytes()[..], &request].concat()).await?;
    }
    let (mut input, mut bulk_buffer, mut pages) = (connection.accept_uni().await?, Vec::new(), Vec::new());
    loop {
        if let Some(Message::Record(bytes)) = Message::parse(read_message(&mut input, &mut bulk_buffer).await?.0)?
            && let page = Record::parse(bytes)?
            && (keys.contains(&page.key) || page.key == end_key)
        {
            ensure!(page.verify(keyring), "page {:?} is not signed by this fleet's operator", page.key);
            if !pages.contains(&page) {
                pages.push(page);
            } else if page.key == end_key {
                pages.retain(|page| page.key != end_key);
                return Ok(pages);
            }
        }
    }
}

/// Applies the `pages` that are newer than this node's, if the result allows `certificate` a link. An older one may never
/// have been in force.
///
/// An unlisted robot may have been revoked, or enrolled in a directory that was lost before it was published. So its pages are
/// applied only if this node `is_isolated`, and has no other source of the manifest.
async fn apply_pages(
    mut pages: Vec<Record>,
    certificate: &CertificateDer<'_>,
    is_isolated: bool,
    handle: &NodeHandle,
) -> Result<()> {
    let held = handle.get_snapshot().operator_pages.clone();
    pages.retain(|page| held.get_manifest_pages().get(page.key).is_none_or(|own| page.is_newer_than(own)));
    let members = HeldPages::from_iter(held.iter_mergeable().chain(&pages).cloned()).merge_manifest()?.members;
    let index = authenticate_member(certificate, |node| members.get(node.index()))?.index();
    let is_unlisted_robot =
        index >= handle.get_snapshot().fleet.nodes.len() && members[index].to_member().role == Role::Robot;
    ensure!(
        is_isolated || !is_unlisted_robot,
        "node index {index} is an unlisted robot, and this node has other peers"
    );
    Ok(handle.publish_operator_records(pages).await?)
}
