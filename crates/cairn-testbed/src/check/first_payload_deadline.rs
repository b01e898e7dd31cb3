//! Promise 4: payload flows within 20 seconds of a link being ready, in order of class and score.
//!
//! A transfer of lower rank may leave after a higher one was queued only while the offer and grant of the higher one
//! are under way: for three round trips, plus twice the tolerance, plus the time to send 4 KiB each way. That is 2.1 s
//! on a 2 Mbit/s pass. An item that the receiver deferred is queued anew.

use super::capacity::can_carry_handshake;
use super::{Input, Verdict};
use crate::run::{LinkRow, Overtaking};

pub const FIRST_PAYLOAD_LIMIT_S: f64 = 20.0;
/// An item may be overtaken while its offer and grant are under way: for this many round trips, which allows for
/// retransmission, plus twice the run's time tolerance, plus the transmission time of `CONTROL_QUEUE_BYTES` each way.
const ROUND_TRIP_COUNT: f64 = 3.0;
const CONTROL_QUEUE_BYTES: f64 = 4096.0;

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let mut verdict = input.create_verdict("the send order (no overtaken_for_s in links.csv)");
    for link in &input.run.links {
        check_first_payload(input, &mut verdict, link);
        check_send_order(input, &mut verdict, link);
    }
    verdict
}

fn check_first_payload(input: &Input<'_>, verdict: &mut Verdict, link: &LinkRow) {
    let describe_link = || input.describe_link(link.contact, link.sender);
    let has_payload = link.new_payload_bytes > 0 || link.duplicate_payload_bytes > 0;
    verdict.reject_if(has_payload && link.ready_s.is_none(), "payload without ready_s", describe_link);
    let Some((ready_s, delay_s)) = link.ready_s.zip(link.get_first_payload_delay_s(input.scenario)) else {
        return;
    };
    if input.excuses_overload && !can_carry_handshake(input, &input.scenario.contacts[link.contact as usize], ready_s) {
        return;
    }
    verdict.checked_count += 1;
    verdict.reject_if(delay_s > FIRST_PAYLOAD_LIMIT_S, "first payload after 20 s", || {
        let cause = link.ready_observation.map(|index| format!(" with observation {index}")).unwrap_or_default();
        format!("{}: ready_s {ready_s}{cause}, then no payload for {delay_s:.3} s", describe_link())
    });
}

fn check_send_order(input: &Input<'_>, verdict: &mut Verdict, link: &LinkRow) {
    if link.overtaking.or(link.beam_overtaking).is_none() {
        return;
    }
    let contact = &input.scenario.contacts[link.contact as usize];
    let periods = input.availability.list_working_periods(contact).into_iter();
    let rate_factor = periods.map(|period| input.availability.get_rate_factor(contact, period)).fold(1.0, f64::min);
    let transmission_s = [contact.node_a, contact.node_b]
        .map(|sender| input.availability.get_assured_rate_bps(contact, sender))
        .map(|rate_bps| 8.0 * CONTROL_QUEUE_BYTES / (rate_bps as f64 * rate_factor * input.run.settings.payload_scale));
    let round_trip_s = 2.0 * f64::from(contact.delay_ms) / 1000.0;
    let limit_s = ROUND_TRIP_COUNT * round_trip_s + 2.0 * input.tolerance_s + transmission_s.iter().sum::<f64>();
    for (rule, overtaking) in
        [("sent out of order", link.overtaking), ("sent out of order on the beam", link.beam_overtaking)]
    {
        let Some(Overtaking { observation, duration_s }) = overtaking else { continue };
        verdict.reject_if(duration_s > limit_s, rule, || {
            let link = input.describe_link(link.contact, link.sender);
            format!("{link}: observation {observation} overtaken for {duration_s} s, limit {limit_s:.3} s")
        });
    }
}
