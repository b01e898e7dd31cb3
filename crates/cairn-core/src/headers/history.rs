//! The tiles for which a robot asks for headers of any age, and those of them that a station sends on one link.

use std::collections::BTreeSet;

use cairn_model::grid::Tile;

use super::claims::RobotMarks;
use super::scope::HeaderInterest;

/// Bounds a robot's demand.
const MAX_DEMAND_TILE_COUNT: usize = 4096;
/// The first declared tiles are in every demand. The rest of it is left to the other tiles, which take turns.
const CONTINUAL_TILE_COUNT: usize = MAX_DEMAND_TILE_COUNT / 8 * 7;
/// Bounds the tiles that a station copies for one link.
const MAX_LINK_TILE_COUNT: usize = 8 * MAX_DEMAND_TILE_COUNT;

/// The tiles, apart from the continual ones, whose history a robot has received once.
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
        self.0.extend(later.iter().chain(&interest.likely_tiles).filter(|tile| marks.has_history(**tile)));
    }

    /// Returns the tiles of the next demand, most urgent first.
    pub fn list_demanded(&self, interest: &HeaderInterest) -> Vec<Tile> {
        let (continual, later) = split_declared(interest);
        let (received, missing): (Vec<_>, Vec<_>) = later.iter().partition(|tile| self.0.contains(tile));
        let likely = interest.likely_tiles.iter().filter(|tile| !self.0.contains(tile));
        continual.iter().chain(missing).chain(received).chain(likely).copied().take(MAX_DEMAND_TILE_COUNT).collect()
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
