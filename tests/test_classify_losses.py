"""tools/losses/classify_losses.py, on a run that is small enough to classify by reading it, and on a simulated one."""

import csv
import gzip
import json
import subprocess
import sys
from pathlib import Path

import pytest

from support import CAIRN, REPOSITORY


def classify_losses(scenario: Path, run: Path) -> list[dict[str, str]]:
    command = [sys.executable, REPOSITORY / "tools/losses/classify_losses.py", scenario, run]
    return list(csv.DictReader(subprocess.check_output(command, text=True).splitlines()))


# The stations `a` and `b` are wiped at 100 s and 200 s, for 10 s each. The robot is wiped at 500 s.
@pytest.mark.parametrize(
    ("contacts", "extra_fault", "extra_copy", "expected_class"),
    [
        (["50,60,robot,a", "600,610,robot,a"], "", "", "not warned"),
        (["102,108,robot,a"], "", "", "not warned"),
        (["300,310,robot,a"], "290,320,link_down,robot,,", "", "not warned"),
        (["300,310,robot,a"], "", "", "warned with a route"),
        (["300,310,satellite,a", "400,410,robot,satellite"], "", "", "warned without a route"),
        (["300,310,satellite,a", "400,410,robot,satellite"], "350,351,wipe,satellite,,", "", "not warned"),
        (["300,310,satellite,a", "400,410,robot,satellite", "700,710,satellite,b"], "", "", "warned with a route"),
        (["300,310,robot,a"], "400,401,wipe,a,,", "", "warned without a route"),
        (["300,310,robot,a"], "400,401,wipe,a,,", "0,a,305,400,lost", "restored after a warning"),
    ],
)
def test_class_follows_the_paths_of_news_and_payloads(
    tmp_path: Path, contacts: list[str], extra_fault: str, extra_copy: str, expected_class: str
) -> None:
    faults = ["100,110,wipe,a,,", "200,210,wipe,b,,", "500,510,wipe,robot,,", extra_fault]
    tables = {
        "nodes.csv": ["node,role", "robot,robot", "satellite,satellite", "a,station", "b,station"],
        "contacts.csv": ["start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps", *(f"{row},8,8" for row in contacts)],
        "faults.csv": ["start_s,end_s,fault,node,peer,value", *faults],
        "observations.csv": ["size_bytes", "1000"],
        "outcomes.csv": ["saved_s", "20"],
        "transfers.csv": ["sender,observation,start_s,offset_bytes,bytes,class"],
    }
    for name, rows in tables.items():
        (tmp_path / name).write_text("\n".join(rows))
    copies = ["0,robot,0,500,lost", "0,a,10,100,lost", "0,b,20,200,lost", extra_copy]
    text = "\n".join(["observation,node,stored_s,removed_s,state", *copies])
    (tmp_path / "copies.csv.gz").write_bytes(gzip.compress(text.encode()))
    assert [row["class"] for row in classify_losses(tmp_path, tmp_path)] == [expected_class]


def test_every_loss_that_the_checker_counts_has_a_class(tmp_path: Path) -> None:
    scenario, run = REPOSITORY / "crates/cairn-testbed/tests/regressions/109483-wiped-before-relaying", tmp_path / "run"
    # The exit status is 1 if the run breaks a promise.
    subprocess.run([CAIRN, "simulate", scenario, "--seed", "109483", "--trace", "--output", run], capture_output=True)
    assert len(classify_losses(scenario, run)) == json.loads((run / "report.json").read_text())["lost_count"] > 0
