"""Real nodes cause each condition of deploy/alerts.yml, and promtool evaluates the rules on what they exported.

The cluster's clock is accelerated, so scrapes are replayed at the nodes' own times.
"""

import json
import os
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path

import httpx
import pytest

from support import CAIRN, REPOSITORY, START, Endpoint, start_cairn, wait_until

RULES = REPOSITORY / "deploy/alerts.yml"
HOUR_S = 3600
STEP_S = 300
SILENT_ROBOT = 'silent " robot'
# The station "island" has no contact, so it receives no replica, and no station can finish catching up.
NODES = """node,role,storage_bytes
rover,robot,20000000
"silent "" robot",robot,20000000
relay,satellite,100000000
north,station,100000000
south,station,100000000
island,station,100000000
"""
Scrape = dict[str, str]


def write_scenario(directory: Path) -> None:
    end_s = 51 * HOUR_S
    pairs = ["rover,relay", '"silent "" robot",relay', "relay,north", "north,south"]
    contacts = [f"0,{end_s},{pair},1000000,1000000,full,1,0\n" for pair in pairs]
    files = {
        "scenario.toml": f'name = "alerts"\nstart = "{START.isoformat()}"\nduration_s = {end_s}\nwarmup_s = 0\n'
        "cell_resolution = 10\n[kinds.scan]\nweight = 1.0\nhalf_life_s = 86400\n",
        "nodes.csv": NODES,
        "contacts.csv": "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
        + "".join(contacts),
        "observations.csv": "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes\n",
        "visits.csv": "robot,area,declared_s,expected_s,entry_s\n",
        "areas.geojson": '{"type": "FeatureCollection", "features": []}',
    }
    directory.mkdir()
    for name, text in files.items():
        (directory / name).write_text(text)


def scrape_metrics(node: Endpoint) -> Scrape:
    """Return each value by its series, such as `cairn_fleet_backlog_bytes{node="rover",role="robot"}`."""
    text = httpx.get(f"{node.url}/metrics", headers=node.get_headers(), timeout=60).raise_for_status().text
    lines = [line.rpartition(" ") for line in text.splitlines() if line.startswith("cairn_")]
    return {series: value for series, _, value in lines}


def convert_to_series(scrapes: dict[str, list[Scrape]], start_s: float, step_count: int) -> list[dict[str, str]]:
    """Return promtool's input: at each step, the values of each instance's latest scrape."""
    values: dict[str, list[str]] = defaultdict(lambda: ["_"] * step_count)
    for instance, history in scrapes.items():
        for step in range(step_count):
            time_s = start_s + step * STEP_S
            scrape = [history[0], *(scrape for scrape in history if float(scrape["cairn_time_seconds"]) <= time_s)][-1]
            for series, value in scrape.items():
                name, _, labels = series.partition("{")
                # promtool's clock starts at 0.
                is_time = name == "cairn_time_seconds" or (name == "cairn_claim_timestamp_seconds" and float(value) > 0)
                sample = f"{float(value) - start_s:f}" if is_time else value
                values[f'{name}{{instance="{instance}",{labels or "}"}'][step] = sample
    return [{"series": series, "values": " ".join(row)} for series, row in values.items()]


def check_alerts(series: list[dict[str, str]], time_s: int, expected: list[str], directory: Path) -> None:
    """`expected` has the labels of exactly the alerts that fire at `time_s`."""
    # At this speed, a scheduling delay of 80 ms looks like a wrong clock.
    test = {
        "expr": 'count by (alertname, node, instance) (ALERTS{alertstate="firing",alertname!="CairnClockWrong"})',
        "eval_time": f"{time_s}s",
        "exp_samples": [{"labels": labels, "value": 1} for labels in expected],
    }
    group = {"interval": f"{STEP_S}s", "input_series": series, "promql_expr_test": [test]}
    path = directory / "test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES)], "evaluation_interval": f"{STEP_S}s", "tests": [group]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def test_the_rules_pass_their_unit_tests() -> None:
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/alerts_test.yml"], check=True)


@pytest.mark.parametrize("leading_count", [0, 1000])
def test_saving_in_one_part_of_a_split_fleet_raises_no_alert(leading_count: int, tmp_path: Path) -> None:
    """Without the robot's reports, these series would equal those of a refill, which must raise the alert."""
    rover = '{instance="south",node="rover",role="robot"}'
    values = {
        'cairn_time_seconds{instance="south"}': f"0+{STEP_S}x48",
        'cairn_saved_observations{instance="north"}': f"{leading_count}x48",
        'cairn_saved_observations{instance="south"}': "0+10x48",
        'cairn_unsaved_observations{instance="south"}': "5x48",
        f"cairn_fleet_report_age_seconds{rover}": "1800x48",
        f"cairn_fleet_observations{rover}": "100+10x48",
        f"cairn_fleet_backlog_observations{rover}": "5x48",
        f"cairn_fleet_released_total{rover}": "0+10x48",
        f"cairn_fleet_release_age_seconds{rover}": "1800x48",
    }
    for instance, node in [("north", "north"), ("north", "east"), ("south", "south"), ("south", "west")]:
        values[f'cairn_fleet_report_age_seconds{{instance="{instance}",node="{node}",role="station"}}'] = "0x48"
    check_alerts([{"series": series, "values": row} for series, row in values.items()], 3 * HOUR_S, [], tmp_path)
    # Without releases, only a rise of the highest count is progress.
    unreleased = [{"series": series, "values": row} for series, row in values.items() if "_release" not in series]
    check_alerts(unreleased, 3 * HOUR_S, ['{alertname="CairnNothingSaved"}'] if leading_count else [], tmp_path)


