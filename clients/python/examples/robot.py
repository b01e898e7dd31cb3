"""A robot's two jobs: log what it sees, and check an area before entering it.

Usage: CAIRN_URL=http://127.0.0.1:7700 CAIRN_TOKEN=... python robot.py AREA
"""

import os
import sys
from datetime import UTC, datetime, timedelta

from cairn_client import Client, StorageFullError


def run_capture_loop(client: Client) -> None:
    for step in range(5):
        try:
            response = client.put_observation(
                f"firm ground at step {step}".encode(),
                kind="passability_note",
                lat=68.505 + 0.002 * step,
                lon=-149.98,
                captured_at=datetime.now(UTC),
                media_type="text/plain",
                radius_m=60,
            )
            print("stored", response.id)
        except StorageFullError as error:
            # The capture was not stored: keep it, or capture less, until a pass brings receipts.
            print(error, file=sys.stderr)


def check_area(client: Client, area: str) -> None:
    answer = client.query_area(area)
    # Ground that no observation covers is unknown, not safe.
    for kind, coverage in answer.coverage.items():
        print(f"{kind}: {coverage.covered_share:.1%} of {area} covered")
    # The node knows of these, but does not have their payloads yet.
    for header in answer.pending_observations:
        print(f"pending {header.kind} at {header.lat}, {header.lon}")
    for header in answer.observations[:10]:
        payload = client.get_payload(header)
        print(f"{header.kind} from {header.source} at {header.captured_at}: {len(payload)} bytes")


def main(area: str) -> None:
    with Client(os.environ["CAIRN_URL"], os.environ["CAIRN_TOKEN"]) as client:
        # The earlier the fleet knows, the more passes can bring observations of the area.
        client.put_intent("next-leg", area=area, expected_at=datetime.now(UTC) + timedelta(hours=1))
        run_capture_loop(client)
        check_area(client, area)
        client.delete_intent("next-leg")


if __name__ == "__main__":
    if len(sys.argv) != 2 or not {"CAIRN_URL", "CAIRN_TOKEN"} <= os.environ.keys():
        sys.exit(__doc__)
    main(sys.argv[1])
