//! What a robot's demand says of history: the tiles for which it asks for headers of any age, and which of those it has.
//!
//! The demand lists what the robot has, so each part crosses the uplink only a few times. After a robot's restart, that
//! trip is needed again.
//!
//! While payloads wait, history takes at most a tenth of a station's uplink (`header_history_share`), the shortest
//! first. A demand names up to about 21,000 km²: the areas that the robot is in, then its intents by `expected_at`.
//! Ground beyond that takes turns.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::gap::{Gap, insert_gap};
use cairn_model::grid::{Resolution, Tile};
use cairn_model::header_block::BlockKey;
use cairn_model::header_message::{GridIndexList, HeaderClaim, hash_history_holdings};
use cairn_model::zone::list_zones_of_tiles;
use prost::Message as _;

use super::claims::RobotMarks;
use super::index::{HeaderIndex, IndexedBlock};
use super::obsolete::iter_obsolete_gaps;
use super::scope::HeaderInterest;

/// Bounds a robot's demand.
const MAX_DEMAND_TILE_COUNT: usize = 4096;
/// The first declared tiles are in every demand. The rest of it is left to the other tiles, which take turns.
const CONTINUAL_TILE_COUNT: usize = MAX_DEMAND_TILE_COUNT / 8 * 7;
/// Bounds the tiles that a station copies for one link.
const MAX_LINK_TILE_COUNT: usize = 8 * MAX_DEMAND_TILE_COUNT;

/// Bounds [`cairn_model::record_body::Demand::history_holdings`]. 120 days of a busy valley take about 10 KB.
const MAX_HOLDINGS_BYTES: usize = 64 << 10;
/// A robot accepts the claims that depend on this many of its latest holdings.
const MAX_LISTED_HOLDINGS_COUNT: usize = 32;

/// What one demand has listed.
struct Holdings {
    hash: u64,
    /// Without those that `deleted` covers.
    aliases: AliasSet,
    deleted: Vec<Gap>,
}

/// The holdings that a robot's demands have listed since its start, oldest first.
#[derive(Default)]
pub struct ListedHoldings(VecDeque<Holdings>);

impl ListedHoldings {
    /// Returns the holdings for a demand of `tiles`: the blocks around them whose captures precede `until`.
    pub fn list_holdings(
        &mut self,
        index: &HeaderIndex,
        tiles: &[Tile],
        until: Timestamp,
        resolution: Resolution,
    ) -> Bytes {
        if index.oldest_at() >= until {
            return Bytes::new();
        }
        let mut holdings = AliasSet::new();
        let spans = index.collect_spans(&list_zones_of_tiles(tiles, resolution));
        for (key, block, _) in index.iter_overlapping(&spans).filter(|(_, block, _)| block.latest_at < until) {
            let obsolete_bits = index.obsolete().aliases().get_word(key.stream, key.index);
            holdings.set_word(key.stream, key.index, index.get_sufficient_bits(block) | obsolete_bits);
        }
        let mut encoded = holdings.to_encoded();
        while encoded.encoded_len() > MAX_HOLDINGS_BYTES {
            let stream_count = encoded.streams.len();
            encoded.streams.truncate(stream_count / 2);
            holdings = if stream_count > 1 {
                encoded.to_set().unwrap_or_default()
            } else {
                holdings.select_first(holdings.len() / 2)
            };
            encoded = holdings.to_encoded();
        }
        let bytes = Bytes::from(encoded.encode_to_vec());
        let hash = hash_history_holdings(&bytes);
        self.0.retain(|listed| listed.hash != hash);
        self.0.push_back(Holdings { hash, aliases: holdings, deleted: Vec::new() });
        self.0.drain(..self.0.len().saturating_sub(MAX_LISTED_HOLDINGS_COUNT));
        bytes
    }

    /// Keeps the holdings valid for other ground than that of the block `key`, which is about to leave `index`.
    pub fn record_deletion(&mut self, index: &HeaderIndex, key: BlockKey, resolution: Resolution) {
        let Some(IndexedBlock { content: block, .. }) = index.get_block(key) else { return };
        let deleted_bits = block.get_member_bits() | index.obsolete().aliases().get_word(key.stream, key.index);
        for listed in self.0.iter_mut().filter(|listed| listed.aliases.get_word(key.stream, key.index) != 0) {
            listed.aliases.set_word(
                key.stream,
                key.index,
                listed.aliases.get_word(key.stream, key.index) & !deleted_bits,
            );
            let gaps = iter_obsolete_gaps(index.obsolete().until()).chain([block.compute_gap(u64::MAX, resolution)]);
            gaps.for_each(|gap| insert_gap(&mut listed.deleted, gap));
        }
    }

