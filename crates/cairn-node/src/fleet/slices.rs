//! Slices of the contact plan, and their pages. Tags are frozen; a later release may only add to them.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Beam, Beams, Contact, ContactPlan, MAX_DELAY_S, MAX_RATE_BPS};
use cairn_model::record::{Audience, Record};
use prost::Message;

use super::pages::{PageSet, Section};

/// About 80 KB. The worst case, a distinct link and the longest varints in every contact, is 550 KB.
const CONTACTS_PER_PAGE: usize = 8192;

/// Consecutive contacts of a slice, by start time.
#[derive(Message)]
struct PlanPage {
    /// The number of pages in this version of the slice. Pages beyond it are left over from a longer plan.
    #[prost(uint32, tag = "1")]
    page_count: u32,
    #[prost(message, repeated, tag = "2")]
    links: Vec<LinkEntry>,
    /// Per contact: milliseconds since the previous start (the epoch for the first), duration in milliseconds,
    /// `node_a`, `node_b`, and an index into `links`.
    #[prost(int64, repeated, tag = "3")]
    rows: Vec<i64>,
    /// Only in the first page of the stations' slice, and absent if the first release signed it.
    #[prost(message, optional, tag = "4")]
    history: Option<PlanHistory>,
    /// Only in the first page of a slice. Nodes up to release 0.4.0 ignore it, and forward the page whole.
    #[prost(message, repeated, tag = "5")]
    beams: Vec<BeamEntry>,
}

/// The satellites that have equal beams.
#[derive(Message)]
struct BeamEntry {
    #[prost(uint64, tag = "1")]
    down_bps: u64,
    #[prost(bool, tag = "2")]
    is_multicast: bool,
    /// Per satellite: its node index, and its [`ContactPlan::get_beam_robot_count`].
    #[prost(uint32, repeated, tag = "3")]
    rows: Vec<u32>,
}

/// How a plan came about.
#[derive(Clone, PartialEq, Message)]
pub struct PlanHistory {
    /// The [`get_plan_id`] of each plan that this one has replaced, oldest first.
    #[prost(fixed64, repeated, tag = "1")]
    pub ancestor_ids: Vec<u64>,
    /// The time from which each published file applies, ascending. A file whose time is still to come is *queued*.
    #[prost(int64, repeated, tag = "2")]
    pub file_starts: Vec<Timestamp>,
}

/// Returns the first page of the whole plan, which stations apply.
pub fn get_first_page(pages: &PageSet) -> Option<&Record> {
    pages.get(Section::Plan.get_key(Audience::Stations, 0))
}

