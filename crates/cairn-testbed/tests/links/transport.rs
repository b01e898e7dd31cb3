use std::os::unix::fs::FileExt;

use cairn_model::fleet::NodeId;
use cairn_model::item::ByteRange;
use cairn_model::observation::ObservationId;
use cairn_model::plan::Contact;
use cairn_node::Daemon;
use cairn_node::event_log::NodeEvent;
use cairn_node::fleet::Bundle;
use cairn_store::Inspector;
use cairn_testbed::emulator::Traffic;

use crate::network::{Network, START, build_contact, build_observation, declare_intent, get_name, put_observation};
use crate::{NODES, OTHER_ROBOT, ROBOT, SATELLITE, STATIONS, TIMEOUT, wait_until};

const SPEED: f64 = 10.0;
pub const DAY_S: i64 = 86_400;

/// Returns a network in which the robot sees the satellite all day.
fn create_pair() -> Network {
    Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 0..DAY_S)], SPEED)
}

pub fn start_pair(network: &Network) -> [Daemon; 2] {
    [ROBOT, SATELLITE].map(|node| network.start_node(node))
}

fn read_payload(daemon: &Daemon, id: ObservationId) -> Option<Vec<u8>> {
    Some(daemon.handle().store().open_verified_payload(id).unwrap()?.read_to_end().unwrap())
}

pub async fn wait_for_payload(daemon: &Daemon, id: ObservationId) {
    wait_until(&format!("{:?} holds the payload", daemon.handle().id()), async || read_payload(daemon, id).is_some())
        .await;
}

fn count_events(network: &Network, node: NodeId, filter: impl Fn(&NodeEvent) -> bool) -> usize {
    network.read_events(node).iter().filter(|(_, event)| filter(event)).count()
}

pub fn count_opened_links(network: &Network, node: NodeId) -> usize {
    count_events(network, node, |event| matches!(event, NodeEvent::LinkOpened { .. }))
}

async fn wait_for_link_close(network: &Network, node: NodeId) {
    let is_close = |event: &NodeEvent| matches!(event, NodeEvent::LinkClosed { .. });
    wait_until("the link closes", async || count_events(network, node, is_close) > 0).await;
}

fn list_stored_ranges(network: &Network) -> Vec<ByteRange> {
    let get_range = |(_, event)| if let NodeEvent::RangeStored { range, .. } = event { Some(range) } else { None };
    network.read_events(SATELLITE).into_iter().filter_map(get_range).collect()
}

pub fn get_traffic(network: &Network, sender: NodeId) -> Traffic {
    network.emulator.list_traffic().into_iter().find(|row| row.1 == sender).unwrap().2
}

/// Waits until the satellite has answered several more dials. Each answer has at least 1,200 bytes.
async fn wait_for_handshakes(network: &Network) {
    let expected_bytes = get_traffic(network, SATELLITE).wire_bytes + 8000;
    wait_until("several handshakes ran", async || get_traffic(network, SATELLITE).wire_bytes > expected_bytes).await;
}

#[tokio::test]
async fn observation_is_saved_released_and_delivered_to_another_robot() {
    let pairs = [(ROBOT, SATELLITE), (SATELLITE, STATIONS[0]), (STATIONS[0], STATIONS[1]), (OTHER_ROBOT, SATELLITE)];
    let mut network = Network::create(&NODES, &pairs.map(|(a, b)| build_contact(a, b, 1..DAY_S)), SPEED);
    let daemons: Vec<_> = network.iter_nodes().map(|node| network.start_node(node)).collect();
    let id = put_observation(daemons[ROBOT.index()].handle(), 1, 700_000).await.unwrap().id;
    declare_intent(daemons[OTHER_ROBOT.index()].handle()).await;
    network.start_clock(&[]);

    let mut envelopes = Vec::new();
    for daemon in &daemons {
        wait_for_payload(daemon, id).await;
        assert_eq!(read_payload(daemon, id).unwrap(), build_observation(ROBOT, 1, 700_000).1);
        envelopes.extend(daemon.handle().store().find_envelopes(id).unwrap());
    }
    assert_eq!(envelopes, vec![envelopes[0].clone(); daemons.len()], "no relay changes the envelope");
    let is_release = |event: &NodeEvent| matches!(event, NodeEvent::Released { .. });
    wait_until("the origin releases it", async || count_events(&network, ROBOT, is_release) == 1).await;
}

