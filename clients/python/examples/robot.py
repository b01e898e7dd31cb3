"""A robot's two jobs: log what it sees, and check an area before entering it.

Usage: CAIRN_URL=http://127.0.0.1:7700 CAIRN_TOKEN=... python robot.py AREA
"""

import os
import sys
from datetime import datetime, timedelta, timezone

from cairn_client import Client, NotFoundError, StorageFullError

# Hazard headers may be this old: about two contact cycles.
MAX_AGE_S = 3 * 3600


def run_capture_loop(client: Client) -> None:
    for step in range(5):
        try:
            response = client.put_observation(
                f"firm ground at step {step}".encode(),
                kind="passability_note",
                lat=68.505 + 0.002 * step,
                lon=-149.98,
                captured_at=datetime.now(timezone.utc),
                media_type="text/plain",
                radius_m=60,
            )
            print("stored", response.id)
        except StorageFullError as error:
            # The capture was not stored: keep it, or capture less, until a pass brings receipts.
            print(error, file=sys.stderr)


def check_area(client: Client, area: str) -> None:
    answer = client.query_area(area, timeout_s=10)
    # These include the hazards whose payloads are not on board, and exclude those that have been corrected.
    for header in answer.current_observations:
        if header.kind == "thaw_hole" and not (header.supersedes and header.properties.get("withdrawn") is True):
            print(f"avoid {header.radius_m} m around {header.lat}, {header.lon}")
    # An empty answer can also mean that nothing has been delivered yet.
    if result := answer.check_limits(max_age_s=MAX_AGE_S):
        print(f"enter {area}, around its hazards")
    else:
        print(f"do not enter {area} yet: {result}")
    for coming in client.get_intent_progress("next-leg", timeout_s=10).passes:
        if coming.expected_gain:
            print(f"waiting until {coming.end_at} should add {coming.expected_gain:.2f} to the recall")
    for header in answer.current_observations:
        try:
            payload = client.get_payload(header, timeout_s=10)
            print(f"{header.kind} from {header.source} at {header.captured_at}: {len(payload)} bytes")
        except NotFoundError:
            # The payload is pending, or has been evicted or found damaged since the query.
            print(f"unread {header.kind} at {header.lat}, {header.lon}")


def main(area: str) -> None:
    with Client(os.environ["CAIRN_URL"], os.environ["CAIRN_TOKEN"]) as client:
        # The earlier the fleet knows, the more passes can bring observations of the area.
        client.put_intent("next-leg", area=area, expected_at=datetime.now(timezone.utc) + timedelta(hours=1))
        run_capture_loop(client)
        check_area(client, area)
        client.delete_intent("next-leg")


if __name__ == "__main__":
    if len(sys.argv) != 2 or not {"CAIRN_URL", "CAIRN_TOKEN"} <= os.environ.keys():
        sys.exit(__doc__)
    main(sys.argv[1])
