"""Only a sidecar overrides a file, options only fill gaps, and any other contradiction is refused with both values."""

import contextlib
import io
import struct
from datetime import timedelta

import laspy
import numpy as np
import pytest
import rasterio
from affine import Affine
from cairn_client.ingest.errors import IngestError
from mcap.writer import Writer
from PIL.ExifTags import GPS, Base
from PIL.TiffImagePlugin import IFDRational
from pyproj import CRS

from ingest_support import CAPTURED_AT, FIX_DEFINITION, create_points, write_cloud, write_photo, write_sidecar
from terrain_support import ORIGIN, UTM_6N, create_heights, write_raster
from test_ingest_formats import TIME, create_geotiff_keys, read_file, read_slopes_deg, write_band

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")

SLOPE_DEG = 20
HEIGHTS_M = 30 + np.tile(np.arange(20) * np.tan(np.radians(SLOPE_DEG)), (20, 1))
CAMERA_TIME = {Base.DateTimeOriginal: "2024:07:01 12:00:00", Base.OffsetTimeOriginal: "+00:00"}


def measure_slope_deg(path, **options):
    return pytest.approx(np.median(read_slopes_deg(read_file(path, **TIME, **options))), abs=0.5)


def write_pam_file(path, elements):
    path.with_name(f"{path.name}.aux.xml").write_text(f"<PAMDataset>{elements}</PAMDataset>")


@pytest.mark.parametrize("source", ["prj", "sidecar"])
@pytest.mark.parametrize(("code", "metres_per_unit"), [(5703, 1), (6360, 1200 / 3937)])
def test_a_horizontal_system_does_not_discard_the_unit_of_heights(tmp_path, source, code, metres_per_unit):
    points = create_points(20, 20, 3000, SLOPE_DEG) / (1, 1, metres_per_unit)
    path = write_cloud(tmp_path / "a.laz", points, f"EPSG:26906+{code}")
    if source == "prj":
        path.with_suffix(".prj").write_text(CRS(26906).to_wkt("WKT1_ESRI"))
    else:
        write_sidecar(path, crs="EPSG:26906")
    assert measure_slope_deg(path, height_unit="cm") == SLOPE_DEG


@pytest.mark.parametrize(
    ("description", "unit", "units_per_m"),
    [
        ("DEM", "cm", 100),
        ("", "Millimeters", 1000),
        ("elevation (ft)", "", 1 / 0.3048),
        ("dtm_dm", "", 10),
        ("DEM", "cm a.s.l.", 100),
        ("Elevation (feet NAVD88)", "", 1 / 0.3048),
    ],
)
def test_a_raster_has_its_stated_unit(tmp_path, description, unit, units_per_m):
    path = write_band(tmp_path / "a.tif", (HEIGHTS_M - 29) * units_per_m, description, unit)
    assert measure_slope_deg(path, is_elevation=True, height_unit="m") == SLOPE_DEG


@pytest.mark.parametrize(
    ("labels", "cause"),
    [
        ({"unit": "Zoll"}, "the unit 'Zoll', which is not understood"),
        ({"unit": "ft", "crs": f"{UTM_6N}+5703"}, "the unit 'ft', but it states .*metre"),
        ({"crs": f"{UTM_6N}+5715"}, "depth in metre, which is not understood"),
    ],
)
def test_an_unknown_or_contradicted_unit_needs_a_sidecar(tmp_path, labels, cause):
    path = write_band(tmp_path / "a.tif", HEIGHTS_M, "elevation", **labels)
    with pytest.raises(IngestError, match=cause):
        read_file(path, height_unit="m", **TIME)
    assert measure_slope_deg(write_sidecar(path, height_unit="m")) == SLOPE_DEG


def test_an_unknown_unit_key_of_a_cloud_is_refused(tmp_path):
    records = create_geotiff_keys([(1024, 1), (3072, 32606), (4099, 9014)])
    with pytest.raises(IngestError, match="the unit 9014, which is not understood"):
        read_file(write_cloud(tmp_path / "a.las", create_points(10, 10, 100), None, records, version="1.2"))


