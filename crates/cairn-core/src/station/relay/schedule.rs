//! Which items a station loads onto a passing satellite for remote stations, and in which order.
//!
//! Bookings say who holds an item. From them and the plan follow when it is saved, when it is due at each station, and
//! the probability that it arrives by then. An item's urgency is how much this load raises that probability, summed over
//! the stations. journal/relay.md has the measurements.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use rustc_hash::FxHashMap;

use super::routes::{Arrivals, BOOKED_SAMPLE, NEVER, Profile, Routes, Samples, find_samples};
use crate::config::NodeConfig;
use crate::timer::has_elapsed;

/// Routes are followed, and bookings kept, for this long.
pub const HORIZON_CYCLES: i64 = 10;

/// Bound what a peer's bookings can allocate: the aliases of one, those of all, and the holdings of one item. Whatever
/// exceeds them counts as not booked, which costs duplicate copies and nothing else.
const MAX_BOOKING_ALIAS_COUNT: usize = 1 << 19;
const MAX_BOOKED_ALIAS_COUNT: usize = 1 << 23;
const MAX_HOLDING_COUNT: usize = 1024;

/// Cycles after the deadline, and the worth of arriving by then.
const ARRIVAL_WEIGHTS: [(f32, f32); 7] =
    [(-1.5, 0.01), (-1.0, 0.03), (-0.5, 0.1), (-0.03, 0.2), (-0.005, 0.8), (1.0, 0.1), (HORIZON_CYCLES as f32, 0.1)];
/// The further worth of arriving within a quarter of a cycle of the earliest time, if that saves the item.
const SAVE_WEIGHT: f32 = 0.05;
/// The chance that a copy which no booking lists, such as a robot's, saves an item before the booked ones.
const EARLY_SAVE_PROBABILITY: f32 = 0.05;

/// The logarithm of a gain, in steps of a fifth. Higher values leave first.
pub type Urgency = u8;

fn to_urgency(gain: f32) -> Urgency {
    (48.0 + 4.0 * gain.log2()) as Urgency
}

pub fn to_gain(urgency: f32) -> f32 {
    ((urgency - 48.0) / 4.0).exp2()
}

/// The station `author` and another node both hold an item at `time`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Holding {
    pub author: NodeId,
    pub holder: NodeId,
    pub time: Timestamp,
}

/// A list of holdings. Items with the same list share it, and are ranked once.
struct History {
    latest: Holding,
    earlier: Option<Arc<History>>,
    started_at: Timestamp,
}

fn iter_holdings(history: Option<&Arc<History>>) -> impl Iterator<Item = Holding> {
    std::iter::successors(history, |history| history.earlier.as_ref()).map(|history| history.latest)
}

/// What one remote station has not receipted.
pub struct Backlog {
    pub station: NodeId,
    pub missing: AliasSet,
}

/// A station's contact with a satellite, from now on.
pub struct Pass {
    pub satellite: NodeId,
    pub now: Timestamp,
    pub end_at: Timestamp,
}

#[derive(Default)]
pub struct Schedule {
    histories: FxHashMap<Alias, Arc<History>>,
    /// By station: when it wrote its latest booking.
    booked_until: FxHashMap<NodeId, Timestamp>,
}

impl Schedule {
    pub fn add_booking(&mut self, holding: Holding, written_at: Timestamp, aliases: &AliasSet) {
        let booked_until = self.booked_until.entry(holding.author).or_default();
        *booked_until = written_at.max(*booked_until);
        let mut successors = FxHashMap::default();
        let is_last = |(count, other)| other == holding || count == MAX_HOLDING_COUNT;
        for alias in aliases.iter().take(MAX_BOOKING_ALIAS_COUNT) {
            let earlier = self.histories.get(&alias);
            if earlier.is_none() && self.histories.len() >= MAX_BOOKED_ALIAS_COUNT {
                continue;
            }
            let successor = successors.entry(earlier.map(Arc::as_ptr)).or_insert_with(|| match earlier {
                Some(history) if (1..).zip(iter_holdings(earlier)).any(is_last) => history.clone(),
                _ => {
                    let started_at = earlier.map_or(holding.time, |history| history.started_at);
                    Arc::new(History { latest: holding, earlier: earlier.cloned(), started_at })
                }
            });
            self.histories.insert(alias, successor.clone());
        }
    }

    /// Forgets old items, and those that are `replicated`.
    pub fn remove_finished(&mut self, replicated: &AliasSet, now: Timestamp, cycle_ms: i64) {
        self.booked_until.retain(|_, time| *time <= now + cycle_ms);
        self.histories.retain(|alias, history| {
            !has_elapsed(now, history.started_at, HORIZON_CYCLES * cycle_ms) && !replicated.contains(*alias)
        });
    }

