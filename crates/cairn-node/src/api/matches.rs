//! Reads, ranks and pins the observations that match a query or a watch. It never waits for the state machine.

use std::mem;
use std::sync::{Arc, mpsc};

use axum::http::StatusCode;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Fleet;
use cairn_model::known_coverage::{KindAmounts, KnownCoverage, UploadGap};
use cairn_model::observation::ObservationId;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Candidates, Correction, Members, Query, Ranking};
use cairn_model::value::KindSet;
use cairn_store::{AreaScan, HeaderKey, Holding, ItemSink, ScanFilter, ScannedItem, Store, StoredCorrection};

use super::coverage::complete_known;
use super::problem::{ApiError, ApiResult};
use super::query_threads::{drop_on_helper, run_in_parallel, run_pipeline};
use crate::NodeHandle;

/// These two bound the memory of one query on a station.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
pub const MAX_FEATURE_COUNT: usize = 200_000;
/// Items pass from the thread that matches them to the one that makes them candidates in batches.
const BATCH_ITEM_COUNT: usize = 256;
const MAX_QUEUED_BATCH_COUNT: usize = 4;

pub struct Matches {
    pub ranking: Ranking,
    /// Its `rows` may have been freed.
    pub scan: AreaScan,
    /// The verified header in `scan.headers` of each of `ranking.items`, and then of each of `ranking.pending`.
    pub keys: Vec<HeaderKey>,
    /// The time of the ranking.
    pub ranked_at: Timestamp,
    /// The payloads that counted as deleted, although the index may still have had them.
    pub excluded_payloads: Arc<AliasSet>,
    /// The kinds of the sole copies that are left out because the disk cannot read their headers.
    pub unreadable_kinds: KindSet,
}

/// Pins the listed payloads. Also returns, by kind, what the fleet is known to have of the area.
pub fn find_matches(
    node: &NodeHandle,
    fleet: &Fleet,
    area: &QueryArea,
    query: &Query,
    now: Timestamp,
) -> ApiResult<(Matches, Vec<KindAmounts>)> {
    let earlier_deletions = node.get_snapshot().pending_deletions.clone();
    let mut excluded = AliasSet::clone(&earlier_deletions);
    let upload_gap = UploadGap::from_plan(&node.get_snapshot().plan, fleet, node.id(), now);
    let mut unreadable_kinds = Vec::new();
    loop {
        let filter = ScanFilter {
            captured_since: query.since,
            model: Some(&fleet.model),
            kinds: query.kinds.as_deref(),
            retractions: Some(&fleet.retractions),
            deleted_payloads: Some(&excluded),
        };
        let mut candidates = Candidates::for_area(area, fleet, query, now);
        let mut known = KnownCoverage::new(area.region(), fleet, node.id(), now, upload_gap).with_ground(area.shape());
        let mut findings = None;
        let mut scan = scan_area(node.store(), area, filter, |progress| match progress {
            ScanProgress::Items(batch) => {
                for scanned in &batch {
                    match scanned.holding {
                        Holding::Payload => candidates.add_item(&scanned.item, scanned.get_footprint()),
                        Holding::Header => candidates.add_header(&scanned.item, scanned.get_footprint()),
                    }
                    known.add_match(&scanned.item, scanned.get_footprint(), scanned.holding == Holding::Payload);
                }
            }
            // The headers are read meanwhile.
            ScanProgress::EndOfPayloads => {
                findings = Some(rayon::join(|| candidates.find_maxima(), || candidates.find_repeats()));
            }
        })?;
        let (maxima, repeats) = findings.expect("a scan that succeeds reports the end of its payloads");
        scan.corrections.retain(|correction| correction.is_effective(now));
        let corrections = convert_corrections(&scan.corrections);
        let stored_corrections = scan.corrections.clone();
        let compute_amounts = move || {
            complete_known(&mut known, node.store(), area, filter, stored_corrections, now)
                .map(|()| known.compute_amounts())
        };
        let compute_ranking =
            || rank_members(node.store(), Members::from_findings(candidates, &corrections, maxima, repeats), &mut scan);
        let (ranked, amounts) = run_in_parallel(compute_ranking, compute_amounts)?;
        let (ranking, listed) = ranked?;
        match pin_and_verify(node, ranking, listed, scan, &earlier_deletions, now)? {
            Ok(mut matches) => {
                drop_on_helper(mem::take(&mut matches.scan.rows))?;
                let unreadable_kinds = unreadable_kinds.into_iter().collect();
                return Ok((Matches { excluded_payloads: excluded.into(), unreadable_kinds, ..matches }, amounts?));
            }
            // The items that these made redundant now add value.
            Err(missing) => {
                // An evicted payload is pending or gone, and a quarantined one is gone.
                let unreadable =
                    node.store().load_items(&missing.difference(&node.get_snapshot().pending_deletions))?;
                unreadable_kinds.extend(unreadable.iter().filter_map(|item| item.kind));
                excluded.insert_all(&missing);
            }
        }
    }
}

