"""tools/audit: its short run on real processes, and its excuses on records that are small enough to read."""

import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import pytest
from tools.audit.answer_checks import check_saved_hazards
from tools.audit.checks import check_two_copies
from tools.audit.clients import format_time
from tools.audit.history import History
from tools.audit.record import INDEX_LOSS, Contact, Exchange, Fault, Json, Record

from support import CAIRN, REPOSITORY

AUDIT_TIMEOUT_S = 900
HAZARD = "hazard"
A, B, C = "station-0", "station-1", "station-2"


def test_short_audit_finds_no_violation_and_each_planted_defect(tmp_path: Path) -> None:
    isolation = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"] if os.geteuid() == 0 else []
    command = [*isolation, sys.executable, "-m", "tools.audit", tmp_path / "audit", "--short", f"--executable={CAIRN}"]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, timeout=AUDIT_TIMEOUT_S)
    assert (result.returncode, result.stdout.split()[-1:]) == (0, ["PASSED"]), result.stdout + result.stderr


def build_exchange(
    node: str, operation: str, time_s: float, response: Json, subject: str = "", status: int = 200
) -> Exchange:
    return Exchange(node, operation, subject, time_s, time_s + 1, status, {}, response)


def build_listing(node: str, time_s: float, ids: list[str]) -> Exchange:
    return build_exchange(node, "list", time_s, {"headers": [{"id": key} for key in ids], "next_cursor": None})


def build_status(
    node: str, time_s: float, manifest_number: int = 1, warnings: Sequence[str] = (), unheard: Sequence[str] = ()
) -> Exchange:
    response = {"manifest_number": manifest_number, "warnings": warnings, "claims": {"unheard_stations": unheard}}
    return build_exchange(node, "status", time_s, response)


def build_history(faults: list[Fault], exchanges: list[Exchange], contacts: Sequence[Contact] = ()) -> History:
    """The hazard is put at 10 s. Each node answers again just after its fault."""
    header = {"kind": "thaw_hole", "lon": -149.99, "captured_at": format_time(10)}
    put = Exchange("robot-0", "put", HAZARD, 10, 11, 201, header, {})
    restarts = [build_status(fault.node, fault.end_s + 1) for fault in faults]
    return History(Record(True, list(contacts), faults, [put, *restarts, *exchanges]))


def is_omission_excused(
    faults: Sequence[Fault] = (), exchanges: Sequence[Exchange] = (), unheard: Sequence[str] = (A,), delay_s: float = 0
) -> bool:
    """A and B list the hazard at 300 s. A robot answers without it, under a claim of C through 900 s."""
    coverage = {
        "complete_station": C,
        "complete_since": format_time(0),
        "complete_through": format_time(900),
        "complete_delay_s": delay_s,
        "unheard_stations": list(unheard),
    }
    answer = {"ids": [], "pending_ids": [], "manifest_number": 1, "coverage": {"thaw_hole": coverage}}
    survey = build_exchange("robot-1", "survey", 1000, answer, "valley-0")
    listings = [build_listing(station, 300, [HAZARD]) for station in (A, B)]
    [(is_kept, _)] = check_saved_hazards(build_history(list(faults), [*listings, survey, *exchanges]))
    return is_kept


ROLLBACK = Fault(400, 410, "rollback", B, 200)
RETRACTION = build_exchange("", "manifest", 500, {"number": 2, "ids": [HAZARD], "source": None})


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        pytest.param({}, False, id="no fault"),
        pytest.param({"unheard": (A, B)}, False, id="too many unheard"),
        pytest.param({"delay_s": 800}, False, id="stated delay"),
        pytest.param({"faults": [Fault(400, 410, "wipe", B)]}, False, id="one wipe"),
        pytest.param({"faults": [Fault(400, 410, "wipe", B), Fault(500, 510, "wipe", A)]}, True, id="two wipes"),
        pytest.param({"faults": [Fault(400, 410, "wipe", B), Fault(500, 510, INDEX_LOSS, A)]}, False, id="lost index"),
        pytest.param({"faults": [Fault(200, 210, "wipe", B), Fault(500, 510, "wipe", A)]}, False, id="earlier wipe"),
        pytest.param({"faults": [ROLLBACK]}, True, id="rollback"),
        pytest.param({"faults": [ROLLBACK], "unheard": ()}, False, id="rollback and none unheard"),
        pytest.param({"faults": [ROLLBACK], "exchanges": [build_status(B, 420, unheard=[B])]}, False, id="noticed"),
        pytest.param({"exchanges": [RETRACTION, build_status("robot-1", 1005)]}, False, id="manifest elsewhere"),
        pytest.param({"exchanges": [RETRACTION, build_status("robot-1", 1005, 2)]}, True, id="manifest arrives"),
        pytest.param(
            {
                "exchanges": [
                    RETRACTION,
                    build_status("robot-1", 995, 1, ["only some pages of manifest 2 have arrived"]),
                ]
            },
            True,
            id="manifest in part",
        ),
    ],
)
def test_claim_without_a_saved_hazard_has_only_the_excuses_of_the_invariant(arguments: Json, expected: bool) -> None:
    assert is_omission_excused(**arguments) == expected


@pytest.mark.parametrize("fault", [Fault(400, 410, "wipe", B), ROLLBACK, Fault(400, 600, "kill", B)])
@pytest.mark.parametrize(
    ("ids", "contacts", "expected"),
    [([], [], False), ([HAZARD], [], True), ([], [Contact(0, 1000, A, B, 1)], True)],
)
def test_second_copy_counts_only_at_a_station_that_could_have_held_it(
    fault: Fault, ids: list[str], contacts: list[Contact], expected: bool
) -> None:
    statuses = {A: 200, B: 0 if fault.kind == "kill" else 404, C: 404}
    exchanges = [
        build_listing(A, 300, [HAZARD]),
        build_listing(B, 398, ids),
        build_exchange("robot-0", "state", 500, {"state": "saved"}, HAZARD),
        *(build_exchange(node, "fetch_released", 502, {}, HAZARD, status) for node, status in statuses.items()),
    ]
    [(is_kept, _)] = check_two_copies(build_history([fault], exchanges, contacts))
    assert is_kept == expected
