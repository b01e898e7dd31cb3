"""An option covers a whole directory, and may be meant only for its new files. So it corrects no stored file."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .errors import IngestError
from .fields import Fields
from .input_tags import OPTION_DEFAULTS, compute_option_tag


def format_option(name: str, value: object) -> str:
    option = f"--{name.replace('_', '-')}"
    return f"no {option}" if value is None else f"{option} {value}"


@dataclass(frozen=True)
class StoredOptions:
    """The options that filled the gaps of a file's current observations."""

    values: Mapping[str, Any] = field(default_factory=dict)
    """From the ledger, in JSON form; None if the option was not passed."""
    tags: Mapping[str, str] = field(default_factory=dict)
    """From a header, which outlasts the ledger."""

    def complete_options(self, options: Fields) -> Fields:
        """An option without a default may be omitted for a stored file."""
        stored_values = {name: it for name, it in self.values.items() if name not in OPTION_DEFAULTS}
        return Fields.model_validate(stored_values | options.model_dump(mode="json", exclude_none=True))

    def check_gaps(self, path: Path, gaps: Mapping[str, Any]) -> None:
        """Refuse the file if `gaps` fills any gap with another value."""
        tags = {**self.tags, **{name: compute_option_tag(name, it) for name, it in self.values.items()}}
        names = [name for name, it in gaps.items() if name in tags and tags[name] != compute_option_tag(name, it)]
        if not names:
            return
        old_text = ", ".join(
            format_option(it, self.values.get(it, "(a value that the ledger lacks)" if tags[it] else None))
            for it in names
        )
        new_text = ", ".join(format_option(name, gaps[name]) for name in names)
        names += [it for it in ("lat", "lon") if {"lat", "lon"} & set(names) and it not in names]
        values = {name: self.values.get(name) if tags.get(name) else OPTION_DEFAULTS.get(name) for name in names}
        example = "" if None in values.values() else f"; {json.dumps(values)} keeps it as it is"
        raise IngestError(
            f"it is stored with {old_text}, but this run has {new_text}. Pass the stored options, or write the right "
            f"{', '.join(names)} to its sidecar {path}.json{example}"
        )
