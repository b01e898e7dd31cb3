use cairn_model::transfer::TransferClass;

use super::*;

const PACKET_BYTES: f64 = 1500.0;

fn create_request(peer: u16, [urgent, bulk, payload]: [f64; 3], turn: u64) -> BeamRequest {
    BeamRequest {
        peer: NodeId(peer),
        waiting: LaneBytes { urgent, bulk, payload },
        capacity_bytes: 4.0 * PACKET_BYTES,
        turn: Turn::new(None, turn),
        allowed: LaneBytes::default(),
    }
}

/// Returns what each link sends in `tick_count` ticks of `tick_bytes`, with unchanged `requests`.
fn sum_ticks(requests: &mut [BeamRequest], tick_bytes: f64, tick_count: usize) -> Vec<LaneBytes> {
    let (mut divider, mut debt_bytes) = (BeamDivider::default(), 0.0);
    let mut totals = vec![LaneBytes::default(); requests.len()];
    for _ in 0..tick_count {
        debt_bytes = divider.divide_bytes(tick_bytes + debt_bytes, requests).min(0.0);
        assert!(debt_bytes > -PACKET_BYTES);
        for (total, BeamRequest { allowed, capacity_bytes, .. }) in totals.iter_mut().zip(&*requests) {
            assert!(allowed.sum_bytes() <= *capacity_bytes);
            total.urgent += allowed.urgent;
            total.bulk += allowed.bulk;
            total.payload += allowed.payload;
        }
    }
    totals
}

#[test]
fn urgent_messages_of_every_link_precede_all_other_bytes() {
    let mut requests = [create_request(1, [0.0, 1e6, 1e6], 0), create_request(2, [3000.0, 0.0, 0.0], 0)];
    assert_eq!(BeamDivider::default().divide_bytes(3000.0, &mut requests), 0.0);
    assert_eq!(requests.map(|request| request.allowed.sum_bytes()), [0.0, 3000.0]);
}

#[test]
fn each_of_400_first_payloads_begins_within_one_round() {
    let mut requests = Vec::from_iter((0..401).map(|peer| create_request(peer, [0.0, 0.0, 1e6], u64::from(peer == 0))));
    let totals = sum_ticks(&mut requests, 8.0 * PACKET_BYTES, 50);
    assert_eq!(totals[0].payload, 0.0);
    assert!(totals[1..].iter().all(|total| total.payload == PACKET_BYTES));
}

#[test]
fn first_payloads_get_a_quarter_of_a_beam_that_urgent_messages_would_fill() {
    for tick_bytes in [400.0, 4000.0] {
        let mut requests = [(1, [1e6, 0.0, 0.0], 0), (2, [0.0, 1e6, 1e6], 0), (3, [0.0, 0.0, 1e6], 1)]
            .map(|(peer, waiting, turn)| create_request(peer, waiting, turn));
        let totals = sum_ticks(&mut requests, tick_bytes, 3000);
        let share = totals[1].payload / (3000.0 * tick_bytes);
        assert!((share - 0.25).abs() < 0.02, "{share} at tick_bytes {tick_bytes}");
        assert_eq!((totals[1].bulk, totals[2].payload), (0.0, 0.0));
    }
}

#[test]
fn bulk_messages_get_half_even_of_ticks_below_one_packet() {
    for tick_bytes in [400.0, 4000.0] {
        let mut requests = [0, 1, 2].map(|peer| create_request(peer, [0.0, 1e6, 0.0], 0)).to_vec();
        requests.push(create_request(3, [0.0, 0.0, 1e6], 1));
        let totals = sum_ticks(&mut requests, tick_bytes, 3000);
        let shares = Vec::from_iter(totals.iter().map(|total| total.sum_bytes() / (3000.0 * tick_bytes)));
        let is_close = |(share, expected): (&f64, f64)| (share - expected / 6.0).abs() < 0.01;
        assert!(shares.iter().zip([1.0, 1.0, 1.0, 3.0]).all(is_close), "{shares:?} at tick_bytes {tick_bytes}");
    }
}

#[test]
fn payloads_take_what_their_links_allow_in_the_order_of_their_turns() {
    let mut requests = [(1, 9), (2, 7), (3, 8), (4, 6)].map(|(peer, turn)| create_request(peer, [0.0, 0.0, 1e6], turn));
    requests[3].capacity_bytes = 0.0;
    assert_eq!(BeamDivider::default().divide_bytes(6.0 * PACKET_BYTES, &mut requests), 0.0);
    assert_eq!(requests.map(|request| request.allowed.payload / PACKET_BYTES), [0.0, 4.0, 2.0, 0.0]);
}

#[test]
fn wide_beam_leaves_each_link_to_its_own_lanes() {
    for waiting in [[100.0, 1e6, 1e6], [0.0, 1e6, 500.0], [0.0, 200.0, 1e6], [1e6, 1e6, 1e6], [10.0, 20.0, 30.0]] {
        let mut requests = [create_request(1, waiting, 5)];
        let unused_bytes = BeamDivider::default().divide_bytes(1e6, &mut requests);
        let [BeamRequest { waiting, capacity_bytes, allowed, .. }] = requests;
        assert_eq!((allowed, unused_bytes), (waiting.divide_bytes(capacity_bytes), 1e6 - allowed.sum_bytes()));
    }
}

#[test]
fn later_transfer_of_higher_priority_takes_the_bytes_of_an_earlier_one() {
    let mut requests = [(1, 1e-9), (2, 1e-7)].map(|(number, score)| BeamRequest {
        turn: Turn::new(Some(Priority::new(TransferClass::Delivery, score)), number),
        ..create_request(number as u16, [0.0, 0.0, 1e6], 0)
    });
    BeamDivider::default().divide_bytes(5.0 * PACKET_BYTES, &mut requests);
    assert_eq!(requests.map(|request| request.allowed.payload / PACKET_BYTES), [1.0, 4.0]);
}

#[test]
fn repair_symbols_go_to_the_group_while_each_helps_more_than_one_receiver() {
    let cases: [(&[(f64, f64)], f64); 5] = [
        (&[(3.0, 1.0)], 0.0),
        (&[(3.0, 1.0), (7.0, 1.0), (1.0, 1.0)], 3.0),
        (&[(50.0, 0.5), (60.0, 0.4)], 0.0),
        (&[(50.0, 0.5), (60.0, 0.4), (20.0, 0.8), (1.0, 1.0)], 25.0),
        (&[(100.0, 0.0), (100.0, 0.0), (2.0, 1.0)], 0.0),
    ];
    for (needs, expected_count) in cases {
        assert_eq!(count_repair_symbols(needs.iter().copied()), expected_count, "{needs:?}");
    }
}
