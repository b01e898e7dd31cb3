"""Gives the bridge's Fast DDS participant a longer lease. See journal/ros-long-pause-loses-messages.md."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

PROFILE_VARIABLE = "FASTDDS_DEFAULT_PROFILES_FILE"
PROFILE_PATH = Path(__file__).with_name("fastdds_profile.xml")


def has_user_profile() -> bool:
    """Fast DDS reads a file that a variable names, and one in the working directory, under two generations of names."""
    return any(
        os.environ.get(f"{name}_DEFAULT_PROFILES_FILE") or Path(f"DEFAULT_{name}_PROFILES.xml").exists()
        for name in ("FASTDDS", "FASTRTPS")
    )


@contextmanager
def apply_dds_profile() -> Iterator[None]:
    """Create the first node within this. The user's profile takes precedence, and no mask server inherits ours."""
    if has_user_profile():
        yield
        return
    os.environ[PROFILE_VARIABLE] = str(PROFILE_PATH)
    try:
        yield
    finally:
        del os.environ[PROFILE_VARIABLE]
