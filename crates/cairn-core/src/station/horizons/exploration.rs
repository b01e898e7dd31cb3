//! Tries every order of a few events on three and four stations, each of which runs the real [`Horizons`].
//!
//! There is one hazard, and two times: before and after it is saved. A station that has died is one that no later event names.
//! `EXPLORATION_EXTRA_STEPS=COUNT` searches deeper; each step takes about five times as long.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash};
use std::rc::Rc;

use super::*;

const BEFORE_SAVING: Timestamp = 1;
const AFTER_SAVING: Timestamp = 2;
const MAX_STATION_COUNT: usize = 4;

/// The one change of the manifest.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Change {
    None,
    RevokeFirst,
    EnrolLast,
}

#[derive(Clone, Copy)]
struct Setup {
    station_count: usize,
    change: Change,
    max_unheard_count: usize,
    max_fault_count: u8,
    /// These events precede the `step_count` that vary.
    prefix: &'static [Event],
    step_count: usize,
}

/// What one station has of another's incarnations records. Disks are bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct KnownRecords {
    incarnation: u32,
    named_disks: u8,
    seen_disks: u8,
    is_admitted: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Station {
    horizons: Horizons,
    progress: ClaimProgress,
    records: [KnownRecords; MAX_STATION_COUNT],
    has_header: bool,
    has_change: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Message {
    author: usize,
    facts: Arc<StateFacts>,
    records: [KnownRecords; MAX_STATION_COUNT],
    has_header: bool,
    has_change: bool,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Save(usize, usize),
    /// The second station gets the first one's records, manifest, header and state.
    SendState(usize, usize),
    SendHeader(usize, usize),
    /// A satellite takes a state, without the header.
    StoreState(usize),
    DeliverStored(usize),
    Publish(usize),
    Restart(usize),
    Wipe(usize),
}

#[derive(Clone, Hash)]
struct World {
    stations: Vec<Rc<Station>>,
    stored: Option<Rc<Message>>,
    holders: Option<[usize; 2]>,
    /// At some time since the saving, no unrevoked, admitted station had the header.
    is_header_lost: bool,
    fault_count: u8,
    has_wipe: bool,
}

impl Setup {
    fn is_later(self, index: usize) -> bool {
        self.change == Change::EnrolLast && index == self.station_count - 1
    }

    fn is_linked(self, reader: &Station, index: usize) -> bool {
        if reader.has_change { self.change != Change::RevokeFirst || index > 0 } else { !self.is_later(index) }
    }

    fn with_view<T>(self, index: usize, station: &Station, evaluate: impl FnOnce(StationView) -> T) -> T {
        let listed = (0..self.station_count).filter(|it| *it != index && (station.has_change || !self.is_later(*it)));
        let others = PerStation::from_iter(listed.map(|other| OtherStation {
            id: NodeId(other as u16),
            admission_limit: self.is_later(other).then_some(self.max_unheard_count),
            is_admitted: !self.is_later(other) || station.records[other].is_admitted,
            is_first_disk: self.is_later(other) && station.records[other].named_disks.count_ones() == 1,
            revocation_number: (!self.is_linked(station, other)).then_some(1),
        }));
        let own = station.records[index];
        evaluate(StationView {
            id: NodeId(index as u16),
            incarnation: own.incarnation,
            first_disk_limit: (self.is_later(index) && own.named_disks.count_ones() == 1)
                .then_some(self.max_unheard_count),
            has_unindexed_packs: false,
            max_unheard_count: self.max_unheard_count,
            others: &others,
        })
    }

    fn create_station(self, index: usize, incarnation: u32, has_change: bool) -> Station {
        let mut station = Station { has_change: has_change || self.is_later(index), ..Station::default() };
        let disk = 1 << (incarnation - 1);
        station.records[index] = KnownRecords { incarnation, named_disks: disk, seen_disks: disk, is_admitted: false };
        station.progress.record_loss();
        station
    }

    fn review_station(self, index: usize, station: &mut Station) {
        let started = (0..self.station_count).filter(|it| self.is_later(*it) && station.records[*it].incarnation > 0);
        station.progress.insert_started(started.map(|it| NodeId(it as u16)));
        let (mut horizons, mut progress) = (std::mem::take(&mut station.horizons), station.progress.clone());
        let may_admit = self.with_view(index, station, |view| {
            horizons.review_progress(view, &mut progress);
            horizons.may_admit(view, &progress)
        });
        station.records[index].is_admitted |= self.is_later(index) && may_admit;
        (station.horizons, station.progress) = (horizons, progress);
    }

    fn apply_change(self, station: &mut Station) {
        if !std::mem::replace(&mut station.has_change, true) && self.change == Change::RevokeFirst {
            station.horizons.clear_states();
        }
    }

    fn receive_message(self, index: usize, station: &mut Station, message: &Message) {
        for (other, (known, sent)) in station.records.iter_mut().zip(message.records).enumerate() {
            let seen_disks = known.seen_disks | sent.seen_disks;
            if other == index {
                if known.named_disks != seen_disks {
                    station.progress.record_loss();
                }
                (known.named_disks, known.is_admitted) = (seen_disks, known.is_admitted || sent.is_admitted);
            } else if (sent.incarnation, sent.named_disks, sent.is_admitted)
                > (known.incarnation, known.named_disks, known.is_admitted)
            {
                *known = sent;
            }
            known.seen_disks = seen_disks;
        }
        if self.change != Change::RevokeFirst || message.has_change == station.has_change {
            let author = NodeId(message.author as u16);
            station.horizons.add_state(author, &message.facts, &mut station.progress);
            if station.has_header || !message.has_header {
                station.horizons.count_state(author, &message.facts, HeaderLoss::None);
            }
        }
        self.review_station(index, station);
    }
}

impl World {
    /// Returns a fleet whose first deployment has claimed, after the events of [`Setup::prefix`].
    fn new(setup: Setup) -> Self {
        let stations = (0..setup.station_count).map(|index| Rc::new(setup.create_station(index, 1, false))).collect();
        let world =
            Self { stations, stored: None, holders: None, is_header_lost: false, fault_count: 0, has_wipe: false };
        let world = world.connect_stations(setup, |index| !setup.is_later(index));
        setup.prefix.iter().fold(world, |world, event| world.apply_event(setup, *event).expect("the prefix can happen"))
    }

    fn get_time(&self) -> Timestamp {
        if self.holders.is_some() { AFTER_SAVING } else { BEFORE_SAVING }
    }

    fn is_revoked(&self, setup: Setup, index: usize) -> bool {
        setup.change == Change::RevokeFirst && index == 0 && self.stations.iter().any(|station| station.has_change)
    }

    fn can_sign(&self, setup: Setup, index: usize) -> bool {
        !self.is_revoked(setup, index) && (!setup.is_later(index) || self.stations[index].records[index].is_admitted)
    }

    fn build_message(&self, author: usize) -> Message {
        let Station { records, has_header, has_change, ref progress, .. } = *self.stations[author];
        let named = records.iter().zip(0..).filter(|(it, _)| it.incarnation > 0 && it.named_disks == it.seen_disks);
        let facts = StateFacts {
            horizon: Horizon { state_at: self.get_time(), due_at: self.get_time() },
            incarnations: named.map(|(known, index)| (NodeId(index), known.incarnation)).collect(),
            progress: progress.clone(),
            lists_starts: true,
            has_unindexed_packs: false,
            old_until: 0,
        };
        Message { author, facts: facts.into(), records, has_header, has_change }
    }

    /// Returns `None` if `event` cannot happen.
    fn apply_event(&self, setup: Setup, event: Event) -> Option<Self> {
        let mut next = self.clone();
        let can_link = |sender: usize, reader: usize| {
            !self.is_revoked(setup, 0) || (sender > 0 && reader > 0) || !self.stations[sender.max(reader)].has_change
        };
        match event {
            Event::Save(first, second) => {
                (self.holders.is_none() && self.can_sign(setup, first) && self.can_sign(setup, second)).then_some(())?;
                next.holders = Some([first, second]);
                [first, second].into_iter().for_each(|it| Rc::make_mut(&mut next.stations[it]).has_header = true);
            }
            Event::SendState(sender, reader) => {
                can_link(sender, reader).then_some(())?;
                let (message, station) = (self.build_message(sender), Rc::make_mut(&mut next.stations[reader]));
                if message.has_change {
                    setup.apply_change(station);
                }
                station.has_header |= message.has_header;
                setup.receive_message(reader, station, &message);
            }
            Event::SendHeader(sender, reader) => {
                (can_link(sender, reader) && self.stations[sender].has_header).then_some(())?;
                Rc::make_mut(&mut next.stations[reader]).has_header = true;
            }
            Event::StoreState(author) => {
                self.stored.is_none().then_some(())?;
                next.stored = Some(Rc::new(self.build_message(author)));
            }
            Event::DeliverStored(reader) => {
                let (message, station) = (self.stored.as_ref()?, Rc::make_mut(&mut next.stations[reader]));
                let is_known = setup.is_linked(station, message.author) && message.has_change <= station.has_change;
                (is_known && message.author != reader).then_some(())?;
                setup.receive_message(reader, station, message);
            }
            Event::Publish(index) => {
                (setup.change != Change::None && (index > 0 || setup.change == Change::EnrolLast)).then_some(())?;
                let station = Rc::make_mut(&mut next.stations[index]);
                setup.apply_change(station);
                setup.review_station(index, station);
            }
            Event::Restart(index) | Event::Wipe(index) => {
                (self.fault_count < setup.max_fault_count).then_some(())?;
                next.fault_count += 1;
                let station = Rc::make_mut(&mut next.stations[index]);
                station.records[index].incarnation += 1;
                station.horizons = Horizons::default();
                if matches!(event, Event::Wipe(_)) {
                    *station = setup.create_station(index, station.records[index].incarnation, station.has_change);
                    next.has_wipe = true;
                }
            }
        }
        let is_kept = |(station, index): (&Rc<Station>, _)| station.has_header && next.can_sign(setup, index);
        next.is_header_lost |= next.holders.is_some() && !next.stations.iter().zip(0..).any(is_kept);
        Some(next)
    }

    fn connect_stations(&self, setup: Setup, is_running: impl Fn(usize) -> bool) -> Self {
        let running = Vec::from_iter((0..setup.station_count).filter(|index| is_running(*index)));
        let pairs = running.iter().flat_map(|sender| running.iter().map(move |reader| (*sender, *reader)));
        let events = pairs.filter(|(sender, reader)| sender != reader).map(|(it, reader)| Event::SendState(it, reader));
        let rounds = std::iter::repeat_n(events, 5).flatten();
        rounds.fold(self.clone(), |world, event| world.apply_event(setup, event).unwrap_or(world))
    }

    /// Returns the unheard stations of the claim of station `index`, if that reaches the present.
    fn find_claim(&self, setup: Setup, index: usize) -> Option<Vec<u32>> {
        let (station, now) = (&self.stations[index], self.get_time());
        let limits = HorizonLimits { now, grace_ms: 0, max_history_wait_ms: 0, old_until: 0 };
        let bounds =
            setup.with_view(index, station, |view| station.horizons.compute_bounds(view, &station.progress, limits));
        bounds.filter(|bounds| bounds.through >= now).map(|bounds| bounds.basis.unheard_stations)
    }

    fn find_false_claim(&self, setup: Setup) -> Option<usize> {
        let holders = self.holders.filter(|_| !self.is_header_lost)?;
        (0..setup.station_count).filter(|index| !self.stations[*index].has_header).find(|index| {
            let unheard = self.find_claim(setup, *index);
            unheard.is_some_and(|unheard| !holders.iter().all(|holder| unheard.contains(&(*holder as u32))))
        })
    }

    /// Returns a running station that does not claim once all that run are connected. With `dead`, that one does not run.
    fn find_stall(&self, setup: Setup, dead: Option<usize>) -> Option<usize> {
        let is_running = |index| Some(index) != dead && !self.is_revoked(setup, index);
        let connected = self.connect_stations(setup, is_running);
        (0..setup.station_count).find(|index| is_running(*index) && connected.find_claim(setup, *index).is_none())
    }
}

fn list_events(station_count: usize) -> Vec<Event> {
    let mut events = Vec::new();
    for index in 0..station_count {
        let singles = [Event::StoreState, Event::DeliverStored, Event::Publish, Event::Restart, Event::Wipe];
        events.extend(singles.map(|create_event| create_event(index)));
        for other in (0..station_count).filter(|other| *other != index) {
            events.extend([Event::SendState(index, other), Event::SendHeader(index, other)]);
            events.extend((index < other).then_some(Event::Save(index, other)));
        }
    }
    events
}

fn explore_orders(setup: Setup) {
    /// The check of stalls takes a hundred steps, so only the worlds within this many get it.
    const STALL_STEP_COUNT: usize = 3;
    let extra_step_count = std::env::var("EXPLORATION_EXTRA_STEPS").map_or(0, |text| text.parse().unwrap());
    let (events, hasher) = (list_events(setup.station_count), std::hash::RandomState::new());
    let (mut visited, mut frontier) = (HashSet::new(), vec![(World::new(setup), Vec::new())]);
    let (step_count, mut claim_count) = (setup.step_count + extra_step_count, 0_u64);
    for step in 1..=step_count {
        for (world, path) in std::mem::take(&mut frontier) {
            for event in &events {
                let Some(next) = world.apply_event(setup, *event).filter(|it| visited.insert(hasher.hash_one(it)))
                else {
                    continue;
                };
                let path = [&path[..], &[*event]].concat();
                assert_eq!(next.find_false_claim(setup), None, "a false claim after {path:?}");
                if step <= STALL_STEP_COUNT {
                    assert_eq!(next.find_stall(setup, None), None, "a stall after {path:?}");
                    // A revocation waits for a dead station, and so does a loss.
                    let tolerates_death = !next.has_wipe && setup.change != Change::RevokeFirst;
                    let founder_count = setup.station_count - usize::from(setup.change == Change::EnrolLast);
                    for dead in (0..setup.station_count).filter(|_| tolerates_death && founder_count >= 3) {
                        assert_eq!(next.find_stall(setup, Some(dead)), None, "a stall without {dead} after {path:?}");
                    }
                }
                claim_count += u64::from(next.holders.is_some() && next.find_claim(setup, 1).is_some());
                frontier.extend((step < step_count).then_some((next, path)));
            }
        }
    }
    println!("{} worlds, of which {claim_count} have a claim after the saving", visited.len());
    assert!(claim_count > 0);
}

const THREE_STATIONS: Setup = Setup {
    station_count: 3,
    change: Change::None,
    max_unheard_count: 1,
    max_fault_count: 2,
    prefix: &[],
    step_count: 7,
};
const FOUR_STATIONS: Setup = Setup { station_count: 4, step_count: 4, ..THREE_STATIONS };

#[test]
fn three_stations_claim_truly_through_restarts_and_wipes() {
    explore_orders(THREE_STATIONS);
}

#[test]
fn three_stations_claim_truly_through_a_change_of_membership() {
    for change in [Change::RevokeFirst, Change::EnrolLast] {
        explore_orders(Setup { change, step_count: 6, ..THREE_STATIONS });
    }
}

#[test]
fn four_stations_claim_truly_with_one_or_two_unheard() {
    for max_unheard_count in [1, 2] {
        explore_orders(Setup { max_unheard_count, ..FOUR_STATIONS });
    }
}

#[test]
fn four_stations_claim_truly_through_a_change_of_membership() {
    for change in [Change::RevokeFirst, Change::EnrolLast] {
        explore_orders(Setup { change, ..FOUR_STATIONS });
    }
}

#[test]
fn second_wipe_during_a_repair_leaves_no_false_claim() {
    use Event::{Save, SendState, Wipe};
    let prefix = &[Save(0, 1), Wipe(1), SendState(2, 1), SendState(1, 2), SendState(2, 1)];
    explore_orders(Setup { prefix, step_count: 5, ..THREE_STATIONS });
}

#[test]
fn wipes_after_an_admission_leave_no_false_claim() {
    use Event::{Save, SendState};
    let prefix = &[SendState(2, 0), SendState(2, 1), SendState(0, 2), SendState(1, 2), Save(0, 2)];
    explore_orders(Setup { change: Change::EnrolLast, prefix, step_count: 5, ..THREE_STATIONS });
}
