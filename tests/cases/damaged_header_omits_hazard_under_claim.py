"""Expected: a station that leaves an observation out of an answer says that it is catching up, and makes no claim.

Trigger: a station has 5 saved hazards that are 30 days old, with 900 bytes of properties, so that only their records
have the headers. One byte of each header changes, and 4 clients query at once. CONTROL=1 changes no byte."""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

quotas = dict.fromkeys(["robot-0", "station-0", "station-1"], 2e8)
with Fleet(get_base_port(19880), quotas, [("robot-0", "station-0"), ("station-0", "station-1")], cycle_s=600) as fleet:
    properties = json.dumps({"note": "x" * 900})
    ids = {
        fleet.put_observation("robot-0", time_s=-30 * DAY_S, lat=68.005 + index * 0.002, properties=properties)
        for index in range(5)
    }

    def query_station(_=None):
        """Return the number of listed hazards, and whether the answer passes as complete."""
        answer = fleet.query_area("station-1")
        return len(list_ids(answer) & ids), passes_check(answer, 60)

    require_setup(fleet.wait_until(lambda: query_station() == (5, True), 600), "5 hazards under a claim")
    with open(f"{fleet.get_bundle('station-1')}/data/segments/00000000", "r+b", buffering=0) as file:
        offsets = [match.start() for match in re.finditer(b"x{900}", file.read())]
        require_setup(len(offsets) == 5, "5 headers in the segment")
        for offset in () if IS_CONTROL else offsets:
            os.pwrite(file.fileno(), b"y", offset)
    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(query_station, range(12)))
    is_restored = fleet.wait_until(lambda: query_station() == (5, True), 600)
finish_case(
    not is_restored or any(is_whole and count < 5 for count, is_whole in results),
    f"(hazards listed, passes as complete): {sorted(set(results))}; whole again: {bool(is_restored)}",
)
