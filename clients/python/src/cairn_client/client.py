"""One method per endpoint."""

import ipaddress
import json
import math
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent import futures
from datetime import datetime
from email.utils import mktime_tz, parsedate_tz
from http import HTTPStatus
from os import PathLike
from typing import Any, Literal, TypeVar
from urllib.parse import quote

import httpx
from blake3 import blake3
from pydantic import BaseModel, ValidationError

from . import models
from .errors import ApiError, CairnError, NotFoundError, PayloadMismatchError, StorageFullError, TransportError
from .write_sequence import MAX_NUMBERED_ATTEMPT_COUNT, SEQUENCE_GENERATOR, WRITE_SEQUENCE_HEADER

FIRST_RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 5.0
# How long after the end of a watch its response may arrive.
WATCH_RESPONSE_TIMEOUT_S = 5.0
TRANSIENT_STATUSES = (429, 502, 503, 504)
ERROR_TYPES: dict[int, type[ApiError]] = {404: NotFoundError, 507: StorageFullError}

ClientT = TypeVar("ClientT", bound="Client")
ModelT = TypeVar("ModelT", bound=BaseModel)


class Client:
    """A client of one node. It is thread-safe, and a context manager that closes its connections.

    Every request is idempotent, and is repeated up to `retry_count` times after a transport error or status 429 or
    502 to 504. Each retry waits for as long as `Retry-After` asks, and none starts later than `retry_timeout_s` after
    the first failure. `ca_certificate` is a PEM file to trust for an https `url`, in place of the system's
    certificates.

    The client's `timeout_s` bounds each wait within one attempt. Every method also takes a `timeout_s`, which bounds
    that whole call, retries included.
    """

    def __init__(
        self,
        url: str,
        token: str,
        *,
        retry_count: int = 10,
        retry_timeout_s: float = 30.0,
        timeout_s: float = 60.0,
        ca_certificate: str | PathLike[str] | None = None,
    ) -> None:
        if not url.startswith(("http://", "https://")):
            raise ValueError(f"url {url!r} is not an http:// or https:// address, such as http://127.0.0.1:7700")
        self._retry_count = retry_count
        self._retry_timeout_s = retry_timeout_s
        self._http = httpx.Client(
            base_url=f"{url.rstrip('/')}/v1",
            headers={"Authorization": f"Bearer {token.strip()}"},
            timeout=timeout_s,
            # Loading the system's certificates is slow, so plain HTTP gets a context that trusts none.
            verify=ssl.create_default_context(cafile=ca_certificate)
            if url.lower().startswith("https://")
            else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
            # A proxy from the environment must not receive requests for this machine, or their token.
            trust_env=not _is_loopback(httpx.URL(url).host),
        )

    def __enter__(self: ClientT) -> ClientT:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def put_observation(
        self,
        payload: bytes | bytearray | memoryview,
        *,
        kind: str,
        lat: float,
        lon: float,
        captured_at: datetime,
        media_type: str = "application/octet-stream",
        radius_m: float = 0.0,
        importance: float = 1.0,
        properties: Mapping[str, Any] | None = None,
        footprint: Mapping[str, Any] | None = None,
        width_m: float | None = None,
        supersedes: Sequence[str] | str = (),
        timeout_s: float | None = None,
    ) -> models.PutResponse:
        """Return once the observation is durable. Equal arguments give the same id, and store it only once.

        `footprint`, a GeoJSON Polygon or a LineString of `width_m`, replaces `radius_m`. `supersedes` has the ids of
        the observations that this one corrects.

        Raises `StorageFullError` if the node is full of unsaved observations.
        """
        encoded_properties = json.dumps(
            dict(properties or {}), sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False
        )
        parameters = _encode_fields(
            kind=kind,
            lat=lat,
            lon=lon,
            captured_at=captured_at,
            radius_m=radius_m,
            importance=importance,
            properties=encoded_properties if properties else None,
            footprint=None if footprint is None else json.dumps(dict(footprint), separators=(",", ":")),
            width_m=width_m,
            supersedes=(supersedes if isinstance(supersedes, str) else ",".join(supersedes)) or None,
        )
        # A retry must send the same bytes, so a buffer is copied, and a file or iterator is refused.
        content = bytes(memoryview(payload))
        response = self._send_request(
            "POST",
            "observations",
            params=parameters,
            content=content,
            headers={"Content-Type": media_type},
            timeout_s=timeout_s,
        )
        result = _parse_response(models.PutResponse, response)
        result.is_new = response.status_code == HTTPStatus.CREATED
        return result

    def get_observation(self, observation_id: str, *, timeout_s: float | None = None) -> models.Observation:
        return self._fetch_model(models.Observation, "GET", "observations", observation_id, timeout_s=timeout_s)

    def get_payload(self, observation: models.Header | str, *, timeout_s: float | None = None) -> bytes:
        """Return the payload of a header or id, after verifying it against the header's `payload_hash`."""
        started_at_s = time.monotonic()
        header = self.get_observation(observation, timeout_s=timeout_s) if isinstance(observation, str) else observation
        if timeout_s is not None:
            timeout_s -= time.monotonic() - started_at_s
        payload = self._send_request("GET", "observations", header.id, "payload", timeout_s=timeout_s).content
        if (actual_hash := blake3(payload).hexdigest()) != header.payload_hash:
            raise PayloadMismatchError(
                f"the payload of {header.id} has hash {actual_hash}, expected payload_hash {header.payload_hash}"
            )
        return payload

    def get_explanation(self, observation_id: str, *, timeout_s: float | None = None) -> models.Explanation:
        return self._fetch_model(
            models.Explanation, "GET", "observations", observation_id, "explanation", timeout_s=timeout_s
        )

    def query_area(
        self,
        area: str | None = None,
        *,
        geometry: Mapping[str, Any] | None = None,
        route: models.Route | None = None,
        kinds: Sequence[str] | None = None,
        since: datetime | None = None,
        limit: int | None = None,
        max_bytes: int | None = None,
        select: Literal["best", "all"] = "best",
        include: Sequence[models.Include] | None = None,
        timeout_s: float | None = None,
    ) -> models.Answer:
        """Return at once what is on board of a named `area`, a GeoJSON `geometry` or a `route`, most useful first.

        `include` adds `missing`, the known scans that are not on board, and `cells`, each cell's newest captures.
        """
        body = _encode_fields(
            area=area,
            geometry=geometry,
            route=route,
            kinds=kinds,
            since=since,
            limit=limit,
            max_bytes=max_bytes,
            select=select,
            include=include,
        )
        return self._fetch_model(models.Answer, "POST", "query", json=body, timeout_s=timeout_s)

    def watch_area(
        self,
        area: str | None = None,
        *,
        geometry: Mapping[str, Any] | None = None,
        route: models.Route | None = None,
        kinds: Sequence[str] | None = None,
        since: datetime | None = None,
        select: Literal["best", "all"] | None = None,
        include: Sequence[models.Include] | None = None,
        cursor: str | None = None,
        timeout_s: float | None = None,
    ) -> models.Arrivals:
        """Return as soon as the answer has changed after `cursor`, which is that of an earlier answer or watch.

        After `timeout_s` (default 25, at most 50, and below the client's own) the lists are empty. With a `timeout_s`,
        the call fails 5 s after it if the node has not responded. `Answer.apply_changes` takes the result.
        """
        body = _encode_fields(
            area=area,
            geometry=geometry,
            route=route,
            kinds=kinds,
            since=since,
            select=select,
            include=include,
            cursor=cursor,
            timeout_s=timeout_s,
        )
        call_timeout_s = None if timeout_s is None else timeout_s + WATCH_RESPONSE_TIMEOUT_S
        if cursor is None and (timeout_s is None or timeout_s > 0):
            # A retry without a cursor would start later, and skip the changes in between.
            started_at_s = time.monotonic()
            start = self._fetch_model(
                models.Arrivals, "POST", "watch", json=body | {"timeout_s": 0}, timeout_s=call_timeout_s
            )
            if start.has_changes:
                return start
            body["cursor"] = start.cursor
            if call_timeout_s is not None:
                call_timeout_s -= time.monotonic() - started_at_s
                body["timeout_s"] = max(round(call_timeout_s - WATCH_RESPONSE_TIMEOUT_S, 3), 0)
        return self._fetch_model(models.Arrivals, "POST", "watch", json=body, timeout_s=call_timeout_s)

    def iter_pages(
        self,
        *,
        area: str | None = None,
        bbox: tuple[float, float, float, float] | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        kind: str | None = None,
        source: str | None = None,
        cursor: str | None = None,
        page_size: int = 1000,
        partial: bool = False,
        timeout_s: float | None = None,
    ) -> Iterator[models.Page]:
        """Yield the node's listing. `bbox` is west, south, east, north; `cursor` an earlier page's `resume_cursor`.

        A station that is catching up answers with status 503, unless `partial` is true. `timeout_s` is per page.
        """
        bounds = _encode_fields(since=since, until=until)
        filters = _encode_fields(
            area=area,
            bbox=",".join(map(str, bbox)) if bbox else None,
            datetime=f"{bounds.get('since', '..')}/{bounds.get('until', '..')}",
            kind=kind,
            source=source,
            limit=page_size,
            partial="true" if partial else None,
        )
        while True:
            page = self._fetch_model(
                models.Page, "GET", "observations", params=filters | _encode_fields(cursor=cursor), timeout_s=timeout_s
            )
            yield page
            if (cursor := page.next_cursor) is None:
                return

    def list_areas(self, *, timeout_s: float | None = None) -> dict[str, dict[str, Any]]:
        """Return the GeoJSON geometry of each of the fleet's areas, by name."""
        areas = self._fetch_model(models.FeatureCollection[models.AreaProperties], "GET", "areas", timeout_s=timeout_s)
        return {area.properties.name: area.geometry for area in areas.features}

    def put_intent(
        self,
        name: str,
        *,
        expected_at: datetime,
        area: str | None = None,
        geometry: Mapping[str, Any] | None = None,
        route: models.Route | None = None,
        kinds: Sequence[str] | None = None,
        ids: Sequence[str] | None = None,
        probability: float | None = None,
        expires_at: datetime | None = None,
        timeout_s: float | None = None,
    ) -> models.Intent:
        """Declare or replace the intent `name` to enter an `area`, `geometry` or `route`. Return once it is durable.

        `kinds` limits the payloads that are fetched for it. The payloads of `ids`, from `pending` or `missing`, are
        fetched before any other, and need no area. On a station, robots upload what the intent names first.
        `probability` is the chance of the entry, above 0 and at most 1; the default is 0.9.
        """
        body = _encode_fields(
            area=area,
            geometry=geometry,
            route=route,
            kinds=kinds,
            ids=ids,
            probability=probability,
            expected_at=expected_at,
            expires_at=expires_at,
        )
        return self._fetch_model(models.Intent, "PUT", "intents", name, json=body, timeout_s=timeout_s)

    def get_intent(self, name: str, *, timeout_s: float | None = None) -> models.Intent:
        return self._fetch_model(models.Intent, "GET", "intents", name, timeout_s=timeout_s)

    def get_intent_progress(self, name: str, *, timeout_s: float | None = None) -> models.IntentProgress:
        """Return how much of the intent's ground is on board, and what the robot's next passes are expected to add."""
        return self._fetch_model(models.IntentProgress, "GET", "intents", name, "progress", timeout_s=timeout_s)

    def list_intents(self, *, timeout_s: float | None = None) -> list[models.Intent]:
        return self._fetch_model(models.IntentList, "GET", "intents", timeout_s=timeout_s).intents

    def delete_intent(self, name: str, *, timeout_s: float | None = None) -> bool:
        """Return False if the intent did not exist, which includes a retry after a lost response."""
        try:
            self._send_request("DELETE", "intents", name, timeout_s=timeout_s)
        except NotFoundError:
            return False
        return True

    def put_position(self, *, lat: float, lon: float, timeout_s: float | None = None) -> None:
        self._send_request("PUT", "position", json={"lat": lat, "lon": lon}, timeout_s=timeout_s)

    def get_download_budget(self, *, timeout_s: float | None = None) -> models.DownloadBudget:
        return self._fetch_model(models.DownloadBudget, "GET", "download-budget", timeout_s=timeout_s)

    def put_download_budget(
        self, *, bytes_per_day: int | None, timeout_s: float | None = None
    ) -> models.DownloadBudget:
        """Replace the limit of the robot's configuration; None means no limit. Return once that is durable."""
        return self._fetch_model(
            models.DownloadBudget, "PUT", "download-budget", json={"bytes_per_day": bytes_per_day}, timeout_s=timeout_s
        )

    def delete_download_budget(self, *, timeout_s: float | None = None) -> models.DownloadBudget:
        """Return to the limit of the robot's configuration."""
        return self._fetch_model(models.DownloadBudget, "DELETE", "download-budget", timeout_s=timeout_s)

    def get_status(self, *, timeout_s: float | None = None) -> models.Status:
        return self._fetch_model(models.Status, "GET", "status", timeout_s=timeout_s)

    def get_fleet(self, *, timeout_s: float | None = None) -> models.Fleet:
        return self._fetch_model(models.Fleet, "GET", "fleet", timeout_s=timeout_s)

    def list_entries(
        self,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        robot: str | None = None,
        area: str | None = None,
        poorly_supplied: bool | None = None,
        limit: int | None = None,
        timeout_s: float | None = None,
    ) -> models.EntryList:
        """Return a station's figures for the robots' entries, newest first. `since` defaults to 24 hours earlier."""
        filters = _encode_fields(
            since=since, until=until, robot=robot, area=area, poorly_supplied=poorly_supplied, limit=limit
        )
        return self._fetch_model(models.EntryList, "GET", "entries", params=filters, timeout_s=timeout_s)

    def list_passes(self, *, robot: str | None = None, timeout_s: float | None = None) -> list[models.RobotPasses]:
        """Return a station's totals of each robot's passes. With `robot`, the one result lists each pass too."""
        filters = _encode_fields(robot=robot)
        return self._fetch_model(models.PassList, "GET", "passes", params=filters, timeout_s=timeout_s).robots

    def _fetch_model(self, model: type[ModelT], method: str, *segments: str, **options: Any) -> ModelT:
        return _parse_response(model, self._send_request(method, *segments, **options))

    def _send_request(self, method: str, *segments: str, timeout_s: float | None, **options: Any) -> httpx.Response:
        # Dots are encoded too, so that the name ".." stays a name.
        path = "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)
        try:
            request = self._http.build_request(method, path, **options)
        except httpx.InvalidURL as error:
            raise CairnError(f"{method} {path[:100]} cannot be sent: {error}") from error
        backoff_s = FIRST_RETRY_DELAY_S
        deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        retry_deadline_s = math.inf
        for _ in range(self._retry_count):
            try:
                return self._send_in_order(request, deadline_s)
            except (ApiError, TransportError) as error:
                is_transient = isinstance(error, TransportError) or error.status in TRANSIENT_STATUSES
                retry_after_s = error.retry_after_s if isinstance(error, ApiError) else 0
                now_s = time.monotonic()
                retry_deadline_s = min(retry_deadline_s, now_s + self._retry_timeout_s)
                # The last attempt starts at `retry_deadline_s`.
                delay_s = min(max(backoff_s, retry_after_s), retry_deadline_s - now_s)
                if not is_transient or now_s + retry_after_s >= retry_deadline_s or now_s + delay_s > deadline_s:
                    raise
            time.sleep(delay_s)
            backoff_s = min(2 * backoff_s, MAX_RETRY_DELAY_S)
        return self._send_in_order(request, deadline_s)

    def _send_in_order(self, request: httpx.Request, deadline_s: float) -> httpx.Response:
        """As `_send_once`. A PUT or DELETE gets a number, and is repeated at once if the node refuses that."""
        refused_sequence = 0
        for _ in range(MAX_NUMBERED_ATTEMPT_COUNT if request.method in ("PUT", "DELETE") else 0):
            request.headers[WRITE_SEQUENCE_HEADER] = str(SEQUENCE_GENERATOR.generate_sequence(refused_sequence))
            try:
                return self._send_once(request, deadline_s)
            except ApiError as error:
                if (error.status, error.field) != (HTTPStatus.CONFLICT, WRITE_SEQUENCE_HEADER) or error.value is None:
                    raise
                refused_sequence = int(error.value)
        request.headers.pop(WRITE_SEQUENCE_HEADER, None)
        return self._send_once(request, deadline_s)

    def _send_before(self, request: httpx.Request, deadline_s: float) -> httpx.Response:
        """httpx bounds each read and write but not their sum, so a request with a deadline runs on its own thread."""
        if deadline_s == math.inf:
            return self._http.send(request)
        remaining_s = max(deadline_s - time.monotonic(), 0)
        request.extensions["timeout"] = httpx.Timeout(remaining_s).as_dict()
        executor = futures.ThreadPoolExecutor(1)
        try:
            return executor.submit(self._http.send, request).result(remaining_s)
        except futures.TimeoutError:
            raise httpx.TimeoutException("no complete response arrived within timeout_s") from None
        finally:
            executor.shutdown(wait=False)

    def _send_once(self, request: httpx.Request, deadline_s: float) -> httpx.Response:
        try:
            response = self._send_before(request, deadline_s)
        except httpx.RequestError as error:
            raise TransportError(f"{request.method} {request.url} failed: {error!r}") from error
        if response.is_success:
            return response
        try:
            problem = _Problem.model_validate_json(response.content)
        except ValidationError:
            # A reverse proxy answers with a body of its own.
            problem = _Problem(detail=response.text[:200])
        error_type = ERROR_TYPES.get(response.status_code, ApiError)
        raise error_type(response.status_code, **problem.model_dump(), retry_after_s=_parse_retry_after(response))


class _Problem(BaseModel):
    detail: str
    field: str | None = None
    value: str | None = None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_retry_after(response: httpx.Response) -> float:
    """Return the header's delay, or 0. It has seconds, or from a reverse proxy perhaps a date."""
    text = response.headers.get("Retry-After", "")
    if text.isdecimal():
        return float(text)
    date = parsedate_tz(text)
    return max(mktime_tz(date) - time.time(), 0) if date else 0


def _parse_response(model: type[ModelT], response: httpx.Response) -> ModelT:
    try:
        return model.model_validate_json(response.content)
    except ValidationError as error:
        raise CairnError(f"the response from {response.url} is not that of a Cairn node") from error


def _encode_fields(**fields: object) -> dict[str, Any]:
    """Drop the fields that are None, format times as RFC 3339, and convert models to JSON objects."""
    for name, value in fields.items():
        if isinstance(value, datetime):
            if value.utcoffset() is None:
                raise ValueError(f"{name} {value.isoformat()} has no time zone; use one such as datetime.timezone.utc")
            fields[name] = value.isoformat()
        elif isinstance(value, BaseModel):
            fields[name] = value.model_dump(mode="json", exclude_none=True)
    return {name: value for name, value in fields.items() if value is not None}
