"""Whether an answer is fresh and complete enough to drive on. Call it as `Answer.check_limits`."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from .models import Answer, KindCoverage

# A claim that is dated further in the future shows that a clock is wrong, so its age is unknown.
MAX_CLOCK_ERROR_S = 120

Reason = Literal[
    "truncated",
    "catching_up",
    "unverified",
    "wrong_clock",
    "stale",
    "lacks_history",
    "unknown_corrections",
    "low_coverage",
    "low_recall",
]


@dataclass(frozen=True)
class Shortfall:
    """One limit that an answer does not meet."""

    reason: Reason
    kind: str | None
    """None if it concerns the whole answer."""
    detail: str


@dataclass(frozen=True)
class CheckResult:
    """True if the answer meets every limit."""

    shortfalls: list[Shortfall]

    def __bool__(self) -> bool:
        return not self.shortfalls

    def __str__(self) -> str:
        return "; ".join(shortfall.detail for shortfall in self.shortfalls) or "the answer meets the limits"


def iter_shortfalls(
    answer: Answer,
    max_age_s: float,
    kinds: Sequence[str] | None,
    min_history_s: float | None,
    min_covered_share: Mapping[str, float],
    min_estimated_recall: float | None,
) -> Iterator[Shortfall]:
    """Comparisons are written so that a limit of NaN is never met."""
    if answer.truncated:
        yield Shortfall("truncated", None, "limit or max_bytes left observations out")
    if answer.catching_up:
        yield Shortfall("catching_up", None, "the station is catching up")
    kinds = kinds or [kind for kind, coverage in answer.coverage.items() if coverage.distinct]
    if not kinds:
        yield Shortfall("unverified", None, "the query has no distinct kind, so it says nothing about hazards")
    for kind in kinds:
        yield from _check_headers(kind, answer.coverage.get(kind), answer.answered_at, max_age_s, min_history_s)
    uncertain_ids = {entry.kind: entry.id for entry in answer.current_observations if entry.has_unknown_corrections}
    for kind in kinds:
        if kind in uncertain_ids:
            detail = f"{kind} {uncertain_ids[kind]} may have a correction that the node has forgotten"
            yield Shortfall("unknown_corrections", kind, detail)
    for kind, min_share in min_covered_share.items():
        share = answer.coverage[kind].covered_share if kind in answer.coverage else 0
        if not share >= min_share:
            yield Shortfall("low_coverage", kind, f"{kind} covers {share:.2f} of the ground, below {min_share}")
    recall = answer.estimated_recall
    if min_estimated_recall is not None and not (recall is not None and recall >= min_estimated_recall):
        text = "unknown" if recall is None else f"{recall:.2f}"
        yield Shortfall("low_recall", None, f"estimated_recall is {text}, expected at least {min_estimated_recall}")


def _check_headers(
    kind: str, coverage: KindCoverage | None, now: datetime, max_age_s: float, min_history_s: float | None
) -> Iterator[Shortfall]:
    if coverage is None:
        yield Shortfall("unverified", kind, f"the answer has no kind {kind}")
        return
    if coverage.complete_through is None or coverage.complete_since is None:
        yield Shortfall("unverified", kind, f"no station has confirmed the {kind} headers of this ground")
        return
    age_s = (now - coverage.complete_through).total_seconds()
    if age_s < -MAX_CLOCK_ERROR_S:
        yield Shortfall("wrong_clock", kind, f"the {kind} headers were confirmed {-age_s:.0f} s in the future")
    elif not age_s <= max_age_s:
        yield Shortfall("stale", kind, f"the {kind} headers are {age_s:.0f} s old, above max_age_s {max_age_s:g}")
    history_s = (now - coverage.complete_since).total_seconds()
    max_history_s = coverage.max_history_s
    exceeds_kind = min_history_s is not None and max_history_s is not None and not min_history_s <= max_history_s
    if (coverage.lacks_history or exceeds_kind) and not (min_history_s is not None and history_s >= min_history_s):
        yield Shortfall("lacks_history", kind, f"{kind} captures from over {history_s:.0f} s ago may be missing")
