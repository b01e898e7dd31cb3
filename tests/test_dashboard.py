"""The dashboard in headless Chromium. Screenshots go to target/screenshots."""

import os
import re
import shutil
from collections.abc import Iterator
from typing import Any

import pytest
from playwright.sync_api import Browser, Error, Page, Request, expect, sync_playwright

from support import (
    FORMULA_KIND,
    FORMULA_ROBOT,
    MARKUP,
    MARKUP_AREA,
    REPOSITORY,
    START,
    TIMEOUT_S,
    Capture,
    Endpoint,
    build_box,
    start_cairn,
)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    executable_path = shutil.which(os.environ.get("CHROMIUM", "chromium"))
    assert executable_path, "chromium is not on PATH; install it, or set CHROMIUM to its path"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture
def page(browser: Browser, request: pytest.FixtureRequest) -> Iterator[Page]:
    """Fails the test on any uncaught exception or violation of the content security policy."""
    page = browser.new_page(viewport={"width": 1440, "height": 900})
    page.set_default_timeout(TIMEOUT_S * 1000)
    yield page
    page.screenshot(path=REPOSITORY / f"target/screenshots/{request.node.name}.png")
    assert page.page_errors() == []
    assert [message for message in page.console_messages() if "Content Security Policy" in message.text] == []
    page.close()


def open_dashboard(page: Page, node: Endpoint) -> None:
    page.goto(f"{node.url}/#token={node.token}")


def test_the_fleet_and_its_passes_are_shown(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    rows = page.locator("#nodes tbody tr")
    expect(rows).to_have_count(7)
    expect(page.locator("#figures dd").first).to_have_text("30")
    expect(page.locator("#warnings")).to_contain_text("the contact plan ends within")
    expect(rows.filter(has_text="offline")).to_contain_text("no report")
    expect(rows.filter(has_text="rover")).to_have_text(re.compile(r"robot\d+ (s|min) ago.*B \(\d+\).*B of \d+ MB"))
    expect(rows.filter(has_text="relay").locator("path")).to_have_class(["station", "robot", "now"])
    expect(page.locator("#map-areas .age-0")).to_have_attribute("data-area", "alder")
    expect(page.locator("#map-areas .age-none")).to_have_attribute("data-area", MARKUP_AREA)
    page.get_by_label("Filter nodes").fill("stat")
    expect(rows).to_contain_text(["north", "south"])


def test_a_robot_shows_its_unsaved_data_before_any_pass(page: Page, endpoints: dict[str, Endpoint]) -> None:
    client = endpoints["offline"].create_client()
    client.put_observation(bytes(7_500_000), kind="thaw_hole", lat=60, lon=10, captured_at=START)
    backlog = client.get_status().backlog
    expected_text = f"{backlog.bytes / 1e6:.3g} MB ({backlog.count})"
    open_dashboard(page, endpoints["offline"])
    expect(page.locator("#figures div", has_text="Unsaved on this node")).to_contain_text(expected_text)
    expect(page.locator("#nodes tbody tr", has_text="offline")).to_contain_text(expected_text)


def test_robots_without_a_report_never_count_as_empty(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    expect(page.locator("#figures div", has_text="Unsaved on robots")).to_contain_text("and 2 unknown")


def test_a_click_queries_an_area(page: Page, station: Endpoint, captures: list[Capture]) -> None:
    expected_headers = station.create_client().query_area("alder").observations
    open_dashboard(page, station)
    page.locator("[data-area=alder]").click(position={"x": 20, "y": 20})
    expect(page.locator("#answer h2")).to_have_text("alder")
    expect(page.locator("#answer tr[title] td:nth-child(3)")).to_have_text([header.kind for header in expected_headers])
    expect(page.locator("#map-observations circle")).to_have_count(len(expected_headers))
    with page.expect_download() as download:
        page.locator("#answer button").first.click()
    [capture] = [capture for capture in captures if capture.id == expected_headers[0].id]
    assert download.value.path().read_bytes() == capture.payload


def test_markup_stays_text(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    expect(page.locator("#nodes")).to_contain_text(FORMULA_ROBOT)
    expect(page.locator("#map-labels")).to_contain_text(MARKUP_AREA)
    for area_name, text in [(MARKUP_AREA, "unknown, not safe"), (MARKUP, "no such area"), ("alder", FORMULA_KIND)]:
        page.get_by_label("Area name").fill(area_name)
        page.get_by_role("button", name="Query").click()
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


def test_sign_in_refuses_a_wrong_token(page: Page, station: Endpoint) -> None:
    page.goto(station.url)
    for token, selector, text in [("wrong", "#error", "refused the token"), (station.token, "h1", "south")]:
        expect(page.locator("main")).to_be_hidden()
        page.get_by_label("API token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(selector)).to_contain_text(text)
    assert page.url == f"{station.url}/"


def test_an_unreachable_node_marks_the_view_stale(page: Page, station: Endpoint) -> None:
    open_dashboard(page, station)
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("stale")
    page.context.set_offline(False)
    expect(page.locator("#error")).to_be_empty()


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
    page.get_by_role("button", name="Backlog").click()
    page.locator("#nodes tbody button").first.click()
    expect(page.locator("#map-labels")).to_contain_text("robot-471")


def test_the_demo_prints_a_working_url(page: Page) -> None:
    with start_cairn("demo", "--speed", "10") as lines:
        page.goto(next(line for line in lines if "#token=" in line).split()[-1])
        expect(page.locator("#nodes tbody tr")).to_have_count(12)
        expect(page.locator("#map-labels")).to_contain_text("alder-valley")
