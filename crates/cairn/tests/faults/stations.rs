//! Stations that lose data or each other.

use cairn_client::{ListParameters, QueryRequest};
use cairn_model::fleet::Role;

use crate::disks::damage_index;
use crate::disks::{PAYLOAD_FILE_PREFIX, prepare_sync_fault};
use crate::fleet::{AREA, Fleet, Node, build_scenario, sort_ids, wait_until};

/// How a node loses its recent data.
#[derive(Clone, Copy)]
pub enum DataLoss {
    Wipe,
    /// To the snapshot [`SNAPSHOT`].
    Rollback,
}

pub const SNAPSHOT: &str = "earlier";

pub async fn restart_after_loss(node: Node<'_>, loss: DataLoss) {
    match loss {
        DataLoss::Wipe => node.wipe_data().unwrap(),
        DataLoss::Rollback => node.restore_snapshot(SNAPSHOT).unwrap(),
    }
    node.start().await.unwrap();
}

async fn wait_for_receipts(node: Node<'_>, ids: &[String], signer: Node<'_>) {
    for id in ids {
        let has_receipt = async || {
            node.get_explanation(id)
                .await
                .is_some_and(|item| item.receipted_by.iter().any(|name| name == signer.get_name()))
        };
        wait_until(&format!("{} has the receipt of {}", node.get_name(), signer.get_name()), has_receipt).await;
    }
}

/// The recovery must complete without new traffic. New captures follow only afterwards.
async fn check_loss_after_first_receipt(station_count: usize, loss: DataLoss) {
    let fleet = Fleet::start(build_scenario(1, 1, station_count)).await;
    let [robot, _, station, second_station] = fleet.get_nodes();
    let old_ids = robot.put_captures(0..3).await;
    for node in [station, second_station] {
        node.wait_until_stored(&old_ids).await;
    }
    station.save_snapshot(SNAPSHOT).unwrap();
    fleet.iter_role(Role::Station).skip(1).for_each(|other| fleet.isolate_node(other));
    let ids = robot.put_captures(3..8).await;
    wait_for_receipts(robot, &ids, station).await;

    fleet.isolate_node(station);
    restart_after_loss(station, loss).await;
    assert!(ids.iter().all(|id| !station.read_stored_ids().contains(id)));
    assert!(station.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap().catching_up);
    assert_eq!(station.list_ids().await.unwrap_err().get_status(), Some(503));
    for id in &ids {
        assert!(robot.is_in_custody(id).await, "one receipt released {id}");
    }

    fleet.connect_peers(second_station, fleet.iter_role(Role::Satellite));
    wait_for_receipts(second_station, &ids, second_station).await;
    // A slow link leaves time in which an early answer would be incomplete.
    fleet.set_rate_factor(station, [second_station], 0.01);
    let all_ids = sort_ids([old_ids, ids].concat());
    if station_count > 2 {
        station.wait_until_stored(&all_ids).await;
        let names_third = |warning: &String| warning.contains("yet to compare state with station-2;");
        station
            .wait_for_status("awaits only the third station", |status| status.warnings.iter().any(names_third))
            .await;
        assert_eq!(station.list_ids().await.unwrap_err().get_status(), Some(503));
        fleet.connect_all();
    }
    assert_eq!(station.wait_for_listing().await, all_ids);
    fleet.connect_all();
    fleet.wait_until_saved(robot, &all_ids).await;
    fleet.wait_until_saved(robot, &robot.put_captures(8..10).await).await;
}

#[tokio::test]
async fn wiped_station_catches_up_in_a_fleet_of_three() {
    check_loss_after_first_receipt(3, DataLoss::Wipe).await;
}

#[tokio::test]
async fn wiped_station_catches_up_in_a_fleet_of_two() {
    check_loss_after_first_receipt(2, DataLoss::Wipe).await;
}

#[tokio::test]
async fn rolled_back_station_catches_up_in_a_fleet_of_three() {
    check_loss_after_first_receipt(3, DataLoss::Rollback).await;
}

#[tokio::test]
async fn rolled_back_station_catches_up_in_a_fleet_of_two() {
    check_loss_after_first_receipt(2, DataLoss::Rollback).await;
}

