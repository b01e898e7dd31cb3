"""Encodes the options and auxiliary files with which an observation was made, so that its header can record them."""

import re
from collections.abc import Iterable, Mapping
from typing import Any

from .fields import Fields
from .identity import compute_tag, encode_json

# Headers store these letters. The letter of an option is followed by a hash of its value, unless that is the default.
OPTION_LETTERS = {
    "captured_at": "T",
    "time_zone": "Z",
    "crs": "C",
    "height_unit": "H",
    "is_elevation": "E",
    "lat": "Y",
    "lon": "X",
    "radius_m": "R",
    "position_topic": "O",
    "kind": "K",
    "importance": "I",
}
AUXILIARY_LETTERS = {"sidecar": "S", ".prj file": "P", "world file": "W", "GDAL file such as .aux.xml": "G"}
# Marks a part of a file, because a sidecar can give a whole file the property `piece` too.
PIECE_LETTER = "D"
# What a gap is filled with if the option is not passed. The default `radius_m` and `kind` depend on the format.
OPTION_DEFAULTS: dict[str, Any] = {"height_unit": "m", "importance": 1, "radius_m": None, "kind": None}
SHORT_TAG_DIGIT_COUNT = 6


def compute_option_tag(name: str, value: object) -> str:
    """`value` is in JSON form. Two notations of one `captured_at` have one tag."""
    if value in (None, OPTION_DEFAULTS.get(name)):
        return ""
    if name == "captured_at" and (time := Fields.model_validate({name: value}).captured_at) and time.tzinfo:
        value = time.timestamp()
    return compute_tag(encode_json(value))[:SHORT_TAG_DIGIT_COUNT]


def encode_input_tags(gaps: Mapping[str, Any], auxiliary_types: Iterable[str]) -> str:
    option_tags = [OPTION_LETTERS[name] + compute_option_tag(name, value) for name, value in gaps.items()]
    return "".join(sorted([*option_tags, *(AUXILIARY_LETTERS[it] for it in auxiliary_types)]))


def decode_option_tags(input_tags: str) -> dict[str, str]:
    tags = dict(re.findall("([A-Z])([0-9a-f]*)", input_tags))
    return {name: tags[letter] for name, letter in OPTION_LETTERS.items() if letter in tags}


def decode_auxiliary_types(input_tags: str) -> set[str]:
    return {name for name, letter in AUXILIARY_LETTERS.items() if letter in input_tags}
