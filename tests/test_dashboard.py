"""The dashboard in headless Chromium."""

import json
import os
import re
import signal
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Error, Page, Request, expect

from dashboard_support import browser as browser
from dashboard_support import edit_responses, measure_box, open_dashboard, submit_search, wait_for_refreshes
from dashboard_support import page as page
from support import (
    FORMULA_KIND,
    FORMULA_ROBOT,
    MARKUP,
    MARKUP_AREA,
    START,
    Capture,
    Endpoint,
    build_box,
    start_cairn,
)


def edit_rover_report(page: Page, **fields: Any) -> None:
    """Also give the rover a position, because its real report precedes its first capture."""
    position = {"lat": 68.51, "lon": -149.98}
    edit_responses(page, "fleet", lambda fleet: fleet["nodes"][0]["health"].update(position=position, **fields))


def test_the_fleet_and_its_passes_are_shown(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    rows = page.locator("#nodes tbody tr")
    expect(rows).to_have_count(7)
    expect(page.locator("#figures dd").first).to_have_text("30")
    expect(page.locator("#warnings")).to_contain_text("the contact plan ends within")
    expect(rows.filter(has_text="offline")).to_contain_text("no report")
    expect(page.locator("#nodes tr[data-key=rover]")).to_have_text(
        re.compile(r"robot\d+ (s|min) ago.*B \(\d+\).*B of \d+ MB")
    )
    expect(page.locator("#nodes tr[data-key=relay] path")).to_have_class(["station", "robot", "now"])
    expect(page.locator("#map-areas .age-0")).to_have_attribute("data-area", "alder")
    expect(page.locator("#map-areas .age-none")).to_have_attribute("data-area", MARKUP_AREA)
    expect(page.locator("#nodes tr[data-key=rover]")).to_contain_text("now, relay")
    page.get_by_label("Filter nodes").fill("STAT")
    expect(rows).to_contain_text(["north", "south"])


def test_a_robot_shows_its_unsaved_data_before_any_pass(page: Page, endpoints: dict[str, Endpoint]) -> None:
    client = endpoints["offline"].create_client()
    client.put_observation(bytes(7_500_000), kind="thaw_hole", lat=60, lon=10, captured_at=START)
    backlog = client.get_status().backlog
    expected_text = f"{backlog.bytes / 1e6:.3g} MB ({backlog.count})"
    open_dashboard(page, endpoints["offline"])
    expect(page.locator("#figures div", has_text="Unsaved on this node")).to_contain_text(expected_text)
    expect(page.locator("#nodes tbody tr", has_text="offline")).to_contain_text(expected_text)


def test_a_robot_shows_what_waiting_would_add(page: Page, endpoints: dict[str, Endpoint]) -> None:
    client = endpoints["offline"].create_client()
    client.put_intent("next", area="alder", expected_at=START + timedelta(hours=1))
    try:
        open_dashboard(page, endpoints["offline"])
        expect(page.locator("#intents")).to_have_text("Intent next: no station has confirmed it, recall unknown")
        passes = [{"start_at": "2027-07-01T00:40:00Z", "expected_gain": 0.25}]
        edit_responses(page, "intents/next/progress", lambda body: body.update(estimated_recall=0.5, passes=passes))
        expect(page.locator("#intents")).to_contain_text("recall 50.0%, +25.0% at 00:40")
    finally:
        client.delete_intent("next")


def test_robots_without_a_report_never_count_as_empty(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    expect(page.locator("#figures div", has_text="Unsaved on robots")).to_contain_text(", 2 unknown")


def test_a_click_queries_an_area(page: Page, station: Endpoint, captures: list[Capture]) -> None:
    expected_headers = station.create_client().query_area("alder").observations
    open_dashboard(page, station)
    page.locator("[data-area=alder]").click(position={"x": 20, "y": 20})
    expect(page.locator("#answer h2")).to_have_text("alder")
    expect(page.locator("#on-board tbody td:nth-child(3)")).to_have_text([header.kind for header in expected_headers])
    expect(page.locator("#map-observations circle")).to_have_count(len(expected_headers))
    with page.expect_download() as download:
        page.get_by_title("Download").first.click()
    [capture] = [capture for capture in captures if capture.id == expected_headers[0].id]
    assert download.value.path().read_bytes() == capture.payload
    assert download.value.suggested_filename == f"{capture.id}.txt"
    expect(page.locator("#on-board .notes").first).to_contain_text(
        f"index: {capture.properties['index']}; note: =HYPER"
    )


def test_an_open_query_follows_arrivals_and_keeps_the_focus(page: Page, endpoints: dict[str, Endpoint]) -> None:
    client = endpoints["offline"].create_client()
    fields: dict[str, Any] = {"kind": "thaw_hole", "lat": 50.0, "lon": 20.0, "captured_at": client.get_status().time}
    first_id = client.put_observation(b"first", importance=0.5, **fields).id
    open_dashboard(page, endpoints["offline"])
    expect(page.locator("#map-areas path")).to_have_count(2)
    submit_search(page, "50.0, 20.0")
    details_button = page.get_by_title("Show the details")
    details_button.click()
    age_cell = page.locator("#coverage tr", has_text="thaw_hole").locator("td").nth(4)
    expect(age_cell).not_to_have_text(age_cell.inner_text())

    line = {"type": "LineString", "coordinates": [[19.99, 50.0], [20.01, 50.002]]}
    client.put_observation(b"line", footprint=line, width_m=40, **fields)
    client.put_observation(b"polygon", footprint=build_box(19.995, 49.995, 20.005, 50.001), **fields)
    expect(page.locator("#map-observations :is(polyline, path, circle.selected)")).to_have_count(3)
    expect(details_button.last).to_be_focused()
    expect(page.locator("#answer")).to_contain_text(first_id)


def test_pending_headers_completeness_and_corrections_are_shown(page: Page, station: Endpoint) -> None:
    def make_pending(answer: dict[str, Any]) -> None:
        answer["pending"] = [answer["features"].pop()]
        answer["coverage"][answer["pending"][0]["properties"]["kind"]]["pending_count"] = 1
        answer["features"][0]["properties"]["superseded_by"] = ["abc"]
        answer["pending"][0]["properties"].update(is_unconfirmed=True, has_unknown_corrections=True)
        # A station's own claim can be a minute or two old.
        for coverage in answer["coverage"].values():
            coverage["complete_through"] = coverage["complete_through"] and answer["answered_at"]
        answer["coverage"]["thaw_hole"].update(complete_since="2027-06-23T00:00:00Z", lacks_history=True)
        notes = {"complete_since": "2020-01-01T00:00:00Z", "lacks_history": False, "max_history_s": 691200}
        answer["coverage"]["old_note"] = answer["coverage"]["thaw_hole"] | notes | {"complete_station": "north"}
        answer["coverage"]["old_note"]["known"] = {"size_bytes": 0, "on_board_bytes": 0}
        answer["coverage"]["thaw_hole"]["known"].update(size_bytes=9000, on_board_bytes=4000, value=8, on_board_value=6)

    edit_responses(page, "query", make_pending)
    open_dashboard(page, station)
    expect(page.locator("#map-areas path")).to_have_count(2)
    submit_search(page, "ALD")
    expect(page.locator("#answer h2")).to_have_text("alder")
    expect(page.locator("#pending caption")).to_have_text("Known, without their payloads: 1")
    expect(page.locator("#pending").get_by_title("Download")).to_have_count(0)
    expect(page.locator("#map-observations .pending")).to_have_count(1)
    expect(page.locator("#on-board .warning")).to_have_text("Superseded by abc")
    expected_warnings = ["Unconfirmed, from a revoked robot", "May have unknown corrections"]
    expect(page.locator("#pending .warning")).to_have_text(expected_warnings)
    expect(page.get_by_title("At south").first).to_have_text("0 s ago")
    expect(page.locator("#coverage")).to_contain_text("Not on board: 5 kB, with 25.0% of the known value")
    expect(page.locator("#answer")).to_contain_text(re.compile(r"Estimated recall: \d"))
    expect(page.get_by_text("Captures before 2027-06-23 00:00 UTC may be missing: thaw_hole.")).to_be_visible()
    expect(page.get_by_text("Captures over 8.0 d old are obsolete, and may be missing: old_note.")).to_be_visible()


def test_small_hazards_stand_out_and_a_correction_links_to_its_original(
    page: Page, endpoints: dict[str, Endpoint]
) -> None:
    def put_shape(kind: str, lat: float, lon: float, **fields: Any) -> str:
        return client.put_observation(b"x", kind=kind, lat=lat, lon=lon, captured_at=START, **fields).id

    def edit_answer(answer: dict[str, Any]) -> None:
        answer["pending"] = [feature for feature in answer["features"] if feature["id"] == line_id]
        answer["features"].remove(answer["pending"][0])
        answer["coverage"][FORMULA_KIND]["distinct"] = False

    client = endpoints["offline"].create_client()
    for index in range(40):
        put_shape(FORMULA_KIND, 39.98 + 0.008 * (index % 5), 29.96 + 0.002 * index, radius_m=400)
    put_shape("thaw_hole", 40, 30, radius_m=3)
    line = {"type": "LineString", "coordinates": [[29.97, 39.99], [30, 40], [30.03, 39.995]]}
    line_id = put_shape("thaw_hole", 40, 30, footprint=line, width_m=500)
    original_id = put_shape("thaw_hole", 40.01, 30.01, radius_m=3)
    put_shape("thaw_hole", 40.01, 30.02, supersedes=original_id, properties={"withdrawn": True})
    edit_responses(page, "query", edit_answer)
    open_dashboard(page, endpoints["offline"])
    expect(page.locator("#map-areas path")).to_have_count(2)
    submit_search(page, "40, 30")

    hole = page.locator("#map-observations circle.hazard:not(.marker)")
    assert measure_box(hole)["width"] >= 9
    expect(page.locator("#map-observations > :last-child")).to_have_class("hazard")
    expect(page.locator("#map-observations path.pending")).to_have_css("fill-opacity", "0.2")
    page.locator("#on-board .correction").get_by_role("button", name=original_id[:12]).click()
    expect(page.locator("#linked")).to_contain_text("Superseded by")
    expect(page.locator("#map-observations .superseded")).to_have_css("stroke-dasharray", "2px, 4px")


def test_a_station_names_troubled_robots_and_skips_revoked_satellites(page: Page, station: Endpoint) -> None:
    def edit_fleet(fleet: dict[str, Any]) -> None:
        nodes = {node["name"]: node for node in fleet["nodes"]}
        nodes["rover"]["health"]["plan_expires_at"] = (START - timedelta(hours=1)).isoformat()
        nodes["rover"]["health"]["details"]["free_bytes"] = 0
        nodes[FORMULA_ROBOT]["health"]["position"] = {"lat": 68.51, "lon": -149.98}
        nodes[FORMULA_ROBOT]["revoked"] = nodes["relay"]["revoked"] = True

    edit_responses(page, "fleet", edit_fleet)
    progress = {"catching_up": True, "missing_count": 1200, "catch_up_remaining_s": 600}
    edit_responses(page, "status", lambda status: status.update(progress))
    open_dashboard(page, station)
    expect(page.locator("#warnings")).to_contain_text("the contact plan has expired on: rover")
    expect(page.locator("#warnings")).to_contain_text("storage is full or nearly full on: rover")
    expect(page.locator("#figures")).to_contain_text("1,200 missing, about 10 min left")
    expect(page.locator("#map-robots .revoked")).to_have_text(FORMULA_ROBOT)
    expect(page.locator("#nodes tr[data-key=rover]")).to_contain_text("none planned")


def test_a_new_area_does_not_move_the_map(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    expect(page.locator("#map-areas path")).to_have_count(2)
    submit_search(page, "alder")
    area = page.locator("[data-area=alder]")
    expected_box = measure_box(area)
    distant = {
        "properties": {"name": "new"},
        "geometry": {"coordinates": [build_box(-140, 60, -139, 61)["coordinates"]]},
    }
    edit_responses(page, "areas", lambda areas: areas["features"].append(distant))
    edit_responses(page, "status", lambda status: status.update(manifest_number=1000))
    expect(page.locator("#map-areas path")).to_have_count(3)
    assert measure_box(area) == pytest.approx(expected_box, abs=1)


def test_hover_focus_and_a_slow_click_survive_refreshes(page: Page, station: Endpoint) -> None:
    edit_rover_report(page)
    open_dashboard(page, station)
    row = page.locator("#nodes tr[data-key=rover]")
    row.get_by_role("button").focus()
    row.locator("svg").hover()
    elements = row.evaluate_handle("row => [row.querySelector('button'), row.querySelector('title')]")
    wait_for_refreshes(page, "fleet")
    assert elements.evaluate("elements => elements.every(element => element.isConnected)")
    expect(row.locator("svg:hover title")).to_have_text("relay: 00:00\N{EN DASH}02:00")
    expect(row.get_by_role("button")).to_be_focused()

    row.get_by_role("button").hover()
    page.mouse.down()
    wait_for_refreshes(page, "fleet")
    page.mouse.up()
    expect(page.locator("#map-labels .selected")).to_have_text("rover")


def test_a_silent_robot_is_flagged(page: Page, station: Endpoint) -> None:
    edit_rover_report(page, reported_at=(START - timedelta(hours=7)).isoformat())
    open_dashboard(page, station)
    expect(page.locator("#nodes tr[data-key=rover] .warning")).to_have_text(re.compile(r"7\.\d h ago, silent"))
    expect(page.locator("#warnings")).to_contain_text("silent for over 3 h: rover")
    expect(page.locator("#map-robots .silent")).to_have_text("rover")


def test_a_frozen_node_marks_the_view_stale(page: Page, endpoints: dict[str, Endpoint], state_directory: Path) -> None:
    pid = json.loads((state_directory / "endpoints.json").read_text())["offline"]["pid"]
    open_dashboard(page, endpoints["offline"])
    expect(page.locator("main")).to_be_visible()
    os.kill(pid, signal.SIGSTOP)
    try:
        expect(page.locator("#stale")).to_contain_text("not sent its status", timeout=20_000)
    finally:
        os.kill(pid, signal.SIGCONT)
    expect(page.locator("#stale")).to_be_empty()


def test_a_phone_shows_whole_values_the_chosen_robot_and_errors(page: Page, station: Endpoint) -> None:
    page.set_viewport_size({"width": 390, "height": 800})
    edit_rover_report(page)
    page.route("**/payload", lambda route: route.fulfill(status=404, json={"detail": "not held here"}))
    open_dashboard(page, station)
    page.get_by_title("Show rover on the map").click()
    expect(page.locator("#map-labels .selected")).to_be_in_viewport()
    submit_search(page, "alder")
    page.get_by_title("Download").last.click()
    expect(page.get_by_text("The download failed: not held here")).to_be_in_viewport(ratio=1)
    containers = page.locator("html, #answer, #node-scroller, td")
    list_clipped = "elements => elements.filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.id || e.textContent)"
    assert containers.evaluate_all(list_clipped) == []


def test_markup_stays_text(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    expect(page.locator("#nodes")).to_contain_text(FORMULA_ROBOT)
    expect(page.locator("#map-labels")).to_contain_text(MARKUP_AREA)
    for area_name, text in [
        (MARKUP_AREA, "unknown, not safe"),
        (f"{MARKUP}?", "no such area"),
        ("alder", FORMULA_KIND),
    ]:
        submit_search(page, area_name)
        expect(page.locator("#answer h2")).to_have_text(area_name)
        expect(page.locator("#answer")).to_contain_text(text)
        expect(page.locator("main img, main b")).to_have_count(0)
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("markup => document.body.innerHTML = markup", MARKUP)


def test_the_token_travels_only_in_a_header_to_the_node(page: Page, station: Endpoint) -> None:
    requests: list[Request] = []
    page.on("requestfinished", lambda request: requests.append(request))
    open_dashboard(page, station)
    expect(page.locator("#map-areas .age-0")).to_have_count(1)
    assert page.url == f"{station.url}/"
    assert any(request.url.endswith("/v1/status") for request in requests)
    for request in list(requests):
        other_headers = {name: value for name, value in request.all_headers().items() if name != "authorization"}
        assert request.url.startswith(f"{station.url}/")
        assert station.token not in f"{request.url} {other_headers}"
        assert not other_headers.get("referer")
    assert page.context.storage_state() == {"cookies": [], "origins": []}


def test_sign_in_refuses_a_wrong_token_and_sign_out_forgets_the_right_one(page: Page, station: Endpoint) -> None:
    page.goto(station.url)
    for token, selector, text in [("wrong", "#error", "refused the token"), (station.token, "h1", "south")]:
        expect(page.locator("main")).to_be_hidden()
        page.get_by_label("API token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(selector)).to_contain_text(text)
    assert page.url == f"{station.url}/"
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API token")).to_be_visible()
    expect(page.locator("#nodes tbody tr")).to_have_count(0)
    assert page.evaluate("sessionStorage.length") == 0


def test_an_unreachable_node_marks_the_view_stale(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("stale")
    page.context.set_offline(False)
    expect(page.locator("#stale")).to_be_empty()


def test_a_large_fleet_across_the_antimeridian_is_navigable(page: Page, station: Endpoint) -> None:
    def get_corner(index: int) -> tuple[float, float]:
        return (350 + 0.5 * (index % 40)) % 360 - 180, 66 + 0.2 * (index // 40)

    def build_robot(index: int) -> dict[str, Any]:
        lon, lat = get_corner(2 * index)
        report = health | {"backlog_bytes": index, "position": {"lat": lat, "lon": lon}}
        return {"name": f"robot-{index}", "role": "robot", "revoked": False, "health": report}

    def build_area(index: int) -> dict[str, Any]:
        west, south = get_corner(index)
        polygon = build_box(west, south, west + 0.2, south + 0.1)["coordinates"]
        return {"properties": {"name": f"valley-{index}"}, "geometry": {"coordinates": [polygon]}}

    reports = [node.health for node in station.create_client().get_fleet().nodes if node.health]
    health = reports[0].model_dump(mode="json")
    page.route("**/v1/fleet", lambda route: route.fulfill(json={"nodes": list(map(build_robot, range(472)))}))
    page.route("**/v1/areas", lambda route: route.fulfill(json={"features": list(map(build_area, range(1200)))}))
    open_dashboard(page, station)
    expect(page.locator("#map-areas path")).to_have_count(1200)
    expect(page.locator("#area-names option")).to_have_count(1200)
    expect(page.locator("#map-robots path")).to_have_count(472)
    expect(page.locator("#map-scale")).to_have_text("200 km")
    page.get_by_role("button", name="Search this view").click()
    expect(page.locator("#answer")).to_contain_text("Zoom in")
    submit_search(page, "ley-119")
    expect(page.locator("#answer li")).to_have_count(11)
    page.locator("#nodes tbody tr").last.scroll_into_view_if_needed()
    page.get_by_role("button", name="Backlog").click()
    expect(page.locator("#nodes tbody tr").first).to_be_in_viewport()
    page.locator("#nodes tbody button").first.click()
    expect(page.locator("#map-labels")).to_contain_text("robot-471")


def test_the_demo_prints_a_working_url(page: Page) -> None:
    with start_cairn("demo", "--speed", "10") as lines:
        page.goto(next(line for line in lines if "#token=" in line).split()[-1])
        expect(page.locator("#nodes tbody tr")).to_have_count(12)
        expect(page.locator("#map-labels")).to_contain_text("alder-valley")
