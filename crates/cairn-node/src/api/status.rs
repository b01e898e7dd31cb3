//! The node's own status.

use axum::Json;
use cairn_client::{Backlog, Counters, Pass, Removals, StationClaims, Status, Storage};
use cairn_model::Timestamp;
use cairn_model::clock::CLOCK_TOLERANCE_MS;
use cairn_model::fleet::Role;
use cairn_store::{Store, StoreError};

use super::Api;
use super::convert::{compute_age_s, convert_position, convert_role, convert_time, get_node_name, list_node_names};
use super::entries::describe_silent_robots;
use super::header_warnings::list_header_warnings;
use super::operator_warnings::list_operator_warnings;
use super::packs::{describe_archive, describe_archive_problem};
use super::problem::ApiResult;
use super::tls::describe_expiry;
use crate::capacity::describe_shortage;

const LISTED_PASS_COUNT: usize = 10;

/// Get the node's backlog, storage and passes
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "Current", body = Status)))]
pub async fn get_status(api: Api) -> ApiResult<Json<Status>> {
    let node = api.node.clone();
    let read_store = move |store: &Store| {
        let capacity = node.update_capacity();
        Ok::<_, StoreError>((
            capacity,
            node.update_repeat_count(),
            store.read_damage_report()?,
            describe_archive(&node, &capacity)?,
        ))
    };
    let (capacity, repeat_count, damage, archive) = api.node.run_on_store(read_store).await??;
    let archive_warning = archive.as_ref().and_then(describe_archive_problem);
    let header_warnings = list_header_warnings(&api.node).await?;
    let mut status = api.node.get_status().await?;
    let (id, snapshot, now) = (api.node.id(), api.node.get_snapshot(), api.node.now());
    // Listings follow the snapshot, which changes a moment later. A client that sees false here must not get 503 there.
    status.is_catching_up |= snapshot.is_catching_up;
    let (fleet, counters, plan_expires_at) =
        (&snapshot.fleet, &status.counters, snapshot.plan.find_coverage_end(&snapshot.fleet, id, now));
    let member = &fleet.nodes[id.index()];
    let build_pass = |peer, start_at, end_at| Pass {
        peer: get_node_name(fleet, peer),
        start_at: convert_time(start_at),
        end_at: convert_time(end_at),
    };
    let recent_passes = (snapshot.recent_passes.iter().rev())
        .filter_map(|pass| Some(build_pass(pass.peer, pass.opened_at, pass.closed_at?)));
    let coming_passes = (snapshot.plan.iter_contacts(id, now, Timestamp::MAX))
        .map(|contact| build_pass(contact.get_peer(id), contact.start_at, contact.end_at));

    let clock_error_s = snapshot.clock_comparison.map_or(0, |comparison| comparison.difference_ms / 1000);
    let clock_warning =
        format!("the clock differs by {clock_error_s:+} s from those of most of this node's recent peers");
    let awaited_names: Vec<_> = status.awaited_stations.iter().map(|station| get_node_name(fleet, *station)).collect();
    let comparison_warning = format!(
        "this station awaits observations from or has yet to compare state with {}; revoke a station that will not return",
        awaited_names.join(", ")
    );
    let claims = StationClaims {
        complete_through: status.complete_through.map(convert_time),
        unheard_stations: list_node_names(fleet, &status.unheard_stations),
        max_unheard_stations: fleet.max_unheard_stations,
    };
    let has_stopped_claims = claims.unheard_stations.len() > claims.max_unheard_stations
        && status.complete_through.unwrap_or(status.started_at).abs_diff(now) > CLOCK_TOLERANCE_MS as u64;
    let claim_warning = format!(
        "this station's claims have stopped, so robots' checks fail: it has no current state of {}, and \
         max_unheard_stations is {}. A station that has lost its disk or is revoked stays unheard while any other is silent. \
         Reconnect or revoke each silent station, or run `cairn fleet set-max-unheard-stations`",
        claims.unheard_stations.join(", "),
        claims.max_unheard_stations
    );
    let risk_warning = format!(
        "after a station's loss, custody includes {} possible last copies until two stations hold them again",
        status.at_risk_count
    );
    let concurrency_warning = format!(
        "two processes have used the key of {} at once in the last day; stop the copy, or revoke the node",
        list_node_names(fleet, &status.concurrent_nodes).join(", ")
    );
    let conditions = [
        (!status.concurrent_nodes.is_empty(), concurrency_warning.as_str()),
        (clock_error_s != 0, clock_warning.as_str()),
        (member.is_revoked, "this node is revoked"),
        (status.is_catching_up, "this station is catching up, and may lack observations; see missing_count"),
        (!awaited_names.is_empty(), comparison_warning.as_str()),
        (has_stopped_claims, claim_warning.as_str()),
        (
            status.awaits_admission,
            "this station signs no receipts until more of the others know of its enrolment; run `cairn fleet publish`, and \
             reconnect or revoke those in claims.unheard_stations",
        ),
        (status.is_full, "storage is full, and new data is refused"),
        (status.is_full && status.at_risk_count > 0, risk_warning.as_str()),
        (!status.lost.is_empty(), "the only known copy of an unsaved observation was corrupt; see lost"),
        (now < fleet.created_at, "the clock is earlier than the creation of the fleet"),
    ];
    Ok(Json(Status {
        node: member.name.clone(),
        role: convert_role(member.role),
        version: env!("CARGO_PKG_VERSION").into(),
        time: convert_time(now),
        catching_up: status.is_catching_up,
        missing_count: status.missing_count,
        catch_up_remaining_s: (api.node.catch_up_history.lock().estimate_remaining_s(now, status.missing_count))
            .filter(|_| status.is_catching_up),
        live_stream_count: status.live_stream_count,
        full: status.is_full,
        observation_count: status.item_count.saturating_sub(repeat_count),
        position: status.position.map(convert_position),
        backlog: Backlog {
            count: status.backlog_count,
            bytes: status.backlog_bytes,
            oldest_unsaved_age_s: compute_age_s(status.oldest_unsaved_at, now),
        },
        storage: Storage {
            capacity_bytes: status.capacity_bytes,
            custody_bytes: status.custody_bytes,
            cache_bytes: status.cache_bytes,
            partial_bytes: status.partial_bytes,
        },
        archive: archive
            .map(|archive| cairn_client::Archive { unrecovered_count: status.unrecovered_count, ..archive }),
        claims: (member.role == Role::Station).then_some(claims),
        removals: Removals {
            evicted: counters.evicted_count,
            evicted_partial: counters.evicted_partial_count,
            quarantined: counters.quarantined_count + api.node.store().get_missing_record_count(),
        },
        counters: Counters {
            refused_put_count: counters.refused_put_count,
            refused_offer_count: counters.refused_offer_count,
            released_count: counters.released_count,
            lapsed_lease_count: counters.lapsed_lease_count,
            rejected_record_count: counters.rejected_record_count,
            control_bytes_sent: counters.control_bytes_sent,
            summary_bytes_sent: counters.summary_bytes_sent,
            payload_bytes_sent: counters.payload_bytes_sent,
            payload_bytes_received: counters.payload_bytes_received,
        },
        lost: (status.lost.iter())
            .map(|(alias, id_prefix)| id_prefix.map_or_else(|| alias.to_string(), |prefix| format!("{prefix:016x}")))
            .chain(damage.list_unreported_losses())
            .collect(),
        open_links: list_node_names(fleet, &status.open_links),
        last_contact_at: snapshot.get_last_contact_at(now).map(convert_time),
        manifest_number: snapshot.manifest_number,
        plan_number: snapshot.plan_number,
        plan_expires_at: plan_expires_at.map(convert_time),
        recent_passes: recent_passes.take(LISTED_PASS_COUNT).collect(),
        coming_passes: coming_passes.take(LISTED_PASS_COUNT).collect(),
        warnings: conditions
            .into_iter()
            .filter(|(is_met, _)| *is_met)
            .map(|(_, warning)| warning.into())
            .chain(list_operator_warnings(&snapshot, id, now))
            .chain(header_warnings)
            .chain(describe_silent_robots(fleet, &api.unreported_passes.load()))
            .chain(api.tokens.get_warning())
            .chain(api.config_warnings.iter().cloned())
            .chain(api.certificate_expires_at.and_then(describe_expiry))
            .chain(damage.list_warnings())
            .chain(describe_shortage(&capacity))
            .chain(archive_warning)
            .collect(),
    }))
}
