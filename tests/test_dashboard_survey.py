"""The dashboard of a survey with 100 real nodes and 240 areas, on a laptop's screen."""

import json
import re
from collections.abc import Iterator
from datetime import timedelta
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from dashboard_support import browser as browser
from dashboard_support import edit_responses, open_dashboard, submit_search
from dashboard_support import page as page
from support import CAIRN, MARKUP, START, Endpoint, build_box, start_cairn, wait_until

AREA_COUNT = 240
HOLE_COUNT, NOTE_COUNT = 130, 20
# Weights, and whether each is distinct.
KINDS = {"thaw_hole": (8, True), "note": (4, True), "recording": (0.01, True), "terrain_scan": (1, False)}
KINDS |= dict.fromkeys(("terrain_tile", "elevation_raster", "orthophoto", "photo"), (0.25, False))
ROLES = {"north": "station", "south": "station", "relay": "satellite"} | {f"robot-{it}": "robot" for it in range(97)}
BLIND_ROBOTS, SUPPLIED_ROBOT = [f"robot-{index}" for index in range(10, 14)], "robot-20"
# The link of robot-1 carries headers, but no large payload.
CONTACTS = """start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss
0,7200,north,south,100000000,100000000,full,1,0
0,7200,relay,north,100000000,100000000,full,1,0
0,7200,robot-0,relay,100000000,100000000,full,1,0
0,7200,robot-1,relay,100000,100000,full,1,0
{}108000,108600,robot-2,relay,100000,100000,full,1,0
""".format("".join(f"0,7200,{name},relay,10000000,10000000,full,1,0\n" for name in [*BLIND_ROBOTS, SUPPLIED_ROBOT]))


