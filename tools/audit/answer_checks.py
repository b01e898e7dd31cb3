"""The checks of what answers, watches, partial listings and download budgets promise. See checks.py for the form."""

import math
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise

from .checks import Verdicts
from .history import History
from .record import DISK_FAULTS, INDEX_LOSS, STOP_FAULTS, Exchange, Fault, Json
from .scenario import (
    AREA_DEGREES,
    AREA_WEST_EDGES,
    BUDGET_BYTES,
    BUDGET_ROBOT,
    CYCLE_S,
    DISTINCT_KIND,
    END_S,
    ROBOTS,
    SATELLITES,
    SPEED,
    START,
    STATIONS,
)

CLOCK_TOLERANCE_S = 120
"""A capture time that is further ahead of a node's clock is in the future."""
SKEW_DELAY_S = SPEED
"""The launcher steps a node's clock within this time of the fault's start or end."""
BUDGET_TOLERANCE = 1.02


def parse_time_s(text: str) -> float:
    return (datetime.fromisoformat(text) - START).total_seconds()


def is_distinct_in_area(header: Json, area: str) -> bool:
    return bool(header["kind"] == DISTINCT_KIND and 0 < header["lon"] - AREA_WEST_EDGES[area] < AREA_DEGREES)


def list_surveys(history: History, operation: str = "survey") -> list[Exchange]:
    surveys = history.record.select_exchanges(operation)
    return [survey for survey in surveys if survey.status == 200]


def collect_ids(answer: Exchange) -> set[str]:
    return {*answer.response["ids"], *answer.response["pending_ids"]}


def collect_excused_ids(history: History, answer: Exchange) -> set[str]:
    """Returns the ids that `answer` lists, or that a manifest which the node may apply retracts."""
    return collect_ids(answer).union(*history.list_retractions(answer))


def list_skews_s(history: History, node: str, start_s: float, end_s: float) -> list[float]:
    faults = history.list_faults(node, start_s - SKEW_DELAY_S, end_s + SKEW_DELAY_S, ("clock_skew",))
    return [fault.value or 0 for fault in faults]


def check_answer_counts(history: History) -> Verdicts:
    """An answer without limits lists nothing twice, in either list, and `coverage` counts what it lists."""
    for survey in list_surveys(history):
        answer = survey.response
        ids, coverages = answer["ids"] + answer["pending_ids"], answer["coverage"].values()
        is_consistent = (
            len(ids) == len(set(ids))
            and len(answer["ids"]) == sum(coverage["observation_count"] for coverage in coverages)
            and len(answer["pending_ids"]) == sum(coverage["pending_count"] for coverage in coverages)
        )
        yield is_consistent and not answer["truncated"], (survey.node, survey.start_s, answer["coverage"])


def compute_unnoticed_lead_s(history: History, node: str, survey: Exchange) -> float:
    """Returns the lead that the surveyed node still has, or whose correction `node` may have missed while stopped."""
    stopped_s = sum(stop.end_s - stop.start_s for stop in history.list_faults(node, 0, survey.end_s, STOP_FAULTS))
    leads_s = []
    for skew in history.list_faults(node, 0, survey.end_s + SKEW_DELAY_S, ("clock_skew",)):
        lead_s = max(0, skew.value or 0)
        if node == survey.node and skew.end_s + SKEW_DELAY_S >= survey.start_s:
            leads_s.append(lead_s)
        elif history.list_faults(node, skew.start_s, skew.end_s + SKEW_DELAY_S, STOP_FAULTS):
            leads_s.append(min(lead_s, stopped_s + CLOCK_TOLERANCE_S))
    return sum(leads_s)


def compute_undetected_lead_s(history: History, station: str, survey: Exchange) -> float:
    """Returns by how much `complete_through` may be late: the clocks of the station and a satellite were ahead."""
    if station == survey.node:
        return sum(max(0, skew_s) for skew_s in list_skews_s(history, station, survey.start_s, survey.end_s))
    shared_leads_s = [
        min(fault.value or 0, skew_s)
        for fault in history.list_faults(station, 0, survey.end_s, ("clock_skew",))
        for satellite in SATELLITES
        for skew_s in list_skews_s(history, satellite, fault.start_s, fault.end_s)
    ]
    unnoticed_s = max(compute_unnoticed_lead_s(history, node, survey) for node in (survey.node, *SATELLITES))
    return min(max([0, *shared_leads_s]), unnoticed_s)


