"""After a note supersedes a robot's bad scans, the robot must get the older, valid scans that the station now lists.
With CONTROL=1 the superseded scans cover other ground than the valid ones."""

from field_support import *

area = build_box(68, -150, 3000)
_, nodes = start_split_fleet(22230, area)
robot, other = nodes["robot"], nodes["other"]
lats = [67.98 + index * 0.008 for index in range(5)]
valid_ids, bad_ids = (
    [
        other.put_observation(
            os.urandom(500_000),
            lat,
            -150.03 if age_s == 60 and os.environ.get("CONTROL") else -150,
            radius_m=150,
            captured_at=format_time(time.time() - age_s),
        )[1]["id"]
        for lat in lats
    ]
    for age_s in (DAY_S, 60)
)
assert wait_until_saved(other, 60) == 0
declare_intent(robot, "next", area)
assert count_listed(robot, area, bad_ids, 60) == 5
note_ids = [
    other.put_observation(b"misregistered", lat, kind="passability_note", supersedes=bad_id)[1]["id"]
    for lat, bad_id in zip(lats, bad_ids, strict=False)
]
assert count_listed(robot, area, note_ids, 60) == 5 and count_listed(nodes["north"], area, valid_ids, 10) == 5
robot.stop(signal.SIGTERM)
robot.start()  # Opens a new pass.
count = count_listed(robot, area, valid_ids, 90)
print(f"{count} of 5 valid scans on the robot; the station lists 5")
sys.exit(count < 5)