#[tokio::test]
async fn wrong_clocks_and_an_expired_plan_still_connect() {
    let expired_ms = 2 * DAY_S * 1000;
    for offsets_ms in [[-START, 0], [0, -START], [-START, -600_000], [expired_ms, expired_ms]] {
        let mut network = create_pair();
        network.start_clock(&offsets_ms);
        let [robot, satellite] = start_pair(&network);
        wait_for_payload(&satellite, put_observation(robot.handle(), 1, 100_000).await.unwrap().id).await;
    }
}

#[tokio::test]
async fn certificate_of_another_fleet_is_refused_by_either_side() {
    for (foreigner, member) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        let (mut network, other_fleet) = (create_pair(), create_pair());
        // The foreigner trusts this fleet's CA, so only the member's check can refuse the link.
        let mut bundle = Bundle::load(&network.get_bundle_directory(foreigner)).unwrap();
        let foreign = Bundle::load(&other_fleet.get_bundle_directory(foreigner)).unwrap().credentials;
        (bundle.credentials.certificate, bundle.credentials.private_key) = (foreign.certificate, foreign.private_key);
        let _daemons = (Daemon::start(bundle).unwrap(), network.start_node(member));
        network.start_clock(&[]);
        wait_for_handshakes(&network).await;
        assert_eq!(count_opened_links(&network, member), 0);
    }
}

#[tokio::test]
async fn revocation_closes_an_open_link_and_refuses_new_ones() {
    let mut network = create_pair();
    let [_robot, satellite] = start_pair(&network);
    network.start_clock(&[]);
    wait_until("the link opens", async || count_opened_links(&network, SATELLITE) > 0).await;

    network.operator.revoke_node(&get_name(ROBOT), START).unwrap();
    satellite.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
    let opened_count = count_opened_links(&network, SATELLITE);
    wait_for_link_close(&network, SATELLITE).await;
    wait_for_handshakes(&network).await;
    assert_eq!(count_opened_links(&network, SATELLITE), opened_count);
}

#[tokio::test]
async fn transfer_resumes_after_its_verified_prefix_when_the_link_returns() {
    let mut network = create_pair();
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 5_000_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_until("a part is sent", async || get_traffic(&network, ROBOT).wire_bytes > 600_000).await;
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.rate_factor = 0.0);
    wait_for_link_close(&network, SATELLITE).await;
    wait_until("the prefix is stored", async || !list_stored_ranges(&network).is_empty()).await;
    assert_eq!(read_payload(&satellite, id), None);

    network.emulator.override_link(ROBOT, SATELLITE, |link| link.rate_factor = 1.0);
    wait_for_payload(&satellite, id).await;
    drop(satellite);
    let ranges = list_stored_ranges(&network);
    assert_eq!(ranges.iter().map(ByteRange::len).sum::<usize>(), 5_000_000, "{ranges:?}");
}

#[tokio::test]
async fn corruption_inside_a_transfer_aborts_only_that_transfer() {
    let mut network = create_pair();
    let [robot, satellite] = start_pair(&network);
    let corrupt_id = put_observation(robot.handle(), 1, 400_000).await.unwrap().id;
    let inspector = Inspector::open(&network.get_bundle_directory(ROBOT).join("data")).unwrap();
    let (path, offset) = inspector.locate_byte(&inspector.list_payloads().unwrap()[0], 200_000);
    let flipped_byte = !build_observation(ROBOT, 1, 400_000).1[200_000];
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[flipped_byte], offset).unwrap();
    let intact_id = put_observation(robot.handle(), 2, 900_000).await.unwrap().id;
    network.start_clock(&[]);

    wait_for_payload(&satellite, intact_id).await;
    assert_eq!(read_payload(&satellite, corrupt_id), None);
    assert_eq!(list_stored_ranges(&network)[0], 0..196_608);
    assert_eq!(count_opened_links(&network, SATELLITE), 1);
    assert_eq!(robot.handle().get_status().await.unwrap().lost.len(), 1);
}