def get_bounds(index: int) -> tuple[float, float, float, float]:
    """Each area is 1.6 km wide and 2.2 km long."""
    west, south = -150 + 0.06 * (index % 20), 68 + 0.03 * (index // 20)
    return west, south, west + 0.04, south + 0.02


def locate_hole(index: int) -> dict[str, float]:
    west, south, _, _ = get_bounds(30)
    return {"lat": south + 0.001 + 0.0014 * (index // 12), "lon": west + 0.002 + 0.003 * (index % 12)}


@pytest.fixture(scope="module")
def station(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Endpoint]:
    """valley-10 is scanned, valley-20 has one small scan, valley-30 many hazards, and valley-40 a pending one."""
    scenario, state = tmp_path_factory.mktemp("scenario"), tmp_path_factory.mktemp("state")
    settings = (
        f'name = "survey"\nstart = "{START.isoformat()}"\nduration_s = 172800\nwarmup_s = 0\ncell_resolution = 10\n'
    )
    for name, (weight, is_distinct) in KINDS.items():
        settings += (
            f"[kinds.{name}]\nweight = {weight:.2f}\nhalf_life_s = 86400\ndistinct = {json.dumps(is_distinct)}\n"
        )
    areas = [
        {"type": "Feature", "properties": {"name": f"valley-{index}"}, "geometry": build_box(*get_bounds(index))}
        for index in range(AREA_COUNT)
    ]
    files = {
        "scenario.toml": settings,
        "nodes.csv": "node,role,storage_bytes\n" + "".join(f"{name},{role},{10**8}\n" for name, role in ROLES.items()),
        "contacts.csv": CONTACTS,
        "observations.csv": "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes\n",
        "visits.csv": "robot,area,declared_s,expected_s,entry_s\n",
        "areas.geojson": json.dumps({"type": "FeatureCollection", "features": areas}),
    }
    for name, text in files.items():
        (scenario / name).write_text(text)
    with start_cairn("cluster", "up", scenario, "--state-directory", state) as lines:
        assert "nodes are ready" in next(lines, "")
        entries = json.loads((state / "endpoints.json").read_text())
        nodes = {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}
        client = nodes["robot-0"].create_client()

        def put_disc(area_index: int, radius_m: float, kind: str, age_h: float, payload: bytes = b"x") -> None:
            west, south, east, north = get_bounds(area_index)
            centre = {"lat": (south + north) / 2, "lon": (west + east) / 2, "radius_m": radius_m}
            client.put_observation(payload, kind=kind, captured_at=START - timedelta(hours=age_h), **centre)

        put_disc(10, 1400, "terrain_scan", 30)
        put_disc(20, 40, "terrain_scan", 0)
        for index in range(HOLE_COUNT + NOTE_COUNT):
            fields: dict[str, Any] = {"captured_at": START - timedelta(minutes=index), "radius_m": 5}
            kind = "thaw_hole" if index < HOLE_COUNT else "note"
            client.put_observation(b"x", kind=kind, properties={"index": index}, **fields, **locate_hole(index))
        client = nodes["robot-1"].create_client()
        put_disc(40, 5, "thaw_hole", 0, bytes(30_000_000))
        north = nodes["north"].create_client()
        wait_until(lambda: north.get_status().observation_count == 2 + HOLE_COUNT + NOTE_COUNT)
        wait_until(lambda: (answer := north.query_area("valley-40")).pending and answer.check_limits(max_age_s=3600))
        # Without a position or an intent, a robot is sent nothing.
        for name in BLIND_ROBOTS:
            nodes[name].create_client().query_area("valley-30")
        client = nodes[SUPPLIED_ROBOT].create_client()
        client.put_intent("next", area="valley-10", expected_at=START)
        wait_until(lambda: client.get_status().observation_count == 1)
        client.query_area("valley-10")
        yield nodes["north"]


@pytest.fixture(autouse=True)
def _open_on_a_laptop(page: Page, station: Endpoint) -> None:
    page.set_viewport_size({"width": 1280, "height": 720})
    open_dashboard(page, station)
    expect(page.locator("#map-areas [data-share]")).to_have_count(AREA_COUNT)


def test_the_table_of_areas_sorts_by_what_is_unscanned_old_or_missing(page: Page) -> None:
    page.get_by_role("button", name="Areas").click()
    rows = page.locator("#areas tbody tr")
    expect(rows).to_have_count(AREA_COUNT)
    expect(rows.first.locator("td")).to_have_text(["valley-0", "100.0%", "0.0%", "\N{EN DASH}", "0", "0 B"])
    expect(rows.last.locator("td")).to_have_text(
        ["valley-10", "0.0%", "100.0%", re.compile(r"30\.\d h ago"), "0", "0 B"]
    )
    for title, expected_name, expected_text in [
        ("Known, not held here", "valley-40", "30 MB"),
        ("Hazards", "valley-30", str(HOLE_COUNT + NOTE_COUNT)),
        ("Newest scan here", "valley-0", "100.0%"),
        ("Newest scan here", "valley-20", "99.9%"),
    ]:
        page.locator("#areas").get_by_role("button", name=title).click()
        expect(rows.first).to_contain_text(re.compile(f"^{expected_name}.*{expected_text}"))
    page.get_by_label("Filter areas").fill("EY-23")
    expect(rows).to_have_count(11)
    rows.get_by_role("button", name="valley-231").click()
    expect(page.locator("#answer h2")).to_have_text("valley-231")


def test_one_new_scan_does_not_give_an_area_the_colour_of_a_surveyed_one(page: Page) -> None:
    def expect_colour(area_index: int, label: str) -> None:
        key = page.locator("#map-legend").get_by_text(label, exact=True)
        colour = key.evaluate("key => getComputedStyle(key, '::before').backgroundColor")
        expect(page.locator(f"[data-area=valley-{area_index}]")).to_have_css("fill", colour)

    for area_index, label in [(0, "no observation"), (10, "more"), (20, "under 10%")]:
        expect_colour(area_index, label)
    page.get_by_label("Colour of the areas").select_option("Newest observation")
    expect_colour(20, "under 1 h")


def test_the_list_is_in_view_and_has_pages_and_a_filter(page: Page) -> None:
    submit_search(page, "valley-30")
    entries = page.locator("#on-board tbody")
    expect(entries).to_have_count(100)
    expect(entries.nth(2)).to_be_in_viewport(ratio=1)
    page.get_by_role("button", name="Next", exact=True).click()
    expect(entries).to_have_count(HOLE_COUNT + NOTE_COUNT - 100)
    page.locator("#kind-filter").get_by_role("button", name="note").click()
    expect(entries.locator("td[data-label=Kind]")).to_have_text(["note"] * NOTE_COUNT)
    expect(page.locator("#map-observations .hazard")).to_have_count(HOLE_COUNT + NOTE_COUNT)


def test_a_click_on_a_hazard_selects_it_on_its_page(page: Page, station: Endpoint) -> None:
    header = station.create_client().query_area("valley-30").observations[-1]
    submit_search(page, "valley-30")
    page.locator("#kind-filter").get_by_role("button", name="thaw_hole").click()
    measure_centre = """id => {
        const box = document.querySelector(`[data-id='${id}']`).getBoundingClientRect();
        return [box.x + box.width / 2, box.y + box.height / 2];
    }"""
    page.mouse.click(*page.evaluate(measure_centre, header.id))
    expect(page.locator("#on-board .selected")).to_contain_text(header.id)
    expect(page.locator("#on-board .selected")).to_be_in_viewport()
    expect(page.locator("#map-observations .selected")).to_have_attribute("data-id", header.id)


def test_a_pass_of_the_next_day_is_shown(page: Page) -> None:
    expect(page.locator("#nodes tbody tr")).to_have_count(len(ROLES))
    expect(page.locator("#nodes tr[data-key=robot-2]")).to_contain_text(re.compile(r"in (30\.0|29\.\d) h, relay"))
    expect(page.locator("#nodes tr[data-key=robot-3]")).to_contain_text("none planned")


@pytest.mark.parametrize(("text", "title"), [("valley-30", "valley-30"), ("68.04, -149.38", "The outlined ground")])
def test_a_reload_keeps_the_query(page: Page, text: str, title: str) -> None:
    submit_search(page, text)
    expect(page.locator("#on-board tbody")).to_have_count(100)
    expected_caption = page.locator("#on-board caption").text_content() or ""
    page.reload()
    expect(page.locator("#answer h2")).to_have_text(title)
    expect(page.locator("#on-board caption")).to_have_text(expected_caption)
    expect(page.locator("#map-labels")).to_contain_text("valley-30")
    page.get_by_role("button", name="Close").click()
    page.reload()
    expect(page.locator("#map-areas [data-share]")).to_have_count(AREA_COUNT)
    expect(page.locator("#query-hint")).to_be_visible()


def test_the_table_of_entries_shows_the_poorly_supplied_first_and_says_why(page: Page, station: Endpoint) -> None:
    page.get_by_role("button", name="Entries").click()
    expect(page.locator("#entry-summary")).to_contain_text("4 poorly supplied (4 no notice). 4 blind")
    expect(page.locator("#figures")).to_contain_text("Entry recall, last 24 h20.0%")
    rows = page.locator("#entries tbody tr")
    expect(rows.last).to_contain_text(re.compile(f"^{SUPPLIED_ROBOT}valley-10 07-01 00:0.100.0% so far"))
    # The hazards of the last hour do not count.
    hazards = re.compile(r"^0 of 9\d, blind$")
    expected_cells = ["robot-10", re.compile("^valley-30"), "0.0% so far", "unknown", hazards, "no claim"]
    expect(rows.first.locator("td")).to_have_text([*expected_cells, "It had declared no intent."])
    expect(rows.nth(2)).to_be_in_viewport(ratio=1)
    page.get_by_label("Poorly supplied").check()
    expect(rows).to_have_count(len(BLIND_ROBOTS))
    page.get_by_label("Filter entries").fill("T-12")
    rows.get_by_role("button", name="valley-30").click()
    expect(page.locator("#answer h2")).to_have_text("valley-30")

    output = station.run_command(CAIRN, "entries", "--poorly-supplied", "--since", "1h", "--area", "valley-30").stdout
    assert re.search(r"poorly supplied +4 no_notice\n", output)
    assert len(re.findall(r"valley-30 +0.00 .* no_notice, BLIND +provisional without", output)) == len(BLIND_ROBOTS)
    [entry] = station.create_client().list_entries(robot=SUPPLIED_ROBOT, poorly_supplied=False).entries
    assert (entry.area, entry.recall, entry.cause) == ("valley-10", 1, None)
    assert station.create_client().list_entries(until=START).summary.entry_count == 0


def test_the_worst_of_thousands_of_entries_are_shown_and_names_stay_text(page: Page) -> None:
    def add_entries(body: dict[str, Any]) -> None:
        """A day of the whole fleet, with one poorly supplied entry of each cause among the oldest."""
        causes = ["missed_passes", "captured_after_pass", "no_notice", "not_delivered", "not_known"]
        shared = {"state": "final", "awaited_robots": [], "awaited_robot_count": 0, "blind": False, "old_claim": False}
        shared |= {"notice_s": 600, "contact_age_s": 7200, "missed_pass_count": 2, "claim_age_s": 1800}
        shared |= {"position": {"lat": 68, "lon": -150}, "hazard_count": 40, "listed_hazard_count": 39}
        body["entries"] = [
            shared
            | {"robot": f"robot-{index % 97}", "area": f"valley-{index % AREA_COUNT}" if index else MARKUP}
            | {"entered_at": (START + timedelta(seconds=index)).isoformat(), "estimated_recall": 0.9}
            | (
                {"recall": index / 10, "cause": causes[index]}
                if index < len(causes)
                else {"recall": 0.9, "cause": None}
            )
            for index in reversed(range(3000))
        ]
        body["summary"]["entry_count"] = 3000

    edit_responses(page, "entries?*", add_entries)
    page.get_by_role("button", name="Entries").click()
    expect(page.locator("#entry-count")).to_have_text("first 200 of 3,000")
    expect(page.locator("#entries tbody tr:nth-child(-n + 6) td:last-child")).to_have_text(
        [
            "It missed 2 passes, and had no link for 2.0 h.",
            "Most was captured in the 2.0 h since its last pass.",
            "Its intent was 10 min old, and its last pass 2.0 h.",
            "It knew of most, but its passes did not bring the payloads.",
            "It had not heard of most: that was not uploaded yet, or on no satellite.",
            "",
        ]
    )
    expect(page.locator("#entries tbody tr").first).to_contain_text(MARKUP)


def test_the_table_of_passes_has_planned_and_real_bytes(page: Page, station: Endpoint) -> None:
    page.get_by_role("button", name="Passes").click()
    expect(page.locator("#passes tbody tr")).to_have_count(97)
    volumes = [re.compile(rf"^{real} B of [\d.]+ [MG]B planned$") for real in (0, 1)]
    expected_cells = [SUPPLIED_ROBOT, re.compile("ago"), "0", "0 of 1", *volumes]
    expect(page.locator(f"#passes tr[data-key={SUPPLIED_ROBOT}] td")).to_have_text(expected_cells)
    expect(page.locator("#passes tr[data-key=robot-3]")).to_contain_text("no report")
    page.locator("#passes").get_by_role("button", name="Downloaded").click(click_count=2)
    expect(page.locator("#passes tbody tr").first).to_contain_text(SUPPLIED_ROBOT)
    assert re.search(
        r"\nrelay .* 1 B of [\d.]+ [MG]B", station.run_command(CAIRN, "passes", "--robot", SUPPLIED_ROBOT).stdout
    )
    [robot] = station.create_client().list_passes(robot=SUPPLIED_ROBOT)
    assert [(it.peer, it.downloaded_bytes, it.missed) for it in robot.passes] == [("relay", 1, False)]
    # The contact of 9 GB is still open.
    assert robot.reported_at
    assert robot.planned_down_bytes == pytest.approx(1_250_000 * (robot.reported_at - START).total_seconds(), abs=2e6)