    /// Returns, by alias, the members of `backlogs` that are worth loading. Another station holds those in `saved`.
    pub fn rank_items(
        &mut self,
        config: &NodeConfig,
        pass: &Pass,
        backlogs: &[Backlog],
        saved: &AliasSet,
    ) -> Vec<(Alias, Urgency)> {
        let horizon_ms = HORIZON_CYCLES * config.fleet.cycle_ms;
        let routes = Routes::new(config, pass.now - horizon_ms, pass.now + horizon_ms, |station, time| {
            Some(&time) <= if station == config.id { Some(&pass.end_at) } else { self.booked_until.get(&station) }
        });
        let mut ranking = Ranking {
            config,
            pass,
            from_station: routes.sample_arrivals(&[config.id], pass.now),
            from_satellite: routes.sample_arrivals(&[pass.satellite], pass.now),
            return_profile: routes.compute_profile(config.id),
            stations: config.fleet.iter_role(Role::Station).collect(),
            holdings: Vec::new(),
            holding_indexes: FxHashMap::default(),
            routes: &routes,
        };
        let (aliases, cohort_indexes, cohorts) = self.group_items(&mut ranking, backlogs, saved);
        let (mut gains, unbooked) = (vec![0.0_f32; aliases.len()], ranking.trace_copies(None, true));
        for Backlog { station, missing } in backlogs {
            if ranking.from_satellite[station.index()].is_empty() {
                continue;
            }
            let (profile, mut cohort_gains, mut index) =
                (routes.compute_profile(*station), vec![None; cohorts.len()], 0);
            let unbooked_gain = ranking.compute_gain(&unbooked, *station, &profile).unwrap_or(0.0);
            for alias in missing.iter() {
                while aliases[index] != alias {
                    index += 1;
                }
                let cohort_index = cohort_indexes[index];
                let gain = cohort_gains[cohort_index]
                    .get_or_insert_with(|| ranking.compute_gain(&cohorts[cohort_index], *station, &profile));
                gains[index] += gain.unwrap_or_else(|| {
                    // Its bookings have failed, so it starts again from this station.
                    self.histories.remove(&alias);
                    unbooked_gain
                });
            }
        }
        let ranked = aliases.into_iter().zip(gains).filter(|(_, gain)| *gain > 0.0);
        ranked.map(|(alias, gain)| (alias, to_urgency(gain))).collect()
    }

    /// Returns the members of `backlogs` in order, the index of each one's cohort, and the cohorts of equal history.
    fn group_items(
        &self,
        ranking: &mut Ranking,
        backlogs: &[Backlog],
        saved: &AliasSet,
    ) -> (Vec<Alias>, Vec<usize>, Vec<Copies>) {
        let mut missing = AliasSet::new();
        backlogs.iter().for_each(|backlog| missing.insert_all(&backlog.missing));
        let aliases = Vec::from_iter(missing.iter());
        let unsaved = missing.difference(saved);
        let mut unsaved = unsaved.iter().peekable();
        let mut indexes = FxHashMap::default();
        let mut cohorts = Vec::new();
        let find_cohort = |alias: &Alias| {
            let history = self.histories.get(alias);
            let is_saved = unsaved.next_if_eq(alias).is_none();
            *indexes.entry((history.map(Arc::as_ptr), is_saved)).or_insert_with(|| {
                cohorts.push(ranking.trace_copies(history, is_saved));
                cohorts.len() - 1
            })
        };
        let cohort_indexes = aliases.iter().map(find_cohort).collect();
        (aliases, cohort_indexes, cohorts)
    }
}

/// What follows from one holding.
struct HoldingArrivals {
    /// By node index.
    sampled: Vec<Arrivals>,
    /// For each of [`Ranking::stations`]: when it gets the item without any further load.
    booked: Vec<Timestamp>,
}

/// What follows from an item's history.
struct Copies {
    /// For each holding: its index in [`Ranking::holdings`].
    holding_indexes: Vec<usize>,
    /// Each station, with the earliest of [`HoldingArrivals::booked`].
    booked: Vec<(Timestamp, NodeId)>,
    /// When a second station has it, past or booked.
    saved_at: Option<Timestamp>,
    /// Who holds it, and since when.
    holders: Vec<(Timestamp, NodeId)>,
}

