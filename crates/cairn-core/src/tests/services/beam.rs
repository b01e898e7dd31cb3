//! The transfers that a satellite's beam starts on the links to three robots.

use std::sync::Arc;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{Message, OfferStatus, Reply};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::transfer::{Priority, TransferClass};

use super::create_context;
use super::link::flush_messages;
use crate::beam::{BeamBacklog, BeamTransfer, GroupBacklog, GroupMember, LinkBacklog, Turn};
use crate::context::Context;
use crate::link::beam::BeamScheduler;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::tests::harness::*;

const ROBOTS: [NodeId; 3] = [NodeId(10), NodeId(11), NodeId(12)];
/// The bytes per millisecond of the beam, which one link can fill.
const RATE: f64 = 200.0;

struct Fixture {
    context: Context,
    links: LinkTable,
    beam: BeamScheduler,
    members: Vec<GroupMember>,
}

impl Fixture {
    /// Each link has sent its first payload, and its robot has the given reception share of the group.
    fn new(reception_shares: [f32; 3]) -> Self {
        let mut context = create_context(SATELLITE);
        let create_contact = |node_a| Contact {
            start_at: START,
            end_at: START + 480_000,
            node_a,
            node_b: SATELLITE,
            rate_ab_bps: 2_000_000,
            rate_ba_bps: 2_000_000,
            is_half_duplex: false,
            delay_ms: 8.0,
            loss: 0.0,
        };
        context.config.plan = Arc::new(ContactPlan::new(ROBOTS.map(create_contact).into()));
        let mut links = LinkTable::default();
        ROBOTS.into_iter().for_each(|robot| links.insert(Link::new(&context, robot, Role::Robot)));
        let members = ROBOTS.into_iter().zip(reception_shares).filter(|(_, share)| *share > 0.0);
        let members = members.map(|(peer, reception_share)| GroupMember { peer, reception_share }).collect();
        let mut fixture = Self { context, links, beam: BeamScheduler::default(), members };
        for (index, sequence) in [(0, 90), (1, 91), (2, 92)] {
            fixture.grant_transfer(index, sequence, TransferClass::Delivery, 1.0);
        }
        let first = fixture.poll_beam(&[]);
        assert!(first.iter().all(|first| first.turn == Turn::FIRST && first.transfer.range == (0..CHUNK_BYTES)));
        assert_eq!(first.len(), 3);
        assert_eq!(fixture.list_transmissions(3), [(90, vec![0]), (91, vec![1]), (92, vec![2])]);
        fixture
    }

    fn grant_transfer(&mut self, robot_index: usize, sequence: u32, class: TransferClass, score: f32) {
        let (link, now) = (&mut self.links[ROBOTS[robot_index]], self.context.now);
        let candidate = TransferCandidate::new(&create_item(sequence), Priority::new(class, score));
        link.scheduler_mut().submit([candidate], now, None);
        flush_messages(link, now);
        let reply = Reply { statuses: vec![OfferStatus::Granted.into()], ..Reply::default() };
        link.scheduler_mut().apply_reply(&reply).unwrap();
        flush_messages(link, now);
    }

    fn poll_beam(&mut self, links: &[LinkBacklog]) -> Vec<BeamTransfer> {
        self.poll_with_group_backlog(links, 0)
    }

    fn poll_with_group_backlog(&mut self, links: &[LinkBacklog], unsent_bytes: u64) -> Vec<BeamTransfer> {
        let group = Some(GroupBacklog { members: &self.members, unsent_bytes, turn: Turn::FIRST });
        let (backlog, mut transfers) = (BeamBacklog { rate: RATE, horizon_ms: 200.0, links, group }, Vec::new());
        self.beam.poll_transfers(&self.context, &mut self.links, &backlog, |_| true, &mut transfers);
        transfers
    }

    /// Lets a busy beam rank its queues. Returns the sequence and the robots' indexes of what each of the next polls starts.
    fn list_transmissions(&mut self, poll_count: usize) -> Vec<(u32, Vec<usize>)> {
        self.context.now += 2000;
        assert!(self.poll_with_group_backlog(&[], u32::MAX.into()).is_empty());
        let get_index = |started: &BeamTransfer| ROBOTS.iter().position(|robot| *robot == started.peer).unwrap();
        let describe = |started: Vec<BeamTransfer>| {
            assert!(started.iter().all(|other| other.turn == started[0].turn));
            let mut indexes = Vec::from_iter(started.iter().map(get_index));
            indexes.sort_unstable();
            (started[0].transfer.item.alias.sequence, indexes)
        };
        (0..poll_count).map(|_| describe(self.poll_beam(&[]))).collect()
    }
}

