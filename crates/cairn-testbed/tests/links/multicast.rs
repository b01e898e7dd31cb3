//! A satellite whose beam can multicast.

use cairn_core::driver::BudgetChange;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::observation::ObservationId;
use cairn_model::plan::{Beam, Contact};
use cairn_node::Daemon;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::emulator::GroupOverride;

use crate::beam::{SATELLITE, create_network_with_beam, get_beam_traffic, iter_robots};
use crate::network::{Network, START, build_contact, declare_intent, get_name, put_observation};
use crate::transport::{DAY_S, wait_for_payload};
use crate::{STORAGE_BYTES, wait_until};

const BEAM: Beam = Beam { down_bps: 4_000_000, is_multicast: true };

/// A satellite, robots that intend to enter the valley, and a last robot that observes it.
struct Fixture {
    satellite: Daemon,
    /// In the order of [`iter_robots`].
    robots: Vec<Daemon>,
    source: Daemon,
    put_count: u64,
    network: Network,
}

impl Fixture {
    async fn start(mut network: Network) -> Self {
        let mut robots = Vec::from_iter(network.iter_nodes().skip(2).map(|node| network.start_node(node)));
        let (satellite, source) = (network.start_node(SATELLITE), robots.pop().unwrap());
        for robot in &robots {
            declare_intent(robot.handle()).await;
        }
        network.start_clock(&[]);
        Self { satellite, robots, source, put_count: 0, network }
    }

    async fn put_payload(&mut self, size_bytes: u32) -> ObservationId {
        self.put_count += 1;
        put_observation(self.source.handle(), self.put_count, size_bytes).await.unwrap().id
    }

    async fn wait_for_downloads(&self, id: ObservationId) {
        for robot in &self.robots {
            wait_for_payload(robot, id).await;
        }
    }

    /// Delivers payloads of `sizes_bytes` to all robots.
    async fn deliver_payloads(&mut self, sizes_bytes: &[u32]) {
        let mut ids = Vec::new();
        for size_bytes in sizes_bytes {
            ids.push(self.put_payload(*size_bytes).await);
        }
        for id in ids {
            self.wait_for_downloads(id).await;
        }
    }

    /// Delivers payloads until each of `members` has got one by multicast. An idle beam starts its first ones by unicast.
    async fn wait_for_members(&mut self, members: &[NodeId]) {
        let counts = Vec::from_iter(members.iter().map(|robot| self.count_multicast_bytes(*robot)));
        let is_shared = async || {
            self.deliver_payloads(&[30_000; 6]).await;
            members.iter().zip(&counts).all(|(robot, count)| self.count_multicast_bytes(*robot) > *count)
        };
        wait_until("all members get a multicast", is_shared).await;
    }

    fn count_multicast_bytes(&self, robot: NodeId) -> usize {
        let sizes = self.network.read_events(robot).into_iter().filter_map(|(_, event)| match event {
            NodeEvent::RangeStored { range, transmission: Some(_), .. } => Some(range.len()),
            _ => None,
        });
        sizes.sum()
    }

    /// Returns the wire bytes of the transmissions that have left for `robot`.
    fn count_group_bytes(&self, robot: NodeId) -> u64 {
        let sizes = self.network.read_events(SATELLITE).into_iter().filter_map(|(_, event)| match event {
            NodeEvent::MulticastSent { peers, wire_bytes, .. } if peers.contains(&robot) => Some(wire_bytes),
            _ => None,
        });
        sizes.sum()
    }

    /// Returns the hash of the last key that `robot` was sent.
    fn find_key_hash(&self, robot: NodeId) -> Option<u64> {
        self.network.read_events(SATELLITE).into_iter().rev().find_map(|(_, event)| match event {
            NodeEvent::GroupKeySent { peer, key_hash } if peer == robot => Some(key_hash),
            _ => None,
        })
    }

    fn count_opened_links(&self, robot: NodeId) -> usize {
        crate::transport::count_opened_links(&self.network, robot)
    }
}