enum ScanProgress {
    Items(Vec<ScannedItem>),
    EndOfPayloads,
}

/// Reads the index on this thread, while a helper matches its rows, and `handle_progress` takes the matches on another.
fn scan_area(
    store: &Store,
    area: &QueryArea,
    filter: ScanFilter,
    handle_progress: impl FnMut(ScanProgress) + Send,
) -> ApiResult<AreaScan> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
    let mut item_count = 0;
    let batcher = ItemBatcher { sender, batch: Vec::new(), item_count: &mut item_count };
    let (read_index, match_rows) = store.split_area_scan(area, filter, batcher);
    let scan = run_pipeline(read_index, match_rows, move || receiver.into_iter().for_each(handle_progress))??;
    if item_count > MAX_CANDIDATE_COUNT {
        let detail = format!("more observations match than the limit {MAX_CANDIDATE_COUNT}; set since");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None));
    }
    Ok(scan)
}

/// Sends its last batch when it is dropped. Sending fails only after a panic of the receiver, which fails the query.
struct ItemBatcher<'a> {
    sender: mpsc::SyncSender<ScanProgress>,
    batch: Vec<ScannedItem>,
    /// Includes those that are refused, beyond [`MAX_CANDIDATE_COUNT`].
    item_count: &'a mut usize,
}

impl ItemBatcher<'_> {
    fn send_batch(&mut self) {
        if !self.batch.is_empty() {
            _ = self.sender.send(ScanProgress::Items(mem::take(&mut self.batch)));
        }
    }
}

impl ItemSink for ItemBatcher<'_> {
    fn accept_item(&mut self, item: ScannedItem) -> bool {
        *self.item_count += 1;
        if *self.item_count > MAX_CANDIDATE_COUNT {
            return false;
        }
        self.batch.reserve_exact(BATCH_ITEM_COUNT - self.batch.len());
        self.batch.push(item);
        if self.batch.len() == BATCH_ITEM_COUNT {
            self.send_batch();
        }
        true
    }

    fn end_payloads(&mut self) {
        self.send_batch();
        // Otherwise the query fails, and the ranking need not start.
        if *self.item_count <= MAX_CANDIDATE_COUNT {
            _ = self.sender.send(ScanProgress::EndOfPayloads);
        }
    }
}

impl Drop for ItemBatcher<'_> {
    fn drop(&mut self) {
        self.send_batch();
    }
}

/// Orders `members`, measures their coverage and verifies their headers in `scan`, each on its own thread. Also returns
/// the aliases of the listed payloads.
fn rank_members(store: &Store, members: Members, scan: &mut AreaScan) -> ApiResult<(Ranking, AliasSet)> {
    let compute_ranking = || run_in_parallel(|| members.rank_items(), || members.compute_coverage());
    let verify_headers = || {
        let indexes = members.list_certain_indexes();
        store.load_headers(scan, &indexes).map(|_| collect_payload_aliases(scan, indexes))
    };
    let (ranked, certain) = run_in_parallel(compute_ranking, verify_headers)?;
    let ((ranking, coverage), mut listed) = (ranked?, certain?);
    drop_on_helper(members.into_buffers())?;
    if listed.len() != ranking.items.len() as u64 {
        listed = collect_payload_aliases(scan, ranking.items.iter().map(|ranked| ranked.index));
    }
    Ok((Ranking { coverage, ..ranking }, listed))
}

