"""What `cairn-ingest` reads from each format, and the pieces that it makes. No node takes part."""

import io
import json
import shutil
import struct
from datetime import UTC, datetime, timedelta

import laspy
import numpy as np
import pytest
import rasterio
import shapely
from cairn_client.ingest.errors import IngestError
from cairn_client.ingest.formats import read_content
from cairn_client.ingest.ground import enclose_track
from cairn_client.ingest.sidecar import Fields, Hints, read_sidecar
from cairn_client.ingest.times import GPS_EPOCH, convert_gps_time
from cairn_client.terrain.tile import SLOPE_BAND, TerrainError, decode_band
from mcap.reader import make_reader
from PIL.ExifTags import GPS, Base
from pyproj import Transformer
from rasterio.enums import ColorInterp
from shapely.geometry import shape

from ingest_support import CAPTURED_AT, create_points, write_cloud, write_photo, write_recording, write_sidecar
from support import START
from terrain_support import ORIGIN, UTM_6N, create_heights, write_raster

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")

TO_DEGREES = Transformer.from_crs(UTM_6N, "EPSG:4326", always_xy=True)
ALASKA_4_FEET = "+proj=tmerc +lat_0=54 +lon_0=-150 +k=0.9999 +x_0=500000 +datum=NAD83 +units=ft"
TIME = {"captured_at": "2024-07-01T12:00:00Z"}


def read_file(path, **options):
    return read_content(Hints(path, read_sidecar(path), Fields(**options), START))


def read_slopes_deg(content):
    slopes = np.concatenate([decode_band(tile.payload, SLOPE_BAND).values.ravel() for tile in content.tiles])
    return slopes[np.isfinite(slopes)]


def split_piece(piece, max_bytes):
    """Yield the payload, ground and time of each part."""
    ground, payload = piece.locate(), piece.encode(max_bytes)
    if ground and payload and len(payload) <= max_bytes:
        yield payload, shape(ground.footprint), piece.captured_at
    else:
        for part in piece.split():
            yield from split_piece(part, max_bytes)


def create_geotiff_keys(keys, doubles=()):
    """`keys` has pairs of an id and a value, or of an id and the index of a double in a list."""
    rows = [(key, 34736, 1, value[0]) if isinstance(value, list) else (key, 0, 1, value) for key, value in keys]
    directory = b"".join(struct.pack("<4H", *row) for row in [(1, 1, 0, len(rows)), *rows])
    records = [(34735, directory), (34736, struct.pack(f"<{len(doubles)}d", *doubles))]
    return [laspy.VLR("LASF_Projection", record_id, "", data) for record_id, data in records]


@pytest.mark.parametrize(
    ("text", "leap_count"),
    [
        ("2005-12-31T23:59:59", 13),
        ("2006-01-01T00:00:00", 14),
        ("2016-12-31T23:59:59", 17),
        ("2017-01-01T00:00:00", 18),
    ],
)
def test_gps_time_loses_its_leap_seconds(text, leap_count):
    time = datetime.fromisoformat(text).replace(tzinfo=UTC)
    assert convert_gps_time((time - GPS_EPOCH).total_seconds() + leap_count) == time


@pytest.mark.parametrize(
    ("gps_time_s", "cause"),
    [(245_000, "seconds of a week"), (0, "no GPS time"), (1.72e9, "not adjusted standard"), (9e8, "set clock")],
)
def test_cloud_without_a_date_takes_the_option(tmp_path, gps_time_s, cause):
    path = write_cloud(tmp_path / "a.laz", create_points(10, 10, 100), gps_time=gps_time_s)
    with pytest.raises(IngestError, match=f"{cause}.*--captured-at.*a.laz.json"):
        read_file(path)
    assert read_file(path, **TIME).whole.captured_at == CAPTURED_AT


