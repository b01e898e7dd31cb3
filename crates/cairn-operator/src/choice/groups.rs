//! Division of the robots into groups that share passes. Neighbours need each other's observations, so the borders go
//! where few robots are near each other.

use std::collections::BTreeMap;
use std::f64::consts::PI;

use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;
use rustc_hash::FxHashMap;

use super::windows::{SiteWindows, find_same_pass};
use crate::sites::Site;

const EARTH_RADIUS_KM: f64 = 6371.0;
/// Beyond this distance from its centre, the members of a group would no longer see the same passes.
const MAX_RADIUS_KM: f64 = 400.0;
/// The affinity of two robots, which stands for the chance that one enters ground that the other has seen, falls by a
/// factor of e over this distance.
const AFFINITY_SCALE_KM: f64 = 40.0;
/// The affinity to all but this many nearest robots counts as zero.
const NEIGHBOR_COUNT: usize = 64;
/// The directions in which a straight border is tried.
const DIRECTION_COUNT: u32 = 36;
/// Two robots were in one group of the previous plan if they share this much of their passes.
const MIN_SHARED_PASS_SHARE: f64 = 0.6;
/// The number of passes that are compared for that.
const SAMPLE_SIZE: usize = 40;
/// A robot leaves its previous group for one to which it has this many times the affinity.
const REGROUPING_FACTOR: f64 = 2.0;
/// Robots that join a previous group may take it to this many times the size of a new one.
const GROWTH_FACTOR: f64 = 1.3;

type Vector = [f64; 3];

pub(super) struct Group {
    /// Robot indexes, the most central first.
    pub members: Vec<usize>,
    /// The members that were in this group in the previous plan.
    pub incumbents: Vec<usize>,
    /// The distance from the centre to the farthest member.
    pub radius_km: f64,
}

impl Group {
    /// Returns the member for which the group's passes are chosen.
    pub fn get_leader(&self) -> usize {
        *self.incumbents.first().unwrap_or(&self.members[0])
    }
}

pub(super) struct Neighborhood {
    /// Earth-centred, so that neither a pole nor the antimeridian is a special case.
    positions_km: Vec<Vector>,
    /// By robot: the indexes of its nearest robots, and its affinity to each.
    affinities: Vec<Vec<(usize, f64)>>,
}

fn compute_distance(left: Vector, right: Vector) -> f64 {
    (0..3).map(|axis| (left[axis] - right[axis]).powi(2)).sum::<f64>().sqrt()
}

impl Neighborhood {
    pub fn new(robots: &[Site]) -> Self {
        let locate_robot = |robot: &Site| {
            let (lon, lat) = robot.location.to_radians().x_y();
            [lat.cos() * lon.cos(), lat.cos() * lon.sin(), lat.sin()].map(|component| component * EARTH_RADIUS_KM)
        };
        let positions_km: Vec<Vector> = robots.iter().map(locate_robot).collect();
        let points = positions_km.iter().enumerate().map(|(index, position)| GeomWithData::new(*position, index));
        let tree = RTree::bulk_load(points.collect());
        let list_affinities = |(robot, position): (usize, &Vector)| {
            let others = tree.nearest_neighbor_iter(*position).filter(|other| other.data != robot);
            let distances =
                others.take(NEIGHBOR_COUNT).map(|other| (other.data, compute_distance(*position, *other.geom())));
            distances.map(|(other, distance_km)| (other, (-distance_km / AFFINITY_SCALE_KM).exp())).collect()
        };
        Self { affinities: positions_km.par_iter().enumerate().map(list_affinities).collect(), positions_km }
    }

