"""Expected: one dead station does not stop the claims, however often robots have restarted.

station-2 dies. The other two then receive STREAM_COUNT streams of one scan each, from the last five days. That is four days
of the README's 400 robots that each start 50 times a day. Once those streams have retired, robot-1 must get a new claim.

Cause: while retired streams wait for a station, `describe_holdings` (headers/holdings.rs) lists every stream of the
retention, at 14 bytes each. Above MAX_RECORD_BYTES, `publish_state` (station/state.rs) only logs an error, so every
healthy station becomes unheard to the others. With CONTROL=1, the same scans are in 400 streams.
"""

from history_support import *

STREAM_COUNT, CYCLE_S = 80_000, 20
stations = ["station-0", "station-1", "station-2"]
quotas = {**dict.fromkeys(["robot-0", "robot-1"], 1e9), **dict.fromkeys(stations, 2e10)}
contacts = [
    ("robot-1", "station-0"),
    ("station-0", "station-1", 1e9),
    ("station-0", "station-2", 1e9),
    ("station-1", "station-2", 1e9),
]
with Fleet(get_base_port(16000), quotas, contacts, speed=5, cycle_s=CYCLE_S) as fleet:

    def has_claim_after(time_s):
        return (fleet.get_claim("robot-1")[1] or 0) > time_s

    def has_retired(station):
        status = fleet.get_status(station)
        return status["observation_count"] == STREAM_COUNT and status["live_stream_count"] < 16_384

    fleet.stop_node("robot-0")
    require_setup(
        fleet.send_request("robot-1", "PUT", "/v1/position", {"lat": 68.01, "lon": -150.0})[0] == 204, "a position"
    )
    origin, scans = Origin(fleet, "robot-0"), []
    for index in range(STREAM_COUNT):
        if not IS_CONTROL or index % 200 == 0:
            origin.start_stream()
        scans.append(
            origin.build_observation(
                -5 * DAY_S * (1 - index / STREAM_COUNT), 66 + random.random(), -140 + random.random()
            )
        )
    require_setup(fleet.wait_until(lambda: has_claim_after(2 * CYCLE_S), 300), "a claim of the whole fleet")
    fleet.stop_node("station-2")
    import_observations(fleet, "station-0", scans)
    require_setup(
        fleet.wait_until(lambda: all(map(has_retired, stations[:2])), 3000), "retired streams on both stations"
    )
    retired_s = fleet.get_time()
    has_claim = fleet.wait_until(lambda: has_claim_after(retired_s), 300)
    age_s, status = fleet.get_time() - fleet.get_claim("robot-1")[1], fleet.get_status("station-0")
    print(
        f"unheard at station-0: {status['claims']['unheard_stations']}; its last error:",
        *re.findall("ERROR.*", fleet.read_log("station-0"))[-1:],
    )
finish_case(not has_claim, f"the robot's claim is {age_s:.0f} s old, with one station dead")
