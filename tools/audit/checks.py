"""One check per promise. A check yields a verdict for each case that it examined, so an idle check is visible."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime

from .history import History
from .record import DISK_FAULTS, INDEX_LOSS, LINK_FAULTS, NO_RESPONSE, STOP_FAULTS, Exchange, Fault, Json
from .scenario import (
    CYCLE_S,
    INTENT_EXPIRY_S,
    ORDINARY_PAYLOAD_BYTES,
    PIN_DURATION_S,
    ROBOTS,
    SATELLITES,
    SPEED,
    STATIONS,
)

Verdicts = Iterator[tuple[bool, object]]
"""Whether the promise was kept, and the evidence to print if it was not."""
Check = Callable[[History], Verdicts]

QUERY_TIMEOUT_S = 5 * SPEED
FIRST_PAYLOAD_TIMEOUT_S = 20
MAX_OVERHEAD_BYTES = 9 << 10
"""What the store adds to a payload of up to 1 MB."""
LISTING_DELAY_S = 3 * SPEED
"""A fault begins, and a running node lists an arrival, within this time."""
FETCHES = ("fetch_released", "fetch_listed", "fetch_pinned", "fetch_sample", "fetch_final")


def could_have_held(history: History, observation_id: str, fault: Fault) -> bool:
    """Returns whether the station of `fault` may have had the observation when that began.

    It has listed it, or it had a contact, after its last whole listing, with a node that had it.
    """

    def has_listed(node: str, end_s: float) -> bool:
        return any(time_s <= end_s for time_s in history.listing_times_s[node].get(observation_id, []))

    if has_listed(fault.node, fault.end_s):
        return True
    listings_s = [
        page.start_s
        for page in history.record.select_exchanges("list", "list_partial")
        if page.node == fault.node
        and page.status == 200
        and page.end_s < fault.start_s
        and (page.response.get("partial") or page.operation == "list")
        and page.response["next_cursor"] is None
    ]
    start_s, end_s = max(listings_s, default=0), fault.start_s + LISTING_DELAY_S
    peers = {
        contact.node_b if contact.node_a == fault.node else contact.node_a
        for contact in history.record.contacts
        if fault.node in (contact.node_a, contact.node_b) and contact.start_s < end_s and start_s < contact.end_s
    }
    return history.puts[observation_id].start_s < end_s and any(
        has_listed(peer, end_s) or history.list_faults(peer, start_s, end_s, STOP_FAULTS) for peer in peers
    )


def check_two_copies(history: History) -> Verdicts:
    """Once an origin says `saved` or drops an observation, two stations serve it, or had it before a fault."""
    fetches = defaultdict(list)
    for fetch in history.record.select_exchanges("fetch_released"):
        fetches[fetch.subject].append(fetch)

    def could_have_signed(fetch: Exchange) -> bool:
        put_s, released_s = history.puts[fetch.subject].start_s, history.releases[fetch.subject].end_s
        stops = history.list_faults(fetch.node, put_s, fetch.end_s, STOP_FAULTS)
        if any(fault.start_s < put_s and released_s < fault.end_s for fault in stops):
            return False
        losses = history.list_losses(fetch.node, fetch.subject, put_s, fetch.end_s)
        if fetch.status == 200 or any(loss.kind == "corrupt" for loss in losses):
            return True
        faults = [fault for fault in stops if fault.kind in DISK_FAULTS]
        if fetch.status in (NO_RESPONSE, 503):
            kinds = STOP_FAULTS if fetch.status == NO_RESPONSE else (INDEX_LOSS,)
            faults += history.list_faults(fetch.node, fetch.start_s, fetch.end_s, kinds)
        return any(could_have_held(history, fetch.subject, fault) for fault in faults)

    for observation_id, release in history.releases.items():
        replies = fetches[observation_id]
        is_served = sum(fetch.status == 200 and could_have_signed(fetch) for fetch in replies) >= 2
        yield is_served or sum(map(could_have_signed, replies)) >= 2, (release, replies)


def check_final_archive(history: History) -> Verdicts:
    """In the end each station has all that was accepted or archived, unless its origin lost it while unsaved."""
    fetches = history.record.select_exchanges("fetch_final")
    archived_ids = {fetch.subject for fetch in fetches if fetch.status == 200} | history.releases.keys()
    for fetch in fetches:
        put = history.puts[fetch.subject]
        if fetch.subject in archived_ids or (
            fetch.subject in history.accepted_ids
            and not history.list_losses(put.node, put.subject, put.end_s, fetch.end_s)
        ):
            yield fetch.status == 200, fetch


def check_stations_retain(history: History) -> Verdicts:
    """A station that served a payload serves it from then on, through kills and pauses."""
    served_s: dict[tuple[str, str], float] = {}
    for fetch in history.record.select_exchanges(*FETCHES):
        key = (fetch.node, fetch.subject)
        held_s = served_s.get(key, fetch.end_s)
        if (
            held_s < fetch.start_s
            and not history.was_stopped(fetch)
            and not history.list_losses(*key, held_s, fetch.end_s)
        ):
            yield fetch.status == 200, fetch
        if fetch.status == 200 and fetch.node in STATIONS:
            served_s[key] = fetch.end_s


def check_payload_bytes(history: History) -> Verdicts:
    """Every returned payload is whole and unaltered."""
    for fetch in history.record.select_exchanges(*FETCHES):
        if fetch.status == 200:
            yield fetch.response.items() <= history.puts[fetch.subject].request.items(), fetch


def check_headers(history: History) -> Verdicts:
    """Every listed or pending observation was put, with that capture time, source and remaining header."""

    def parse_header(header: Json) -> Json:
        return header | {"captured_at": datetime.fromisoformat(header["captured_at"])}

    for reply in history.record.select_exchanges("query", "list"):
        for header in reply.response.get("headers", []) + reply.response.get("pending_headers", []):
            put = history.puts.get(header["id"])
            yield put is not None and parse_header(header) == parse_header(put.request | {"id": put.subject}), header


def check_put_responses(history: History) -> Verdicts:
    """A running robot answers 201 with the content hash, 200 for a repeat of an intact copy, or 507."""
    stored_ids = set()
    for put in history.record.select_exchanges("put"):
        if not history.was_stopped(put) and not history.was_stopped(history.puts[put.subject]):
            expected_statuses = {200 if put.subject in stored_ids else 201}
            for fault in history.list_faults(put.node, 0, put.end_s, ("corrupt",)):
                if fault.corrupted_id == put.subject:
                    expected_statuses = {201} if fault.end_s < put.start_s else expected_statuses | {201}
            is_stored = put.status in expected_statuses and put.response["id"] == put.subject
            yield is_stored or (put.status == 507 and put.subject not in stored_ids), put
        if put.status == 201:
            stored_ids.add(put.subject)


def check_refusals(history: History) -> Verdicts:
    """By the figures in its refusal, a robot could not have stored a put even without its cache and downloads."""
    previous_statuses: dict[str, int] = {}
    for put in history.record.select_exchanges("put"):
        if put.status == 507:
            size_bytes, custody_bytes, capacity_bytes, incomplete_bytes = map(
                int, re.findall(r"\d+", put.response["detail"])
            )
            # A robot has one client, so only a put that timed out can still be in progress.
            other_put_bytes = incomplete_bytes if previous_statuses.get(put.node) == NO_RESPONSE else 0
            yield size_bytes + MAX_OVERHEAD_BYTES + custody_bytes + other_put_bytes > capacity_bytes, put
        previous_statuses[put.node] = put.status


def check_queries_answer(history: History) -> Verdicts:
    """A running node answers every query within five real seconds."""
    for query in history.record.select_exchanges("query"):
        if not history.was_stopped(query):
            yield query.status == 200 and query.end_s - query.start_s <= QUERY_TIMEOUT_S, query


def check_listed_payloads(history: History) -> Verdicts:
    """What a query has just listed can be fetched."""
    for fetch in history.record.select_exchanges("fetch_listed"):
        if not history.was_stopped(fetch) and not history.list_losses(
            fetch.node, fetch.subject, fetch.start_s, fetch.end_s
        ):
            yield fetch.status == 200, fetch


def check_pinned_payloads(history: History) -> Verdicts:
    """What a query lists can be fetched for three real seconds."""
    listed_s: dict[tuple[str, str], list[tuple[float, float]]] = defaultdict(list)
    for query in history.record.select_exchanges("query"):
        for header in query.response.get("headers", []):
            listed_s[query.node, header["id"]].append((query.start_s, query.end_s))
    for fetch in history.record.select_exchanges("fetch_pinned"):
        key, earliest_s = (fetch.node, fetch.subject), fetch.end_s - PIN_DURATION_S
        if (
            any(earliest_s <= start_s and end_s <= fetch.start_s for start_s, end_s in listed_s[key])
            and not history.list_faults(fetch.node, earliest_s, fetch.end_s, STOP_FAULTS)
            and not history.list_losses(*key, earliest_s, fetch.end_s)
        ):
            yield fetch.status == 200, fetch


def is_full_of_custody(status: Json) -> bool:
    """Returns whether a node would lack the space for one ordinary payload per robot, even without its cache."""
    storage, required_bytes = status["storage"], len(ROBOTS) * (ORDINARY_PAYLOAD_BYTES + MAX_OVERHEAD_BYTES)
    return bool(storage["custody_bytes"] + storage["partial_bytes"] + required_bytes > storage["capacity_bytes"])


def check_first_payload(history: History) -> Verdicts:
    """If a robot captured something after its previous pass, the satellite lists one of its uploads within 20 s.

    After one station's loss, the copies that return to custody can fill a satellite, which must then refuse uploads.
    """
    pages, statuses = history.record.select_exchanges("list"), history.record.select_exchanges("status")
    previous_end_s: dict[str, float] = defaultdict(float)
    for contact in history.record.contacts:
        satellite, robot, deadline_s = contact.node_a, contact.node_b, contact.start_s + FIRST_PAYLOAD_TIMEOUT_S
        gap_start_s, previous_end_s[robot] = previous_end_s[robot], contact.end_s
        if not any(
            put.node == robot and put.status == 201 and gap_start_s < put.start_s and put.end_s < contact.start_s
            for put in history.puts.values()
        ):
            continue
        if any(
            history.list_faults(node, gap_start_s, deadline_s, STOP_FAULTS + LINK_FAULTS) for node in (satellite, robot)
        ):
            continue
        are_full = {
            is_full_of_custody(reply.response)
            for reply in statuses
            if reply.node == satellite and reply.status == 200 and contact.start_s < reply.end_s < deadline_s
        }
        follows_loss = any(
            history.list_faults(station, contact.start_s - 2 * CYCLE_S, deadline_s, (*DISK_FAULTS, INDEX_LOSS))
            for station in STATIONS
        )
        for page in pages:
            if page.node == satellite and page.status == 200 and page.end_s > contact.start_s:
                has_upload = any(header["source"] == robot for header in page.response["headers"])
                if has_upload or page.start_s > deadline_s:
                    yield has_upload or (follows_loss and are_full == {True}), contact
                    break


def sum_fault_free_s(history: History, nodes: list[str], start_s: float, end_s: float) -> float:
    kinds = (*STOP_FAULTS, *LINK_FAULTS, INDEX_LOSS)
    faults = [fault for node in nodes for fault in history.list_faults(node, start_s, end_s, kinds)]
    total_s, time_s = 0.0, start_s
    for fault in sorted(faults, key=lambda fault: fault.start_s):
        total_s += max(0, fault.start_s - time_s)
        time_s = max(time_s, fault.end_s)
    return total_s + max(0, end_s - time_s)


def check_two_cycles(history: History) -> Verdicts:
    """A station serves an observation two cycles after it was saved, or after the station lost it.

    Time counts while no fault affects the station and one holder that has a terrestrial link to it, or while none
    affects any station. Without a backbone, none may affect a satellite, and the earliest arrival takes 4/3 cycles.
    """
    nodes, cycle_count = (STATIONS, 2.0) if history.record.has_backbone else (STATIONS + SATELLITES, 2 + 4 / 3)
    links = {frozenset((contact.node_a, contact.node_b)) for contact in history.record.contacts}
    served_s: dict[str, dict[str, float]] = defaultdict(dict)
    for fetch in history.record.select_exchanges("fetch_released"):
        if fetch.status == 200:
            served_s[fetch.subject][fetch.node] = fetch.start_s
    for fetch in history.record.select_exchanges("fetch_sample"):
        if fetch.node not in STATIONS or fetch.subject not in history.releases or history.was_stopped(fetch):
            continue
        saved_s = history.releases[fetch.subject].end_s
        losses = history.list_losses(fetch.node, fetch.subject, saved_s, fetch.end_s)
        losses += history.list_faults(fetch.node, saved_s, fetch.end_s, ("rollback",))
        start_s = max([saved_s] + [fault.end_s for fault in losses])
        paths = [nodes] + [
            [holder, fetch.node]
            for holder, held_s in served_s[fetch.subject].items()
            if frozenset((holder, fetch.node)) in links
            and not history.list_losses(holder, fetch.subject, held_s, fetch.end_s)
        ]
        if any(sum_fault_free_s(history, path, start_s, fetch.start_s) > cycle_count * CYCLE_S for path in paths):
            yield fetch.status == 200, fetch


def check_complete_listings(history: History) -> Verdicts:
    """A station answers 503 until its listing again has every saved observation that it listed before a loss.

    A cursor skips nothing: its pages have all that the station serves in the end.
    """
    listed_ids: dict[str, set[str]] = defaultdict(set)
    expected_ids: dict[str, set[str]] = defaultdict(set)
    for page in history.record.select_exchanges("list"):
        if page.node in STATIONS and page.status == 410:
            losses = history.list_faults(page.node, 0, page.end_s, (*DISK_FAULTS, INDEX_LOSS))
            lost_s = max((fault.start_s for fault in losses), default=page.start_s)
            saved_ids = {key for key, release in history.releases.items() if release.end_s < lost_s}
            expected_ids[page.node] |= listed_ids.pop(page.node, set()) & saved_ids
        elif page.node in STATIONS and page.status == 200:
            listed_ids[page.node].update(header["id"] for header in page.response["headers"])
            if expected_ids[page.node] and page.response["next_cursor"] is None:
                missing_count = len(expected_ids[page.node] - listed_ids[page.node])
                yield (
                    missing_count == 0,
                    f"{page.node} at {page.start_s:.0f} s omits {missing_count} saved observations",
                )
    for fetch in history.record.select_exchanges("fetch_final"):
        if fetch.status == 200:
            yield fetch.subject in listed_ids[fetch.node], fetch


def check_intents_persist(history: History) -> Verdicts:
    """An acknowledged intent is listed until it is deleted, except while the robot's clock is past its expiry."""
    declared_s: dict[str, dict[str, float]] = defaultdict(dict)
    for exchange in history.record.select_exchanges("put_intent", "delete_intent", "list_intents"):
        if exchange.operation == "delete_intent":
            declared_s[exchange.node].pop(exchange.subject, None)
        elif exchange.status == 200 and exchange.operation == "put_intent":
            declared_s[exchange.node][exchange.subject] = exchange.end_s
        elif exchange.status == 200:
            skews = history.list_faults(exchange.node, exchange.start_s - SPEED, exchange.end_s, ("clock_skew",))
            if any(exchange.end_s + (fault.value or 0) >= INTENT_EXPIRY_S for fault in skews):
                continue
            for name, time_s in declared_s[exchange.node].items():
                if not history.list_record_losses(exchange.node, name, time_s, exchange.end_s):
                    yield any(intent["name"] == name for intent in exchange.response["intents"]), (name, exchange)


def check_intents_answer(history: History) -> Verdicts:
    """A change to an intent does not wait for pins: a running robot confirms it within half of their duration."""
    for change in history.record.select_exchanges("put_intent", "delete_intent"):
        if not history.was_stopped(change):
            yield change.status in (200, 204) and change.end_s - change.start_s <= PIN_DURATION_S / 2, change


def check_full_robots_recover(history: History) -> Verdicts:
    """A robot that refused a put for lack of space accepts another, if the load lasts three more cycles."""
    for robot in ROBOTS:
        puts = [put for put in history.puts.values() if put.node == robot]
        last_put_s = max(put.start_s for put in puts)
        last_accepted_s = max((put.start_s for put in puts if put.status == 201), default=0)
        for put in puts:
            if put.status == 507 and put.end_s + 3 * CYCLE_S < last_put_s:
                yield last_accepted_s > put.end_s, put


def check_final_status(history: History) -> Verdicts:
    """In the end every node runs, none is catching up, and no robot or satellite holds custody."""
    for reply in history.record.select_exchanges("final_status"):
        status = reply.response
        is_settled = reply.status == 200 and not status["catching_up"]
        yield is_settled and (reply.node in STATIONS or status["storage"]["custody_bytes"] == 0), reply
