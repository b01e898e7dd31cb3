"""Headless Chromium for the tests of the dashboard. Screenshots go to target/screenshots."""

import os
import shutil
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

from support import REPOSITORY, TIMEOUT_S, Endpoint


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
    page = browser.new_page(viewport={"width": 1280, "height": 900})
    page.set_default_timeout(TIMEOUT_S * 1000)
    yield page
    page.screenshot(path=REPOSITORY / f"target/screenshots/{request.node.name}.png")
    page.unroute_all(behavior="ignoreErrors")
    assert page.page_errors() == []
    assert [message for message in page.console_messages() if "Content Security Policy" in message.text] == []
    page.close()


def open_dashboard(page: Page, node: Endpoint) -> None:
    page.goto(f"{node.url}/#token={node.token}")


def edit_responses(page: Page, path: str, edit: Callable[[Any], None]) -> None:
    """Let `edit` change the node's real JSON response, for states that would take hours to reach."""

    def handle_route(route: Route) -> None:
        body = route.fetch().json()
        edit(body)
        route.fulfill(json=body)

    page.route(f"**/v1/{path}", handle_route)


def submit_search(page: Page, text: str) -> None:
    page.get_by_label("Area name").fill(text)
    page.get_by_role("button", name="Query", exact=True).click()


def measure_box(shape: Locator) -> dict[str, float]:
    """Return the bounds in pixels, without the stroke. A shape that a refresh has replaced is measured again."""
    while not (box := shape.evaluate("shape => shape.isConnected && shape.getBoundingClientRect().toJSON()")):
        pass
    return dict(box)


def wait_for_refreshes(page: Page, path: str) -> None:
    """The second request starts only after the response to the first was drawn."""
    for _ in range(2):
        page.wait_for_event("request", lambda request: request.url.endswith(f"/v1/{path}"))