#[test]
fn robot_outside_the_group_neither_adds_to_a_score_nor_gets_the_multicast() {
    let mut fixture = Fixture::new([1.0, 1.0, 0.0]);
    (0..3).for_each(|index| fixture.grant_transfer(index, 1, TransferClass::Delivery, 2.0));
    fixture.grant_transfer(2, 2, TransferClass::Delivery, 5.0);
    fixture.grant_transfer(2, 3, TransferClass::Delivery, 3.0);
    assert_eq!(fixture.list_transmissions(4), [(2, vec![2]), (1, vec![0, 1]), (3, vec![2]), (1, vec![2])]);
}

#[test]
fn robot_that_a_multicast_leaves_out_keeps_only_its_own_score() {
    let mut fixture = Fixture::new([1.0; 3]);
    (0..3).for_each(|index| fixture.grant_transfer(index, 1, TransferClass::Delivery, 2.0));
    fixture.grant_transfer(0, 2, TransferClass::Delivery, 3.0);
    fixture.list_transmissions(0);
    let stalled = LinkBacklog { peer: ROBOTS[2], unsent_bytes: 1, rate: 0.0, turn: Turn::FIRST };
    assert_eq!(fixture.poll_beam(&[stalled]).len(), 2);
    let next = [(); 2].map(|()| fixture.poll_beam(&[]).remove(0));
    let next = next.map(|next| (next.peer, next.transfer.item.alias.sequence, next.transfer.priority.score));
    assert_eq!(next, [(ROBOTS[0], 2, 3.0), (ROBOTS[2], 1, 2.0)]);
}

#[test]
fn relayed_copies_are_never_multicast() {
    let mut fixture = Fixture::new([1.0; 3]);
    (0..2).for_each(|index| fixture.grant_transfer(index, 1, TransferClass::Replication, 2.0));
    assert_eq!(fixture.list_transmissions(2), [(1, vec![0]), (1, vec![1])]);
}

#[test]
fn full_beam_starts_only_a_higher_transfer_on_the_same_link_or_another() {
    for (robot_index, score, expected_count) in [(0, 0.9, 0), (0, 1.1, 1), (1, 0.9, 0), (1, 1.1, 1)] {
        let mut fixture = Fixture::new([0.0; 3]);
        fixture.grant_transfer(robot_index, 1, TransferClass::Delivery, score);
        let turn = Turn::new(Some(Priority::new(TransferClass::Delivery, 1.0)), 1);
        let backlog = LinkBacklog { peer: ROBOTS[0], unsent_bytes: 5_000_000, rate: RATE, turn };
        assert_eq!(fixture.poll_beam(&[backlog]).len(), expected_count);
    }
}

#[test]
fn grant_outside_the_group_lasts_a_pass_so_that_a_budget_is_charged_once() {
    let mut fixture = Fixture::new([0.0; 3]);
    fixture.grant_transfer(0, 1, TransferClass::Delivery, 1.0);
    for _ in 0..400 {
        fixture.context.now += 1000;
        let link = &mut fixture.links[ROBOTS[0]];
        link.scheduler_mut().handle_tick(&fixture.context);
        assert!(!flush_messages(link, fixture.context.now).iter().any(|sent| matches!(sent, Message::Cancel(_))));
    }
}

#[test]
fn first_payload_after_an_idle_period_is_multicast_to_all_that_have_granted_it() {
    let mut fixture = Fixture::new([1.0; 3]);
    assert!(fixture.poll_beam(&[]).is_empty());
    (0..3).for_each(|index| fixture.grant_transfer(index, 1, TransferClass::Delivery, 2.0));
    let started = fixture.poll_beam(&[]);
    assert!(started.len() == 3 && started.iter().all(|other| other.turn == started[0].turn), "{started:?}");
}

#[test]
fn lower_transfer_waits_for_the_reply_to_a_higher_offer_until_that_is_overdue() {
    let mut fixture = Fixture::new([0.0; 3]);
    let candidate = TransferCandidate::new(&create_item(1), Priority::new(TransferClass::Delivery, 2.0));
    fixture.links[ROBOTS[0]].scheduler_mut().submit([candidate], fixture.context.now, None);
    fixture.context.now += 5000;
    flush_messages(&mut fixture.links[ROBOTS[0]], fixture.context.now);
    fixture.grant_transfer(1, 2, TransferClass::Delivery, 1.0);
    assert!(fixture.poll_beam(&[]).is_empty());
    fixture.context.now += 1500;
    assert_eq!(fixture.poll_beam(&[]).len(), 1);
}