    /// Adds the conditional history of `claim` to its other history, if `index` still has the holdings that it names.
    pub fn resolve_conditions(&self, claim: &mut HeaderClaim, index: &HeaderIndex) {
        for history in std::mem::take(&mut claim.conditional_history) {
            let listed = self.0.iter().find(|listed| listed.hash == history.holdings_hash);
            if let Some(listed) = listed.filter(|listed| listed.aliases.difference(&index.collect_settled()).is_empty())
            {
                listed.deleted.iter().for_each(|gap| insert_gap(&mut claim.gaps, *gap));
                let tiles =
                    BTreeSet::from_iter(claim.history_tiles.iter().chain(&history.tiles).flat_map(GridIndexList::iter));
                claim.history_tiles = GridIndexList::new(tiles.into_iter());
            }
        }
    }
}

/// The declared tiles, apart from the continual ones, whose history a robot has received once.
#[derive(Default)]
pub struct ReceivedHistory(BTreeSet<Tile>);

fn split_declared(interest: &HeaderInterest) -> (&[Tile], &[Tile]) {
    interest.declared_tiles.split_at(interest.declared_tiles.len().min(CONTINUAL_TILE_COUNT))
}

impl ReceivedHistory {
    pub fn record_marks(&mut self, interest: &HeaderInterest, marks: &RobotMarks) {
        let (_, later) = split_declared(interest);
        if self.0.len() > MAX_DEMAND_TILE_COUNT + later.len() {
            self.0.clear();
        }
        self.0.extend(later.iter().filter(|tile| marks.has_history(**tile)));
    }

    /// Returns the tiles of the next demand, most urgent first.
    pub fn list_demanded(&self, interest: &HeaderInterest) -> Vec<Tile> {
        let (continual, later) = split_declared(interest);
        let (received, missing): (Vec<_>, Vec<_>) = later.iter().partition(|tile| self.0.contains(tile));
        let tiles = continual.iter().chain(missing).chain(received).chain(&interest.likely_tiles);
        tiles.copied().take(MAX_DEMAND_TILE_COUNT).collect()
    }
}

/// Returns, sorted, the tiles to send for the `history_tiles` of several demands. Each demand gives its next tile in
/// turn, so a long one displaces only the ends of the others.
pub fn merge_history_tiles(demands: &[&[u64]]) -> Vec<Tile> {
    let max_length = demands.iter().map(|tiles| tiles.len()).max().unwrap_or(0);
    let mut merged = BTreeSet::new();
    for tile in (0..max_length).flat_map(|index| demands.iter().filter_map(move |tiles| tiles.get(index))) {
        if merged.len() == MAX_LINK_TILE_COUNT {
            break;
        }
        merged.insert(Tile(*tile));
    }
    merged.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use cairn_model::completeness::CompletenessMark;

    use super::*;

    #[test]
    fn every_demand_has_the_first_declared_tiles_and_the_others_take_turns() {
        let interest = HeaderInterest { declared_tiles: (0..6000).rev().map(Tile).collect(), ..Default::default() };
        let (mut received, mut demanded) = (ReceivedHistory::default(), BTreeSet::new());
        for _ in 0..5 {
            let tiles = received.list_demanded(&interest);
            assert_eq!(tiles.len(), MAX_DEMAND_TILE_COUNT);
            assert_eq!(tiles[..CONTINUAL_TILE_COUNT], interest.declared_tiles[..CONTINUAL_TILE_COUNT]);
            let history_tiles = BTreeSet::from_iter(tiles.iter().map(|tile| tile.0)).into_iter().collect();
            let marks = RobotMarks::new(vec![CompletenessMark { history_tiles, ..Default::default() }]);
            received.record_marks(&interest, &marks);
            demanded.extend(tiles);
        }
        assert_eq!(demanded.len(), 6000);
    }

    #[test]
    fn long_demands_do_not_displace_a_short_one() {
        let long = Vec::from_iter(0..9 * MAX_DEMAND_TILE_COUNT as u64);
        let short = Vec::from_iter(1_000_000..1_000_100);
        let demands = Vec::from_iter(long.chunks(MAX_DEMAND_TILE_COUNT).chain([&short[..]]));
        let merged = merge_history_tiles(&demands);
        assert_eq!(merged.len(), MAX_LINK_TILE_COUNT);
        assert!(short.iter().all(|tile| merged.contains(&Tile(*tile))));
    }
}
