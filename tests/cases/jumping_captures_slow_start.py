"""Expected: a robot with 2,000 captures starts within 0.5 s of CPU time, wherever it made them.

Consecutive captures lie in different areas. With CONTROL=1, the robot visits each area once.
"""

from storage_support import *

AREA_COUNT, CAPTURE_COUNT, CAPTURE_INTERVAL_S = 40, 2000, 1800

centers = [(68 + index // 8 * 0.03, -150 + index % 8 * 0.08) for index in range(AREA_COUNT)]
features = [
    {"type": "Feature", "properties": {"name": f"area-{index}"}, "geometry": build_box(*center, 1000)}
    for index, center in enumerate(centers)
]
directory = create_work_directory()
with open(f"{directory}/areas.geojson", "w") as file:
    json.dump({"type": "FeatureCollection", "features": features}, file)
create_fleet(directory, [("robot", "robot", 10**9, None)], "--areas", "areas.geojson")
robot, start_s = Node(directory, "robot").start(), time.time() - CAPTURE_COUNT * CAPTURE_INTERVAL_S


def put_capture(index):
    center = centers[index * AREA_COUNT // CAPTURE_COUNT if IS_CONTROL else index * 7 % AREA_COUNT]
    return robot.put_observation(b"scan", *center, captured_at=format_time(start_s + index * CAPTURE_INTERVAL_S))[0]


with concurrent.futures.ThreadPoolExecutor(16) as executor:
    require_setup(set(executor.map(put_capture, range(CAPTURE_COUNT))) == {201}, "every put")
robot.stop(signal.SIGTERM)
robot.start()
with open(f"/proc/{robot.process.pid}/stat") as file:
    user_time_s = int(file.read().rsplit(")", 1)[1].split()[11]) / os.sysconf("SC_CLK_TCK")
finish_case(user_time_s > 0.5, f"the start took {user_time_s:.2f} s of CPU time")
