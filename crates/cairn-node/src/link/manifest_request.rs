//! Asks a peer that this node's manifest allows no link whether it has a later manifest that does.
//!
//! With a new disk, a node may have only the manifest of its enrolment, and every present peer may be a later one. Or its
//! only peer may have been readmitted, or have returned to a replaced key. Such a peer is sent one request, and only pages
//! that the operator has signed are taken from its answer. The request is an ordinary message, so every release answers it.
//!
//! A bundle has a page that lists its node from the moment of the enrolment, so an unlisted peer must also show that it is in
//! service: its entry is published, or it holds an incarnations record of a listed station, which only a link can have brought.
//!
//! A peer is asked at most every 20 s. A station is catching up after such a request has failed. A node goes on sending
//! beacons to a revoked satellite, station or planned peer. If one answers, the node dials it only to request its page.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, RecordList, RecordVersion};
use cairn_model::record::{Audience, Record, RecordKey, RecordKind};
use parking_lot::Mutex;
use rustls_pki_types::CertificateDer;
use tokio::time::{Instant, timeout};

use super::connection::Connection;
use super::receiver::read_message;
use super::tls::get_peer_certificate;
use crate::fleet::certificates::extract_node;
use crate::fleet::manifest::{Publication, list_member_page_keys};
use crate::fleet::pages::Section;
use crate::fleet::root::get_root_key;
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
    pub fn refuse_link(&self, connection: Connection, reason: String, handle: &NodeHandle) {
        let certificate = get_peer_certificate(&connection).ok();
        let peer = certificate.as_ref().and_then(|certificate| extract_node(certificate).ok());
        let Some((peer, certificate)) = peer.filter(|peer| self.is_due(*peer)).zip(certificate) else {
            return connection.close(&reason);
        };
        let (handle, due_at) = (handle.clone(), self.due_at.clone());
        due_at.lock().insert(peer, Instant::now() + REQUEST_TIMEOUT);
        tokio::spawn(async move {
            let fleet = handle.get_snapshot().fleet.clone();
            let is_listed = peer.index() < fleet.nodes.len();
            let stations = fleet.nodes.iter().zip(0..).filter(|(member, _)| !is_listed && member.role == Role::Station);
            let station_keys: Vec<_> = stations
                .map(|(_, index)| RecordKey { kind: RecordKind::INCARNATIONS, subject: 0, author: NodeId(index) })
                .collect();
            let page_keys = [vec![get_root_key()], list_member_page_keys(fleet.nodes.len(), peer)].concat();
            let request = async {
                let answer = fetch_answer(&connection, &page_keys, &station_keys, &handle.keyring).await?;
                apply_answer(answer, &certificate, is_listed, &handle).await
            };
            let result = timeout(REQUEST_TIMEOUT, request).await.unwrap_or_else(|error| Err(error.into()));
            if let Err(error) = &result {
                tracing::debug!(peer = peer.0, %error, "a refused peer has sent no manifest that allows it a link");
            }
            if !is_listed {
                let may_be_in_service = result.unwrap_or(true);
                handle.reporter.submit_command(move |driver| driver.record_unlisted_peer(peer, may_be_in_service));
            }
            due_at.lock().insert(peer, Instant::now() + handle.reporter.clock.to_real_duration(REQUEST_INTERVAL_MS));
            connection.close(&reason);
        });
    }
}

struct Answer {
    pages: Vec<Record>,
    /// Whether the peer holds a record that a listed station has signed.
    has_station_record: bool,
}

/// Requests the peer's versions of the pages of `page_keys`, and of the stations' records of `station_keys`.
///
/// The peer sends its superseded pages unasked, and does not mark the end of an answer. So the small page of settings is
/// requested twice behind the others, and its repeat is the end.
async fn fetch_answer(
    connection: &Connection,
    page_keys: &[RecordKey],
    station_keys: &[RecordKey],
    keyring: &Keyring,
) -> Result<Answer> {
    let end_key = Section::Settings.get_key(Audience::All, 0);
    let mut frames = Vec::new();
    for keys in [page_keys, station_keys, &[end_key], &[end_key]].into_iter().filter(|keys| !keys.is_empty()) {
        let entries = keys.iter().map(|key| RecordVersion::new(*key, 0)).collect();
        let request = Message::Request(RecordList { entries, is_last: false }).into_bytes();
        frames.extend([&(request.len() as u32).to_be_bytes()[..], &request].concat());
    }
    connection.send_request(&frames)?;
    let mut bulk_buffer = Vec::new();
    let mut answer = Answer { pages: Vec::new(), has_station_record: false };
    loop {
        let Some(Message::Record(bytes)) = Message::parse(read_message(connection, &mut bulk_buffer).await?.0)? else {
            continue;
        };
        let record = Record::parse(bytes)?;
        if station_keys.contains(&record.key) {
            answer.has_station_record |= record.verify(keyring);
        } else if record.key == get_root_key() && !record.verify(keyring) {
            // The two nodes know different signing keys. Admission needs only the root key, and the link brings the rest.
        } else if page_keys.contains(&record.key) || record.key == end_key {
            ensure!(record.verify(keyring), "page {:?} is not signed by this fleet's operator", record.key);
            if !answer.pages.contains(&record) {
                answer.pages.push(record);
            } else if record.key == end_key {
                answer.pages.retain(|page| page.key != end_key);
                return Ok(answer);
            }
        }
    }
}

/// Applies the pages of `answer` if the result allows `certificate` a link, and returns whether it has. An error leaves that open.
///
/// A peer that `is_listed` needs no evidence that it is in service, so only its newer pages count: an older one may never have
/// been in force.
async fn apply_answer(
    Answer { mut pages, has_station_record }: Answer,
    certificate: &CertificateDer<'_>,
    is_listed: bool,
    handle: &NodeHandle,
) -> Result<bool> {
    let held = handle.get_snapshot().operator_pages.clone();
    if is_listed {
        pages.retain(|page| held.get_manifest_pages().get(page.key).is_none_or(|own| page.is_newer_than(own)));
    }
    let members = HeldPages::from_iter(held.iter_mergeable().chain(&pages).cloned()).merge_manifest()?.members;
    let is_admitted = authenticate_member(certificate, |node| members.get(node.index())).is_ok_and(|node| {
        let is_published =
            matches!(members[node.index()].publication(), Publication::Published | Publication::Unverified);
        is_listed || has_station_record || is_published
    });
    if is_admitted {
        handle.publish_operator_records(pages.clone()).await?;
        // The state machine drops the versions that are lower than its own, which an old backup may have signed.
        handle.reporter.submit_command(move |driver| driver.merge_pages(pages));
    }
    Ok(is_admitted)
}
