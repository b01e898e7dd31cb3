//! The assessment of plans, on generated fleets.

use cairn_operator::plan::assess_plan;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use clap::Parser;

#[test]
fn assessment_finds_gaps_overload_and_isolation() {
    let arguments = "generate --robots 4 --stations 3 --hours 12 --gb-per-day 0.001 --feeder-up-mbps 0.1";
    let scenario = generate_scenario(&GenerateOptions::parse_from(arguments.split(' '))).unwrap();
    let (fleet, mut contacts) = (scenario.to_fleet(), scenario.to_contact_plan().contacts().to_vec());
    let healthy = assess_plan(&fleet, &contacts, 4e9);
    assert!(
        healthy.robots.iter().all(|robot| (0.75..0.92).contains(&robot.uplink_load) && robot.longest_gap_s <= 2400.0)
    );
    assert!(healthy.stations.iter().all(|station| station.can_replicate() && station.longest_path_s == Some(0.0)));

    let (robot, station) = (healthy.robots[0].node, healthy.stations[0].node);
    contacts.retain(|contact| contact.node_a != robot && contact.node_b < station);
    let without_backbone = assess_plan(&fleet, &contacts, 4e9);
    assert!(
        without_backbone.robots[0].uplink_load.is_infinite() && without_backbone.robots[0].longest_gap_s > 40_000.0
    );
    assert!(
        without_backbone
            .stations
            .iter()
            .all(|station| station.replication_load > 2.0 && station.longest_path_s > Some(0.0))
    );

    contacts.iter_mut().filter(|contact| contact.node_a == station).for_each(|contact| contact.rate_ab_bps = 0);
    let isolated = assess_plan(&fleet, &contacts, 1.0);
    assert!(isolated.unusable_contact_count > 0 && isolated.stations.iter().all(|station| !station.can_replicate()));
}
