"""Expected: the last instant of 9999 works as the end of a search, of a listing and of an intent. CONTROL=1 uses 9998."""

from storage_support import *

END_AT = f"{9998 if IS_CONTROL else 9999}-12-31T23:59:59.999999Z"

robot = start_isolated_robot()
[observation_id] = put_observations(robot, 1, 100)
results = {}
for path in ("/stac/search", "/v1/observations"):
    status, body = robot.send_request("GET", f"{path}?datetime=../{END_AT}")
    results[path] = status == 200 and observation_id in json.dumps(body)
intent = {"geometry": build_box(68, -150, 300), "expected_at": format_time(time.time() + 600), "expires_at": END_AT}
results["intent"] = robot.send_request("PUT", "/v1/intents/open", intent)[0] == 200
robot.stop(signal.SIGTERM)
results["stored intent"] = END_AT[:7] in json.dumps(robot.start().send_request("GET", "/v1/intents")[1])
finish_case(not all(results.values()), f"accepted: {results}")