def check_rover_alerts(values: dict[str, str], expected: list[str], directory: Path) -> None:
    """Check the alerts after 3 hours. `values` has the rover's series at "south", which does not hear "north"."""
    rows = {f'cairn_fleet_{name}{{instance="south",node="rover",role="robot"}}': row for name, row in values.items()}
    rows |= {
        'cairn_time_seconds{instance="south"}': f"0+{STEP_S}x48",
        'cairn_saved_observations{instance="north"}': "1000x48",
        'cairn_saved_observations{instance="south"}': "0+10x48",
    }
    for instance, node in [("north", "north"), ("north", "east"), ("south", "south"), ("south", "west")]:
        rows[f'cairn_fleet_report_age_seconds{{instance="{instance}",node="{node}",role="station"}}'] = "0x48"
    check_alerts([{"series": series, "values": row} for series, row in rows.items()], 3 * HOUR_S, expected, directory)


def test_a_dead_robot_with_a_fast_clock_defers_no_alert(tmp_path: Path) -> None:
    ages = f"0+{STEP_S}x48"
    values = {"report_age_seconds": ages, "release_age_seconds": ages, "released_total": "9x48"}
    check_rover_alerts(values | {"backlog_observations": "5x48"}, ['{alertname="CairnNothingSaved"}'], tmp_path)


def test_each_condition_fires_its_alert(tmp_path: Path) -> None:
    write_scenario(tmp_path / "scenario")
    state = tmp_path / "state"
    with start_cairn("cluster", "up", tmp_path / "scenario", "--state-directory", state, "--speed", "1500") as lines:
        assert "nodes are ready" in next(lines, "")
        entries = json.loads((state / "endpoints.json").read_text())
        nodes = {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}
        north, rover = nodes["north"], nodes["rover"].create_client()
        rover.put_observation(b"saved", kind="scan", lat=68, lon=-150, captured_at=START)
        wait_until(lambda: float(scrape_metrics(north)["cairn_saved_observations"]) == 1)
        wait_until(lambda: sum(series.startswith("cairn_fleet_free_bytes") for series in scrape_metrics(north)) == 5)
        released = 'cairn_fleet_released_total{node="rover",role="robot"}'
        wait_until(lambda: scrape_metrics(north).get(released) == "1")
        assert 'cairn_fleet_release_age_seconds{node="rover",role="robot"}' in scrape_metrics(north)
        paths = [f"{nodes[name].url}/{path}" for name in ["rover", "island"] for path in ["healthz", "readyz"]]
        assert [httpx.get(path).status_code for path in paths] == [200, 200, 200, 503]

        frozen_pids = [entries[name]["pid"] for name in [SILENT_ROBOT, "south"]]
        try:
            for pid in frozen_pids:
                os.kill(pid, signal.SIGSTOP)
            size_bytes = rover.get_status().storage.capacity_bytes * 9 // 10
            rover.put_observation(bytes(size_bytes), kind="scan", lat=68, lon=-150, captured_at=START)
            for arguments in (["retract", "0" * 64], ["publish"]):
                north.run_command(CAIRN, "fleet", *arguments, "--fleet", state / "fleet")

            scrapes = {name: [scrape_metrics(nodes[name])] for name in ["north", "island"]}
            start_s = float(scrapes["north"][0]["cairn_time_seconds"])
            while (elapsed_s := float(scrapes["north"][-1]["cairn_time_seconds"]) - start_s) < 4 * HOUR_S:
                time.sleep(0.1)
                for name, history in scrapes.items():
                    history.append(scrape_metrics(nodes[name]))
        finally:
            for pid in frozen_pids:
                os.kill(pid, signal.SIGCONT)

    frozen_labels = [f"node={json.dumps(name)}" for name in [SILENT_ROBOT, "south"]]
    expected = [
        *(f'{{alertname="CairnNodeSilent",{label}}}' for label in frozen_labels),
        *(f'{{alertname="CairnRolloutStalled",{label}}}' for label in [*frozen_labels, 'node="island"']),
        '{alertname="CairnNothingSaved"}',
        '{alertname="CairnDiskFilling",node="rover"}',
        '{alertname="CairnCatchUpStuck",instance="island"}',
        '{alertname="CairnCatchUpStuck",instance="north"}',
        *(f'{{alertname="CairnClaims{kind}",instance="{name}"}}' for kind in ["AtRisk", "Stopped"] for name in scrapes),
        '{alertname="CairnPlanExpiring"}',
        '{alertname="CairnReplicationLate"}',
    ]
    # The last scrape is repeated, so that the result does not depend on how late it came.
    step_count = int(elapsed_s / STEP_S) + 4
    check_alerts(convert_to_series(scrapes, start_s, step_count), (step_count - 1) * STEP_S, expected, tmp_path)