def test_sidecar_overrides_the_file_and_the_file_the_options(tmp_path):
    path = write_cloud(tmp_path / "a.las", create_points(10, 10, 100))
    assert read_file(path, captured_at="2020-01-01T00:00Z").whole.captured_at == CAPTURED_AT
    (tmp_path / "a.json").write_text(json.dumps({"captured_at": "2024-07-01 06:00"}), "utf-16")
    with pytest.raises(IngestError, match="no time zone"):
        read_file(path)
    assert read_file(path, time_zone="America/Anchorage").whole.captured_at == CAPTURED_AT + timedelta(hours=2)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('{"captured_at": 20240701}', "captured_at 20240701: expected a time"),
        ('{"latitude": 68}', "latitude 68: it is unknown"),
        ('{"lat": 68}', "lat and lon need each other"),
        ('{"lat": 68, "lon": 1, "lat": 69}', "lat occurs twice"),
        ('{"footprint": {"type": "Point", "coordinates": [68, -150]}}', r"\[longitude, latitude\]"),
        ('{"crs": "UTM"}', "such as EPSG:32606"),
        ("[]", "not a JSON object"),
    ],
)
def test_invalid_sidecar_is_named_with_its_cause(tmp_path, text, cause):
    (tmp_path / "a.jpg.json").write_text(text)
    with pytest.raises(IngestError, match=f"a.jpg.json is invalid: .*{cause}"):
        read_sidecar(tmp_path / "a.jpg")


def test_footprint_of_a_sidecar_is_simplified_outward(tmp_path):
    discs = [shapely.Point(-149.98 + index / 100, 68.5).buffer(0.002, quad_segs=100) for index in range(2)]
    path = write_sidecar(write_photo(tmp_path / "a.jpg"), footprint=shapely.MultiPolygon(discs).__geo_interface__)
    footprint = shape(read_file(path).whole.locate().footprint)
    assert shapely.get_num_coordinates(footprint) <= 64
    assert footprint.contains(shapely.MultiPolygon(discs))