def test_an_option_does_not_override_a_description_of_elevation(tmp_path):
    assert measure_slope_deg(write_raster(tmp_path / "a.tif", HEIGHTS_M), is_elevation=False) == SLOPE_DEG


@pytest.mark.parametrize("values", [HEIGHTS_M, np.linspace(-1, 150, 400).reshape(20, 20)], ids=["degrees", "percent"])
def test_unlabelled_values_that_could_be_slopes_need_a_sidecar(tmp_path, values):
    with pytest.raises(IngestError, match=r"could be slopes.*a\.tif\.json"):
        read_file(path := write_band(tmp_path / "a.tif", values), is_elevation=True, **TIME)
    assert read_file(write_sidecar(path, is_elevation=True), **TIME).tiles is not None


@pytest.mark.parametrize("fill_value", [-99, -2, 255, 999])
def test_an_undeclared_fill_value_does_not_make_slopes_elevation(tmp_path, fill_value):
    path = write_band(tmp_path / "a.tif", np.pad(HEIGHTS_M, 10, constant_values=fill_value))
    with pytest.raises(IngestError, match="could be slopes"):
        read_file(path, is_elevation=True, **TIME)
    write_band(path, np.pad(HEIGHTS_M + 300, 10, constant_values=fill_value))
    assert read_file(path, is_elevation=True, **TIME).tiles is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unlabelled aspects cannot be told from heights")
def test_an_unlabelled_aspect_raster_under_the_option_gives_no_tiles(tmp_path):
    path = write_band(tmp_path / "a.tif", create_heights(20, 20) - 120)
    with contextlib.suppress(IngestError):
        assert read_file(path, is_elevation=True, **TIME).tiles is None


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a.prj", CRS(32605).to_wkt("WKT1_ESRI"), "zone 6N.*but a.prj states .*zone 5N"),
        ("a.prj", CRS(26706).to_wkt("WKT1_ESRI"), "WGS 84.*but a.prj states NAD27"),
        ("a.prj", "Projection UTM", "a.prj states 'Projection UTM', which is not understood"),
        ("a.tif.aux.xml", "<PAMDataset><SRS>EPSG:32605</SRS></PAMDataset>", r"zone 6N.*aux\.xml.*zone 5N"),
    ],
    ids=["zone", "datum", "garbage", "pam"],
)
def test_an_auxiliary_file_does_not_override_the_system(tmp_path, name, text, cause):
    path = write_raster(tmp_path / "a.tif", HEIGHTS_M)
    ground = read_file(path, **TIME).whole.locate()
    (tmp_path / name).write_text(text)
    with pytest.raises(IngestError, match=cause):
        read_file(path, **TIME)
    assert read_file(write_sidecar(path, crs=UTM_6N), **TIME).whole.locate() == ground


def test_the_prj_file_of_a_shapefile_fills_no_gap(tmp_path):
    path = write_raster(tmp_path / "a.tif", HEIGHTS_M, crs=None)
    (tmp_path / "a.prj").write_text(CRS(32605).to_wkt("WKT1_ESRI"))
    (tmp_path / "a.shp").write_bytes(bytes(100))
    assert read_file(path, crs=UTM_6N, **TIME).properties == {"crs": UTM_6N}


