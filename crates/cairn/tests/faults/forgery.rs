//! Peers that are not who they claim to be. A node trusts its own disk, so editing that makes it send forgeries.

use cairn_client::{Client, State};
use cairn_model::alias::{Alias, EncodedStream, StreamId};
use cairn_model::claim::{Incarnations, Receipt};
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::storage::{RestoredState, Transaction};
use cairn_node::config::Scope;
use cairn_node::fleet::Bundle;
use cairn_store::{Store, StoreConfig};
use prost::Message;

use crate::fleet::{Capture, Fleet, Node, build_scenario, wait_until};

/// Kills `node` and opens its store. Dropping the store completes the submitted changes.
pub fn open_store(node: Node) -> (Store, RestoredState, Bundle) {
    node.kill();
    let bundle = Bundle::load(node.get_bundle_directory()).unwrap();
    let config = StoreConfig::new(
        node.get_data_directory(),
        bundle.id,
        bundle.assembler.get_fleet(),
        bundle.config.storage_bytes,
    );
    let (store, state) = Store::open(&config).unwrap();
    (store, state, bundle)
}

#[tokio::test]
async fn certificate_of_another_fleet_opens_no_link() {
    let other_fleet = Fleet::start(build_scenario(1, 0, 2)).await;
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let ([foreigner, member], [donor]) = (fleet.get_nodes(), other_fleet.get_nodes());
    foreigner.kill();
    // The foreigner still trusts this fleet's CA, so only the satellite's check can refuse the link.
    for name in ["node.key", "node.crt"] {
        std::fs::copy(donor.get_bundle_directory().join(name), foreigner.get_bundle_directory().join(name)).unwrap();
    }
    foreigner.start().await.unwrap();
    let count_sent_bytes = || {
        let rows = fleet.0.get_emulator().list_traffic().into_iter();
        rows.filter(|row| row.1 == foreigner.get_id()).map(|row| row.2.wire_bytes).sum::<u64>()
    };
    let (foreign_ids, earlier_bytes) = (foreigner.put_captures(0..1).await, count_sent_bytes());
    fleet.wait_until_saved(member, &member.put_captures(1..2).await).await;
    wait_until("the foreigner has tried several handshakes", async || count_sent_bytes() > earlier_bytes + 10_000)
        .await;
    assert!(fleet.iter_nodes().skip(1).all(|node| !node.read_stored_ids().contains(&foreign_ids[0])));
    assert_eq!(foreigner.list_sent_prefixes(), [0; 0]);
}

#[tokio::test]
async fn forged_receipts_release_nothing() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, stations @ ..] = fleet.get_nodes::<4>();
    fleet.wait_until_saved(robot, &robot.put_captures(1..2).await).await;
    fleet.disconnect_peers(satellite, stations);
    let ids = robot.put_captures(0..1).await;
    robot.wait_for_state(&ids, State::InTransit).await;
    let Alias { stream, sequence } = robot.find_alias(&ids[0]);
    let insert_receipts = async |signers: [Node<'_>; 2]| {
        let (store, state, _) = open_store(satellite);
        let entries = stations.iter().zip(signers).map(|(station, signer)| {
            let key = RecordKey { kind: RecordKind::INCARNATIONS, subject: 0, author: station.get_id() };
            let mut records = state.entries.iter().filter_map(|(_, value)| Record::parse(value.clone()).ok());
            let incarnation =
                Incarnations::decode(records.find(|record| record.key == key).unwrap().body()).unwrap().valid[0];
            let body =
                Receipt { incarnation, round: 1, sequences: EncodedStream::new(stream, &(0..=sequence).collect()) }
                    .encode_to_vec();
            let key = RecordKey { kind: RecordKind::RECEIPT, subject: stream.0, author: station.get_id() };
            let keyring = Bundle::load(signer.get_bundle_directory()).unwrap().keyring;
            let record = Record::sign(key, 1 << 62, &body, &*keyring);
            // The key of a record's entry: see `EntryKey` in the core.
            let entry_key = [&[b'r', key.kind.0][..], &key.subject.to_be_bytes(), &key.author.0.to_be_bytes()].concat();
            (entry_key.into(), Some(record.as_bytes().clone()))
        });
        let transaction = Transaction { entries: entries.collect(), ..Transaction::default() };
        store.commit_transaction(transaction, Result::unwrap);
        drop(store);
        satellite.start().await.unwrap();
    };

    // The first receipt is genuine, and its station also signs in the name of the second.
    insert_receipts([stations[0]; 2]).await;
    robot.wait_for_status("rejects a record", |status| status.counters.rejected_record_count > 0).await;
    robot.wait_for_pass().await;
    assert!(robot.is_in_custody(&ids[0]).await);
    assert_eq!(robot.get_explanation(&ids[0]).await.unwrap().receipted_by, [stations[0].get_name()]);

    // Nothing but the signature was wrong.
    insert_receipts(stations).await;
    robot.wait_for_state(&ids, State::Saved).await;
}

#[tokio::test]
async fn observation_in_the_name_of_another_robot_is_refused() {
    let fleet = Fleet::start(build_scenario(3, 1, 2)).await;
    let [victim, first_forger, second_forger, satellite] = fleet.get_nodes();
    for (forger, stream_owner) in [(first_forger, first_forger), (second_forger, victim)] {
        let id = forger.put_captures(0..1).await[0].parse().unwrap();
        let (store, _, bundle) = open_store(forger);
        let mut metadata = store.find_envelopes(id).unwrap()[0].header().metadata.clone();
        metadata.source = victim.get_name().into();
        let mut writer = store.begin_put(metadata, 6).unwrap();
        writer.write_bytes(b"forged").unwrap();
        let alias = Alias { stream: StreamId::new(stream_owner.get_id(), 1), sequence: 0 };
        writer.finish(alias, &*bundle.keyring, |result| drop(result.unwrap()));
        drop(store);
        forger.start().await.unwrap();
    }
    for reason in ["does not belong to source", "is not signed by source"] {
        wait_until(&format!("the satellite logs {reason:?}"), async || satellite.read_log().unwrap().contains(reason))
            .await;
    }
    let ids = victim.put_captures(1..2).await;
    fleet.wait_until_saved(victim, &ids).await;
    for node in fleet.iter_nodes().skip(3) {
        let features = node.get_client().list_observations(&Default::default()).await.unwrap().features.into_iter();
        let attributed = features.filter(|feature| feature.properties.source == victim.get_name());
        assert_eq!(attributed.map(|feature| feature.id).collect::<Vec<_>>(), ids);
    }
}

#[tokio::test]
async fn put_needs_a_write_token_of_the_same_node() {
    let fleet = Fleet::start(build_scenario(2, 0, 2)).await;
    let [robot, other_robot] = fleet.get_nodes();
    let api = Bundle::load(robot.get_bundle_directory()).unwrap().config.api;
    for (token, expected_status) in
        [("", 401), (other_robot.get_token(), 401), (api.find_token(Scope::Read).unwrap(), 403)]
    {
        let (client, Capture { parameters, payload }) =
            (Client::new(robot.get_url(), token).unwrap(), Capture::from_seed(0));
        let error = client.put_observation(&parameters, "text/plain", payload).await.unwrap_err();
        assert_eq!(error.get_status(), Some(expected_status));
    }
    assert!(robot.read_stored_ids().is_empty());
}