#[tokio::test]
async fn lost_repeated_reordered_and_altered_datagrams_cost_only_their_repair() {
    let network = create_network_with_beam(9, BEAM, 0.02);
    let members = Vec::from_iter(iter_robots(8));
    for (robot, index) in members.iter().zip(0..) {
        network.emulator.override_link(SATELLITE, *robot, |link| match index {
            0 => link.group.repeat_probability = 0.5,
            1 => link.group.alter_probability = 0.1,
            2 => link.jitter_ms = 80.0,
            3 => link.mtu_bytes = 1280,
            4 => link.group = GroupOverride { loss: 0.1, repeat_probability: 0.1, alter_probability: 0.1 },
            _ => {}
        });
    }
    let mut fixture = Fixture::start(network).await;
    fixture.wait_for_members(&members).await;
    let count_multicast_bytes = |fixture: &Fixture| members.iter().map(|it| fixture.count_multicast_bytes(*it)).sum();
    let is_sample_large = async || {
        // The last needs two transmissions.
        fixture.deliver_payloads(&[30_000, 40_000, 600_000]).await;
        count_multicast_bytes(&fixture) > 2_000_000
    };
    wait_until("the robots have got 2 MB by multicast", is_sample_large).await;
    let first_copies = fixture.network.read_events(SATELLITE).into_iter().map(|(_, event)| match event {
        NodeEvent::MulticastSent { wire_bytes, .. } => wire_bytes as f64,
        // With packet headers and retransmissions.
        NodeEvent::TransferPolled { range, is_multicast: false, .. } => 1.07 * range.len() as f64,
        _ => 0.0,
    });
    let (first_bytes, traffic) = (first_copies.sum::<f64>(), get_beam_traffic(&fixture.network));
    let multicast_bytes: usize = count_multicast_bytes(&fixture);
    // The robots lose 6% on average, and handshakes and control messages count too.
    let repair_share = (traffic.wire_bytes as f64 - first_bytes) / multicast_bytes as f64;
    println!("repair_share {repair_share:.3} of multicast_bytes {multicast_bytes}");
    assert!(repair_share < 0.3 && traffic.overflow_packet_count == 0, "{traffic:?}");
    assert!(members.iter().all(|robot| fixture.count_opened_links(*robot) == 1));
}

#[tokio::test]
async fn robots_that_hear_nothing_or_have_a_budget_are_served_by_unicast() {
    let network = create_network_with_beam(7, BEAM, 0.0);
    let [deaf, limited, later_deaf, later_limited, members @ ..] = [2, 3, 4, 5, 6, 7].map(NodeId);
    network.emulator.override_link(SATELLITE, deaf, |link| link.group.loss = 1.0);
    network.edit_config(limited, |config| config.download_bytes_per_day = Some(1 << 30));
    let mut fixture = Fixture::start(network).await;
    fixture.wait_for_members(&[later_deaf, later_limited, members[0], members[1]]).await;

    fixture.network.emulator.override_link(SATELLITE, later_deaf, |link| link.group.loss = 1.0);
    fixture.robots[3].handle().change_download_budget(BudgetChange::Limit { bytes_per_day: 1 << 30 }).await.unwrap();
    let have_left = async || {
        let robots = [later_deaf, later_limited];
        let counts = robots.map(|robot| fixture.count_group_bytes(robot));
        fixture.wait_for_members(&members).await;
        robots.map(|robot| fixture.count_group_bytes(robot)) == counts
    };
    wait_until("two robots have left the group", have_left).await;
    assert_eq!(fixture.find_key_hash(limited), None);
    assert_eq!([deaf, limited].map(|robot| fixture.count_group_bytes(robot)), [0, 0]);
    assert!(iter_robots(6).all(|robot| fixture.count_opened_links(robot) == 1));
}

