use std::task::Poll;

use bytes::Bytes;
use cairn_core::driver::RequestError;
use cairn_model::fleet::Role;
use cairn_node::NodeError;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use crate::network::{Network, build_observation, put_observation};
use crate::{NODES, ROBOT, wait_until};

#[tokio::test]
async fn concurrent_repeats_store_one_copy_that_survives_a_restart() {
    let network = Network::create(&NODES[..1], &[], 1.0);
    let robot = network.start_node(ROBOT);
    let outcomes = join_all((0..8).map(async |_| put_observation(robot.handle(), 1, 300_000).await.unwrap())).await;
    assert_eq!(outcomes.iter().filter(|outcome| !outcome.is_repeat).count(), 1);
    assert!(outcomes.iter().all(|outcome| outcome.id == outcomes[0].id));
    let status = robot.handle().get_status().await.unwrap();
    assert_eq!((status.item_count, status.partial_bytes), (1, 0));

    drop(robot);
    assert!(put_observation(network.start_node(ROBOT).handle(), 1, 300_000).await.unwrap().is_repeat);
}

#[tokio::test]
async fn full_robot_refuses_a_new_put_unread_and_accepts_a_repeat() {
    let network = Network::create(&[(Role::Robot, 8_000_000)], &[], 1.0);
    let robot = network.start_node(ROBOT);
    let first = put_observation(robot.handle(), 1, 4_000_000).await.unwrap();

    let unread_body = stream::poll_fn(|_| -> Poll<Option<Result<Bytes, String>>> { panic!("the body was read") });
    let result = robot.handle().put_observation(build_observation(ROBOT, 2, 1).0, 4_000_000, unread_body).await;
    assert!(matches!(result, Err(NodeError::Refused(RequestError::StorageFull { .. }))), "{result:?}");

    let other_body = stream::iter([Ok::<_, String>(vec![0; 4_000_000].into())]);
    let result = robot.handle().put_observation(build_observation(ROBOT, 1, 1).0, 4_000_000, other_body).await;
    assert!(matches!(result, Err(NodeError::Refused(RequestError::StorageFull { .. }))), "{result:?}");

    let repeat = put_observation(robot.handle(), 1, 4_000_000).await.unwrap();
    assert_eq!((repeat.id, repeat.is_repeat), (first.id, true));
}

#[tokio::test]
async fn truncated_and_cancelled_puts_return_their_space() {
    let network = Network::create(&NODES[..1], &[], 1.0);
    let robot = network.start_node(ROBOT);
    let (handle, (metadata, half)) = (robot.handle(), build_observation(ROBOT, 1, 500_000));
    let build_body = || stream::iter([Ok::<_, String>(half.clone())]);
    let error = handle.put_observation(metadata.clone(), 1_000_000, build_body()).await.unwrap_err();
    assert_eq!(error.to_string(), "received 500000 payload bytes where 1000000 were declared");

    tokio::select! {
        _ = handle.put_observation(metadata, 1_000_000, build_body().chain(stream::pending())) => unreachable!(),
        () = wait_until("the put is admitted", async || handle.get_status().await.unwrap().partial_bytes > 0) => {}
    }
    wait_until("the space is returned", async || handle.get_status().await.unwrap().partial_bytes == 0).await;
    assert_eq!(handle.get_status().await.unwrap().item_count, 0);
}
