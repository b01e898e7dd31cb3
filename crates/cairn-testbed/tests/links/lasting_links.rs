//! Links that outlast what the plan said when they opened.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_node::event_log::NodeEvent;

use crate::network::{Network, START, build_contact, put_observation};
use crate::transport::{DAY_S, count_opened_links, get_traffic, start_pair, wait_for_payload};
use crate::{NODES, ROBOT, SATELLITE, STORAGE_BYTES, wait_until};

#[tokio::test]
async fn link_that_opens_early_takes_the_rate_of_its_contact() {
    const SPEED: f64 = 10.0;
    const RATE_BPS: u64 = 200_000;
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 0..DAY_S)], SPEED);
    let contact = Contact { rate_ab_bps: RATE_BPS, ..build_contact(ROBOT, SATELLITE, 660..DAY_S) };
    network.operator.set_plan(&[contact]).unwrap();
    let [robot, satellite] = start_pair(&network);
    network.start_clock(&[]);
    wait_until("the link opens", async || count_opened_links(&network, ROBOT) > 0).await;
    wait_until("the contact is near", async || robot.handle().now() > START + 80_000).await;
    let (started_at, sent_bytes) = (robot.handle().now(), get_traffic(&network, ROBOT).wire_bytes);
    wait_for_payload(&satellite, put_observation(robot.handle(), 1, 1_000_000).await.unwrap().id).await;
    let rate_bps =
        8000 * (get_traffic(&network, ROBOT).wire_bytes - sent_bytes) / (robot.handle().now() - started_at) as u64;
    assert!(rate_bps < RATE_BPS * 11 / 10, "rate_bps {rate_bps}");
}

#[tokio::test]
async fn acceptor_whose_clock_is_behind_takes_the_rate_of_the_next_contact() {
    let slow = Contact { rate_ab_bps: 64_000, ..build_contact(ROBOT, SATELLITE, 0..20) };
    let fast = Contact { rate_ab_bps: 8_000_000, rate_ba_bps: 8_000_000, ..build_contact(ROBOT, SATELLITE, 20..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[slow, fast], 5.0);
    // The robot accepts, and uploads.
    network.remove_address(SATELLITE);
    let [robot, satellite] = start_pair(&network);
    network.start_clock(&[-10_000]);
    wait_until("the robot is in the second contact", async || robot.handle().now() > fast.start_at).await;
    // At the first contact's rate, this would take longer than the test waits.
    wait_for_payload(&satellite, put_observation(robot.handle(), 1, 6_000_000).await.unwrap().id).await;
}

#[tokio::test]
async fn robots_take_turns_once_their_contacts_are_long_past() {
    let peers = [1, 2, 3, 4, 5].map(NodeId);
    let nodes = [(Role::Robot, STORAGE_BYTES); 6];
    let mut network = Network::create(&nodes, &peers.map(|peer| build_contact(ROBOT, peer, 0..DAY_S)), 10.0);
    network.operator.set_plan(&peers.map(|peer| build_contact(ROBOT, peer, -800..-500))).unwrap();
    let robots = Vec::from_iter(network.iter_nodes().map(|node| network.start_node(node)));
    network.start_clock(&[]);
    let count_links = async || robots[0].handle().get_status().await.unwrap().open_links.len();
    wait_until("all robots link", async || count_links().await == peers.len()).await;
    wait_until("the contacts are ten minutes past", async || robots[0].handle().now() > START + 100_000).await;
    wait_until("three links remain", async || count_links().await == 3).await;
}

#[tokio::test]
async fn transfer_resumes_after_its_verified_prefix_when_the_sender_restarts_at_once() {
    let contact = Contact { delay_ms: 0.0, ..build_contact(ROBOT, SATELLITE, 0..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], 1.0);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1_000_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_until("half has been sent", async || get_traffic(&network, ROBOT).wire_bytes > 500_000).await;
    // The satellite does not hear the close.
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.rate_factor = 0.0);
    drop(robot);
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.rate_factor = 1.0);
    let _robot = network.start_node(ROBOT);
    wait_for_payload(&satellite, id).await;
    let is_start = |event: &NodeEvent| matches!(event, NodeEvent::RangeStored { range, .. } if range.start == 0);
    assert_eq!(network.read_events(SATELLITE).iter().filter(|(_, event)| is_start(event)).count(), 1);
}
