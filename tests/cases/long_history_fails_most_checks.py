"""Expected: the default check passes at most entries, however long the fleet has worked.

Six simulated robots roam over a thin uplink. With 2 days of history every check passes, and with 40 days few do. The robots start
with empty tables, as after a return to ground whose headers have expired. CONTROL=1 has 2 days in both runs.

Cause: robots delete a valley's history 8 days after its arrival, and need all of it again before their next entry.
"""

from simulation_support import *

MIN_PASSED_SHARE = 0.8


def measure_passed_share_after(day_count):
    run_cairn(f"simulate scenario --history-days {day_count} --output run")
    share = json.load(open(f"{DIRECTORY}/run/report.json"))["history"]["passed_share"]
    shutil.rmtree(f"{DIRECTORY}/run")
    return share


run_cairn(
    "scenario generate scenario --seed 7 --robots 6 --stations 3 --satellites 30 --hours 8 --warmup-share 0.4 "
    "--feeder-up-mbps 0.12 --speed-m-per-s 2 --choice-scale-m 12000"
)
require_setup(measure_passed_share_after(2) >= MIN_PASSED_SHARE, "passing checks with 2 days of history")
passed_share = measure_passed_share_after(2 if IS_CONTROL else 40)
finish_case(passed_share < MIN_PASSED_SHARE, f"the check passes at {passed_share:.2f} of the entries")