def test_tiles_use_ground_points_and_footprints_ignore_noise(tmp_path):
    points = create_points(40, 40, 20_000, slope_deg=3)
    classes = np.random.default_rng(2).choice([2, 5, 7], len(points))
    points[classes == 5, 2] += 8
    points[classes == 7] += (500, 0, -30)
    content = read_file(write_cloud(tmp_path / "a.laz", points, classification=classes))
    assert np.quantile(read_slopes_deg(content), [0.01, 0.99]) == pytest.approx(3.1, abs=0.2)
    assert shape(content.whole.locate().footprint).bounds[2] < TO_DEGREES.transform(ORIGIN.c + 50, ORIGIN.f)[0]

    unclassified = read_file(
        write_cloud(tmp_path / "b.laz", points[classes != 5], classification=classes[classes != 5] // 7 * 18)
    )
    assert np.quantile(read_slopes_deg(unclassified), [0.01, 0.99]) == pytest.approx(3.1, abs=0.2)


def test_cloud_in_feet_needs_the_unit_of_its_heights(tmp_path):
    points = create_points(40, 40, 10_000, slope_deg=8)
    points[:, :2] = np.column_stack(Transformer.from_crs(UTM_6N, ALASKA_4_FEET).transform(*points[:, :2].T))
    path = write_cloud(tmp_path / "a.laz", points / (1, 1, 0.3048), ALASKA_4_FEET)
    with pytest.raises(IngestError, match=r"positions are in foot.*--height-unit"):
        read_file(path)
    assert np.median(read_slopes_deg(read_file(path, height_unit="ft"))) == pytest.approx(8.1, abs=0.2)


def test_geotiff_keys_give_a_user_defined_projection_and_the_unit_of_heights(tmp_path):
    keys = [(1024, 1), (2048, 4326), (3072, 32767), (3074, 32767), (3075, 1), (3076, 9002), (3080, [0]), (3081, [1])]
    records = create_geotiff_keys(
        [*keys, (3082, [2]), (3083, [1]), (3092, [3]), (4099, 9002)], [-147, 0, 5e5 / 0.3048, 0.9996]
    )
    points = create_points(40, 40, 10_000, slope_deg=8)
    content = read_file(write_cloud(tmp_path / "a.las", points / 0.3048, None, records, version="1.2"))
    ground = content.whole.locate()
    assert (ground.lon, ground.lat) == pytest.approx(TO_DEGREES.transform(ORIGIN.c + 20, ORIGIN.f - 20), abs=1e-4)
    assert np.median(read_slopes_deg(content)) == pytest.approx(8.1, abs=0.2)


def test_cloud_takes_its_system_from_a_prj_file_and_tells_the_reader(tmp_path):
    path = write_cloud(tmp_path / "a.laz", create_points(10, 10, 100), crs=None)
    with pytest.raises(IngestError, match="--crs"):
        read_file(path)
    (tmp_path / "a.prj").write_text(rasterio.CRS.from_string(UTM_6N).to_wkt())
    assert read_file(path).properties == {"crs": UTM_6N}


def test_tiles_of_a_cloud_that_spans_regions_have_no_seam(tmp_path):
    content = read_file(write_cloud(tmp_path / "a.laz", create_points(1300, 12, 60_000, slope_deg=3)))
    is_known = np.zeros(1300, bool)
    for tile in content.tiles:
        slopes = decode_band(tile.payload, SLOPE_BAND)
        assert np.nanmax(slopes.values) < 3.6
        is_known[round(slopes.transform.c - ORIGIN.c) + np.flatnonzero(np.isfinite(slopes.values).sum(axis=0) > 8)] = (
            True
        )
    assert is_known[1:-1].all()


def test_parts_of_a_cloud_have_each_point_once_and_inside_their_footprints(tmp_path):
    points = np.concatenate([create_points(200, 100, 20_000), create_points(50, 50, 500) + np.array([30_000, 0, 0])])
    path = write_cloud(tmp_path / "a.las", points, intensity=np.arange(len(points)))
    parts = list(split_piece(read_file(path).whole, 50_000))
    clouds = [laspy.read(io.BytesIO(payload)) for payload, _, _ in parts]
    records = np.concatenate([cloud.points.array for cloud in clouds])
    assert len(parts) > 3
    assert np.array_equal(records[np.argsort(records["intensity"])], laspy.read(path).points.array)
    for cloud, (_, footprint, _) in zip(clouds, parts, strict=True):
        assert cloud.header.parse_crs() == UTM_6N
        assert shapely.contains_xy(footprint, *TO_DEGREES.transform(np.array(cloud.x), np.array(cloud.y))).all()
    assert [it[0] for it in split_piece(read_file(path).whole, 50_000)] == [it[0] for it in parts]


def test_las_file_with_a_stale_point_count_is_unfinished(tmp_path):
    path = write_cloud(tmp_path / "a.las", create_points(10, 10, 100))
    path.write_bytes(path.read_bytes() + path.read_bytes()[-300:])
    with pytest.raises(IngestError, match="unfinished: it has 110 points, and its header states 100"):
        read_file(path)


def test_parts_of_a_raster_have_each_cell_once_and_inside_their_footprints(tmp_path):
    heights = create_heights(150, 200).astype(np.float32)
    heights[:80, :110] = np.nan
    mosaic, counts = np.full_like(heights, np.nan), np.zeros(heights.shape)
    content = read_file(write_raster(tmp_path / "a.tif", heights), **TIME)
    for payload, footprint, _ in split_piece(content.whole, 20_000):
        with rasterio.open(io.BytesIO(payload)) as part:
            values, (left, top) = part.read(1), np.rint(~ORIGIN @ (part.transform.c, part.transform.f)).astype(int)
            rows, columns = np.nonzero(np.isfinite(values))
            assert part.crs == UTM_6N
            assert shapely.contains_xy(footprint, *TO_DEGREES.transform(*(part.transform @ (columns, rows)))).all()
        mosaic[rows + top, columns + left] = values[rows, columns]
        counts[rows + top, columns + left] += 1
    assert np.array_equal(mosaic, heights, equal_nan=True)
    assert (content.default_kind, counts.max()) == ("elevation_raster", 1)


def test_only_elevation_gives_tiles(tmp_path):
    with rasterio.open(tmp_path / "rgb.tif", "w", "GTiff", 64, 64, 4, UTM_6N, ORIGIN, "uint8") as dataset:
        dataset.colorinterp = [ColorInterp.red, ColorInterp.green, ColorInterp.blue, ColorInterp.alpha]
        dataset.write(np.full((4, 64, 64), 255, np.uint8))
    with rasterio.open(write_raster(tmp_path / "ndvi.tif", np.ones((64, 64))), "r+") as dataset:
        dataset.descriptions = ["NDVI"]
    for name in ("rgb.tif", "ndvi.tif"):
        content = read_file(tmp_path / name, is_elevation=True, **TIME)
        assert (content.default_kind, content.tiles) == ("orthophoto", None)
        with (
            rasterio.open(io.BytesIO(next(content.whole.split()).encode(0))) as part,
            rasterio.open(tmp_path / name) as it,
        ):
            assert (part.colorinterp, part.descriptions) == (it.colorinterp, it.descriptions)


def test_one_unsigned_band_is_ambiguous(tmp_path):
    with rasterio.open(path := tmp_path / "a.tif", "w", "GTiff", 8, 8, 1, UTM_6N, ORIGIN, "uint16") as dataset:
        dataset.write(np.full((1, 8, 8), 300, np.uint16))
    with pytest.raises(IngestError, match=r"uint16 may be elevation or an image.*--is-elevation"):
        read_file(path, **TIME)
    kinds = [read_file(path, is_elevation=value, **TIME).default_kind for value in (True, False)]
    assert kinds == ["elevation_raster", "orthophoto"]


def write_band(path, values, description="", unit="", crs=UTM_6N):
    with rasterio.open(path, "w", "GTiff", *values.shape[::-1], 1, crs, ORIGIN, values.dtype) as dataset:
        dataset.write(values, 1)
        dataset.descriptions, dataset.units = [description], [unit]
    return path


@pytest.mark.parametrize(
    ("dtype", "labels"),
    [
        ("float32", {}),
        ("int16", {}),
        ("float32", {"unit": "m"}),
        ("float32", {"crs": f"{UTM_6N}+5703"}),
        ("float32", {"description": "thaw depth", "unit": "m"}),
        ("float32", {"description": "elevation change", "unit": "m"}),
    ],
)
def test_a_band_that_does_not_name_elevation_is_ambiguous(tmp_path, dtype, labels):
    path = write_band(tmp_path / "a.tif", np.arange(25, 425, dtype=dtype).reshape(20, 20), **labels)
    with pytest.raises(IngestError, match=r"may be elevation.*is_elevation.*a\.tif\.json"):
        read_file(path, **TIME)
    assert read_file(path, is_elevation=False, **TIME).tiles is None
    if "description" in labels:
        with pytest.raises(IngestError, match=f"{labels['description']}.*--is-elevation is true"):
            read_file(path, is_elevation=True, **TIME)
        write_sidecar(path, is_elevation=True)
    assert len(read_slopes_deg(read_file(path, is_elevation=True, **TIME))) == 400


@pytest.mark.parametrize(
    ("values", "slope_count"), [(np.linspace(-0.2, 0.9, 400), 400), (np.arange(400) // 200, 0)], ids=["index", "mask"]
)
def test_only_a_sidecar_makes_an_index_or_a_mask_elevation(tmp_path, values, slope_count):
    path = write_band(tmp_path / "a.tif", values.reshape(20, 20).astype(np.float32))
    with pytest.raises(IngestError, match=r"from -1 to 1.*is_elevation"):
        read_file(path, is_elevation=True, **TIME)
    assert list(read_file(write_sidecar(path, is_elevation=True), **TIME).tiles)
    # The mask is level, so it counts as a lake.
    assert len(read_slopes_deg(read_file(path, **TIME))) == slope_count


@pytest.mark.parametrize("name", ["Slope.tif", "valley_dem_hillshade.tif"])
def test_only_a_sidecar_makes_a_file_with_the_name_of_another_quantity_elevation(tmp_path, name):
    path = write_band(tmp_path / name, np.linspace(200, 230, 400, dtype=np.float32).reshape(20, 20))
    with pytest.raises(IngestError, match=r"its name.*is_elevation"):
        read_file(path, is_elevation=True, **TIME)
    assert read_file(shutil.copyfile(path, tmp_path / "north_slope_dem.tif"), is_elevation=True, **TIME).tiles
    assert len(read_slopes_deg(read_file(write_sidecar(path, is_elevation=True), **TIME)))


def test_zeros_of_a_raster_without_nodata_are_unknown_and_not_flat(tmp_path):
    heights = np.tile(300 + np.arange(60) * np.tan(np.radians(20)), (40, 1))
    heights[:, 20:] = 0
    slopes = read_slopes_deg(read_file(write_band(tmp_path / "a.tif", heights), is_elevation=True, **TIME))
    assert (len(slopes), slopes.min(), slopes.max()) == pytest.approx((40 * 20, 20, 20), abs=0.3)


@pytest.mark.parametrize("noise_m", [0, 0.05])
def test_a_cloud_of_heights_above_ground_gives_no_tile(tmp_path, noise_m):
    points, is_ground = create_points(30, 30, 9000), np.arange(9000) % 3 == 0
    points[:, 2] = np.where(is_ground, np.random.default_rng(1).normal(0, noise_m, 9000), 4)
    path = write_cloud(tmp_path / "a.laz", points, classification=np.where(is_ground, 2, 5))
    with pytest.raises(TerrainError, match=r"heights above ground.*is_elevation"):
        next(iter(read_file(path).tiles))
    assert len(read_slopes_deg(read_file(write_sidecar(path, is_elevation=True))))


def test_footprint_of_a_noisy_track_has_every_fix():
    noise = np.random.default_rng(1).normal(0, 2e-5, (9000, 2))
    fixes = noise + np.column_stack([-150 + np.sin(np.arange(9000) / 300) / 200, 68 + np.arange(9000) / 111_000])
    assert shapely.contains_xy(shape(enclose_track(fixes, 0).footprint), *fixes.T).all()


def test_undeclared_missing_heights_are_unknown_and_not_flat(tmp_path):
    heights = np.tile(np.arange(60) * np.tan(np.radians(20)), (40, 1))
    heights[:, 30:] = -9999
    slopes = read_slopes_deg(read_file(write_raster(tmp_path / "a.tif", heights), **TIME))
    assert (len(slopes), slopes.min(), slopes.max()) == pytest.approx((40 * 30, 20, 20), abs=0.3)


def test_raster_with_a_world_file_tells_the_reader_its_grid(tmp_path):
    path = write_raster(tmp_path / "a.tif", create_heights(20, 20), None, None)
    (tmp_path / "a.tfw").write_text("1\n0\n0\n-1\n377600.5\n7601999.5\n")
    assert read_file(path, crs=UTM_6N, **TIME).properties == {"crs": UTM_6N, "transform": list(ORIGIN[:6])}


@pytest.mark.parametrize(
    ("gps_tags", "offset", "options"),
    [(None, "+01:00", {}), ({}, "-08:00", {"time_zone": "UTC"}), ({}, "   :  ", {"time_zone": "America/Anchorage"})],
)
def test_photo_time_is_in_utc(tmp_path, gps_tags, offset, options):
    tags = {Base.DateTimeOriginal: "2024:07:01 04:00:00", Base.OffsetTimeOriginal: offset}
    photo = read_file(write_photo(tmp_path / "a.jpg", -45.25, -149.5, gps_tags, tags), **options).whole
    assert (photo.captured_at, photo.locate().lat, photo.locate().lon) == (CAPTURED_AT, -45.25, -149.5)


def test_photo_without_a_zone_or_a_fix_says_what_to_supply(tmp_path):
    tags = {Base.DateTimeOriginal: "2024:07:01 04:00:00"}
    with pytest.raises(IngestError, match=r"04:00:00 has no time zone.*--time-zone"):
        read_file(write_photo(tmp_path / "a.jpg", gps_tags={}, exif_tags=tags))
    for arguments in ({"gps_tags": {GPS.GPSStatus: "V"}}, {"lat": 0, "lon": 0}):
        with pytest.raises(IngestError, match=r"no valid EXIF position.*--lat"):
            read_file(write_photo(tmp_path / "a.jpg", **arguments), **TIME)


def test_parts_of_a_long_recording_have_each_message_once_and_their_own_tracks(tmp_path):
    track = [(-149.98 + np.sin(index / 9) / 500, 68.5 + index / 1000, 0) for index in range(200)]
    track[5], track[6] = (10, 10, -1), (0, 0, 0)
    path = write_recording(tmp_path / "a.mcap", {"/fix": track}, data_bytes=1000)

    def read_messages(payload):
        messages = make_reader(io.BytesIO(payload), validate_crcs=True).iter_messages()
        return [(channel.topic, schema.name, it.log_time, it.data) for schema, channel, it in messages]

    parts = list(split_piece(read_file(path).whole, 10**6))
    assert len(parts) == 2
    assert [it for payload, _, _ in parts for it in read_messages(payload)] == read_messages(path.read_bytes())
    assert [time for _, _, time in parts] == [CAPTURED_AT, CAPTURED_AT + timedelta(seconds=100)]
    for (_, footprint, _), fixes in zip(parts, [track[:5] + track[7:100], track[100:]], strict=True):
        assert footprint.contains(shapely.LineString([fix[:2] for fix in fixes]))
        assert footprint.bounds[3] - footprint.bounds[1] < 0.101


def test_recording_says_what_it_lacks(tmp_path):
    path = write_recording(tmp_path / "a.mcap", {"/base": [(-149, 68, 0)] * 3, "/fix": [(-150, 68, 0)] * 3})
    with pytest.raises(IngestError, match=r"/base, /fix disagree.*--position-topic"):
        read_file(path)
    assert read_file(path, position_topic="/fix").whole.locate().lon == pytest.approx(-150)
    with pytest.raises(IngestError, match=r"no log time.*--captured-at"):
        read_file(write_recording(path, {"/fix": [(-150, 68, 0)]}, start=datetime(1970, 1, 2, tzinfo=UTC)))
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(IngestError, match="no MCAP footer"):
        read_file(path)
