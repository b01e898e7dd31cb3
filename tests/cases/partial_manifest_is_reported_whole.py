"""Expected: the status shows the number of the manifest that is in force.

While a robot is out of contact, the operator retracts a hazard and redraws the areas. The robot's next pass ends as soon as it
reports the new number. It must then have every area. With CONTROL=1, the pass lasts 60 s longer.
"""

import math

from answers_support import *

AREA_COUNT = 100
quotas = dict.fromkeys(["robot-0", "station-0", "station-1"], 1e9)
with Fleet(
    get_base_port(17240), quotas, [("robot-0", "station-0", 2e5), ("station-0", "station-1")], speed=5, cycle_s=600
) as fleet:
    fleet.block_link("robot-0")
    document = json.load(open(f"{fleet.root}/areas.geojson"))
    for index in range(AREA_COUNT):
        ring = [
            [-149 + 0.1 * index + 0.02 * math.cos(step * math.pi / 500), 69 + 0.01 * math.sin(step * math.pi / 500)]
            for step in range(1000)
        ]
        document["features"].append(
            {
                "type": "Feature",
                "properties": {"name": f"valley-{index}"},
                "geometry": {"type": "Polygon", "coordinates": [ring + ring[:1]]},
            }
        )
    fleet.write_file("areas.geojson", json.dumps(document))
    fleet.run_cairn("fleet", "update", "--areas", "areas.geojson")
    fleet.publish_manifest("station-0")
    number = fleet.get_status("station-0")["manifest_number"]
    fleet.unblock_link("robot-0")
    require_setup(
        fleet.wait_until(lambda: fleet.get_status("robot-0")["manifest_number"] == number, 200), "the new number"
    )
    fleet.sleep_for(60 * IS_CONTROL)
    fleet.block_link("robot-0")
    fleet.sleep_for(20)
    area_count = len(fleet.send_request("robot-0", "GET", "/v1/areas")[1]["features"])
finish_case(
    area_count != AREA_COUNT + 1,
    f"the robot reports the newest manifest, and has {area_count} of {AREA_COUNT + 1} areas",
)