def check_complete_through(history: History) -> Verdicts:
    """An answer lists each distinct observation that `complete_station` had listed by `complete_through`."""
    for survey in list_surveys(history) + list_surveys(history, "survey_since"):
        coverage = survey.response["coverage"][DISTINCT_KIND]
        if (station := coverage["complete_station"]) is None:
            continue
        since_s, through_s = parse_time_s(coverage["complete_since"]), parse_time_s(coverage["complete_through"])
        if survey.operation == "survey_since":
            since_s = max(since_s, 0)
        lead_s = compute_undetected_lead_s(history, station, survey)
        is_ahead = through_s - lead_s > survey.end_s + SKEW_DELAY_S
        held_s = min(through_s - (0 if station == survey.node else lead_s), survey.start_s) - SKEW_DELAY_S
        listed_ids = collect_excused_ids(history, survey)
        missing_ids = [
            observation_id
            for observation_id, times_s in history.listing_times_s[station].items()
            if observation_id not in listed_ids
            and is_distinct_in_area(header := history.puts[observation_id].request, survey.subject)
            and parse_time_s(header["captured_at"]) > since_s
            and any(
                time_s < held_s and not history.list_record_losses(station, observation_id, time_s, survey.end_s)
                for time_s in times_s
            )
        ]
        yield not missing_ids and not is_ahead, (survey.node, survey.start_s, survey.subject, coverage, missing_ids)


def find_earliest_state_s(history: History, station: str, through_s: float) -> float:
    """Returns when `station` could sign a state that reaches `through_s`, by a lead that a peer's clock shared."""
    times_s = [through_s]
    for skew in history.list_faults(station, 0, through_s, ("clock_skew",)):
        peers = [node for node in STATIONS + SATELLITES if node != station]
        peer_leads_s = [lead_s for peer in peers for lead_s in list_skews_s(history, peer, skew.start_s, skew.end_s)]
        shared_s = min(skew.value or 0, max([0, *peer_leads_s]))
        if 0 < shared_s < END_S and through_s - shared_s < skew.end_s + SKEW_DELAY_S:
            times_s.append(max(skew.start_s, through_s - shared_s))
    return min(times_s)


@dataclass(frozen=True)
class Copy:
    """A payload that `station` certainly held from `start_s` until `loss`, if any, destroyed it."""

    station: str
    start_s: float
    loss: Fault | None

    def is_held_at(self, time_s: float) -> bool:
        return self.start_s <= time_s and (self.loss is None or time_s < self.loss.start_s)


def list_saved_copies(history: History, observation_id: str, saved_s: float, end_s: float) -> list[Copy]:
    """Returns the copies that were held beside another before `saved_s`, and after the last time without any copy."""
    copies = []
    for station in STATIONS:
        for start_s in history.listing_times_s[station].get(observation_id, []):
            losses = history.list_losses(station, observation_id, start_s, end_s)
            copies.append(Copy(station, start_s, min(losses, key=lambda loss: loss.start_s, default=None)))
    losses_s = [copy.loss.start_s for copy in copies if copy.loss]
    absent_s = max((time_s for time_s in losses_s if not any(it.is_held_at(time_s) for it in copies)), default=0)
    copies = [copy for copy in copies if absent_s <= copy.start_s < saved_s]

    def is_overlapping(left: Copy, right: Copy) -> bool:
        start_s = max(left.start_s, right.start_s)
        return left.station != right.station and left.is_held_at(start_s) and right.is_held_at(start_s)

    return [copy for copy in copies if any(is_overlapping(copy, other) for other in copies)]


def is_unnoticed_rollback(history: History, copy: Copy, through_s: float) -> bool:
    """A station that has noticed its rollback names itself as unheard."""
    return (
        copy.loss is not None
        and copy.loss.kind == "rollback"
        and not any(
            copy.station in status.response["claims"]["unheard_stations"]
            for status in history.statuses[copy.station]
            if copy.loss.end_s <= status.end_s < through_s
        )
    )