#[tokio::test]
async fn sender_backs_off_on_a_link_at_a_tenth_of_its_published_rate() {
    let mut network = create_pair();
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.rate_factor = 0.1);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1_500_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_payload(&satellite, id).await;
    // The payload fills over 1,000 packets. At the published rate, several would overflow for each one that passes.
    let overflow_count = get_traffic(&network, ROBOT).overflow_packet_count;
    assert!(overflow_count < 1000, "overflow_count {overflow_count}");
}

#[tokio::test]
async fn payload_crosses_a_link_with_heavy_loss() {
    let mut network = create_pair();
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.loss = Some(0.2));
    let [robot, satellite] = start_pair(&network);
    network.start_clock(&[]);
    wait_for_payload(&satellite, put_observation(robot.handle(), 1, 2_000_000).await.unwrap().id).await;
    assert!(get_traffic(&network, ROBOT).lost_packet_count > 200);
}

#[tokio::test]
async fn restarted_satellite_resets_the_old_connection_before_its_idle_timeout() {
    // The published delay makes the idle timeout 160 real seconds, which is longer than the test waits.
    let mut network = create_pair();
    network.operator.set_plan(&[Contact { delay_ms: 100_000.0, ..build_contact(ROBOT, SATELLITE, 0..DAY_S) }]).unwrap();
    network.start_clock(&[]);
    let satellite = network.start_node(SATELLITE);
    wait_until("the contact starts", async || satellite.handle().now() > START).await;
    let robot = network.start_node(ROBOT);
    wait_for_payload(&satellite, put_observation(robot.handle(), 1, 100_000).await.unwrap().id).await;

    network.emulator.override_link(SATELLITE, ROBOT, |link| link.rate_factor = 0.0);
    drop(satellite);
    let satellite = network.start_node(SATELLITE);
    network.emulator.override_link(SATELLITE, ROBOT, |link| link.rate_factor = 1.0);
    wait_for_payload(&satellite, put_observation(robot.handle(), 2, 100_000).await.unwrap().id).await;
}

#[tokio::test]
async fn dialer_abandons_an_unconfirmed_handshake_before_the_idle_timeout() {
    // With a round trip of 10 s, the dial timeout is 50 s and the idle timeout 95 s.
    let contact = Contact { delay_ms: 5000.0, ..build_contact(ROBOT, SATELLITE, 1..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], SPEED);
    let _daemons = start_pair(&network);
    network.start_clock(&[]);
    let has_dialed = async || network.emulator.list_traffic().iter().any(|row| row.2.wire_bytes >= 1200);
    wait_until("the robot dials", has_dialed).await;
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.loss = Some(1.0));
    wait_for_link_close(&network, ROBOT).await;
    let events = network.read_events(ROBOT);
    let [opened_s, closed_s] = [NodeEvent::LinkOpened { peer: SATELLITE }, NodeEvent::LinkClosed { peer: SATELLITE }]
        .map(|expected| events.iter().find(|(_, event)| *event == expected).unwrap().0);
    assert!(closed_s - opened_s < 90.0, "opened_s {opened_s}, closed_s {closed_s}");
}

#[tokio::test]
async fn beacon_at_the_end_of_a_dial_causes_no_second_dial() {
    // The handshake outlasts the least interval between dials.
    let contact = Contact { delay_ms: 2000.0, ..build_contact(ROBOT, SATELLITE, 0..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], SPEED);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 100_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_until("the satellite answers", async || get_traffic(&network, SATELLITE).wire_bytes >= 1200).await;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let deadline = std::time::Instant::now() + TIMEOUT;
    while robot.handle().get_snapshot().recent_passes.is_empty() && deadline.elapsed().is_zero() {
        socket.send_to([[0x0C, 0x01], SATELLITE.0.to_be_bytes()].as_flattened(), robot.link_address()).unwrap();
    }
    wait_for_payload(&satellite, id).await;
    assert_eq!(count_opened_links(&network, ROBOT), 1);
}
