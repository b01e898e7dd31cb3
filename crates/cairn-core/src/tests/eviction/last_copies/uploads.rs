//! What an upload may take of the space and air time that scarce copies need after a loss.

use cairn_model::record_body::RelayRequest;

use super::*;

#[test]
fn upload_after_a_loss_evicts_a_needed_copy_with_three_receipts_before_one_with_two() {
    const FOURTH_STATION: NodeId = NodeId(6);
    for scarce in [Vec::from_iter(0..10), Vec::from_iter(10..20)] {
        let mut config = create_node(SATELLITE, ROBOT).config;
        let fourth = Member { name: "station-3".into(), role: Role::Station, is_revoked: false };
        Arc::make_mut(&mut config.fleet).nodes.push(fourth);
        let mut satellite = configure_small_node(config, ROBOT);
        let stations = vec![FOURTH_STATION.0.into()];
        let request = RelayRequest { running_stations: stations.clone(), stations, ..RelayRequest::default() };
        satellite.pass_record(ROBOT, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, START as u64, &request));
        cache_items(&mut satellite, STATION, 0..20);
        save_items(&mut satellite, ROBOT, &Vec::from_iter(0..20));
        let replicated = Vec::from_iter((0..20).filter(|sequence| !scarce.contains(sequence)));
        satellite.pass_record(ROBOT, &sign_incarnations(THIRD_STATION, 1, &[1], &[]));
        satellite.pass_record(ROBOT, &sign_receipt(THIRD_STATION, 1, &replicated));
        report_wipes(&mut satellite, ROBOT, &[FOURTH_STATION]);
        let bytes = Message::Offer(create_offer(20)).into_bytes();
        satellite.node.handle_event(satellite.now, Event::Message { peer: ROBOT, bytes });
        let evicted = Vec::from_iter(satellite.node.list_pending_deletions().iter().map(|alias| alias.sequence));
        assert!(!evicted.is_empty() && evicted.iter().all(|it| replicated.contains(it)), "evicted {evicted:?}");
    }
}