    /// Returns groups of at most `preferred_size` robots, the largest first. The groups of the previous plan continue,
    /// and may grow up to `max_size`.
    pub fn form_groups(&self, robots: &[SiteWindows], preferred_size: usize, max_size: usize) -> Vec<Group> {
        let previous_indexes = self.find_previous_groups(robots);
        let mut group_indexes = previous_indexes.clone();
        self.move_robots(&mut group_indexes, max_size.min((preferred_size as f64 * GROWTH_FACTOR) as usize));
        let (mut member_lists, mut ungrouped) = (vec![Vec::new(); robots.len()], Vec::new());
        for (robot, group_index) in group_indexes.iter().enumerate() {
            group_index.map_or(&mut ungrouped, |index| &mut member_lists[index]).push(robot);
        }
        let mut new_lists = Vec::new();
        self.split_recursively(ungrouped, preferred_size.min(max_size), &mut new_lists);
        self.merge_groups(&mut new_lists, preferred_size.min(max_size));
        member_lists.extend(new_lists);
        member_lists.retain(|members| !members.is_empty());
        member_lists.sort_by_key(|members| std::cmp::Reverse(members.len()));
        let build_group = |mut members: Vec<usize>| {
            let radius_km = self.sort_from_centre(&mut members);
            let has_stayed = |robot: &usize| {
                members.len() == 1
                    || (group_indexes[*robot].is_some() && group_indexes[*robot] == previous_indexes[*robot])
            };
            Group { incumbents: members.iter().copied().filter(has_stayed).collect(), members, radius_km }
        };
        member_lists.into_iter().map(build_group).collect()
    }

    /// Returns each robot's group index in the previous plan, which shows in the passes that robots share. A robot that
    /// shared with no other, or is now far from the rest of its group, has none.
    fn find_previous_groups(&self, robots: &[SiteWindows]) -> Vec<Option<usize>> {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for (robot, SiteWindows { kept, .. }) in robots.iter().enumerate().filter(|(_, site)| !site.kept.is_empty()) {
            // The first contacts of a robot that changed groups are still those of its earlier group.
            let sample: Vec<_> = kept[kept.len() / 2..].iter().step_by(kept.len().div_ceil(2 * SAMPLE_SIZE)).collect();
            let count_shared = |members: &Vec<usize>| {
                sample.iter().filter_map(|contact| find_same_pass(&robots[members[0]].kept, contact)).count()
            };
            match groups.iter_mut().map(|members| (count_shared(members), members)).max_by_key(|(count, _)| *count) {
                Some((count, members)) if count as f64 >= MIN_SHARED_PASS_SHARE * sample.len() as f64 => {
                    members.push(robot)
                }
                _ => groups.push(vec![robot]),
            }
        }
        let mut group_indexes = vec![None; robots.len()];
        for (group_index, mut members) in groups.into_iter().filter(|members| members.len() > 1).enumerate() {
            while self.sort_from_centre(&mut members) > GROWTH_FACTOR * MAX_RADIUS_KM {
                members.pop();
            }
            members.into_iter().for_each(|robot| group_indexes[robot] = Some(group_index));
        }
        group_indexes
    }

    /// Moves each robot to the group of its neighbours, if that is clearly better than its own and has room.
    fn move_robots(&self, group_indexes: &mut [Option<usize>], max_size: usize) {
        let mut sizes = vec![0; group_indexes.len()];
        group_indexes.iter().flatten().for_each(|group_index| sizes[*group_index] += 1);
        for (robot, affinities) in self.affinities.iter().enumerate() {
            let mut totals = BTreeMap::new();
            for (other, affinity) in affinities {
                *totals.entry(group_indexes[*other]).or_insert(0.0) += affinity;
            }
            let min_affinity = (-MAX_RADIUS_KM / 2.0 / AFFINITY_SCALE_KM).exp();
            let threshold = (REGROUPING_FACTOR * totals.get(&group_indexes[robot]).unwrap_or(&0.0)).max(min_affinity);
            let options = totals.into_iter().filter_map(|(group_index, total)| Some((group_index?, total)));
            let options = options.filter(|(group_index, total)| sizes[*group_index] < max_size && *total > threshold);
            if let Some((group_index, _)) = options.max_by(|left, right| left.1.total_cmp(&right.1)) {
                sizes[group_index] += 1;
                if let Some(previous_index) = group_indexes[robot].replace(group_index) {
                    sizes[previous_index] -= 1;
                }
            }
        }
    }

    /// Sorts `members` by their distance from their centre, and returns the largest.
    fn sort_from_centre(&self, members: &mut [usize]) -> f64 {
        let sum_axis = |axis: usize| members.iter().map(|robot| self.positions_km[*robot][axis]).sum::<f64>();
        let centre = std::array::from_fn(|axis| sum_axis(axis) / members.len() as f64);
        let get_distance = |robot: &usize| compute_distance(self.positions_km[*robot], centre);
        members.sort_by(|left, right| get_distance(left).total_cmp(&get_distance(right)));
        members.last().map_or(0.0, get_distance)
    }