fn collect_payload_aliases(scan: &AreaScan, indexes: impl IntoIterator<Item = usize>) -> AliasSet {
    let indexes = indexes.into_iter();
    let mut aliases: Vec<Alias> = Vec::with_capacity(indexes.size_hint().0);
    aliases.extend(
        indexes.map(|index| &scan.rows[index]).filter(|row| row.holding == Holding::Payload).map(|row| row.alias),
    );
    // A bitmap takes ascending members several times faster.
    aliases.sort_unstable();
    aliases.into_iter().collect()
}

/// Returns the corrections of `ids` that are effective at `now`, sorted.
pub fn read_corrections(
    store: &Store,
    ids: impl IntoIterator<Item = ObservationId>,
    now: Timestamp,
) -> ApiResult<Vec<StoredCorrection>> {
    let mut corrections = store.find_corrections(ids)?;
    corrections.retain(|correction| correction.is_effective(now));
    Ok(corrections)
}

pub fn convert_corrections(corrections: &[StoredCorrection]) -> Vec<Correction> {
    let convert_correction = |correction: &StoredCorrection| Correction {
        predecessor: correction.predecessor_prefix,
        successor: correction.successor.map(ObservationId::to_prefix),
    };
    corrections.iter().map(convert_correction).collect()
}

/// Pins the payloads of `ranking`, and verifies its headers. The inner error has the payloads that are unreadable, or
/// were evicted or quarantined after `scan`, which was read after `earlier_deletions`.
pub fn load_matches(
    node: &NodeHandle,
    ranking: Ranking,
    scan: AreaScan,
    earlier_deletions: &Arc<AliasSet>,
    ranked_at: Timestamp,
) -> ApiResult<Result<Matches, AliasSet>> {
    let listed = collect_payload_aliases(&scan, ranking.items.iter().map(|ranked| ranked.index));
    pin_and_verify(node, ranking, listed, scan, earlier_deletions, ranked_at)
}

/// As [`load_matches`]. `listed` has the aliases of `ranking.items`.
fn pin_and_verify(
    node: &NodeHandle,
    ranking: Ranking,
    listed: AliasSet,
    mut scan: AreaScan,
    earlier_deletions: &Arc<AliasSet>,
    ranked_at: Timestamp,
) -> ApiResult<Result<Matches, AliasSet>> {
    let indexes: Vec<_> = ranking.items.iter().chain(&ranking.pending).map(|ranked| ranked.index).collect();
    let mut missing =
        if listed.is_empty() { AliasSet::new() } else { pin_listed_items(node, listed, earlier_deletions)? };
    let keys = node.store().load_headers(&mut scan, &indexes)?;
    for row in indexes.iter().zip(&keys).filter(|(_, key)| key.is_none()).map(|(index, _)| &scan.rows[*index]) {
        if row.holding == Holding::Header {
            let detail = format!("the stored header of alias {} does not match its id", row.alias);
            return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, detail));
        }
        missing.insert(row.alias);
    }
    let keys = keys.into_iter().flatten().collect();
    let (excluded_payloads, unreadable_kinds) = (earlier_deletions.clone(), KindSet(0));
    let matches = Matches { ranking, scan, keys, ranked_at, excluded_payloads, unreadable_kinds };
    Ok(if missing.is_empty() { Ok(matches) } else { Err(missing) })
}

/// Returns those of `listed` whose eviction preceded the pin. They were read from the index after `earlier_deletions`.
fn pin_listed_items(node: &NodeHandle, listed: AliasSet, earlier_deletions: &Arc<AliasSet>) -> ApiResult<AliasSet> {
    node.pin_items(listed.clone());
    let deletions = node.get_snapshot().pending_deletions.clone();
    if Arc::ptr_eq(&deletions, earlier_deletions) {
        return Ok(AliasSet::new());
    }
    // An alias leaves the pending deletions only after the store has deleted it.
    let held = node.store().load_items(&listed.difference(&deletions))?;
    Ok(listed.difference(&held.iter().map(|item| item.alias).collect()))
}
