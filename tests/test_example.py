"""The Python example's check before entry, against a real node."""

import runpy

import pytest
from cairn_client import NotFoundError

from support import REPOSITORY, START, Endpoint


def test_the_example_lists_every_hazard_before_its_verdict(
    endpoints: dict[str, Endpoint], capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail_download(*_: object, **__: object) -> bytes:
        raise NotFoundError(404, "the payload is not held here")

    example = runpy.run_path(str(REPOSITORY / "clients/python/examples/robot.py"))
    with endpoints["offline"].create_client() as client:
        # The node serves every test, so the answer is that of ground which no other uses.
        for lat in (60.001, 60.002, 60.003):
            hole = client.put_observation(b"hole", kind="thaw_hole", lat=lat, lon=20, captured_at=START)
        properties = {"withdrawn": True}
        client.put_observation(
            b"gone", kind="thaw_hole", lat=lat, lon=20, captured_at=START, supersedes=hole.id, properties=properties
        )
        ring = [[19.9, 60], [20.1, 60], [20.1, 60.1], [19.9, 60.1], [19.9, 60]]
        answer = client.query_area(geometry={"type": "Polygon", "coordinates": [ring]})
        monkeypatch.setattr(client, "query_area", lambda *_, **__: answer)
        monkeypatch.setattr(client, "get_payload", fail_download)
        client.put_intent("next-leg", area="alder", expected_at=START)
        try:
            example["check_area"](client, "alder")
        finally:
            client.delete_intent("next-leg")

    words = [line.split()[0] for line in capsys.readouterr().out.splitlines() if not line.startswith("waiting")]
    assert words == ["avoid", "avoid", "do", "unread", "unread", "unread"]
