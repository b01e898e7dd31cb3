"""For each check, an edit of the record that a defective product could have caused, and that the check must detect."""

import re
from collections.abc import Callable
from dataclasses import replace

from . import answer_checks, checks, variant_checks
from .record import NO_RESPONSE, Exchange, Json
from .scenario import CYCLE_S, DISTINCT_KIND, LOAD_END_S, PIN_DURATION_S, ROBOTS, SATELLITES, STATIONS

Mutation = Callable[[Exchange], Exchange]


def replace_status(operation: str, status: int, condition: Callable[[Exchange], bool] = lambda _: True) -> Mutation:
    return lambda item: replace(item, status=status) if item.operation == operation and condition(item) else item


def update_response(operation: str, compute_update: Callable[[Exchange], Json]) -> Mutation:
    return lambda item: (
        replace(item, response=item.response | compute_update(item))
        if item.operation == operation and item.status in (200, 201)
        else item
    )


def is_sampled(observation_id: str) -> bool:
    """Selects one id in 16."""
    return observation_id.startswith("0")


def update_coverage(update: Json) -> Mutation:
    def compute_update(item: Exchange) -> Json:
        coverage = item.response["coverage"]
        return {"coverage": coverage | {DISTINCT_KIND: coverage[DISTINCT_KIND] | update}}

    return update_response("survey", compute_update)


def drop_sampled_ids(operation: str, member: str) -> Mutation:
    return update_response(
        operation, lambda item: {member: [key for key in item.response.get(member, []) if not is_sampled(key)]}
    )


MUTATIONS: dict[checks.Check, Mutation] = {
    checks.check_two_copies: replace_status("fetch_released", 404, lambda item: item.node != STATIONS[0]),
    checks.check_final_archive: replace_status("fetch_final", 404, lambda item: is_sampled(item.subject)),
    checks.check_stations_retain: replace_status("fetch_final", 404, lambda item: is_sampled(item.subject)),
    checks.check_payload_bytes: update_response("fetch_listed", lambda _: {"payload_hash": "0" * 64}),
    checks.check_headers: update_response(
        "query", lambda item: {"headers": [header | {"source": item.node} for header in item.response["headers"]]}
    ),
    checks.check_put_responses: update_response("put", lambda item: {"id": item.request["payload_hash"]}),
    checks.check_refusals: lambda item: (
        replace(item, response={"detail": re.sub(r"holds \d+", "holds 0", item.response["detail"])})
        if item.status == 507
        else item
    ),
    checks.check_queries_answer: replace_status("query", NO_RESPONSE, lambda item: item.start_s > LOAD_END_S),
    checks.check_listed_payloads: replace_status("fetch_listed", 404, lambda item: is_sampled(item.subject)),
    checks.check_pinned_payloads: replace_status("fetch_pinned", 404, lambda item: is_sampled(item.subject)),
    checks.check_first_payload: lambda item: (
        replace(item, start_s=item.start_s + 25, end_s=item.end_s + 25)
        if item.operation == "list" and item.node in SATELLITES
        else item
    ),
    checks.check_two_cycles: replace_status("fetch_sample", 404, lambda item: is_sampled(item.subject)),
    checks.check_complete_listings: update_response("list", lambda item: {"headers": item.response["headers"][:100]}),
    checks.check_intents_persist: update_response(
        "list_intents", lambda item: {"intents": item.response["intents"][1:]}
    ),
    checks.check_intents_answer: lambda item: (
        replace(item, end_s=item.end_s + PIN_DURATION_S) if item.operation == "put_intent" else item
    ),
    checks.check_full_robots_recover: replace_status("put", 507, lambda item: item.start_s > LOAD_END_S / 2),
    checks.check_final_status: update_response("final_status", lambda _: {"catching_up": True}),
    answer_checks.check_answer_counts: drop_sampled_ids("survey", "ids"),
    answer_checks.check_complete_through: drop_sampled_ids("survey", "pending_ids"),
    answer_checks.check_saved_hazards: drop_sampled_ids("survey", "pending_ids"),
    answer_checks.check_final_completeness: update_coverage({"complete_through": None}),
    answer_checks.check_watches: drop_sampled_ids("watch", "ids"),
    answer_checks.check_ages: update_coverage({"newest_age_s": 0}),
    answer_checks.check_partial_listings: drop_sampled_ids("list_partial", "ids"),
    answer_checks.check_budget_persists: update_response(
        "get_budget", lambda item: {"bytes_per_day": None} if item.start_s > LOAD_END_S else {}
    ),
    answer_checks.check_budget_limit: update_response(
        "list", lambda item: {"headers": [header | {"source": ""} for header in item.response["headers"]]}
    ),
}

SHORT_CHECKS: list[checks.Check] = [
    checks.check_two_copies,
    checks.check_stations_retain,
    checks.check_payload_bytes,
    checks.check_headers,
    checks.check_intents_persist,
    answer_checks.check_answer_counts,
    answer_checks.check_complete_through,
    answer_checks.check_saved_hazards,
    answer_checks.check_watches,
    answer_checks.check_ages,
    answer_checks.check_partial_listings,
]
"""Those that set no deadline, and so hold on a busy machine and before the fleet has converged."""

COMMAND_MUTATIONS: dict[checks.Check, Mutation] = {
    variant_checks.check_commands: update_response(
        "final_status", lambda item: {"manifest_number": 1} if item.node in SATELLITES else {}
    )
}
VARIANT_MUTATIONS: dict[str, dict[checks.Check, Mutation]] = {
    "beam": {variant_checks.check_multicast_payloads: MUTATIONS[checks.check_payload_bytes]},
    "replace_keys": COMMAND_MUTATIONS
    | {
        variant_checks.check_retractions: update_response(
            "manifest", lambda item: {"source": item.response["source"] or ROBOTS[0]}
        ),
        variant_checks.check_stolen_key: replace_status("publish_stolen", 200),
    },
    "lose_indexes": {
        variant_checks.check_background_rebuild: replace_status("fetch_sample", 404, lambda item: item.status == 503)
    },
    "previous_executable": COMMAND_MUTATIONS,
    "dead_station": {
        variant_checks.check_saving_continues: lambda item: (
            replace(item, end_s=item.end_s + 3 * CYCLE_S) if item.operation == "state" else item
        ),
        variant_checks.check_claims_continue: update_coverage({"unheard_stations": []}),
    },
}
"""By the option that a check needs."""
