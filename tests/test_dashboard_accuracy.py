"""The dashboard shows what the API says, or says that it does not. Each test has a fleet of its own."""

import json
import os
import re
import signal
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import FloatRect, Page, Route, expect

from dashboard_support import browser as browser
from dashboard_support import edit_responses, measure_box, open_dashboard, submit_search, wait_for_refreshes
from dashboard_support import page as page
from support import CAIRN, START, Endpoint, build_box, start_cairn, wait_until

DAY_S = 86400
# West, south, east and north. "alder" is 1.5 km wide and 2.2 km long.
AREAS = {"alder": (-150.0, 71.0, -149.96, 71.02), "birch": (-150.0, 45.0, -149.96, 45.02)}
CENTRE = {"lat": 71.01, "lon": -149.98}
# The rover's link is too slow for a large payload, so other nodes have only its header.
CONTACTS = f"""start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss
0,7200,rover,relay,200000,200000,full,1,0
0,7200,relay,north,10000000,10000000,full,1,0
0,7200,north,south,10000000,10000000,full,1,0
{2 * DAY_S},{2 * DAY_S + 600},late,relay,200000,200000,full,1,0
"""
ROLES = {"rover": "robot", "late": "robot", "relay": "satellite", "north": "station", "south": "station"}


@dataclass
class Survey:
    directory: Path
    nodes: dict[str, Endpoint]
    process_ids: dict[str, int]

    def put_hole(self, node: str = "late", payload: bytes = b"hole", **fields: Any) -> str:
        fields = {"kind": "hole", "captured_at": START - timedelta(minutes=1), "radius_m": 3, **CENTRE, **fields}
        return self.nodes[node].create_client().put_observation(payload, **fields).id

    def change_manifest(self, *arguments: str | Path) -> None:
        for command in (arguments, ["publish"]):
            self.nodes["north"].run_command(CAIRN, "fleet", *command, "--fleet", self.directory / "state/fleet")


def write_areas(path: Path, areas: dict[str, tuple[float, float, float, float]]) -> None:
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": build_box(*box)} for name, box in areas.items()
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


@pytest.fixture(autouse=True)
def survey(tmp_path: Path) -> Iterator[Survey]:
    """As an autouse fixture it outlives the page, whose routes fetch from the nodes."""
    scenario = tmp_path / "scenario"
    scenario.mkdir()
    files = {
        "scenario.toml": f'name = "survey"\nstart = "{START.isoformat()}"\nduration_s = {3 * DAY_S}\nwarmup_s = 0\n'
        "cell_resolution = 10\n[kinds.hole]\nweight = 1.0\nhalf_life_s = 86400\n",
        "nodes.csv": "node,role,storage_bytes\n" + "".join(f"{name},{role},{10**8}\n" for name, role in ROLES.items()),
        "contacts.csv": CONTACTS,
        "observations.csv": "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes\n",
        "visits.csv": "robot,area,declared_s,expected_s,entry_s\n",
    }
    for name, text in files.items():
        (scenario / name).write_text(text)
    write_areas(scenario / "areas.geojson", AREAS)
    with start_cairn("cluster", "up", scenario, "--state-directory", tmp_path / "state") as lines:
        assert "nodes are ready" in next(lines, "")
        entries = json.loads((tmp_path / "state/endpoints.json").read_text())
        nodes = {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}
        yield Survey(tmp_path, nodes, {name: entry["pid"] for name, entry in entries.items()})


def open_area(page: Page, node: Endpoint, name: str = "alder") -> None:
    open_dashboard(page, node)
    expect(page.locator("#map-areas path")).to_have_count(len(AREAS))
    submit_search(page, name)
    expect(page.locator("#coverage")).to_be_visible()


def get_colour(page: Page, selector: str) -> str:
    expect(page.locator(selector)).to_have_count(1)
    return str(page.evaluate("selector => getComputedStyle(document.querySelector(selector)).stroke", selector))


def test_a_correction_is_a_hazard_unless_it_withdraws_one(page: Page, survey: Survey) -> None:
    survey.put_hole(supersedes=survey.put_hole(), radius_m=200)
    survey.put_hole(supersedes=survey.put_hole(lat=71.005), lat=71.005, properties={"withdrawn": True})
    open_area(page, survey.nodes["late"])
    expect(page.locator("#map-observations circle")).to_have_class(["withdrawal", "hazard"])
    assert measure_box(page.locator("#map-observations .hazard"))["width"] > 30


