"""Puts the pieces and tiles of one file that the node lacks, and splits a piece that exceeds a limit."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import asdict, dataclass, field
from datetime import time
from http import HTTPStatus
from typing import Any

from ..errors import ApiError
from ..terrain.tile import TILE_KIND, TILE_KINDS, TILE_MEDIA_TYPE, TerrainError
from .corrections import FileCorrection
from .destination import NodeFullError, Product
from .entries import LEGACY_PREFIX, TAG_PROPERTY, WHOLE_KEY, Capture, Entry, convert_from_ms, convert_to_ms
from .errors import IngestError
from .ground import Ground, convert_footprint
from .identity import compute_tag, dump_fields, encode_json, measure_written_size
from .input_tags import PIECE_LETTER, SHORT_TAG_DIGIT_COUNT, encode_input_tags
from .kinds import DEFAULT_KINDS, PROPERTIES_KIND
from .ledger import DERIVATION_VERSION, Result
from .piece import Content, Piece
from .proximity import measure_distance_m, measure_radius_m
from .sidecar import Hints
from .stored_options import StoredOptions, format_option

# A header of 1,410 bytes has this many for its source, kind, media type and properties, beside the largest footprint
# and one superseded id.
TEXT_BUDGET_BYTES = 770
# Sources wait while unsaved data fills this share of the store. The rest is for hazards, tiles and prefetched ground.
MAX_BACKLOG_SHARE = 0.5
MAX_PIECE_SHARE = 0.25
# A piece that 0.5.0 stored further than this from its position is replaced.
MAX_LEGACY_SHIFT_M = 5


def iter_parts(piece: Piece, refusal: str) -> Iterator[Piece]:
    try:
        yield from piece.split()
    except IngestError as error:
        raise IngestError(f"{refusal}, and {error}") from error


def identify_capture(hints: Hints, time_ms: int) -> Capture:
    """A camera may repeat the time of its last GPS fix, so all stated times count. Adding a zone changes none."""
    statements = hints.time_statements
    own_times = [it.value for it in statements if it.value and hints.is_plausible(it.value)]
    # A time that the sidecar overrides is wrong, and may be so for each capture.
    if not own_times or hints.sidecar.captured_at not in (None, *own_times):
        return Capture(time_ms, "", False)
    times = {str(it.value.replace(tzinfo=None)) if it.value else it.text for it in statements}
    times_tag = compute_tag(encode_json(sorted(times)))[:SHORT_TAG_DIGIT_COUNT]
    is_own_time = not (hints.sidecar.captured_at or "captured_at" in hints.gaps)
    return Capture(time_ms, times_tag, is_own_time, all(it.time() == time.min for it in own_times))


@dataclass
class FileUpload:
    correction: FileCorrection
    hints: Hints
    content: Content
    ids: list[str] = field(default_factory=list)
    """The file's present observations, so far."""
    outdated_entries: list[Entry] = field(default_factory=list)
    """Each new observation supersedes the nearest of these."""

    def __post_init__(self) -> None:
        self.destination, self.file = self.correction.destination, self.correction.file
        self.ledger = self.destination.ledger
        self.kind: str = self.hints.choose_member("kind") or self.content.default_kind
        self.importance: float = self.hints.choose_member("importance") or 1
        self.properties = (self.hints.sidecar.properties or {}) | self.content.properties
        self.file_time_ms = convert_to_ms(self.content.whole.captured_at)
        self.capture = identify_capture(self.hints, self.file_time_ms)
        self.entries: dict[tuple[str, str, str], list[Entry]] = {}
        """Those of the file's content, by recipe, kind and key."""

    def put_content(self, stored_options: StoredOptions) -> Result:
        """The tiles go first: they are small, and they are what other robots drive on."""
        self.destination.check_kind(self.kind)
        if ground := self.content.whole.locate():
            self.capture = self.capture._replace(disc=(ground.lat, ground.lon, measure_radius_m(ground)))
        self.correction.adopt_legacy_entries(self.file_time_ms, ground)
        stored_options.check_gaps(self.hints.path, self.get_gaps())
        recipe = self.compute_recipe(ground)
        self.adopt_legacy_pieces(recipe, ground)
        equal_ids = {it.id for it in self.load_entries() if it.recipe == recipe}
        self.correction.check_auxiliaries_kept(self.capture, equal_ids, has_tiles=False)
        self.put_tiles(equal_ids)
        pieces = [it for it in self.load_entries() if it.recipe == recipe and not it.is_superseded]
        kept_ids = {*self.ids, *(it.id for it in pieces)}
        if self.kind in DEFAULT_KINDS:
            self.outdated_entries = self.correction.list_outdated_entries(self.capture, kept_ids)
        keys = [it.key.split(".") for it in pieces if it.kind == self.kind and it.key]
        split_keys = {".".join(parts[:count]) for parts in keys for count in range(len(parts))}
        self.put_piece(self.content.whole, WHOLE_KEY, recipe, split_keys, lambda: ground)
        for entry in (it for it in pieces if it.kind == PROPERTIES_KIND):
            self.put_properties(entry)
        return self.build_result()

    def load_entries(self) -> list[Entry]:
        """Each step calls this, because another process may have put some meanwhile."""
        self.entries, entries = {}, self.ledger.list_entries(self.file.content_tag)
        for entry in entries:
            self.entries.setdefault((entry.recipe, entry.kind, entry.key), []).append(entry)
        return entries

    def get_gaps(self) -> dict[str, Any]:
        """A --kind of a hazard adds an observation, and so contradicts no stored one."""
        return {name: it for name, it in self.hints.gaps.items() if name != "kind" or self.file.is_correctable}

    def list_auxiliary_types(self) -> list[str]:
        has_members = self.file.is_correctable and bool(self.file.sidecar.model_fields_set)
        return [*self.file.auxiliary_types, *["sidecar"] * has_members]

    def build_result(self) -> Result:
        types, sizes = self.list_auxiliary_types(), measure_written_size(self.hints.path)
        return Result(
            list(self.ids), self.capture, self.get_gaps(), "sidecar" in types, DERIVATION_VERSION, types, sizes
        )

    def compute_recipe(self, ground: Ground | None) -> str:
        """Return that of the pieces. A file that is too wide for one `ground` has only the settings that locate it."""
        sidecar = self.hints.sidecar
        names = () if ground else ("radius_m", "position_topic")
        settings = [getattr(sidecar, name) or getattr(self.hints.options, name) for name in names]
        header = [self.kind, self.file_time_ms, self.importance, sidecar.media_type, self.properties]
        return compute_tag(encode_json([header, ground and asdict(ground), settings, self.content.split_settings]))

    def adopt_legacy_pieces(self, recipe: str, ground: Ground | None) -> None:
        """Keep the pieces that 0.5.0 stored with these settings, unless it gave them another position or time."""
        entries = [
            it for it in self.ledger.list_entries(self.file.content_tag) if not (it.path_tag or it.is_superseded)
        ]
        has_recipes = any(it.recipe.startswith(LEGACY_PREFIX) for it in entries)
        legacy_recipe = has_recipes and LEGACY_PREFIX + self.file.compute_legacy_settings_hash()
        adoptable_entries = [it for it in entries if it.recipe == legacy_recipe]
        # Without the ledger, or with other settings, they only show whether an option would move the file.
        other_entries = [it for it in entries if it.recipe == "" or it.recipe.startswith(LEGACY_PREFIX)]
        entries = adoptable_entries or (other_entries if self.file.is_correctable else [])
        pieces = {it.key: it for it in entries if it.kind == self.kind}
        # The first piece has the time of the whole file, and a shift of the datum moves all alike.
        piece, key = self.content.whole, WHOLE_KEY
        try:
            while pieces and key not in pieces and len(key) < max(map(len, pieces)):
                piece, key = next(piece.split()), f"{key}.0".lstrip(".")
        except IngestError:
            return
        if (first := pieces.get(key)) is None:
            return
        if first.file_time_ms is not None and first.file_time_ms != convert_to_ms(piece.captured_at):
            stored_at = convert_from_ms(first.file_time_ms).isoformat()
            self.check_legacy_options(["captured_at", "time_zone"], f"the time {stored_at}")
            adoptable_entries = []
        position = piece.locate() if key else ground
        if position and measure_distance_m(position, Ground(first.lat, first.lon)) > MAX_LEGACY_SHIFT_M:
            self.check_legacy_options(["lat", "lon", "crs"], f"the position {first.lat}, {first.lon}")
        elif position:
            kept = [it for it in adoptable_entries if it.kind in (self.kind, PROPERTIES_KIND)]
            self.ledger.replace_entries(it._replace(recipe=recipe, file_time_ms=self.file_time_ms) for it in kept)

    def check_legacy_options(self, names: Iterable[str], stored_text: str) -> None:
        """0.5.0 recorded no options, so refuse any of `names` that may be the cause of a changed time or position."""
        if values := {name: it for name in names if (it := self.hints.gaps.get(name)) is not None}:
            options = " ".join(format_option(*it) for it in values.items())
            raise IngestError(
                f"it is stored with {stored_text}, which {options} would change. Pass the stored options, or write "
                f"the right {', '.join(values)} to its sidecar {self.hints.path}.json"
            )

    def iter_tiles(self) -> Iterator[tuple[str, Product]]:
        """Yield each with its recipe."""
        tile = None
        try:
            for tile in self.content.tiles or ():
                ground, captured_at = convert_footprint(tile.footprint), self.content.whole.captured_at
                settings = [compute_tag(tile.payload), asdict(ground), self.file_time_ms, self.importance]
                product = Product(tile.kind, tile.payload, TILE_MEDIA_TYPE, captured_at, ground, self.importance)
                yield compute_tag(encode_json(settings)), product
            if tile is None and self.content.tiles is not None:
                raise TerrainError("its heights are too few or too far apart for slopes")
        except TerrainError as error:
            self.destination.warn(f"{self.hints.path} gives no {'further ' if tile else ''}{TILE_KIND}: {error}")

    def list_outdated_tiles(self, kept_ids: Iterable[str]) -> list[Entry]:
        entries = self.correction.list_outdated_entries(self.capture, set(kept_ids))
        return [entry for entry in entries if entry.kind in TILE_KINDS]

    def put_tiles(self, piece_ids: set[str]) -> None:
        """The tiles have a result of their own, so that they are derived once although the source waits for space."""
        settings_hash = compute_tag(encode_json([self.file.settings_hash, dump_fields(self.hints.options)]))
        result = self.ledger.read_results(self.file.content_tag).get(settings_hash)
        if result and self.ledger.is_complete(result):
            self.ids += result.ids
        else:
            tiles: Iterable[tuple[str, Product]] = self.iter_tiles()
            self.load_entries()
            if self.list_outdated_tiles(piece_ids) or self.correction.shared_entries:
                # No tile may supersede one that a later tile equals.
                tiles = list(tiles)
                self.load_entries()
                equal_entries = (self.find_entry(recipe, product.kind, WHOLE_KEY) for recipe, product in tiles)
                equal_ids = piece_ids | {it.id for it in equal_entries if it}
                self.correction.check_auxiliaries_kept(self.capture, equal_ids)
                self.outdated_entries = self.list_outdated_tiles(equal_ids)
            for recipe, product in tiles:
                if not self.keep_entry(recipe, product.kind, WHOLE_KEY):
                    self.put_product(product, recipe, WHOLE_KEY, {})
            if self.ids:
                result = self.build_result()._replace(has_sidecar_members=False)
                self.ledger.add_result(self.file.content_tag, settings_hash, result)
        if outdated_tiles := self.list_outdated_tiles(self.ids):
            self.correction.check_auxiliaries_kept(self.capture, {*piece_ids, *self.ids})
            self.correction.withdraw_entries(outdated_tiles, self.file_time_ms)
        self.outdated_entries = []

    def find_entry(self, recipe: str, kind: str, key: str) -> Entry | None:
        """Return the current entry. If concurrent processes have put several, each chooses the same."""
        entries = (it for it in self.entries.get((recipe, kind, key), []) if not it.is_superseded)
        return min(entries, key=lambda it: (not it.is_confirmed, it.id), default=None)

    def keep_entry(self, recipe: str, kind: str, key: str) -> bool:
        """Return whether that observation is stored already."""
        if (entry := self.find_entry(recipe, kind, key)) is None or not entry.is_confirmed:
            return False
        self.ids.append(entry.id)
        return True

    def put_piece(
        self, piece: Piece, key: str, recipe: str, split_keys: set[str], locate: Callable[[], Ground | None]
    ) -> None:
        if self.keep_entry(recipe, self.kind, key):
            return
        refusal = "an earlier run split it" if key in split_keys else self.try_put_piece(piece, key, recipe, locate)
        for index, part in enumerate(iter_parts(piece, refusal) if refusal else ()):
            self.put_piece(part, f"{key}.{index}".lstrip("."), recipe, split_keys, part.locate)

    def try_put_piece(self, piece: Piece, key: str, recipe: str, locate: Callable[[], Ground | None]) -> str | None:
        """Return None once it is stored, or the limit that it exceeds."""
        destination = self.destination
        status = destination.client.get_status()
        max_bytes = min(destination.max_payload_bytes, int(status.storage.capacity_bytes * MAX_PIECE_SHARE))
        if (ground := locate()) is None:
            return "its ground is too wide for one observation"
        if (payload := piece.encode(max_bytes)) is None or len(payload) > max_bytes:
            return f"it exceeds {max_bytes} bytes, by --max-payload-bytes or the node's limits"
        max_backlog_bytes = int(status.storage.capacity_bytes * MAX_BACKLOG_SHARE) - len(payload)
        if self.kind in DEFAULT_KINDS and status.backlog.bytes > max_backlog_bytes:
            raise NodeFullError(max_backlog_bytes)
        if key:
            # The later pieces of a recording have times of their own, so only their hashes identify those of 0.5.0.
            legacy_pieces = self.ledger.list_legacy_sources(compute_tag(payload))
            self.ledger.replace_entries(it._replace(content_tag=self.file.content_tag) for it in legacy_pieces)
        media_type = piece.media_type if key else self.hints.sidecar.media_type or piece.media_type
        product = Product(self.kind, payload, media_type, piece.captured_at, ground, self.importance)
        try:
            self.put_product(product, recipe, key, self.properties | ({"piece": key} if key else {}))
        except ApiError as error:
            if error.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
                destination.max_payload_bytes = len(payload) - 1
            elif not (error.status == HTTPStatus.BAD_REQUEST and error.detail.startswith("footprint reaches")):
                raise
            return error.detail
        return None

    def build_entry(self, product: Product, recipe: str, key: str) -> Entry:
        """An observation that the node may have lost is put as before, so that it keeps its id."""
        if entry := self.find_entry(recipe, product.kind, key):
            return entry._replace(is_confirmed=True)
        lat, lon, file = product.ground.lat, product.ground.lon, self.file
        path_tag = file.path_tag if product.kind in DEFAULT_KINDS else ""
        name = self.correction.file_name
        entry = Entry("", product.kind, key, lat, lon, name, file.content_tag, path_tag, self.file_time_ms, recipe)
        candidates = [it for it in self.outdated_entries if (it.kind in TILE_KINDS) == (product.kind in TILE_KINDS)]
        nearest = min(candidates, key=lambda it: (math.dist((it.lat, it.lon), (lat, lon)), it.id), default=None)
        # Without `supersedes`, an observation that has been superseded would get its old id again.
        replaced = nearest or next(reversed(self.entries.get((recipe, product.kind, key), [])), None)
        input_tags = encode_input_tags(self.get_gaps(), self.list_auxiliary_types()) + PIECE_LETTER * bool(key)
        entry = entry._replace(times_tag=self.capture.times_tag, input_tags=input_tags)
        entry = entry._replace(radius_m=measure_radius_m(product.ground))
        return entry._replace(supersedes=replaced.id if replaced else "")

    def put_product(self, product: Product, recipe: str, key: str, properties: dict[str, Any]) -> None:
        entry = self.build_entry(product, recipe, key)
        properties = properties | {"file_name": entry.file_name} | entry.build_tag_properties()
        max_bytes = TEXT_BUDGET_BYTES - len(f"{self.destination.node_name}{product.kind}{product.media_type}".encode())
        if len(encode_json(properties)) > max_bytes:
            properties = self.shorten_properties(properties, max_bytes, entry)
        while True:
            [stored] = self.ledger.read_entries([self.correction.put_product(product, properties, entry)])
            if not (stored.is_superseded and product.kind in DEFAULT_KINDS):
                break
            entry = entry._replace(supersedes=stored.id)
        self.outdated_entries = [it for it in self.outdated_entries if it.id != entry.supersedes]
        self.ids.append(stored.id)

    def put_properties(self, piece_entry: Entry) -> str:
        """Store all properties of the pieces as an observation of their own, and return its id."""
        selector = piece_entry.recipe, PROPERTIES_KIND, WHOLE_KEY
        entry = self.find_entry(*selector) or piece_entry._replace(
            kind=PROPERTIES_KIND, key=WHOLE_KEY, path_tag="", supersedes="", is_confirmed=False
        )
        if not entry.is_confirmed:
            name, ground = {"file_name": entry.file_name}, Ground(entry.lat, entry.lon)
            payload, captured_at = encode_json(self.properties | name), self.content.whole.captured_at
            product = Product(PROPERTIES_KIND, payload, "application/json", captured_at, ground, self.importance)
            entry = entry._replace(is_confirmed=True)
            entry = entry._replace(id=self.correction.put_product(product, name, entry))
            self.entries[selector] = [entry]
        if entry.id not in self.ids:
            self.ids.append(entry.id)
        return entry.id

    def shorten_properties(self, properties: dict[str, Any], max_bytes: int, entry: Entry) -> dict[str, Any]:
        """Return the id of the observation that has them all, and the shortest members that fit beside it."""
        kept: dict[str, Any] = {"properties_id": self.put_properties(entry)}
        ranks = {TAG_PROPERTY: 0, "piece": 1, "file_name": 1}
        for name in sorted(properties, key=lambda it: (ranks.get(it, 2), len(encode_json(properties[it])), it)):
            if len(encode_json(longer := {name: properties[name]} | kept)) <= max_bytes:
                kept = longer
        return kept