    /// Also sorts `members` by their distance from their centre.
    fn fits_one_group(&self, members: &mut [usize], max_size: usize) -> bool {
        self.sort_from_centre(members) <= MAX_RADIUS_KM && members.len() <= max_size
    }

    fn split_recursively(&self, mut members: Vec<usize>, max_size: usize, groups: &mut Vec<Vec<usize>>) {
        if self.fits_one_group(&mut members, max_size) {
            return groups.push(members);
        }
        let [x, y, z] = self.positions_km[members[0]];
        let (lon, lat) = (y.atan2(x), z.atan2(x.hypot(y)));
        let east = [-lon.sin(), lon.cos(), 0.0];
        let north = [-lat.sin() * lon.cos(), -lat.sin() * lon.sin(), lat.cos()];
        let cuts = (0..DIRECTION_COUNT).into_par_iter().map(|index| {
            let (sine, cosine) = (PI * f64::from(index) / f64::from(DIRECTION_COUNT)).sin_cos();
            self.find_cut(&members, std::array::from_fn(|axis| cosine * east[axis] + sine * north[axis]))
        });
        let (_, sides) = cuts.min_by(|left, right| left.0.total_cmp(&right.0)).expect("DIRECTION_COUNT is positive");
        sides.into_iter().for_each(|side| self.split_recursively(side, max_size, groups));
    }

    /// Joins `groups` that fit into one, the pair with the most affinity first. Splitting leaves small ones between the others.
    fn merge_groups(&self, groups: &mut [Vec<usize>], max_size: usize) {
        let mut group_indexes = vec![None; self.positions_km.len()];
        for (group_index, members) in groups.iter().enumerate() {
            members.iter().for_each(|robot| group_indexes[*robot] = Some(group_index));
        }
        let mut totals = BTreeMap::new();
        for (own_index, affinities) in group_indexes.iter().zip(&self.affinities) {
            for (other, affinity) in affinities {
                if let Some((left, right)) = own_index.zip(group_indexes[*other]) {
                    *totals.entry([left.min(right), left.max(right)]).or_insert(0.0) += affinity;
                }
            }
        }
        let mut pairs: Vec<([usize; 2], f64)> = totals.into_iter().collect();
        pairs.sort_by(|left, right| right.1.total_cmp(&left.1));
        // By original group: the group that now has its members.
        let mut merged_indexes = Vec::from_iter(0..groups.len());
        for (pair, _) in pairs {
            let [left, right] = pair.map(|index| merged_indexes[index]);
            let mut members = [&groups[left][..], &groups[right]].concat();
            if left != right && self.fits_one_group(&mut members, max_size) {
                (groups[left], groups[right]) = (members, Vec::new());
                merged_indexes.iter_mut().filter(|index| **index == right).for_each(|index| *index = left);
            }
        }
    }

    /// Returns the cost and the sides of the best ratio cut across `direction`: the least affinity per separated pair.
    fn find_cut(&self, members: &[usize], direction: Vector) -> (f64, [Vec<usize>; 2]) {
        let project_robot =
            |robot: &usize| (0..3).map(|axis| self.positions_km[*robot][axis] * direction[axis]).sum::<f64>();
        let mut order = members.to_vec();
        order.sort_by(|left, right| project_robot(left).total_cmp(&project_robot(right)));
        let ranks: FxHashMap<usize, usize> = order.iter().copied().zip(0..).collect();
        let mut changes = vec![0.0; order.len()];
        for (rank, robot) in order.iter().enumerate() {
            for (other, affinity) in &self.affinities[*robot] {
                if let Some(&other_rank) = ranks.get(other) {
                    changes[rank.min(other_rank)] += affinity;
                    changes[rank.max(other_rank)] -= affinity;
                }
            }
        }
        // Starting above zero makes an even cut win among those that separate no neighbours.
        let mut cut_affinity = 0.1 * order.len() as f64;
        let costs = (1..order.len()).map(|size| {
            cut_affinity += changes[size - 1];
            (cut_affinity / (size * (order.len() - size)) as f64, size)
        });
        let (cost, size) = costs.min_by(|left, right| left.0.total_cmp(&right.0)).expect("one robot is never split");
        let second_side = order.split_off(size);
        (cost, [order, second_side])
    }
}