def test_a_correction_that_is_dated_in_the_future_leaves_the_hazard_live(page: Page, survey: Survey) -> None:
    survey.put_hole(supersedes=survey.put_hole(), captured_at=START + timedelta(days=1), properties={"withdrawn": True})
    open_area(page, survey.nodes["late"])
    expect(page.locator("#map-observations circle.hazard")).to_have_count(1)
    expect(page.locator("#answer")).not_to_contain_text("Superseded by")
    expect(page.locator("#answer")).to_contain_text("Dated in the future")


def test_a_pause_of_the_node_does_not_delay_later_refreshes(page: Page, survey: Survey) -> None:
    open_area(page, survey.nodes["late"])
    wait_for_refreshes(page, "query")
    os.kill(survey.process_ids["late"], signal.SIGSTOP)
    try:
        page.wait_for_timeout(6000)
    finally:
        os.kill(survey.process_ids["late"], signal.SIGCONT)
    page.wait_for_timeout(1000)
    survey.put_hole(payload=bytes(7000))
    # Twenty times the pause would be the longest delay, which is a minute.
    expect(page.locator("#map-observations .hazard")).to_have_count(1, timeout=40_000)
    expect(page.locator("#nodes tr[data-key=late]")).to_contain_text("7 kB (1)", timeout=40_000)


@pytest.mark.parametrize(("path", "panel"), [("query", "#query-panel"), ("fleet", "#node-panel")])
def test_a_part_that_is_rarely_refreshed_shows_its_age(page: Page, survey: Survey, path: str, panel: str) -> None:
    def delay_request(route: Route) -> None:
        page.wait_for_timeout(1000)
        route.continue_()

    page.route(f"**/v1/{path}", delay_request)
    open_area(page, survey.nodes["late"])
    expect(page.locator(panel)).to_contain_text(re.compile(r"Not refreshed for \d+ s"))


def test_a_truncated_answer_says_what_the_map_lacks(page: Page, survey: Survey) -> None:
    for index in range(5):
        survey.put_hole(lat=71.002 + 0.003 * index)
    page.route("**/v1/query", lambda route: route.continue_(post_data={"area": "alder", "limit": 3}))
    open_area(page, survey.nodes["late"])
    expect(page.locator("#answer")).to_contain_text("The map is incomplete: it shows only 3 of 5 hole.")


def test_a_searched_view_stays_outlined(page: Page, survey: Survey) -> None:
    open_area(page, survey.nodes["late"])
    page.get_by_role("button", name="Search this view").click()
    for _ in range(2):
        page.get_by_label("Zoom out").click()
    outline, view = measure_box(page.locator("#map-searched")), measure_box(page.locator("#map"))
    assert [outline["width"], outline["height"]] == pytest.approx([view["width"] / 4, view["height"] / 4], abs=3)
    submit_search(page, "alder")
    expect(page.locator("#map-searched")).to_have_attribute("d", "")


def test_robots_names_and_the_legend_never_cover_a_hazard(page: Page, survey: Survey) -> None:
    survey.put_hole()
    edit_responses(page, "fleet", lambda fleet: fleet["nodes"][1]["health"].update(position=CENTRE))
    open_area(page, survey.nodes["late"])
    expect(page.locator("#map-robots path")).to_have_count(1)
    # SVG paints in the order of the document.
    expect(page.locator("#map-robots path, #map-labels text, #map .hazard").last).to_have_class("hazard")
    view = measure_box(page.locator("#map"))
    assert view["bottom"] <= measure_box(page.locator("#map-legend"))["top"]
    assert all(measure_box(page.locator(part))["bottom"] <= view["top"] for part in ["#map-controls", "#map-scale"])


def test_a_small_polygon_far_from_its_position_has_a_marker(page: Page, survey: Survey) -> None:
    survey.put_hole(footprint=build_box(-149.98, 71.011, -149.9799, 71.011036), radius_m=0)
    open_area(page, survey.nodes["late"])
    marker, polygon = (measure_box(page.locator(f"#map-observations {tag}")) for tag in ["circle", "path"])
    assert marker["width"] >= 9
    assert marker["left"] < polygon["left"] < marker["right"]
    assert marker["top"] < polygon["top"] < marker["bottom"]