def check_saved_hazards(history: History) -> Verdicts:
    """An answer lists each distinct observation that two stations had listed before its `complete_through`.

    It is excused if each of them is the one station that it names as unheard, or was rolled back unnoticed; or if at
    some time no station had it. Only a station of release 0.5.0 may state a `complete_delay_s`.
    """
    for survey in list_surveys(history):
        coverage = survey.response["coverage"][DISTINCT_KIND]
        if (station := coverage["complete_station"]) is None:
            continue
        since_s, through_s = parse_time_s(coverage["complete_since"]), parse_time_s(coverage["complete_through"])
        saved_s = min(through_s - compute_undetected_lead_s(history, station, survey), survey.start_s) - SKEW_DELAY_S
        delay_s, unheard_stations = coverage["complete_delay_s"], coverage["unheard_stations"]
        is_valid = len(unheard_stations) <= 1 and (delay_s == 0 or not history.is_upgraded(station, saved_s))
        states_s = {node: find_earliest_state_s(history, node, saved_s - delay_s) for node in STATIONS}
        missing_ids = [
            observation_id
            for observation_id in history.puts.keys() - collect_excused_ids(history, survey)
            if is_distinct_in_area(header := history.puts[observation_id].request, survey.subject)
            and parse_time_s(header["captured_at"]) > since_s
            and any(
                copy.station not in unheard_stations
                and copy.start_s < states_s[copy.station]
                and not is_unnoticed_rollback(history, copy, states_s[copy.station])
                for copy in list_saved_copies(history, observation_id, saved_s - delay_s, survey.end_s)
            )
        ]
        yield is_valid and not missing_ids, (survey.node, survey.start_s, survey.subject, coverage, missing_ids)


def get_max_claim_age_s(history: History) -> float:
    """Without terrestrial links, a state needs up to a cycle to reach the station that claims."""
    return (2 if history.record.has_backbone else 3) * CYCLE_S


def check_final_completeness(history: History) -> Verdicts:
    """After the faults, every answer of a robot is complete through a recent time."""
    for survey in list_surveys(history):
        if survey.node in ROBOTS and survey.start_s > END_S - CYCLE_S:
            coverage = survey.response["coverage"][DISTINCT_KIND]
            through_s = parse_time_s(coverage["complete_through"]) if coverage["complete_through"] else -math.inf
            is_recent = through_s > survey.start_s - get_max_claim_age_s(history)
            yield is_recent, (survey.node, survey.start_s, survey.subject, coverage)


def index_entries(answer: Exchange) -> dict[str, str]:
    """Returns, by observation id, the list of `answer` that has it."""
    return {key: member for member in ("ids", "pending_ids") for key in answer.response[member]}


def check_area_watches(history: History, exchanges: list[Exchange]) -> Verdicts:
    """`exchanges` are the surveys and watches of one node and area, in order."""
    # By cursor: when it was requested, and the entries that its client then had.
    states: dict[str, tuple[float, dict[str, str]]] = {}
    first_wrong_ids: set[str] = set()
    for before, current, after in zip(exchanges, exchanges[1:], exchanges[2:], strict=False):
        if current.operation == "survey_again" and current.status == 200:
            states.setdefault(current.response["cursor"], (current.start_s, index_entries(current)))
        if current.operation != "watch":
            continue
        cursor_s, entries = states[current.request["cursor"]]
        if current.status != 200:
            disk_faults = history.list_faults(current.node, cursor_s, current.end_s, (*DISK_FAULTS, INDEX_LOSS))
            if not history.was_stopped(current):
                yield current.status == 410 and bool(disk_faults), current
            continue
        changes, removed_ids = index_entries(current), set(current.response["removed"])
        kept = {} if current.response["reset"] else {key: entries[key] for key in entries.keys() - removed_ids}
        entries = kept | changes
        states[current.response["cursor"]] = (current.start_s, entries)
        if before.status == after.status == 200:
            earlier, later = index_entries(before), index_entries(after)
            wrong_ids = {key for key in {*entries, *later} if earlier.get(key) == later.get(key) != entries.get(key)}
            if before.operation == "survey":
                first_wrong_ids = wrong_ids
            else:
                # Around one watch, an entry can arrive and be evicted again, so it must be wrong after both.
                wrong_ids &= first_wrong_ids
                yield not wrong_ids, (current.node, current.subject, current.start_s, wrong_ids)


def check_watches(history: History) -> Verdicts:
    """An answer, with each later watch applied, has the entries on which the queries around the last watch agree."""
    by_area: dict[tuple[str, str], list[Exchange]] = defaultdict(list)
    for exchange in history.record.select_exchanges("survey", "watch", "survey_again"):
        by_area[exchange.node, exchange.subject].append(exchange)
    for exchanges in by_area.values():
        yield from check_area_watches(history, exchanges)


