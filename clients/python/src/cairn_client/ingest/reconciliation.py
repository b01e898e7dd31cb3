"""Makes the current observations of a file those that a first ingest of it would make, or says why it cannot."""

from ..terrain.tile import TILE_KINDS
from .corrections import FileCorrection
from .entries import LEGACY_PREFIX
from .errors import CopyConflictError
from .formats import read_content
from .kinds import DEFAULT_KINDS
from .ledger import Result
from .sidecar import Hints
from .stored_options import StoredOptions
from .uploader import FileUpload


def reconcile_file(correction: FileCorrection) -> list[str]:
    """Return the ids of the file's observations."""
    file, ledger = correction.file, correction.destination.ledger
    results = ledger.read_results(file.content_tag)
    result = find_described_result(correction, results)
    is_described = result is not None
    if result is None:
        if result := results.get(file.settings_hash):
            stored_options = StoredOptions(result.gaps)
            values = stored_options.complete_options(file.options).model_dump(mode="json")
            stored_options.check_gaps(correction.path, {name: values[name] for name in result.gaps})
        else:
            check_sidecar_kept(correction, results)
            stored_options = correction.read_stored_options()
        if not (result and ledger.is_complete(result)):
            options = stored_options.complete_options(file.options) if file.is_correctable else file.options
            hints = Hints(correction.path, file.sidecar, options, correction.destination.client.get_status().time)
            result = FileUpload(correction, hints, read_content(hints)).put_content(stored_options)
            ledger.add_result(file.content_tag, file.settings_hash, result)
    ledger.add_owner(file, result.ids)
    outdated_entries = correction.list_outdated_entries(result.capture, set(result.ids))
    if outdated_entries and not is_described:
        correction.check_auxiliaries_kept(result.capture, set(result.ids))
    correction.withdraw_entries(outdated_entries, result.capture.time_ms)
    if correction.conflicting_paths:
        raise CopyConflictError(
            f"its old observations stay current, because its copy {min(correction.conflicting_paths)} has the old "
            "content, sidecar, .prj file or world file. Correct or delete that copy too"
        )
    return result.ids


def find_described_result(correction: FileCorrection, results: dict[str, Result]) -> Result | None:
    """A copy without a sidecar is a repeat of a stored file with one."""
    file, ledger = correction.file, correction.destination.ledger
    if file.has_sidecar:
        return None
    entries = ledger.list_correctable_entries(file, None)
    own_result = results.get(file.settings_hash)
    if own_result and all(entry.id in own_result.ids for entry in entries):
        # No copy is stored differently, so none is read: its mount may have failed.
        return None
    originals = [copy for copy in correction.list_copies(entries) if file.is_bare_copy_of(copy)]
    for original in originals:
        if (result := results.get(original.settings_hash)) and ledger.is_complete(result):
            return result
    if originals:
        raise CopyConflictError(f"it is a copy of {originals[0].path}, whose sidecar decides; ingest that file")
    return None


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
        raise correction.build_lost_file_error("sidecar", {})