#[tokio::test]
async fn robots_that_stop_start_or_are_revoked_during_a_multicast_delay_no_other() {
    let mut fixture = Fixture::start(create_network_with_beam(6, Beam { down_bps: 2_000_000, ..BEAM }, 0.01)).await;
    let robots = Vec::from_iter(iter_robots(5));
    fixture.wait_for_members(&robots).await;
    let event_count = fixture.network.read_events(SATELLITE).len();
    let id = fixture.put_payload(800_000).await;
    let find_receivers = || {
        fixture.network.read_events(SATELLITE).into_iter().skip(event_count).find_map(|(_, event)| match event {
            NodeEvent::MulticastSent { peers, .. } => Some([peers[0], peers[1]]),
            _ => None,
        })
    };
    wait_until("the first of four parts has left", async || find_receivers().is_some()).await;
    let [restarted, revoked] = find_receivers().unwrap();
    let members = Vec::from_iter(robots.into_iter().filter(|robot| ![restarted, revoked].contains(robot)));

    // The satellite learns of the stop only from the next dial.
    fixture.network.emulator.override_link(restarted, SATELLITE, |link| link.rate_factor = 0.0);
    let revoked_robot = fixture.robots.extract_if(.., |robot| robot.handle().id() == revoked).next();
    fixture.robots.retain(|robot| robot.handle().id() != restarted);
    fixture.network.emulator.override_link(restarted, SATELLITE, |link| link.rate_factor = 1.0);
    fixture.robots.push(fixture.network.start_node(restarted));
    fixture.network.operator.revoke_node(&get_name(revoked), START).unwrap();
    fixture.satellite.handle().publish_operator_records(fixture.network.operator.list_records()).await.unwrap();

    fixture.wait_for_downloads(id).await;
    let revoked_bytes = fixture.count_multicast_bytes(revoked);
    fixture.wait_for_members(&[members[0], members[1], restarted]).await;
    assert_eq!(fixture.count_multicast_bytes(revoked), revoked_bytes);
    assert_ne!(fixture.find_key_hash(revoked).unwrap(), fixture.find_key_hash(members[0]).unwrap());
    assert!(members.iter().all(|robot| fixture.count_opened_links(*robot) == 1));
    drop(revoked_robot);
}

/// The satellite keeps 6 MB, which this beam sends in under a second.
#[tokio::test]
async fn late_request_is_repaired_from_the_disk() {
    let rate_bps = 80_000_000;
    let build_pass =
        |robot| Contact { rate_ab_bps: rate_bps, rate_ba_bps: rate_bps, ..build_contact(robot, SATELLITE, 0..DAY_S) };
    let roles = [Role::Satellite, Role::Station].into_iter().chain([Role::Robot; 5]);
    let (nodes, beams) = (roles.map(|role| (role, STORAGE_BYTES)), [(SATELLITE, Beam { down_bps: rate_bps, ..BEAM })]);
    let contacts = Vec::from_iter(iter_robots(5).map(build_pass));
    let mut fixture =
        Fixture::start(Network::create_with_beams(&Vec::from_iter(nodes), &contacts, beams.into(), 1.0)).await;
    let [late @ .., _, _] = [2, 3, 4, 5].map(NodeId);
    for robot in late {
        fixture.network.emulator.override_link(SATELLITE, robot, |link| link.group.loss = 0.01);
    }
    let count_group_bytes = |fixture: &Fixture| late.map(|robot| fixture.count_group_bytes(robot));
    let is_repaired = async || {
        let start_counts = count_group_bytes(&fixture);
        let id = fixture.put_payload(16_000_000).await;
        let has_started = || count_group_bytes(&fixture) != start_counts;
        let is_held = |robot: &Daemon| robot.handle().store().has_intact_copy(id).unwrap();
        wait_until("a part has left", async || has_started() || fixture.robots.iter().all(is_held)).await;
        for robot in late {
            fixture.network.emulator.override_link(robot, SATELLITE, |link| link.delay_ms = Some(1500.0));
        }
        fixture.wait_for_downloads(id).await;
        for robot in late {
            fixture.network.emulator.override_link(robot, SATELLITE, |link| link.delay_ms = None);
        }
        late.iter().any(|robot| fixture.count_multicast_bytes(*robot) >= 15_000_000)
    };
    wait_until("a late robot has got a whole multicast", is_repaired).await;
    assert!(late.iter().all(|robot| fixture.count_opened_links(*robot) == 1));
}