@pytest.mark.parametrize("width_m", [0, 20])
def test_a_pending_line_differs_from_one_on_board(page: Page, survey: Survey, width_m: int) -> None:
    for lat, payload in [(71.005, b"line"), (71.015, bytes(20_000_000))]:
        line = {"type": "LineString", "coordinates": [[-149.99, lat], [-149.97, lat]]}
        survey.put_hole("rover", payload, lat=lat, footprint=line, width_m=width_m, radius_m=0)
        wait_until(lambda: len(survey.nodes["north"].create_client().query_area("alder").observations) == 1)
    open_area(page, survey.nodes["north"])
    assert get_colour(page, "#map path.hazard.pending") != get_colour(page, "#map path.hazard:not(.pending)")


def test_a_linked_withdrawal_is_not_drawn_once_it_is_retracted(page: Page, survey: Survey) -> None:
    original_id = survey.put_hole("rover")
    withdrawal_id = survey.put_hole("rover", b"withdrawal", supersedes=original_id, properties={"withdrawn": True})
    open_area(page, survey.nodes["rover"])
    page.get_by_title(f"Show {original_id}").click()
    page.get_by_title(f"Show {withdrawal_id}").click()
    expect(page.locator("#linked tbody")).to_have_attribute("data-key", withdrawal_id)
    survey.change_manifest("retract", withdrawal_id)
    expect(page.locator("#map-observations .hazard")).to_have_count(1)
    assert page.locator("#map-observations .withdrawal").count() == 0
    expect(page.locator("#answer")).to_contain_text("it is retracted")


def test_a_linked_observation_follows_retractions(page: Page, survey: Survey) -> None:
    original_id = survey.put_hole("rover")
    correction_id = survey.put_hole("rover", b"correction", supersedes=original_id)
    open_area(page, survey.nodes["rover"])
    page.get_by_title(f"Show {original_id}").click()
    expect(page.locator("#linked")).to_contain_text("Superseded by")
    survey.change_manifest("retract", correction_id)
    expect(page.locator("#on-board tbody")).to_have_attribute("data-key", original_id)
    expect(page.locator("#answer")).not_to_contain_text("Superseded by")


@pytest.mark.parametrize(
    ("node", "fields"),
    [
        ("north", {"payload": bytes(20_000_000)}),
        ("rover", {"captured_at": START + timedelta(days=1)}),
        # It lies 1 m inside the edge, in a cell whose centre is outside.
        ("rover", {"lat": 71.00001, "lon": -149.99997, "radius_m": 0}),
    ],
    ids=["pending", "future", "edge"],
)
def test_an_area_with_a_hazard_is_not_grey(page: Page, survey: Survey, node: str, fields: dict[str, Any]) -> None:
    survey.put_hole("rover", **fields)
    open_area(page, survey.nodes[node])
    expect(page.locator("#map-observations .hazard")).to_have_count(1)
    # The areas' colours come from another request, which may have preceded the hazard's arrival.
    expect(page.locator("#map-areas .age-none")).to_have_count(1)
    expect(page.locator("#map-areas .age-none")).to_have_attribute("data-area", "birch")


def test_only_a_station_claims_to_know_all_passes(page: Page, survey: Survey) -> None:
    for node, title in [("relay", "Next pass with this satellite"), ("north", "Next pass")]:
        open_dashboard(page, survey.nodes[node])
        expect(page.locator("#nodes tr[data-key=rover] td").nth(5)).to_have_attribute("data-label", title)
        expect(page.locator("#nodes th").nth(5)).to_have_text(title)


def test_the_shapes_of_a_renamed_area_are_removed(page: Page, survey: Survey) -> None:
    survey.put_hole("rover")
    open_area(page, survey.nodes["rover"])
    expect(page.locator("#map-observations .hazard")).to_have_count(1)
    write_areas(survey.directory / "renamed.geojson", {"aspen": AREAS["alder"], "birch": AREAS["birch"]})
    survey.change_manifest("update", "--areas", survey.directory / "renamed.geojson")
    expect(page.locator("#answer")).to_contain_text("no such area")
    expect(page.locator("#map-observations .hazard")).to_have_count(0)