def test_auxiliary_files_must_agree_with_the_grid_and_the_unit(tmp_path):
    path = write_band(tmp_path / "a.tif", HEIGHTS_M, "elevation", "m")
    (tmp_path / "a.tfw").write_text(f"1\n0\n0\n-1\n{ORIGIN.c + 0.5}\n{ORIGIN.f - 0.5}\n")
    assert measure_slope_deg(path) == SLOPE_DEG
    (tmp_path / "a.tfw").write_text(f"1\n0\n0\n-1\n{ORIGIN.c + 1000.5}\n{ORIGIN.f - 0.5}\n")
    with pytest.raises(IngestError, match=r"377600.*but a\.tfw states .*378600"):
        read_file(path, **TIME)
    (tmp_path / "a.tfw").unlink()
    write_pam_file(path, "<GeoTransform>378600,1,0,7602000,0,-1</GeoTransform>")
    with pytest.raises(IngestError, match=r"377600.*but an auxiliary file states .*378600"):
        read_file(path, **TIME)
    write_pam_file(path, '<PAMRasterBand band="1"><UnitType>ft</UnitType></PAMRasterBand>')
    with pytest.raises(IngestError, match=r"'m', but its \.aux\.xml file states the unit 'ft'"):
        read_file(path, **TIME)


@pytest.mark.parametrize(
    ("text", "cause"),
    [(CRS(4978).to_wkt(), "Geocentric"), ('LOCAL_CS["rover",UNIT["metre",1]]', "rover"), ("PROJCS[", "not understood")],
    ids=["geocentric", "local", "garbage"],
)
def test_the_option_does_not_replace_a_stated_system(tmp_path, text, cause):
    records = [laspy.VLR("LASF_Projection", 2112, "", text.encode() + b"\0")]
    path = write_cloud(tmp_path / "a.las", create_points(10, 10, 100), None, records)
    for position in ({}, {"lat": 68, "lon": -150}):
        with pytest.raises(IngestError, match=cause):
            read_file(path, crs=UTM_6N, **position)


def test_an_unnamed_local_system_with_a_vertical_one_states_only_the_unit(tmp_path):
    text = f'COMPD_CS["unknown",LOCAL_CS["unnamed",UNIT["metre",1]],{CRS(6360).to_wkt("WKT1_GDAL")}]'
    records = [laspy.VLR("LASF_Projection", 2112, "", text.encode() + b"\0")]
    path = write_cloud(tmp_path / "a.las", create_points(20, 20, 3000, SLOPE_DEG) / (1, 1, 0.3048), None, records)
    assert measure_slope_deg(path, crs=UTM_6N, lat=68, lon=-150) == SLOPE_DEG


def test_a_world_file_may_round_the_size_of_cells(tmp_path):
    path, grid = tmp_path / "a.tif", Affine(3.6037e-7, 0, -149.95, 0, -1.3454e-7, 68.02)
    with rasterio.open(path, "w", "GTiff", 8, 8000, 1, "EPSG:4326", grid, "uint8") as dataset:
        dataset.write(np.ones((8000, 8), "uint8"), 1)
    ground, origin = read_file(path, **TIME).whole.locate(), "{:.10f}\n{:.10f}\n".format(*grid @ (0.5, 0.5))
    path.with_suffix(".tfw").write_text(f"0.0000003604\n0\n0\n-0.0000001345\n{origin}")
    assert read_file(path, **TIME).whole.locate() == ground
    path.with_suffix(".tfw").write_text(f"0.0000003604\n0\n0\n-0.0000001346\n{origin}")
    with pytest.raises(IngestError, match=r"a\.tfw states.*delete the auxiliary file"):
        read_file(path, **TIME)


@pytest.mark.parametrize("datum", ["World Geodetic System 1984", "ITRF2014", "NAD83(2011)"])
def test_datums_within_metres_of_wgs_84_are_accepted(tmp_path, datum):
    assert (
        read_file(write_photo(tmp_path / "a.jpg", gps_tags={GPS.GPSMapDatum: datum}), **TIME).whole.locate().lat == 68.5
    )


def test_a_position_in_a_sidecar_must_agree_with_the_system(tmp_path):
    path = write_raster(tmp_path / "a.tif", HEIGHTS_M)
    ground = read_file(path, **TIME).whole.locate()
    assert read_file(write_sidecar(path, lat=ground.lat, lon=ground.lon), **TIME).whole.locate() == ground
    with pytest.raises(IngestError, match=r"position 68\.6, -150\.0, but its data is at 68\.50"):
        read_file(write_sidecar(path, lat=68.6, lon=-150), **TIME)