struct Ranking<'a> {
    config: &'a NodeConfig,
    pass: &'a Pass,
    routes: &'a Routes,
    from_station: Vec<Arrivals>,
    from_satellite: Vec<Arrivals>,
    stations: Vec<NodeId>,
    holdings: Vec<HoldingArrivals>,
    holding_indexes: FxHashMap<Holding, usize>,
    return_profile: Profile,
}

impl Copies {
    /// Returns when `station` gets the item without any further load.
    fn find_booked_arrival(&self, station: NodeId) -> Timestamp {
        self.booked.iter().find(|(_, other)| *other == station).map_or(NEVER, |(time, _)| *time)
    }
}

impl Ranking<'_> {
    /// Returns the index of `holding` in [`Self::holdings`].
    fn trace_holding(&mut self, holding: Holding) -> usize {
        *self.holding_indexes.entry(holding).or_insert_with(|| {
            let sampled = self.routes.sample_arrivals(&[holding.author, holding.holder], holding.time);
            let find_booked = |station: &NodeId| {
                let booked = sampled[station.index()].iter().find(|(_, samples)| samples & BOOKED_SAMPLE != 0);
                booked.map_or(NEVER, |(time, _)| *time)
            };
            self.holdings.push(HoldingArrivals { booked: self.stations.iter().map(find_booked).collect(), sampled });
            self.holdings.len() - 1
        })
    }

    fn trace_copies(&mut self, history: Option<&Arc<History>>, is_saved: bool) -> Copies {
        let holding_indexes: Vec<_> = iter_holdings(history).map(|holding| self.trace_holding(holding)).collect();
        let mut booked: Vec<_> = self.stations.iter().map(|station| (NEVER, *station)).collect();
        for index in &holding_indexes {
            for ((earliest, _), time) in booked.iter_mut().zip(&self.holdings[*index].booked) {
                *earliest = (*earliest).min(*time);
            }
        }
        let (mut copies, mut held_at) = (booked.clone(), self.pass.now);
        for (time, _) in copies.iter_mut().filter(|(_, station)| *station == self.config.id) {
            held_at = held_at.min(*time);
            *time = held_at;
        }
        copies.sort_unstable();
        let second_at = copies.get(1).map_or(NEVER, |(time, _)| *time);
        let saved_at =
            Some(if is_saved && second_at > self.pass.now { held_at } else { second_at }).filter(|time| *time != NEVER);
        copies.extend(iter_holdings(history).map(|holding| (holding.time, holding.holder)));
        copies.retain(|(time, _)| *time <= self.pass.now);
        Copies { holding_indexes, booked, saved_at, holders: copies }
    }

    /// Returns what the load adds for `station`, or `None` if its receipt should have come by now.
    fn compute_gain(&self, copies: &Copies, station: NodeId, profile: &Profile) -> Option<f32> {
        let cycle_ms = self.config.fleet.cycle_ms;
        let now = self.pass.now;
        let index = station.index();
        // A later holder proves a route from those at `saved_at`, whose bookings may not have arrived.
        let compute_deadline = |saved_at: Timestamp| {
            let earliest =
                copies.holders.iter().map(|(time, holder)| profile.find_arrival(*holder, saved_at.max(*time)));
            earliest.min().unwrap_or(NEVER) + 2 * cycle_ms
        };
        let saved_at = copies.saved_at.unwrap_or(NEVER).min(now + cycle_ms / 2);
        let due_at = compute_deadline(saved_at);
        let signed_at = copies.find_booked_arrival(station).min(due_at + cycle_ms) + cycle_ms / 8;
        if self.return_profile.find_arrival(station, signed_at) + cycle_ms / 8 < now {
            return None;
        }
        let compute_added_probability = |time| {
            let others = copies
                .holding_indexes
                .iter()
                .map(|it| &self.holdings[*it].sampled[index])
                .chain([&self.from_station[index]]);
            let mut added = find_samples(&self.from_satellite[index], time);
            for arrivals in others {
                if added == 0 {
                    break;
                }
                added &= !find_samples(arrivals, time);
            }
            added.count_ones() as f32 / Samples::BITS as f32
        };
        let terms = ARRIVAL_WEIGHTS
            .iter()
            .map(|(offset, weight)| weight * compute_added_probability(due_at + (offset * cycle_ms as f32) as i64));
        let mut gain = terms.sum();
        let prompt_at = due_at - 7 * cycle_ms / 4;
        if copies.saved_at.is_none_or(|time| time >= prompt_at) {
            gain += SAVE_WEIGHT * compute_added_probability(prompt_at);
        }
        if saved_at > now {
            gain += EARLY_SAVE_PROBABILITY * compute_added_probability(compute_deadline(now));
        }
        Some(gain)
    }
}