def shorten_request_timeout(page: Page) -> None:
    """Make the page's timeouts of a minute last 6 s."""
    page.add_init_script("""
        const scale = (delayMs) => (delayMs === 60000 ? 6000 : delayMs);
        const [startTimer, createSignal] = [setTimeout, AbortSignal.timeout.bind(AbortSignal)];
        window.setTimeout = (callback, delayMs) => startTimer(callback, scale(delayMs));
        AbortSignal.timeout = (delayMs) => createSignal(scale(delayMs));""")


def test_a_download_that_makes_progress_outlasts_the_timeout(page: Page, survey: Survey) -> None:
    payload = os.urandom(2_500_000)
    survey.put_hole(payload=payload)
    shorten_request_timeout(page)
    open_area(page, survey.nodes["late"])
    session = page.context.new_cdp_session(page)
    session.send("Network.enable")
    conditions = {"offline": False, "latency": 0, "downloadThroughput": 250_000, "uploadThroughput": -1}
    session.send("Network.emulateNetworkConditions", conditions)
    with page.expect_download() as download:
        page.get_by_title("Download").click()
    assert download.value.path().read_bytes() == payload


def test_a_download_without_progress_fails(page: Page, survey: Survey) -> None:
    survey.put_hole()
    shorten_request_timeout(page)
    page.route("**/payload", lambda _: None)
    open_area(page, survey.nodes["late"])
    page.get_by_title("Download").click()
    expect(page.locator("#error")).to_contain_text("The download failed: the node sent nothing for 60 s")


def test_numbers_in_properties_keep_their_digits(page: Page, survey: Survey) -> None:
    survey.put_hole(properties={"nested": {"ids": [2**64 - 1, 0.5, "a"]}, "stamp_ns": 1799491829123456789})
    open_area(page, survey.nodes["late"])
    expected_text = 'nested: {"ids":[18446744073709551615,0.5,"a"]}; stamp_ns: 1799491829123456789'
    expect(page.locator("#on-board .notes")).to_have_text(expected_text)


def test_missing_bytes_without_a_claim_are_a_lower_bound(page: Page, survey: Survey) -> None:
    edit_responses(page, "query", lambda answer: answer["coverage"]["hole"]["known"].update(size_bytes=5000))
    open_area(page, survey.nodes["late"])
    expect(page.locator("#coverage")).to_contain_text("Not on board: 5 kB or more")


def test_a_plan_that_has_not_started_is_not_expired(page: Page, survey: Survey) -> None:
    open_dashboard(page, survey.nodes["late"])
    expect(page.locator("#figures div", has_text="Contact plan")).to_contain_text(re.compile(r"next pass in 4[78]"))
    expect(page.locator("#warnings")).to_contain_text("has no contact for this node until 2027-07-03")
    report = next(node.health for node in survey.nodes["late"].create_client().get_fleet().nodes if node.health)
    edit_responses(page, "fleet", lambda fleet: fleet["nodes"][1].update(health=report.model_dump(mode="json")))
    open_dashboard(page, survey.nodes["north"])
    expect(page.locator("#warnings")).to_contain_text("no pass was planned within 24 h of the last report on: late")
    expect(page.locator("#warnings")).not_to_contain_text("expired")


@pytest.mark.parametrize(("area", "lat", "width_m"), [("alder", 71.01, 1447), ("birch", 45.01, 3145)])
def test_widths_are_true_at_every_latitude(page: Page, survey: Survey, area: str, lat: float, width_m: int) -> None:
    survey.put_hole(lat=lat, radius_m=500)
    line = {"type": "LineString", "coordinates": [[-149.98, lat - 0.002], [-149.98, lat + 0.002]]}
    survey.put_hole(lat=lat, radius_m=0, footprint=line, width_m=600)
    open_area(page, survey.nodes["late"], area)
    selectors = [f"[data-area={area}]", "#map circle.hazard:not(.marker)", "#map path.hazard", "#map-scale"]
    ground, disc, wide_line, scale_bar = (measure_box(page.locator(selector)) for selector in selectors)
    length, unit = page.locator("#map-scale").inner_text().split()
    pixels_per_m = ground["width"] / width_m
    widths_m = [box["width"] / pixels_per_m for box in [disc, wide_line, scale_bar]]
    assert widths_m == pytest.approx([1000, 600, float(length) * {"m": 1, "km": 1000}[unit]], rel=0.03)
    assert disc["height"] == pytest.approx(disc["width"], rel=0.01)


