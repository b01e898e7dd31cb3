"""The clients that load and observe the cluster. They record everything and judge nothing."""

import json
import mmap
import struct
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress
from dataclasses import replace
from datetime import datetime, timedelta
from http.client import HTTPConnection, HTTPException
from itertools import cycle
from pathlib import Path
from random import Random
from typing import Any
from urllib.parse import urlencode, urlsplit

from blake3 import blake3

from . import scenario
from .record import NO_RESPONSE, SHORT_TIMEOUT_REAL_S, Exchange, Fault, Json, Record
from .scenario import END_S, LOAD_END_S, NODES, ROBOTS, SATELLITES, SPEED, START, STATIONS

REQUEST_TIMEOUT_REAL_S = 6
PUT_PARAMETERS = ("kind", "lat", "lon", "captured_at", "radius_m", "importance")
HEADER_FIELDS = (*PUT_PARAMETERS, "id", "source", "size_bytes", "payload_hash")
ID_OPERATIONS = ("survey", "survey_again", "survey_since", "watch", "list_partial")
"""Their responses are large, so the record keeps only the ids."""
CAPTURE_ERRORS_S = {0: 86400, 50: 600, 100: -30 * 86400}
"""The errors of the capture times of three in 150 puts."""


def describe_payload(payload: bytes) -> Json:
    return {"size_bytes": len(payload), "payload_hash": blake3(payload).hexdigest()}


def compute_id(header: Json) -> str:
    """Follows docs/formats.md, for the default media type and no properties."""
    time_ms = round(datetime.fromisoformat(header["captured_at"]).timestamp() * 1000)
    scales = {"lat": 1e7, "lon": 1e7, "radius_m": 1e3, "importance": 1e9, "size_bytes": 1}
    encoded = struct.pack(">BqiiIII", 1, time_ms, *(round(header[name] * scale) for name, scale in scales.items()))
    encoded += bytes.fromhex(header["payload_hash"])
    for text in (header["source"], header["kind"]):
        encoded += bytes([len(text)]) + text.encode()
    return blake3(encoded + bytes(3)).hexdigest()


def format_time(time_s: float) -> str:
    return (START + timedelta(seconds=time_s)).isoformat(timespec="milliseconds")


