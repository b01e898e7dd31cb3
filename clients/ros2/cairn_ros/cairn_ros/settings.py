"""The bridge's ROS parameters. docs/ros.md describes each."""

from collections.abc import Mapping
from typing import Any

from cairn_client.terrain.hazards import DEFAULT_HAZARD_KINDS, DEFAULT_HAZARD_MARGIN_M
from pydantic import BaseModel, ConfigDict, Field


class _Parameters(BaseModel):
    # A misspelled limit must not fall back to its default.
    model_config = ConfigDict(extra="forbid", allow_inf_nan=False)


class ObservationTopic(_Parameters):
    topic: str
    type: str = Field(pattern=r"^\w+/msg/\w+$")
    kind: str
    radius_m: float = Field(default=0, ge=0)
    importance: float = Field(default=1, gt=0, le=1)
    min_interval_s: float = Field(default=0, ge=0)
    best_effort: bool = False


class Settings(_Parameters):
    datum_lat: float = Field(ge=-90, le=90)
    datum_lon: float = Field(ge=-180, le=180)
    datum_yaw_rad: float = 0
    map_frame: str = "map"
    url: str = "http://127.0.0.1:7700"
    timeout_s: float = Field(default=2, gt=0)
    update_interval_s: float = Field(default=1, gt=0)
    max_fix_age_s: float = Field(default=10, gt=0)

    max_age_s: float = Field(gt=0)
    min_history_s: float | None = Field(default=None, ge=0)
    min_covered_share: dict[str, float] = {}
    min_estimated_recall: float | None = Field(default=None, ge=0, le=1)

    hazard_kinds: list[str] = Field(default=list(DEFAULT_HAZARD_KINDS), min_length=1)
    hazard_margin_m: float = Field(default=DEFAULT_HAZARD_MARGIN_M, ge=0)
    mask_margin_m: float = Field(default=200, gt=0, le=10_000)
    resolution_m: float = Field(default=0.5, gt=0)
    unverified_cost: int = Field(default=100, ge=1, le=100)
    track_width_m: float = Field(default=3, ge=0)
    max_track_age_s: float = Field(default=3600, gt=0)

    max_slope_deg: float | None = Field(default=None, gt=0, le=90)
    terrain_interval_s: float = Field(default=10, gt=0)

    intent_name: str = "ros-path"
    route_buffer_m: float = Field(default=50, gt=0)
    speed_m_per_s: float = Field(default=1, gt=0)

    observations: dict[str, ObservationTopic] = {}


def parse_settings(parameters: Mapping[str, Any]) -> Settings:
    """`parameters` have dotted names, such as `observations.scans.topic`. Those that ROS itself defines are ignored."""
    tree: dict[str, Any] = {}
    for name, value in parameters.items():
        *parents, leaf = name.split(".")
        branch = tree
        for parent in parents:
            branch = branch.setdefault(parent, {})
        branch[leaf] = value
    for name in ("use_sim_time", "start_type_description_service", "qos_overrides"):
        tree.pop(name, None)
    return Settings.model_validate(tree)