def test_intents_beyond_the_listed_ones_are_counted(page: Page, survey: Survey) -> None:
    client = survey.nodes["late"].create_client()
    for index in range(5):
        client.put_intent(f"visit-{index}", area="alder", expected_at=START + timedelta(hours=1 + index))
    open_dashboard(page, survey.nodes["late"])
    expect(page.locator("#intents li").last).to_have_text("And 2 more")


def test_a_disk_that_other_files_fill_is_flagged(page: Page, survey: Survey) -> None:
    def shrink_capacity(fleet: dict[str, Any]) -> None:
        health = next(node["health"] for node in fleet["nodes"] if node["name"] == "north")
        health["capacity_bytes"] = health["details"]["free_bytes"] = 100_000

    edit_responses(page, "fleet", shrink_capacity)
    open_dashboard(page, survey.nodes["north"])
    expect(page.locator("#warnings")).to_contain_text("storage is full or nearly full on: north")


def is_corner_coloured_by_hazard(page: Page) -> bool:
    view = measure_box(page.locator("#map"))
    corner = FloatRect(x=view["left"] + 20, y=view["bottom"] - 24, width=4, height=4)
    shown = page.screenshot(clip=corner)
    page.locator("#map-observations").evaluate("layer => (layer.style.visibility = 'hidden')")
    return page.screenshot(clip=corner) != shown


def test_a_pending_hazard_that_encloses_the_view_colours_it(page: Page, survey: Survey) -> None:
    survey.put_hole("rover", bytes(20_000_000), radius_m=9000)
    open_area(page, survey.nodes["north"])
    expect(page.locator("#map-observations .hazard.pending")).to_have_count(1)
    assert is_corner_coloured_by_hazard(page)


def test_areas_that_arrive_after_the_manifest_number_are_drawn(page: Page, survey: Survey) -> None:
    edit_responses(page, "status", lambda status: status.update(manifest_number=1))
    open_area(page, survey.nodes["rover"])
    write_areas(survey.directory / "more.geojson", {**AREAS, "cedar": (-150.0, 72.0, -149.96, 72.02)})
    survey.change_manifest("update", "--areas", survey.directory / "more.geojson")
    expect(page.locator("#map-areas path")).to_have_count(3)


def test_a_claim_in_the_future_is_not_shown_as_fresh(page: Page, survey: Survey) -> None:
    edit_responses(page, "query", lambda answer: answer.update(answered_at="1970-01-02T00:00:00Z"))
    open_area(page, survey.nodes["north"])
    expect(page.locator("#coverage td[data-label='Known as of']")).to_have_text("in the future")


def test_a_property_does_not_reverse_the_next(page: Page, survey: Survey) -> None:
    survey.put_hole(properties={"a_note": "soft\u202e", "depth_m": 12})
    open_area(page, survey.nodes["late"])
    lefts = page.locator("#on-board .notes").evaluate("""row => {
        const texts = document.createTreeWalker(row, NodeFilter.SHOW_TEXT);
        while (!texts.nextNode().data.includes("12"));
        return [..."12"].map((digit) => {
            const [range, index] = [new Range(), texts.currentNode.data.indexOf(digit)];
            range.setStart(texts.currentNode, index);
            range.setEnd(texts.currentNode, index + 1);
            return range.getBoundingClientRect().left;
        });
    }""")
    assert lefts[0] < lefts[1]


def test_a_hazard_far_from_the_areas_is_visible_at_the_highest_zoom(page: Page, survey: Survey) -> None:
    survey.put_hole(lat=-77.8, lon=166.6, radius_m=9000)
    open_area(page, survey.nodes["late"])
    submit_search(page, "-77.8, 166.6")
    expect(page.locator("#map-observations .hazard")).to_have_count(1)
    for _ in range(8):
        page.get_by_label("Zoom in").click()
    assert is_corner_coloured_by_hazard(page)


class KnownBugError(AssertionError):
    """The only failure that an expected failure accepts."""


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the page shows the recall of what is known, even of nothing"
)
def test_ground_that_nobody_has_observed_does_not_show_full_recall(page: Page, survey: Survey) -> None:
    open_area(page, survey.nodes["north"])
    expect(page.locator("#coverage td[data-label='Known as of']")).to_contain_text("ago")
    if "Estimated recall: 100.0%" in (text := page.locator("#answer").inner_text()):
        raise KnownBugError(text)
