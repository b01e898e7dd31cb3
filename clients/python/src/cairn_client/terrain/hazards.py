"""Which entries of an answer close ground."""

from collections.abc import Container

from ..models import Answer, RankedHeader

DEFAULT_HAZARD_KINDS = ("thaw_hole",)
DEFAULT_HAZARD_MARGIN_M = 2.0


def select_hazards(answer: Answer, kinds: Container[str]) -> list[RankedHeader]:
    """Return the current entries of `kinds`, with or without a payload, except the corrections that withdraw one."""
    headers = (header for header in answer.current_observations if header.kind in kinds)
    return [header for header in headers if not is_withdrawal(header)]


def is_withdrawal(header: RankedHeader) -> bool:
    return bool(header.supersedes) and header.properties.get("withdrawn") is True
