"""A claim covers every saved hazard, so a new station signs nothing while another could claim without knowing of it.

station-1 is cut off. station-2 is then enrolled, and stores a thaw hole together with station-0. Expected: station-1 claims on, as if
station-0 were dead, and the hole is not saved. Once station-1 is connected again, the hole is saved, and no later claim omits it."""

from fleet_support import *

quotas = {"station-0": 1e9, "station-1": 1e9, "robot-0": 1e9}
contacts = [("station-0", name) for name in ("station-1", "station-2", "robot-0")]
with Fleet(int(os.environ.get("BASE_PORT", 10560)), quotas, contacts, speed=20) as fleet:

    def wait_for_claim(time_s):
        """Return the first answer of station-1 that is complete through time_s."""

        def find_answer():
            answer = fleet.query_area("station-1")
            through = answer["coverage"]["thaw_hole"]["complete_through"]
            return through and parse_time(through) >= time_s and answer

        answer = fleet.wait_until(find_answer, 600)
        require_setup(answer, f"a claim through {time_s} s")
        return answer

    old_number = wait_for_claim(fleet.get_time())["manifest_number"]
    fleet.block_link("station-1")
    fleet.enrol_node("station-2", 1e9)
    fleet.sign_plan()
    fleet.publish_manifest("station-0")
    require_setup(fleet.start_node("station-2"), "station-2 to start")
    hole_id = fleet.put_observation("robot-0")
    require_setup(fleet.wait_until(lambda: fleet.count_held("station-2", [hole_id]), 600), "the hole on station-2")
    answer = wait_for_claim(fleet.get_time() + 60)
    isolated = (
        fleet.get_state("robot-0", hole_id) == "saved",
        answer["coverage"]["thaw_hole"]["unheard_stations"],
        answer["manifest_number"],
    )
    fleet.unblock_link("station-1")
    require_setup(
        fleet.wait_until(lambda: fleet.query_area("station-1")["manifest_number"] > old_number, 600), "the manifest"
    )
    is_listed = fleet.wait_until_saved("robot-0") and hole_id in list_ids(wait_for_claim(fleet.get_time()))
finish_case(
    isolated != (False, ["station-0"], old_number) or not is_listed,
    f"while cut off (saved, unheard stations, manifest): {isolated}; saved and listed afterwards: {is_listed}",
)
