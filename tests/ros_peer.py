"""The rest of a robot's ROS graph, for test_ros.py. It answers each line of JSON on standard input with one line.

A request may set the `fix`, and publish a `path`, a `hole`, `holes`, an `outline`, a `note`, a `pose` or a `reading`.
The reply has the last mask, heartbeat and diagnostics, and the costs of the mask and of the terrain at `probes`.
"""

import json
import sys
import threading
import time
from collections import deque
from typing import Any

import numpy as np
import rclpy
from builtin_interfaces.msg import Time
from diagnostic_msgs.msg import DiagnosticArray, DiagnosticStatus
from geometry_msgs.msg import Point, Point32, PointStamped, Polygon, PolygonStamped, Pose, PoseStamped
from nav_msgs.msg import OccupancyGrid, Odometry, Path
from rclpy.qos import DurabilityPolicy, QoSProfile
from sensor_msgs.msg import NavSatFix, NavSatStatus, Range
from std_msgs.msg import Header, String


def describe_mask(mask: OccupancyGrid) -> dict[str, Any]:
    """`bounds` are the least and greatest x and y of the centres of the keepout cells."""
    costs = np.array(mask.data).reshape(mask.info.height, mask.info.width)
    rows, columns = np.nonzero(costs == 100)
    xs = mask.info.origin.position.x + (columns + 0.5) * mask.info.resolution
    ys = mask.info.origin.position.y + (rows + 0.5) * mask.info.resolution
    bounds = [xs.min(), ys.min(), xs.max(), ys.max()] if len(xs) else None
    return {"frame": mask.header.frame_id, "costs": np.unique(costs).tolist(), "bounds": bounds}


def find_cost(mask: OccupancyGrid, x: float, y: float) -> int | None:
    info = mask.info
    column, row = (x - info.origin.position.x) // info.resolution, (y - info.origin.position.y) // info.resolution
    return (
        int(mask.data[int(row * info.width + column)]) if 0 <= column < info.width and 0 <= row < info.height else None
    )


def build_stamp(time_s: float) -> Time:
    return Time(sec=int(time_s), nanosec=int(time_s % 1 * 1e9))


def main() -> None:
    def handle_mask(mask: OccupancyGrid) -> None:
        masks[:] = [mask]
        state.update(describe_mask(mask), mask_count=state.get("mask_count", 0) + 1)

    def handle_heartbeat(header: Header) -> None:
        state["heartbeat_count"] = state.get("heartbeat_count", 0) + 1
        state["is_mask_confirmed"] = bool(masks) and header == masks[0].header

    def publish_fix() -> None:
        if options["has_stamped_fixes"]:
            fix.header.stamp = build_stamp(time.time() + options["fix_offset_s"])
        fix_publisher.publish(fix)

    def handle_diagnostics(diagnostics: DiagnosticArray) -> None:
        for status in diagnostics.status:
            assert (status.level == DiagnosticStatus.OK) == (status.message == "OK")
            state[status.name] = status.message
            state.update({entry.key: entry.value for entry in status.values})

    def spin_until_stopped() -> None:
        while not stop_requested.is_set():
            rclpy.spin_once(node, timeout_sec=0.1)

    rclpy.init()
    node = rclpy.create_node("peer")
    state: dict[str, Any] = {}
    masks: list[OccupancyGrid] = []
    terrain_grids: deque[OccupancyGrid] = deque(maxlen=1)
    # Once this is false again, every fix repeats the last stamp.
    options: dict[str, Any] = {"has_stamped_fixes": False, "fix_offset_s": 0}
    fix = NavSatFix(status=NavSatStatus(status=NavSatStatus.STATUS_NO_FIX))
    fix_publisher = node.create_publisher(NavSatFix, "gps/fix", 1)
    message_types = {
        "plan": Path,
        "holes": PointStamped,
        "notes": String,
        "outlines": PolygonStamped,
        "readings": Range,
        "odometry/global": Odometry,
    }
    publishers = {
        topic: node.create_publisher(message_type, topic, 1000) for topic, message_type in message_types.items()
    }
    # As in Nav2's keepout filter.
    mask_qos = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
    node.create_subscription(OccupancyGrid, "keepout_filter_mask", handle_mask, mask_qos)
    node.create_subscription(OccupancyGrid, "terrain_map", lambda grid: terrain_grids.append(grid), mask_qos)
    node.create_subscription(Header, "keepout_filter_mask/heartbeat", handle_heartbeat, 1)
    node.create_subscription(DiagnosticArray, "/diagnostics", handle_diagnostics, 10)
    node.create_timer(0.1, publish_fix)
    stop_requested = threading.Event()
    thread = threading.Thread(target=spin_until_stopped, daemon=True)
    thread.start()
    for request in map(json.loads, sys.stdin):
        header = Header(frame_id=request.get("frame", "map"))
        options.update({name: request[name] for name in options if name in request})
        if "fix" in request:
            fix.latitude, fix.longitude = request["fix"]
            fix.status.status = request.get("status", NavSatStatus.STATUS_FIX)
            fix.position_covariance[::4] = request.get("variance_m2", 0)
        if "path" in request:
            poses = [PoseStamped(pose=Pose(position=Point(x=float(x), y=float(y)))) for x, y in request["path"]]
            publishers["plan"].publish(Path(header=header, poses=poses))
        for x, y in [request["hole"]] if "hole" in request else request.get("holes", []):
            publishers["holes"].publish(PointStamped(header=header, point=Point(x=float(x), y=float(y))))
        if "outline" in request:
            points = [Point32(x=float(x), y=float(y)) for x, y in request["outline"]]
            for _ in range(request.get("count", 1)):
                publishers["outlines"].publish(PolygonStamped(header=header, polygon=Polygon(points=points)))
        if "reading" in request:
            header = Header(frame_id=request.get("frame", ""), stamp=build_stamp(request["reading"]))
            publishers["readings"].publish(Range(header=header))
        if "pose" in request:
            stamp_s, x, y = request["pose"]
            odometry = Odometry(header=header, child_frame_id="base_link")
            odometry.header.stamp = build_stamp(stamp_s)
            odometry.pose.pose.position = Point(x=float(x), y=float(y))
            odometry.pose.pose.orientation.z, odometry.pose.pose.orientation.w = 0.6, 0.8
            publishers["odometry/global"].publish(odometry)
        if "note" in request:
            publishers["notes"].publish(String(data=request["note"]))
        is_connected = all(publisher.get_subscription_count() for publisher in publishers.values())
        costs = [find_cost(mask, x, y) for mask in masks for x, y in request.get("probes", [])]
        state["terrain_costs"] = [
            find_cost(it, x, y) for it in terrain_grids.copy() for x, y in request.get("probes", [])
        ]
        state["publisher_count"] = node.count_publishers("keepout_filter_mask")
        publishers_info = node.get_publishers_info_by_topic("keepout_filter_mask")
        state["publisher_ids"] = sorted(bytes(info.endpoint_gid).hex() for info in publishers_info)
        print(json.dumps(state | {"is_connected": is_connected, "probed_costs": costs}), flush=True)
    stop_requested.set()
    thread.join()


if __name__ == "__main__":
    main()
