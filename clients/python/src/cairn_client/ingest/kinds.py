"""One kind for each product, because observations hide only those of their own kind."""

from ..terrain.tile import COARSE_TILE_KIND, TILE_KIND

CLOUD_KIND = "terrain_scan"
ELEVATION_KIND = "elevation_raster"
ORTHOPHOTO_KIND = "orthophoto"
PHOTO_KIND = "photo"
RECORDING_KIND = "recording"
# It is in no manifest, so it is archived and no answer lists it.
PROPERTIES_KIND = "file_properties"

# The weight and `distinct` that `cairn fleet init` gives each kind.
DEFAULT_KINDS = {
    CLOUD_KIND: (1.0, False),
    TILE_KIND: (1.0, False),
    COARSE_TILE_KIND: (0.25, False),
    ELEVATION_KIND: (0.25, False),
    ORTHOPHOTO_KIND: (0.25, False),
    PHOTO_KIND: (0.25, False),
    RECORDING_KIND: (0.01, True),
}
HALF_LIFE_S = 259_200


def describe_missing_kind(kind: str) -> str:
    weight, is_distinct = DEFAULT_KINDS[kind]
    return (
        f"the fleet lacks the kind {kind!r}, so such observations are archived, but neither listed nor prefetched. "
        "They take effect once the operator has put this into kinds.toml, and run "
        "`cairn fleet update --kinds kinds.toml` and `cairn fleet publish`:\n"
        f"[kinds.{kind}]\nweight = {weight}\nhalf_life_s = {HALF_LIFE_S}\ndistinct = {str(is_distinct).lower()}"
    )