@pytest.mark.parametrize("gps_time_s", [604_900, -0.05, 900_000, 9e6])
def test_seconds_beyond_a_week_give_no_date(tmp_path, gps_time_s):
    path = write_cloud(tmp_path / "a.laz", create_points(10, 10, 100), gps_time=gps_time_s)
    assert read_file(path, **TIME).whole.captured_at == CAPTURED_AT


def test_times_of_a_photo_must_agree(tmp_path):
    gps_tags = {GPS.GPSDateStamp: f"{CAPTURED_AT - timedelta(weeks=1024):%Y:%m:%d}", GPS.GPSTimeStamp: (12, 0, 0)}
    path = write_photo(tmp_path / "a.jpg", gps_tags=gps_tags, exif_tags=CAMERA_TIME)
    with pytest.raises(IngestError, match=r"2004:11:15.*but its DateTimeOriginal states 2024:07:01"):
        read_file(path, **TIME)
    assert read_file(write_sidecar(path, **TIME)).whole.captured_at == CAPTURED_AT
    gps_tags = {GPS.GPSDateStamp: "2024:07:01", GPS.GPSTimeStamp: (IFDRational(0, 0),) * 3}
    path = write_photo(tmp_path / "b.jpg", gps_tags=gps_tags, exif_tags=CAMERA_TIME)
    assert read_file(path).whole.captured_at == CAPTURED_AT


def test_a_time_may_end_with_utc(tmp_path):
    path = write_photo(tmp_path / "a.jpg", gps_tags={}, exif_tags={Base.DateTimeOriginal: "2024:07:01 12:00:00 UTC"})
    assert read_file(path).whole.captured_at == CAPTURED_AT


def test_the_option_does_not_replace_a_stated_time(tmp_path):
    path = write_photo(tmp_path / "a.jpg", gps_tags={}, exif_tags={Base.DateTimeOriginal: "2024:06:01 04:00:00"})
    with pytest.raises(IngestError, match=r"2024:06:01 04:00:00 without a time zone, but --captured-at is 2024-07-01"):
        read_file(path, **TIME)
    with rasterio.open(path := write_raster(tmp_path / "a.tif", HEIGHTS_M), "r+") as dataset:
        dataset.update_tags(ns="IMAGERY", ACQUISITIONDATETIME="01/06/2024")
    with pytest.raises(IngestError, match="'01/06/2024', which is not understood"):
        read_file(path, **TIME)


def write_signed_photo(path, reference):
    """Pillow writes no signed longitude, so its type and its first numerator are changed afterwards."""
    data = write_photo(path, lon=149.5 if reference == "E" else -149.5).read_bytes()
    data = data.replace(struct.pack(">HHI", GPS.GPSLongitude, 5, 3), struct.pack(">HHI", GPS.GPSLongitude, 10, 3))
    path.write_bytes(data.replace(struct.pack(">ii", 149, 1), struct.pack(">ii", -149, 1)))
    return path


def test_a_sign_must_agree_with_the_hemisphere(tmp_path):
    assert read_file(write_signed_photo(tmp_path / "a.jpg", "W")).whole.locate().lon == -149.5
    with pytest.raises(IngestError, match=r"-149\.0, 30\.0, 0\.0\) E, which is not understood"):
        read_file(write_signed_photo(tmp_path / "b.jpg", "E"))


@pytest.mark.parametrize(
    "tags", [{GPS.GPSMapDatum: "NAD27"}, {GPS.GPSLongitudeRef: ""}, {GPS.GPSLatitude: (68, 75, 0)}]
)
def test_the_option_does_not_replace_a_stated_position(tmp_path, tags):
    with pytest.raises(IngestError, match=r"its EXIF position .* not understood"):
        read_file(write_photo(tmp_path / "a.jpg", gps_tags=tags), lat=68, lon=-150, **TIME)