/// Only the robot still has the station's receipts and can reach it, and the robot has nothing new to send.
async fn check_revocation(loss: DataLoss) {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station, second_station] = fleet.get_nodes();
    station.save_snapshot(SNAPSHOT).unwrap();
    let ids = robot.put_captures(0..3).await;
    fleet.wait_until_saved(robot, &ids).await;
    fleet.isolate_node(second_station);
    satellite.kill();
    restart_after_loss(station, loss).await;
    // A relayed copy could otherwise be receipted so soon that the robot's custody lasts only milliseconds.
    let (start_fault, end_fault) = prepare_sync_fault(station, PAYLOAD_FILE_PREFIX).await;
    start_fault();
    restart_after_loss(satellite, DataLoss::Wipe).await;

    robot.wait_for_status("takes the observations back into custody", |status| status.backlog.count == 3).await;
    end_fault();
    station.wait_until_stored(&ids).await;
    fleet.connect_all();
    fleet.wait_until_drained().await;
}

#[tokio::test]
async fn wiped_station_revokes_its_receipts() {
    check_revocation(DataLoss::Wipe).await;
}

#[tokio::test]
async fn rolled_back_station_revokes_its_receipts() {
    check_revocation(DataLoss::Rollback).await;
}

#[tokio::test]
async fn partitioned_stations_take_different_data_and_converge() {
    let fleet = Fleet::start(build_scenario(2, 2, 4)).await;
    let iter_side = |parity| fleet.iter_nodes().skip(parity).step_by(2);
    iter_side(0).for_each(|node| fleet.disconnect_peers(node, iter_side(1)));
    let [even_robot, odd_robot] = fleet.get_nodes();
    let ids = [even_robot.put_captures(0..10).await, odd_robot.put_captures(10..20).await];
    for (parity, ids) in ids.iter().enumerate() {
        for station in iter_side(parity).skip(2) {
            station.wait_until_stored(ids).await;
            assert_eq!(station.read_stored_ids().len(), ids.len());
        }
    }
    fleet.iter_role(Role::Station).for_each(|station| fleet.connect_peers(station, fleet.iter_role(Role::Station)));
    fleet.wait_until_saved(even_robot, &ids[0]).await;
    fleet.wait_until_saved(odd_robot, &ids[1]).await;
}

#[tokio::test]
async fn listing_cursor_skips_nothing_or_is_refused() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, _, station, second_station] = fleet.get_nodes();
    let list_after = async |node: Node<'_>, cursor: Option<&String>| {
        node.wait_for_status("has caught up", |status| !status.catching_up).await;
        node.get_client().list_observations(&ListParameters { cursor: cursor.cloned(), ..Default::default() }).await
    };
    // A station catches up anew whenever a peer brings another record of its lost disk, so it can follow the status with 503.
    let list_after_loss = async |cursor: Option<&String>| {
        for _ in fleet.iter_nodes().skip(1) {
            match list_after(station, cursor).await {
                Err(error) if error.get_status() == Some(503) => {}
                result => return result,
            }
        }
        list_after(station, cursor).await
    };
    station.wait_until_stored(&robot.put_captures(0..2).await).await;
    station.save_snapshot(SNAPSHOT).unwrap();
    let cursor = list_after(station, None).await.unwrap().resume_cursor;
    assert_eq!(list_after(second_station, Some(&cursor)).await.unwrap_err().get_status(), Some(410));

    restart_after_loss(station, DataLoss::Rollback).await;
    let ids = robot.put_captures(2..3).await;
    station.wait_until_stored(&ids).await;
    let page = list_after_loss(Some(&cursor)).await.unwrap();
    assert!(page.features.iter().map(|feature| &feature.id).eq(&ids));

    damage_index(station);
    station.start().await.unwrap();
    assert_eq!(list_after_loss(Some(&page.resume_cursor)).await.unwrap_err().get_status(), Some(410));
    let cursor = list_after_loss(None).await.unwrap().resume_cursor;
    restart_after_loss(station, DataLoss::Wipe).await;
    assert_eq!(list_after_loss(Some(&cursor)).await.unwrap_err().get_status(), Some(410));
}
