"""Synthetic terrain, and a fleet of real processes that has the kind `terrain_tile`."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import rasterio
from affine import Affine
from cairn_client import Client
from cairn_client.models import Answer, Feature, MissingScan
from numpy.typing import NDArray

from support import Endpoint, start_cairn, write_scenario

UTM_6N = "EPSG:32606"
# The north-west corner of the terrain, in the area "alder".
ORIGIN = Affine(1, 0, 377_600, 0, -1, 7_602_000)


def create_heights(row_count: int, column_count: int, seed: int = 1) -> NDArray[np.float64]:
    """Return a gentle slope with sinuous troughs that are 0.4 m deep and about 4 m wide, and 1 cm of noise."""
    rows, columns = np.indices((row_count, column_count))
    distances = ((columns + 6 * np.sin(rows / 17)) % 70 - 35, (rows + 6 * np.sin(columns / 23)) % 90 - 45)
    depths = np.maximum(*(np.exp(-((distance / 2) ** 2)) for distance in distances))
    return 300 + 0.01 * columns - 0.4 * depths + np.random.default_rng(seed).normal(0, 0.01, rows.shape)


def compute_slopes_deg(heights: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.degrees(np.arctan(np.hypot(*np.gradient(heights))))


def write_raster(path: Path, heights: NDArray[np.float64], transform: Affine = ORIGIN, crs: str = UTM_6N) -> Path:
    with rasterio.open(path, "w", "GTiff", *heights.shape[::-1], 1, crs, transform, "float32", np.nan) as dataset:
        dataset.write(heights, 1)
        dataset.descriptions = ["elevation"]
    return path


def add_terrain_kinds(scenario_directory: Path) -> None:
    with (scenario_directory / "scenario.toml").open("a") as file:
        for kind in ("terrain_scan", "terrain_tile", "coarse_terrain_tile"):
            file.write(f"[kinds.{kind}]\nweight = 1.0\nhalf_life_s = 259200\ndistinct = false\n")


@contextmanager
def start_terrain_fleet(directory: Path) -> Iterator[dict[str, Endpoint]]:
    """Yield the endpoints of the fleet of `write_scenario`, with the kinds of terrain."""
    (scenario := directory / "scenario").mkdir()
    write_scenario(scenario)
    add_terrain_kinds(scenario)
    with start_cairn("cluster", "up", scenario, "--state-directory", directory / "state") as lines:
        assert "nodes are ready" in next(lines, "")
        entries = json.loads((directory / "state/endpoints.json").read_text())
        yield {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}


class ListedTilesClient:
    """Answers as a robot to which the node of `client` has delivered its tiles: of a redundant one it has a summary."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.get_fleet, self.get_payload = client.get_fleet, client.get_payload

    def query_area(self, *arguments: str | None, select: str = "best", **options: Any) -> Answer:
        answer = self._client.query_area(*arguments, **options)
        if select == "all" and answer.missing is not None:
            listed_ids = {header.id for header in answer.observations}
            features = self._client.query_area(*arguments, select=select, **options).features
            answer.missing += [it for it in features if it.properties.id not in listed_ids]
        return answer


class UndeliveredTileClient:
    """Answers as the node of `client` would if it had only summaries, or headers, of the tiles with `captured_at`."""

    def __init__(self, client: Client, captured_at: datetime, has_headers: bool = False) -> None:
        self._client, self._captured_at, self._has_headers = client, captured_at, has_headers
        self.get_fleet, self.get_payload = client.get_fleet, client.get_payload

    def query_area(self, *arguments: str | None, **options: Any) -> Answer:
        answer = self._client.query_area(*arguments, **options)
        features = [it for it in answer.features if it.properties.captured_at == self._captured_at]
        answer.features = [it for it in answer.features if it not in features]
        if self._has_headers:
            answer.pending += features
        elif answer.missing is not None:
            answer.missing += [Feature[MissingScan].model_validate(it.model_dump()) for it in features]
        return answer
