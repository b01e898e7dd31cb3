"""tools/timing, on a run that is small enough to compute by reading it, and on processes of a known behaviour."""

import subprocess
import sys
from pathlib import Path

from support import REPOSITORY


def run_tool(name: str, *arguments: object) -> dict[str, list[str]]:
    output = subprocess.check_output(
        [sys.executable, "-m", f"tools.timing.{name}", *map(str, arguments)], cwd=REPOSITORY, text=True
    )
    rows = [line.strip("| ").split(" | ") for line in output.splitlines()]
    return {row[0]: row[1:] for row in rows}


def test_phases_follow_the_working_contacts(tmp_path: Path) -> None:
    # The robot's first pass fails, and its second, at half the rate, carries one payload in 300 s.
    tables = {
        "scenario.toml": ["warmup_s = 60", "duration_s = 6000"],
        "nodes.csv": ["node,role", "robot,robot", "satellite,satellite", "a,station", "b,station"],
        "contacts.csv": [
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps",
            "0,6000,a,b,8000,8000",
            "0,600,robot,satellite,8000,8000",
            "1200,1800,robot,satellite,8000,8000",
            "2400,3000,satellite,a,8000,8000",
        ],
        "faults.csv": [
            "start_s,end_s,fault,node,peer,value",
            "0,600,link_down,robot,satellite,",
            "1200,1800,link_slow,robot,satellite,0.5",
        ],
        "observations.csv": ["time_s,robot,size_bytes", "0,robot,144000"],
        "outcomes.csv": ["observation,status,saved_s,released_s,replicated_s", "0,accepted,3000,,3000"],
        "transfers.csv": [
            "contact,sender,observation,end_s,offset_bytes,bytes",
            "2,robot,0,1560,0,144000",
            "3,satellite,0,2700,0,144000",
        ],
        "links.csv": ["contact,sender,wire_bytes,new_payload_bytes", "1,robot,0,0", "2,robot,156000,144000"],
    }
    for name, lines in tables.items():
        (tmp_path / name).write_text("\n".join(lines) + "\n")
    rows = run_tool("phases", tmp_path, tmp_path)
    assert rows["On another node"] == ["26; 26; 26", "20; 20; 20", "25; 25; 25", "24; 24; 24"]
    assert rows["Saved"] == ["50; 50; 50", "40; 40; 40", "49; 49; 49", "39; 39; 39"]
    assert rows["Released by its robot"] == ["never; never; never"] * 4
    assert rows["robot to satellite"] == ["12.0%", "1.0%", "12.0%", "75.0%", "90.0%"]


def test_processes_are_counted_by_role(tmp_path: Path) -> None:
    (tmp_path / "nodes.csv").write_text("node,role\nbusy,robot\nidle,station\n")
    script = "timeout 4 sh -c 'while :; do :; done' busy & sh -c 'read -r line' idle < <(sleep 4); wait"
    rows = run_tool("processes", tmp_path, "bash", "-c", script)
    assert float(rows["robot"][1]) > 10 * float(rows["station"][1])