class Clients:
    def __init__(self, state_directory: Path, record: Record) -> None:
        self.record, self.state_directory = record, state_directory
        self.bundles_directory = state_directory / "fleet" / "bundles"
        self.endpoints = json.loads((state_directory / "endpoints.json").read_text())
        clock = json.loads((self.bundles_directory / NODES[0] / "clock.json").read_text())
        self.real_start_s: float = clock["real_start_us"] / 1e6
        self.payload_samples: dict[str, bytes] = {}
        self.unsaved_ids: dict[str, list[str]] = {robot: [] for robot in ROBOTS}
        self.saved_ids: list[str] = []
        self.is_stopped = False
        self.end_s = scenario.SHORT_END_S if record.is_short else END_S
        self.timeout_real_s = SHORT_TIMEOUT_REAL_S if record.is_short else REQUEST_TIMEOUT_REAL_S

    def get_time_s(self) -> float:
        return (time.time() - self.real_start_s) * SPEED

    def iterate_until(self, end_s: float, period_s: float) -> Iterator[float]:
        while (time_s := self.get_time_s()) < min(end_s, self.end_s) and not self.is_stopped:
            yield time_s
            time.sleep(period_s / SPEED)

    def sleep_until(self, end_s: float) -> None:
        for _ in self.iterate_until(end_s, 1):
            pass

    def add_exchange(self, exchange: Exchange, **changes: Any) -> Exchange:
        self.record.exchanges.append(exchange := replace(exchange, **changes))
        return exchange

    def send_request(
        self,
        node: str,
        operation: str,
        target: str,
        subject: str = "",
        request: Json | None = None,
        payload: bytes | None = None,
    ) -> Exchange:
        """`target` is the method and path. The body is `payload`, or else `request` as JSON."""
        endpoint, start_s = self.endpoints[node], self.get_time_s()
        method, path = target.split()
        body = payload or (json.dumps(request).encode() if request else None)
        try:
            with closing(HTTPConnection(urlsplit(endpoint["url"]).netloc, timeout=self.timeout_real_s)) as connection:
                connection.request(method, path, body, {"Authorization": f"Bearer {endpoint['token']}"})
                reply = connection.getresponse()
                status, content = reply.status, reply.read()
        except (OSError, HTTPException) as error:
            status, content = NO_RESPONSE, json.dumps({"detail": repr(error)}).encode()
        end_s = self.get_time_s()
        is_payload = status == 200 and path.endswith("/payload")
        response = describe_payload(content) if is_payload else json.loads(content or "{}")
        for member, prefix in (("features", ""), ("pending", "pending_")):
            if member in response and operation in ID_OPERATIONS:
                response[f"{prefix}ids"] = [feature["id"] for feature in response.pop(member)]
            elif member in response:
                headers = [feature["properties"] | {"id": feature["id"]} for feature in response.pop(member)]
                response[f"{prefix}headers"] = [{name: item.get(name) for name in HEADER_FIELDS} for item in headers]
        request = request or {"target": target}
        return self.add_exchange(Exchange(node, operation, subject, start_s, end_s, status, request, response))

    def fetch_payload(self, node: str, operation: str, observation_id: str) -> Exchange:
        return self.send_request(node, operation, f"GET /v1/observations/{observation_id}/payload", observation_id)

    def query_ids(self, node: str, random: Random) -> list[str]:
        area = random.choice(list(scenario.AREA_WEST_EDGES))
        request = {"area": area, "select": random.choice(("best", "all")), "limit": 30}
        answer = self.send_request(node, "query", "POST /v1/query", request=request)
        return [header["id"] for header in answer.response.get("headers", [])]

    def put_observations(self, robot: str, random: Random) -> None:
        for index, time_s in enumerate(self.iterate_until(LOAD_END_S, 4), start=1):
            is_large = random.random() < 0.015
            size_bytes = (
                scenario.LARGE_PAYLOAD_BYTES if is_large else random.randint(2_000, scenario.ORDINARY_PAYLOAD_BYTES)
            )
            payload = random.randbytes(size_bytes)
            header = describe_payload(payload) | {
                "source": robot,
                "kind": random.choice(list(scenario.KINDS)),
                "captured_at": format_time(time_s + CAPTURE_ERRORS_S.get(index % 150, 0)),
                "lat": round(scenario.AREA_SOUTH_EDGE + random.random() * scenario.AREA_DEGREES, 7),
                "lon": round(
                    random.choice(list(scenario.AREA_WEST_EDGES.values())) + random.random() * scenario.AREA_DEGREES, 7
                ),
                "radius_m": random.choice((0, 100, 200)),
                "importance": random.randint(1, 100) / 100,
            }
            observation_id = compute_id(header)
            self.payload_samples[observation_id] = payload[random.randrange(len(payload) - 24) :][:24]
            target = "POST /v1/observations?" + urlencode({name: header[name] for name in PUT_PARAMETERS})
            attempts = range(2 if random.random() < 0.05 else 1)
            statuses = {
                self.send_request(robot, "put", target, observation_id, header, payload).status for _ in attempts
            }
            if statuses & {200, 201}:
                self.unsaved_ids[robot].append(observation_id)

    def watch_custody(self, robot: str, _: Random) -> None:
        """Asks every station for the payload as soon as the origin says `saved` or no longer has it."""
        executors = {station: ThreadPoolExecutor(4) for station in STATIONS}
        for _time_s in self.iterate_until(END_S, 8):
            for observation_id in list(self.unsaved_ids[robot]):
                reply = self.send_request(robot, "state", f"GET /v1/observations/{observation_id}", observation_id)
                if reply.status == NO_RESPONSE:
                    break
                if reply.status == 404 or reply.response.get("state") == "saved":
                    for station, executor in executors.items():
                        executor.submit(self.fetch_payload, station, "fetch_released", observation_id)
                    self.unsaved_ids[robot].remove(observation_id)
                    self.saved_ids.append(observation_id)
        for executor in executors.values():
            executor.shutdown()

    def run_queries(self, node: str, random: Random) -> None:
        for _ in self.iterate_until(END_S, 6):
            if ids := self.query_ids(node, random):
                self.fetch_payload(node, "fetch_listed", random.choice(ids))

    def fetch_pinned_payloads(self, node: str, random: Random) -> None:
        """Fetches a whole answer shortly before its pins expire."""
        for _ in self.iterate_until(LOAD_END_S, 0):
            ids = self.query_ids(node, random)
            time.sleep(0.8 * scenario.PIN_DURATION_S / SPEED)
            for observation_id in ids:
                self.fetch_payload(node, "fetch_pinned", observation_id)

    def replace_intents(self, robot: str, random: Random) -> None:
        for index, time_s in enumerate(self.iterate_until(LOAD_END_S, 40)):
            intents = self.send_request(robot, "list_intents", "GET /v1/intents").response.get("intents", [])
            for name in sorted(intent["name"] for intent in intents)[:-2]:
                self.send_request(robot, "delete_intent", f"DELETE /v1/intents/{name}", name)
            request = {
                "area": random.choice(list(scenario.AREA_WEST_EDGES)),
                "expected_at": format_time(time_s + 120),
                "expires_at": format_time(scenario.INTENT_EXPIRY_S),
            }
            self.send_request(robot, "put_intent", f"PUT /v1/intents/{index:04}", f"{index:04}", request)

    def follow_listing(self, node: str, _: Random) -> None:
        cursor = ""
        for _time_s in self.iterate_until(END_S, 2):
            page = self.send_request(node, "list", "GET /v1/observations?" + urlencode({"cursor": cursor}))
            cursor = "" if page.status == 410 else page.response.get("resume_cursor", cursor)

    def survey_areas(self, node: str, random: Random) -> None:
        """Queries each area in turn without limits, and then twice watches and queries it again."""
        cursors: dict[str, str] = {}
        # Pins last three real seconds, or 45 of the scenario's. If they covered a full satellite's whole cache, an
        # upload would wait that long for space, which says nothing about the 20 s of a real pass.
        areas = list(scenario.AREA_WEST_EDGES)[: 1 if node in SATELLITES else None]
        for area, _time_s in zip(cycle(areas), self.iterate_until(END_S, 20)):
            query = {"area": area, "select": "all"}
            answer = self.send_request(node, "survey", "POST /v1/query", area, query)
            if answer.status == 200:
                for follows_watch in (True, random.random() < 0.8):
                    changes: Json = {}
                    if area in cursors:
                        watch_request = query | {"cursor": cursors[area], "timeout_s": 0}
                        changes = self.send_request(node, "watch", "POST /v1/watch", area, watch_request).response
                    answer = self.send_request(node, "survey_again", "POST /v1/query", area, query)
                    latest = changes if follows_watch and "cursor" in changes else answer.response
                    if "cursor" in latest:
                        cursors[area] = latest["cursor"]
            if node in ROBOTS:
                request = {"area": area, "select": "all", "since": format_time(0)}
                self.send_request(node, "survey_since", "POST /v1/query", area, request)

    def list_partially(self, station: str, _: Random) -> None:
        for _time_s in self.iterate_until(END_S, 20):
            self.send_request(station, "list_partial", "GET /v1/observations?partial=true&limit=10000")

    def poll_status(self, node: str, _: Random) -> None:
        for _time_s in self.iterate_until(END_S, 5):
            self.send_request(node, "status", "GET /v1/status")

    def maintain_budget(self, robot: str, _: Random) -> None:
        for _time_s in self.iterate_until(END_S, 4):
            budget = self.send_request(robot, "get_budget", "GET /v1/download-budget")
            if budget.status == 200 and budget.response["bytes_per_day"] is None:
                request = {"bytes_per_day": scenario.BUDGET_BYTES}
                self.send_request(robot, "put_budget", "PUT /v1/download-budget", request=request)

    def sample_archive(self, station: str, random: Random) -> None:
        for _ in self.iterate_until(END_S, 0.5):
            if self.saved_ids:
                self.fetch_payload(station, "fetch_sample", random.choice(self.saved_ids))

    def corrupt_payloads(self, node: str, random: Random) -> None:
        """Flips a stored byte, found by searching the segment files, and then reads that payload."""
        for _ in self.iterate_until(LOAD_END_S, 30):
            if random.random() > 0.1 or not (ids := self.query_ids(node, random)):
                continue
            observation_id = random.choice(ids)
            # Each id is corrupted on one node at most, and on a station only while all stations hold it.
            if any(fault.corrupted_id == observation_id for fault in self.record.faults) or (
                node in STATIONS
                and any(self.fetch_payload(peer, "fetch_sample", observation_id).status != 200 for peer in STATIONS)
            ):
                continue
            for path in (self.bundles_directory / node / "data" / "segments").glob("*"):
                # A concurrent wipe removes or empties the file.
                with (
                    suppress(FileNotFoundError, ValueError),
                    path.open("r+b") as file,
                    mmap.mmap(file.fileno(), 0) as segment,
                ):
                    start_s = self.get_time_s()
                    if (offset := segment.find(self.payload_samples[observation_id])) >= 0:
                        segment[offset] ^= 0xFF
                        self.record.faults.append(
                            Fault(start_s, self.get_time_s(), "corrupt", node, corrupted_id=observation_id)
                        )
            self.fetch_payload(node, "fetch_sample", observation_id)

    def read_final_state(self, node: str) -> None:
        self.send_request(node, "final_status", "GET /v1/status")
        if node in STATIONS:
            for observation_id in self.payload_samples:
                self.fetch_payload(node, "fetch_final", observation_id)

    def read_multicast_arrivals(self, robot: str) -> None:
        """No client can tell how a payload has arrived, so this reads the robot's event log."""
        for line in (self.state_directory / "events" / f"{robot}.jsonl").read_text().splitlines():
            if '"transmission"' in line and line.endswith("}"):
                event = json.loads(line)
                time_s, id_prefix = (event["real_us"] / 1e6 - self.real_start_s) * SPEED, f"{event['id_prefix']:016x}"
                self.add_exchange(Exchange(robot, "multicast", id_prefix, time_s, time_s, 200, {}, {}))

    def run_workload(self, seed: int, variant_tasks: list[Callable[[], None]]) -> None:
        tasks: list[tuple[Callable[[str, Random], None], list[str]]] = [
            (self.put_observations, ROBOTS),
            (self.watch_custody, ROBOTS),
            (self.replace_intents, ROBOTS),
            (self.run_queries, NODES),
            (self.fetch_pinned_payloads, ROBOTS + SATELLITES),
            (self.corrupt_payloads, NODES),
            (self.follow_listing, [scenario.BUDGET_ROBOT, *SATELLITES, *STATIONS]),
            (self.survey_areas, NODES),
            (self.list_partially, STATIONS),
            (self.poll_status, NODES),
            (self.maintain_budget, [scenario.BUDGET_ROBOT]),
            (self.sample_archive, STATIONS),
        ]
        with ThreadPoolExecutor(len(tasks) * len(NODES) + len(variant_tasks)) as executor:
            futures = [
                executor.submit(task, node, Random(f"{seed} {task.__name__} {node}"))
                for task, nodes in tasks
                for node in nodes
            ]
            futures += map(executor.submit, variant_tasks)
            try:
                for future in as_completed(futures):
                    future.result()
            finally:
                self.is_stopped = True
            list(executor.map(self.read_final_state, NODES))
            list(executor.map(self.read_multicast_arrivals, ROBOTS))