def check_ages(history: History) -> Verdicts:
    """Whatever any clock reads, an age is `answered_at` less the signed `captured_at`. Future captures have none."""
    for survey in list_surveys(history):
        answered_s, coverage = parse_time_s(survey.response["answered_at"]), survey.response["coverage"][DISTINCT_KIND]
        headers = [history.puts[key].request for key in survey.response["ids"]]
        ages_s = [answered_s - parse_time_s(item["captured_at"]) for item in headers if item["kind"] == DISTINCT_KIND]
        ages_s = [max(0, age_s) for age_s in ages_s if round(age_s, 3) >= -CLOCK_TOLERANCE_S]
        for name, select in (("newest_age_s", min), ("oldest_age_s", max)):
            actual_s, expected_s = coverage[name], select(ages_s, default=None)
            if actual_s is None or expected_s is None:
                is_exact = actual_s == expected_s
            else:
                is_exact = math.isclose(actual_s, expected_s, abs_tol=0.01)
            yield is_exact, (survey.node, survey.start_s, survey.subject, name, actual_s, expected_s)


def check_partial_listings(history: History) -> Verdicts:
    """A running station answers with all that it holds, and says `partial` while it lacks saved data that it lost."""
    for page in history.record.select_exchanges("list_partial"):
        if history.was_stopped(page):
            continue
        if page.status != 200:
            yield False, page
            continue
        listed_ids, missing_ids = set(page.response["ids"]), []
        for observation_id, times_s in history.listing_times_s[page.node].items():
            earlier_times_s = [time_s for time_s in times_s if time_s < page.start_s]
            if observation_id in listed_ids or not earlier_times_s:
                continue
            losses = history.list_losses(page.node, observation_id, earlier_times_s[-1], page.end_s)
            if page.response["partial"]:
                losses += history.list_faults(page.node, page.start_s, page.end_s, (INDEX_LOSS,))
            release = history.releases.get(observation_id)
            was_saved = release is not None and any(release.end_s < loss.start_s for loss in losses)
            if not losses or (was_saved and not page.response["partial"]):
                missing_ids.append(observation_id)
        yield not missing_ids, (page.node, page.start_s, page.response["partial"], len(missing_ids), missing_ids[:3])


def is_same_budget_day(history: History, start_s: float, end_s: float) -> bool:
    """The run lasts an hour from midnight, so only a clock step or a lost disk can begin a new day's count."""
    faults = history.list_faults(BUDGET_ROBOT, start_s - SKEW_DELAY_S, end_s, DISK_FAULTS)
    return not faults and not list_skews_s(history, BUDGET_ROBOT, start_s, end_s)


def check_budget_persists(history: History) -> Verdicts:
    """A confirmed budget stays in force through kills, and the day's count does not restart."""
    replies = history.record.select_exchanges("put_budget", "get_budget")
    for previous, reply in pairwise(reply for reply in replies if reply.status == 200):
        if previous.response["bytes_per_day"] is not None:
            if not history.list_faults(BUDGET_ROBOT, previous.start_s, reply.end_s, DISK_FAULTS):
                yield reply.response["bytes_per_day"] == BUDGET_BYTES, (previous, reply)
            if is_same_budget_day(history, previous.start_s, reply.end_s):
                was_stopped = history.list_faults(BUDGET_ROBOT, previous.start_s, reply.end_s, STOP_FAULTS)
                # The count is an estimate that the node may revise, but a kill may forget no more than the tolerance.
                forgotten_bytes = previous.response["received_bytes"] - reply.response["received_bytes"]
                yield not was_stopped or forgotten_bytes <= (BUDGET_TOLERANCE - 1) * BUDGET_BYTES, (previous, reply)


def check_budget_limit(history: History) -> Verdicts:
    """The other robots' payloads that arrive under a budget, on one day by the robot's clock, stay within it."""
    confirmations = [put for put in history.record.select_exchanges("put_budget") if put.status == 200]
    pages = history.record.select_exchanges("list")
    received_bytes = 0
    for previous, page in pairwise(page for page in pages if page.node == BUDGET_ROBOT and page.status == 200):
        if history.list_faults(BUDGET_ROBOT, previous.start_s, page.end_s, DISK_FAULTS):
            received_bytes = 0
        elif is_same_budget_day(history, previous.start_s, page.end_s) and any(
            put.end_s < previous.start_s and not history.list_losses(BUDGET_ROBOT, "budget", put.end_s, page.end_s)
            for put in confirmations
        ):
            headers = page.response["headers"]
            received_bytes += sum(header["size_bytes"] for header in headers if header["source"] != BUDGET_ROBOT)
            yield received_bytes <= BUDGET_TOLERANCE * BUDGET_BYTES, (page.start_s, received_bytes)