def test_unknown_rationals_are_no_position(tmp_path):
    unknown = (IFDRational(77, 79),) * 3
    path = write_photo(tmp_path / "a.jpg", gps_tags={GPS.GPSLatitude: unknown, GPS.GPSLongitude: unknown})
    path.write_bytes(path.read_bytes().replace(struct.pack(">II", 77, 79), b"\xff" * 8))
    assert read_file(path, lat=68, lon=-150, **TIME).whole.locate().lat == 68


def write_fixes(path, messages):
    with path.open("wb") as file:
        writer = Writer(file)
        writer.start("ros2")
        schema_id = writer.register_schema("sensor_msgs/msg/NavSatFix", "ros2msg", FIX_DEFINITION.encode())
        channel_id, time_ns = writer.register_channel("/fix", "cdr", schema_id), int(CAPTURED_AT.timestamp()) * 10**9
        for message in messages:
            writer.add_message(channel_id, time_ns, message, time_ns)
        writer.finish()
    return path


def test_an_undecodable_fix_is_invalid(tmp_path):
    fix = b"\0\1\0\0" + struct.pack("<b7x2d", 0, 68.5, -150)
    assert read_file(write_fixes(tmp_path / "a.mcap", [fix, fix[:9], fix])).whole.locate().lon == pytest.approx(-150)
    with pytest.raises(IngestError, match=r"/fix.*compressed or damaged.*b\.mcap\.json"):
        read_file(path := write_fixes(tmp_path / "b.mcap", [fix[:9]])).whole.locate()
    assert read_file(write_sidecar(path, lat=68, lon=-150)).whole.locate().lat == 68


@pytest.mark.parametrize("name", ["a.las", "a.laz"])
def test_a_cloud_with_bytes_in_no_record_is_not_split(tmp_path, name):
    path = write_cloud(tmp_path / name, create_points(10, 10, 100))
    assert len(list(read_file(path).whole.split())) == 2
    path.write_bytes(path.read_bytes() + b"trailer")
    with pytest.raises(IngestError, match="would lack its bytes from offset"):
        list(read_file(path).whole.split())


def test_a_cloud_with_waveforms_and_a_raster_with_pages_are_not_split(tmp_path):
    cloud = laspy.read(path := write_cloud(tmp_path / "a.las", create_points(10, 10, 100)))
    cloud.evlrs.append(laspy.VLR("LASF_Spec", 65535, "", bytes(range(256))))
    cloud.write(path)
    assert len(list(read_file(path).whole.split())) == 2
    cloud.header.global_encoding.waveform_data_packets_internal = True
    cloud.write(path)
    with pytest.raises(IngestError, match="would lack its waveform packets"):
        list(read_file(path).whole.split())
    path = write_raster(tmp_path / "a.tif", HEIGHTS_M)
    with rasterio.open(path, "w", "GTiff", 20, 20, 1, UTM_6N, ORIGIN, "float32", APPEND_SUBDATASET="YES") as dataset:
        dataset.write(HEIGHTS_M, 1)
    with pytest.raises(IngestError, match="only the first of its 2 pages"):
        list(read_file(path, **TIME).whole.split())


def test_the_parts_of_a_raster_have_its_tags(tmp_path):
    with rasterio.open(path := write_raster(tmp_path / "a.tif", HEIGHTS_M), "r+") as dataset:
        dataset.update_tags(ns="SURVEY", rig="7")
    with rasterio.open(io.BytesIO(next(read_file(path, **TIME).whole.split()).encode(0))) as part:
        assert part.tags(ns="SURVEY") == {"rig": "7"}


def test_a_preallocated_cloud_is_unfinished(tmp_path):
    path = write_cloud(tmp_path / "a.las", create_points(10, 10, 100))
    path.write_bytes(path.read_bytes()[:-1000] + bytes(1000))
    with pytest.raises(IngestError, match=r"unfinished.*zero bytes"):
        read_file(path)