/// Identifies a plan by its first page. Two copies of the operator's directory can give one number to different plans.
pub fn get_plan_id(first_page: &Record) -> u64 {
    u64::from_be_bytes(*blake3::hash(first_page.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn decode_history(first_page: &Record) -> Result<Option<PlanHistory>> {
    Ok(PlanPage::decode(first_page.body())?.history)
}

/// Returns whether the plan of `first_page` is that of `base_page`, or was made from it. A plan of the first release
/// names no ancestors, and counts as made from every older plan.
pub fn descends_from(first_page: &Record, base_page: &Record) -> Result<bool> {
    let history = decode_history(first_page)?;
    let names_base = history.is_none_or(|history| history.ancestor_ids.contains(&get_plan_id(base_page)));
    Ok(first_page == base_page || (first_page.version > base_page.version && names_base))
}

/// Returns whether `pages` has every page of the slice for `audience`, all of one version.
pub fn is_plan_complete(pages: &PageSet, audience: Audience) -> Result<bool> {
    let Some(first_page) = pages.get(Section::Plan.get_key(audience, 0)) else { return Ok(true) };
    let page_count = PlanPage::decode(first_page.body())?.page_count as usize;
    let current = pages.iter_section(Section::Plan, audience).filter(|page| page.version == first_page.version);
    Ok(current.count() == page_count)
}

/// Returns whether `page` has fields of a later release, which signing its contacts again would drop.
pub fn has_unknown_fields(page: &Record) -> bool {
    super::pages::has_unknown_fields::<PlanPage>(page)
}

#[derive(Clone, Copy, Message)]
struct LinkEntry {
    #[prost(uint64, tag = "1")]
    rate_ab_bps: u64,
    #[prost(uint64, tag = "2")]
    rate_ba_bps: u64,
    #[prost(bool, tag = "3")]
    is_half_duplex: bool,
    #[prost(float, tag = "4")]
    delay_ms: f32,
    #[prost(float, tag = "5")]
    loss: f32,
}

/// Returns the audience of the slice that `node` applies.
pub fn get_plan_audience(node: NodeId, role: Role) -> Audience {
    if role == Role::Station { Audience::Stations } else { Audience::Node(node) }
}

/// Returns at least one page body, so that an empty slice also replaces its predecessor.
pub fn encode_slice(slice: &ContactPlan, history: Option<PlanHistory>) -> Vec<Vec<u8>> {
    let page_count = slice.contacts().len().div_ceil(CONTACTS_PER_PAGE).max(1) as u32;
    let mut chunks = slice.contacts().chunks(CONTACTS_PER_PAGE);
    let first_page = PlanPage { page_count, history, beams: encode_beams(slice), ..PlanPage::default() };
    let later_pages = (1..page_count).map(|_| PlanPage { page_count, ..PlanPage::default() });
    [first_page]
        .into_iter()
        .chain(later_pages)
        .map(|page| encode_page(page, chunks.next().unwrap_or_default()))
        .collect()
}

fn encode_beams(slice: &ContactPlan) -> Vec<BeamEntry> {
    let mut rows_by_beam = BTreeMap::<Beam, Vec<u32>>::new();
    for (&satellite, &beam) in slice.beams() {
        rows_by_beam.entry(beam).or_default().extend([satellite.0.into(), slice.get_beam_robot_count(satellite)]);
    }
    let to_entry = |(Beam { down_bps, is_multicast }, rows)| BeamEntry { down_bps, is_multicast, rows };
    rows_by_beam.into_iter().map(to_entry).collect()
}

/// Returns the encoding of `page` with `contacts` added.
fn encode_page(mut page: PlanPage, contacts: &[Contact]) -> Vec<u8> {
    let (mut link_indexes, mut previous_start_at) = (HashMap::new(), 0);
    for contact in contacts {
        let Contact { start_at, end_at, rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss, .. } = *contact;
        let link = LinkEntry { rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss };
        let link_index = *link_indexes.entry(link.encode_to_vec()).or_insert_with(|| {
            page.links.push(link);
            page.links.len() as i64 - 1
        });
        let (node_a, node_b) = (contact.node_a.0.into(), contact.node_b.0.into());
        page.rows.extend([start_at - previous_start_at, end_at - start_at, node_a, node_b, link_index]);
        previous_start_at = start_at;
    }
    page.encode_to_vec()
}

/// Returns a slice, with the beams of its first page. Where the version changes from one page to the next, the later page
/// contributes only the contacts that start after those before it, so a partial update never lists a pass twice.
pub fn decode_slice(pages: &PageSet, audience: Audience) -> Result<ContactPlan> {
    let pages = pages.decode_section::<PlanPage>(Section::Plan, audience)?;
    let page_count = pages.first().map_or(0, |(_, page)| page.page_count as usize);
    let mut contacts: Vec<Contact> = Vec::new();
    for same_version in pages[..page_count.min(pages.len())].chunk_by(|left, right| left.0 == right.0) {
        let covered_until = contacts.last().map(|contact| contact.start_at);
        for (_, page) in same_version {
            contacts.extend(decode_page(page)?.into_iter().filter(|contact| Some(contact.start_at) > covered_until));
        }
    }
    contacts.shrink_to_fit();
    let (beams, robot_counts) = pages.first().map(|(_, page)| decode_beams(page)).transpose()?.unwrap_or_default();
    Ok(ContactPlan::new(contacts).with_counted_beams(beams, robot_counts))
}

/// Returns whether `page` would make [`decode_slice`] fail.
pub(super) fn is_malformed(page: &Record) -> bool {
    !PlanPage::decode(page.body()).is_ok_and(|page| decode_page(&page).is_ok() && decode_beams(&page).is_ok())
}

/// Returns the beams, and the robot count of each.
fn decode_beams(page: &PlanPage) -> Result<(Beams, BTreeMap<NodeId, u32>)> {
    let (mut beams, mut robot_counts) = (Beams::new(), BTreeMap::new());
    for &BeamEntry { down_bps, is_multicast, ref rows } in &page.beams {
        let (rows, remainder) = rows.as_chunks();
        ensure!(remainder.is_empty(), "a plan page ends with an incomplete beam");
        for &[satellite, robot_count] in rows {
            let satellite = NodeId(satellite.try_into()?);
            beams.insert(satellite, Beam { down_bps: down_bps.min(MAX_RATE_BPS), is_multicast });
            robot_counts.insert(satellite, robot_count);
        }
    }
    Ok((beams, robot_counts))
}

fn decode_page(page: &PlanPage) -> Result<Vec<Contact>> {
    let (rows, remainder) = page.rows.as_chunks();
    ensure!(remainder.is_empty(), "a plan page ends with an incomplete contact");
    let mut start_at: Timestamp = 0;
    let decode_row = |&[start_delta_ms, duration_ms, node_a, node_b, link_index]: &[i64; 5]| {
        let link = page.links.get(link_index as usize).with_context(|| format!("link index {link_index} is undefined"));
        let LinkEntry { rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss } = *link?;
        let (node_a, node_b) = (NodeId(node_a.try_into()?), NodeId(node_b.try_into()?));
        start_at = start_at.saturating_add(start_delta_ms);
        let end_at = start_at.saturating_add(duration_ms);
        Ok(Contact { start_at, end_at, node_a, node_b, rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss })
    };
    rows.iter().map(decode_row).map(|contact| contact.map(clamp_values)).collect()
}

/// Limits `contact` to what the operator's commands can sign. A stolen signing key can sign any value, and a node that it stops
/// never receives the key's replacement.
fn clamp_values(contact: Contact) -> Contact {
    let [min_at, max_at] = [jiff::Timestamp::MIN, jiff::Timestamp::MAX].map(jiff::Timestamp::as_millisecond);
    let clamp_float = |value: f32, max: f32| if value.is_nan() { 0.0 } else { value.clamp(0.0, max) };
    let start_at = contact.start_at.clamp(min_at, max_at);
    Contact {
        start_at,
        end_at: contact.end_at.clamp(start_at, max_at),
        rate_ab_bps: contact.rate_ab_bps.min(MAX_RATE_BPS),
        rate_ba_bps: contact.rate_ba_bps.min(MAX_RATE_BPS),
        delay_ms: clamp_float(contact.delay_ms, MAX_DELAY_S as f32 * 1e3),
        loss: clamp_float(contact.loss, 1.0),
        ..contact
    }
}
