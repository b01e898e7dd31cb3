"""Makes the current observations of a file those that a first ingest of it would make, or says why it cannot."""

import json
from typing import Any

from ..terrain.tile import TILE_KINDS
from .corrections import FileCorrection
from .entries import LEGACY_PREFIX
from .errors import CopyConflictError, IngestError
from .fields import Fields
from .formats import read_content
from .kinds import DEFAULT_KINDS
from .ledger import Result
from .sidecar import Hints
from .uploader import FileUpload

# What a gap is filled with if the option is not passed. The default `radius_m` and `kind` depend on the format.
OPTION_DEFAULTS: dict[str, Any] = {"height_unit": "m", "importance": 1, "radius_m": None, "kind": None}


def reconcile_file(correction: FileCorrection) -> list[str]:
    """Return the ids of the file's observations."""
    file, ledger = correction.file, correction.destination.ledger
    results = ledger.read_results(file.content_tag)
    if (result := find_described_result(correction, results)) is None:
        result, options = results.get(file.settings_hash), file.options
        if result:
            options = merge_options(correction, result)
        else:
            check_sidecar_kept(correction, results)
        if not (result and ledger.is_complete(result)):
            hints = Hints(correction.path, file.sidecar, options, correction.destination.client.get_status().time)
            result = FileUpload(correction, hints, read_content(hints)).put_content()
            ledger.add_result(file.content_tag, file.settings_hash, result)
        ledger.add_owner(file, result.ids)
    outdated_entries = correction.list_outdated_entries(result.file_time_ms, set(result.ids))
    correction.withdraw_entries(outdated_entries, result.file_time_ms)
    if correction.conflicting_paths:
        raise CopyConflictError(
            f"its old observations stay current, because its copy {min(correction.conflicting_paths)} has the old "
            "sidecar, .prj file or world file. Correct or delete that copy too"
        )
    return result.ids


def find_described_result(correction: FileCorrection, results: dict[str, Result]) -> Result | None:
    """A copy without a sidecar is a repeat of a stored file with one."""
    file, ledger = correction.file, correction.destination.ledger
    if file.has_sidecar:
        return None
    entries = ledger.list_correctable_entries(file, None)
    originals = [copy for copy in correction.list_copies(entries) if file.is_bare_copy_of(copy)]
    for original in originals:
        if (result := results.get(original.settings_hash)) and ledger.is_complete(result):
            return result
    if originals:
        raise CopyConflictError(f"it is a copy of {originals[0].path}, whose sidecar decides; ingest that file")
    return None


def merge_options(correction: FileCorrection, result: Result) -> Fields:
    """Return the options with those that filled the stored file's gaps, or refuse one that differs.

    An option covers a whole directory, and may be meant only for its new files. So it corrects none.
    """
    options = correction.file.options
    values = options.model_dump(mode="json")
    stored_options = Fields.model_validate(values | {name: it for name, it in result.gaps.items() if it is not None})
    for name, stored_value in result.gaps.items():
        default = OPTION_DEFAULTS.get(name)
        value = default if (it := getattr(options, name)) is None else it
        stored = default if stored_value is None else getattr(stored_options, name)
        if value != stored and (it is not None or name in OPTION_DEFAULTS):
            option = f"--{name.replace('_', '-')}"
            old_text, new_text = (
                f"no {option}" if it is None else f"{option} {it}" for it in (stored_value, values[name])
            )
            example = json.dumps({name: stored_value if values[name] is None else values[name]})
            raise IngestError(
                f"it is stored with {old_text}, but this run has {new_text}. To correct it, write the right value, "
                f"such as {example}, to its sidecar {correction.path}.json"
            )
    return stored_options


def check_sidecar_kept(correction: FileCorrection, results: dict[str, Result]) -> None:
    """A sidecar that was deleted, or not moved with its file, must not silently undo a correction."""
    file = correction.file
    if file.has_sidecar or not file.is_correctable:
        return
    entries = correction.destination.ledger.list_entries(file.content_tag)
    legacy_recipes = {
        it.recipe
        for it in entries
        if it.recipe.startswith(LEGACY_PREFIX) and not it.is_superseded
        if it.kind in DEFAULT_KINDS and it.kind not in TILE_KINDS
    }
    had_legacy_sidecar = legacy_recipes and LEGACY_PREFIX + file.compute_legacy_settings_hash() not in legacy_recipes
    # A copy that still has its sidecar differs by another auxiliary file, and so has observations of its own.
    sidecar_hashes = {settings_hash for settings_hash, result in results.items() if result.has_sidecar_members}
    if had_legacy_sidecar or sidecar_hashes - {copy.settings_hash for copy in correction.list_copies(entries)}:
        raise CopyConflictError(
            "its content is stored with a sidecar, but it now has none. Restore that, or write {} to "
            f"{correction.path}.json to store it without"
        )
