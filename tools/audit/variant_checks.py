"""The checks of promises that only one variant of the audit exercises. See checks.py for the form."""

import math

from .answer_checks import collect_ids, get_max_claim_age_s, list_surveys, parse_time_s
from .checks import FETCHES, Verdicts, sum_fault_free_s
from .history import History
from .record import DISK_FAULTS, INDEX_LOSS, STOP_FAULTS
from .scenario import CYCLE_S, DEAD_STATION, DISTINCT_KIND, END_S, ROBOTS, STATIONS

GENERATION_SPAN = 10**10
"""The manifest numbers of one signing key."""
SAVE_TIMEOUT_S = 3 * CYCLE_S
"""A cycle to a satellite's next stations, one for the receipts' return, and one for a backlog or a restart."""
UNLINKED_CLAIM_TIMEOUT_S = 2 * CYCLE_S
"""Without terrestrial links: a cycle for the start to reach another station, and one for its state."""


def check_multicast_payloads(history: History) -> Verdicts:
    """A payload that a robot has received by multicast is whole and unaltered."""
    arrivals = history.record.select_exchanges("multicast")
    arrivals_s = {(arrival.node, arrival.subject): arrival.end_s for arrival in reversed(arrivals)}
    for fetch in history.record.select_exchanges(*FETCHES):
        if fetch.status == 200 and arrivals_s.get((fetch.node, fetch.subject[:16]), math.inf) < fetch.start_s:
            yield fetch.response.items() <= history.puts[fetch.subject].request.items(), fetch


def check_commands(history: History) -> Verdicts:
    """Each of the operator's documented steps succeeds, and in the end every node has the last manifest."""
    for command in history.record.select_exchanges("command", "check_node"):
        if command.operation == "command" or not history.list_faults(
            command.node, command.start_s, command.end_s, DISK_FAULTS
        ):
            yield command.status == 200, command
    statuses = history.record.select_exchanges("final_status")
    numbers = [manifest.response["number"] for manifest in history.manifests]
    numbers += [status.response.get("manifest_number", 0) for status in statuses]
    for status in statuses:
        is_confirmed = not (status.response.get("archive") or {}).get("needs_confirmation")
        yield status.response.get("manifest_number") == max(numbers) and is_confirmed, status


def check_retractions(history: History) -> Verdicts:
    """An answer lists nothing that its manifest and all later ones retract."""
    for survey in list_surveys(history):
        if retracted_ids := set.intersection(*history.list_retractions(survey)):
            listed_ids = retracted_ids & collect_ids(survey)
            yield not listed_ids, (survey.node, survey.start_s, survey.response["manifest_number"], listed_ids)


def check_stolen_key(history: History) -> Verdicts:
    """A station that has the new signing key refuses what the old one has signed."""
    generation = max(manifest.response["number"] for manifest in history.manifests) // GENERATION_SPAN
    for attempt in history.record.select_exchanges("publish_stolen"):
        if attempt.request["manifest_number"] // GENERATION_SPAN == generation and not history.was_stopped(attempt):
            yield attempt.status != 200, attempt


def check_background_rebuild(history: History) -> Verdicts:
    """While a station rebuilds its index, it serves new observations, and never denies an id with status 404."""
    for fetch in history.record.select_exchanges(*FETCHES):
        for loss in history.list_faults(fetch.node, fetch.start_s, fetch.start_s, (INDEX_LOSS,)):
            if (
                fetch.node in STATIONS
                and not history.list_faults(fetch.node, fetch.start_s, fetch.end_s, STOP_FAULTS)
                and not history.list_losses(fetch.node, fetch.subject, fetch.start_s, fetch.end_s)
            ):
                yield fetch.status in (200, 503), (loss, fetch)
    for loss in history.record.faults:
        if loss.kind == INDEX_LOSS and loss.node in STATIONS and loss.end_s - loss.start_s > CYCLE_S / 2:
            statuses = {
                fetch.status
                for fetch in history.record.select_exchanges(*FETCHES)
                if fetch.node == loss.node and loss.start_s < fetch.start_s < loss.start_s + CYCLE_S
            }
            yield statuses >= {200, 503}, (loss, statuses)


def check_saving_continues(history: History) -> Verdicts:
    """With one station dead, also during upgrades, a put is saved within three cycles in which its robot works."""
    for observation_id in history.accepted_ids:
        put, release = history.puts[observation_id], history.releases.get(observation_id)
        waited_s = sum_fault_free_s(history, [put.node], put.end_s, release.end_s if release else END_S)
        if release or not history.list_losses(put.node, observation_id, put.end_s, END_S):
            yield waited_s <= SAVE_TIMEOUT_S, (waited_s, put)


def check_claims_continue(history: History) -> Verdicts:
    """Robots get claims that name the dead station, and an upgraded station claims before the next one's turn."""
    upgrades_s = {node: time_s for node, time_s in history.record.upgrades_s.items() if node in STATIONS and time_s}
    [outage] = [fault for fault in history.faults[DEAD_STATION] if fault.end_s - fault.start_s > CYCLE_S]
    timeout_s = CYCLE_S / 2 if history.record.has_backbone else UNLINKED_CLAIM_TIMEOUT_S
    replies = history.record.select_exchanges("upgraded_status")
    for station, upgrade_s in upgrades_s.items():
        if station != DEAD_STATION:
            claims = (
                reply.response["claims"]["complete_through"]
                for reply in replies
                if reply.node == station and reply.status == 200 and reply.end_s < upgrade_s + timeout_s
            )
            yield any(through and parse_time_s(through) > upgrade_s for through in claims), (station, upgrade_s)
    for survey in list_surveys(history):
        upgrade_s = history.record.upgrades_s.get(survey.node) or 0
        start_s = max([outage.start_s, upgrade_s, *upgrades_s.values()]) + get_max_claim_age_s(history) - CYCLE_S
        if (
            survey.node in ROBOTS
            and start_s < survey.start_s < outage.end_s
            and not history.list_faults(survey.node, survey.start_s - CYCLE_S, survey.end_s, ("link_down",))
        ):
            coverage = survey.response["coverage"][DISTINCT_KIND]
            through_s = parse_time_s(coverage["complete_through"]) if coverage["complete_through"] else -math.inf
            is_named = coverage["unheard_stations"] == [DEAD_STATION]
            is_current = is_named and through_s > survey.start_s - get_max_claim_age_s(history)
            yield is_current, (survey.node, survey.start_s, survey.subject, coverage)
