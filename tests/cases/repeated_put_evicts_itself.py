"""On a robot whose cache is full, a repeated put fails with 503 "the change could not be synced to disk" on a healthy disk.

Promise (docs/api.md): a put returns 201, or 200 for a repeat; 503 means a failed disk or a stopping node.

Cause: the store reports `RepeatedPut` for a saved copy in the cache, which the admission of a concurrent put then
evicts. `NodeHandle::confirm_repeat` polls for 2 s for the deleted row, and returns `RequestError::SyncFailed`.

In each round, a robot with a full cache repeats the puts of its eight least valuable observations in parallel.
With CONTROL=1 the store is large enough to need no eviction.
"""

import concurrent.futures

from fleet_support import *

ROUND_COUNT, BATCH_COUNT, SIZE_BYTES = 40, 8, 100_000
STATIONS = ["station-0", "station-1"]
quotas = {"robot-0": 500e6 if os.environ.get("CONTROL") else 4e6, **dict.fromkeys(STATIONS, 900e6)}
with (
    Fleet(12200, quotas, [("robot-0", STATIONS[0], 20e6), (*STATIONS, 100e6)], speed=20) as fleet,
    concurrent.futures.ThreadPoolExecutor(BATCH_COUNT) as pool,
):

    def send_put(parameters, payload):
        return fleet.send_request("robot-0", "POST", "/v1/observations?" + urllib.parse.urlencode(parameters), payload)

    def count_free_bytes():
        storage = fleet.get_status("robot-0")["storage"]
        return storage["capacity_bytes"] - storage["cache_bytes"] - storage["custody_bytes"]

    failures, repeat_count, deadline = [], 0, time.time() + 60
    for round_index in range(ROUND_COUNT):
        parameters = {
            "kind": "terrain_scan",
            "lat": 68.015,
            "lon": -150.0,
            "captured_at": format_time(-20 * DAY_S),
            "importance": 0.01,
        }
        payloads = [os.urandom(SIZE_BYTES) for _ in range(BATCH_COUNT)]
        require_setup(
            all(send_put(parameters, payload)[0] == 201 for payload in payloads), "the first puts to be stored"
        )
        for index in range(20):
            if count_free_bytes() > (1.1 + round_index % BATCH_COUNT) * SIZE_BYTES:
                fleet.put_observation(
                    "robot-0", SIZE_BYTES, lat=68.002 + 0.001 * index, lon=-150.04 + 0.002 * round_index
                )
        require_setup(fleet.wait_until_saved("robot-0"), "every put to be saved")
        results = list(pool.map(send_put, [parameters] * BATCH_COUNT, payloads))
        failures += [
            f"{status} {body.get('detail') if status else body}" for status, body in results if status not in (200, 201)
        ]
        repeat_count += BATCH_COUNT
        require_setup(fleet.wait_until_saved("robot-0"), "every repeat to be saved")
        if len(failures) >= 3 or time.time() > deadline:
            break
    finish_case(failures, f"{len(failures)} of {repeat_count} repeated puts failed: {sorted(set(failures))}")
