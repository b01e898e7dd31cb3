//! Bounds the scans that a query holds, where the depth maps cannot: thin lines, and the scans of a revoked robot.

use super::{EntryKey, EssentialKeys, Essentials, Front};
use crate::Timestamp;
use crate::footprint::Outline;
use crate::item_run::sample_points::UncoveredPoints;
use crate::item_run::survey::MatchAmount;

/// The scans that count as visible although they are not selected. An answer lists any scan whose redundancy takes too long to
/// prove, and no limit reaches these.
pub struct Overflow<'a> {
    pub min_retained_precedence: f64,
    amount: MatchAmount,
    points: UncoveredPoints<'a>,
    /// The oldest and the newest confirmed one, which stay out of `amount` and are selected.
    ends: [Option<(Timestamp, EntryKey, u32)>; 2],
}

impl Overflow<'_> {
    /// Adds the key of `entry` to `certain_keys` instead if the coverage needs its footprint.
    pub(super) fn add_scan(&mut self, entry: &Front, certain_keys: &mut Vec<EntryKey>) {
        let Some(scan) = &entry.scan else { return };
        let (site, disc) = (entry.site, (scan.extent.position, scan.radius_m));
        let point = site.map.project_position(disc.0);
        if !entry.is_unconfirmed
            && self.points.load_near_points(site, point.x.hypot(point.y) + disc.1)
            && self.points.may_cover_point(site, disc)
            && self.points.cover_points(site, disc, scan.outline.as_ref().map(Outline::to_shape).as_ref())
        {
            return certain_keys.push(entry.key);
        }
        // A correction is counted in any case.
        if entry.is_correction {
            return;
        }
        let mut counted = Some((entry.captured_at, entry.key, scan.extent.size_bytes));
        if !entry.is_unconfirmed {
            let [oldest, newest] = &mut self.ends;
            if oldest.is_none() || counted < *oldest {
                std::mem::swap(oldest, &mut counted);
            }
            if counted > *newest {
                std::mem::swap(newest, &mut counted);
            }
        }
        if let Some((_, _, size_bytes)) = counted {
            self.amount.item_count += 1;
            self.amount.size_bytes += u64::from(size_bytes);
        }
    }

    pub(super) fn complete_keys(self, essential: &mut EssentialKeys) {
        essential.keys.extend(self.ends.into_iter().flatten().map(|(_, key, _)| key));
        essential.covered_positions.extend(self.points.list_covered_positions());
        essential.overflow.item_count += self.amount.item_count;
        essential.overflow.size_bytes += self.amount.size_bytes;
    }
}

impl Essentials<'_> {
    pub(super) fn limit_front(&mut self) {
        if self.visibility.is_some() && self.front.len() >= self.max_front_count {
            self.compact_front();
        }
    }

    fn compact_front(&mut self) {
        self.filter_front();
        let Self { run_query, front, slots, visibility: Some(visibility), overflow, certain_keys, .. } = self else {
            return;
        };
        front.sort_by(|left, right| right.precedence.total_cmp(&left.precedence));
        let is_maximum = |entry: &Front| slots.is_maximum(entry.site, &entry.slots, entry.precedence);
        // Only the ranking knows the order of equal precedences.
        let groups = front.chunk_by(|left, right| left.precedence == right.precedence);
        let entries = groups.flat_map(|group| group.iter().map(move |entry| (entry, group.len() > 1)));
        let confirmed = entries.filter(|(entry, _)| !entry.is_unconfirmed);
        let scans = confirmed.filter_map(|(entry, has_tie)| Some((entry.scan.as_ref()?, has_tie || is_maximum(entry))));
        let mut visibilities = visibility.test_exactly(scans).into_iter();
        front.retain(|entry| entry.is_unconfirmed || visibilities.next() != Some(false));

        let limits = run_query.limits;
        if let Some(min_retained_precedence) = front.get(limits.max_visible_count).map(|entry| entry.precedence) {
            let overflow = overflow.get_or_insert_with(|| Overflow {
                min_retained_precedence,
                amount: MatchAmount::default(),
                points: UncoveredPoints::new(run_query.get_sample_positions()),
                ends: [None; 2],
            });
            overflow.min_retained_precedence = min_retained_precedence;
            for entry in front.split_off(limits.max_visible_count) {
                if is_maximum(&entry) {
                    front.push(entry);
                } else {
                    overflow.add_scan(&entry, certain_keys);
                }
            }
        }
        visibility.retain_footprints(front.iter().filter_map(|entry| Some(entry.scan.as_ref()?.hash)));
        self.max_front_count = limits.min_compacted_count.max(2 * self.front.len());
    }
}
