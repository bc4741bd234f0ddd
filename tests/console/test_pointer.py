"""No timer or response moves or replaces a control between the press and the release of a click."""

from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from tests.support.browser import get_button, sign_in, wait_for_estimate

# Longer than the delay of an estimate. On a slow machine a test can miss a bug, but cannot fail.
PRESS_DURATION_MS = 1500
# The edit is in the task of the press, so that its check cannot precede the press.
EDIT_ON_PRESS = """(control, text) => addEventListener("mousedown", () => {
  control.value = text;
  control.dispatchEvent(new Event("input", { bubbles: true }));
}, { once: true })"""
# Each later estimate's response is available only once a press has started.
RESPOND_ON_PRESS = """() => {
  const { fetch } = window;
  const press = new Promise((resolve) => addEventListener("mousedown", resolve));
  window.fetch = async (url, options) => {
    const response = await fetch(url, options);
    if (!url.endsWith("/v1/estimates")) return response;
    window.hasResponse = true;
    return press.then(() => response);
  };
}"""
# Returns whether updates had resumed after each event. Timers run in order, so load has no effect.
DISPATCH_TAP = """async (control, eventTypes) => {
  const moduleUrl = new URL("ui/pointer.js", document.querySelector("script[type=module]").src);
  const { waitForPointerRelease } = await import(moduleUrl);
  const dispatchTouch = (type) =>
    control.dispatchEvent(new PointerEvent(type, { bubbles: true, pointerType: "touch" }));
  dispatchTouch("pointerdown");
  let isReleased = false;
  const release = waitForPointerRelease().then(() => (isReleased = true));
  const states = [];
  for (const type of eventTypes) {
    dispatchTouch(type);
    states.push(await new Promise((resolve) => setTimeout(() => resolve(isReleased))));
  }
  await release;
  return states;
}"""


def open_steps(page, network):
    """Return the first step's condition, which is empty and has an error message below it."""
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Group by").select_option(label="Attrition steps")
    expect(page.get_by_role("alert")).to_contain_text("Enter a condition")
    return page.get_by_label("Condition 1")


@contextmanager
def press_control(page, control):
    control.hover()
    page.mouse.down()
    yield
    page.mouse.up()


def test_response_during_a_click_does_not_move_the_button(page, network):
    condition = open_steps(page, network)
    page.evaluate(RESPOND_ON_PRESS)
    condition.fill("age >= 20")
    page.wait_for_function("() => window.hasResponse")
    with press_control(page, get_button(page, "Add step")):
        page.wait_for_timeout(PRESS_DURATION_MS)
    assert page.get_by_label("Condition 2").count() == 1


def test_delayed_check_during_a_click_does_not_move_the_button(page, network):
    condition = open_steps(page, network)
    condition.fill("age >= 20")
    wait_for_estimate(page)
    condition.evaluate(EDIT_ON_PRESS, "")
    with press_control(page, get_button(page, "Add step")):
        page.wait_for_timeout(PRESS_DURATION_MS)
    assert page.get_by_label("Condition 2").count() == 1


@pytest.mark.parametrize("event_type", ["pointermove", "pointercancel", "keydown", "contextmenu"])
def test_updates_resume_if_the_page_misses_the_release(page, network, event_type):
    open_steps(page, network).evaluate(EDIT_ON_PRESS, "age >= 20")
    with press_control(page, get_button(page, "Add step")):
        page.evaluate("(type) => document.body.dispatchEvent(new PointerEvent(type))", event_type)
        wait_for_estimate(page)


def test_updates_wait_for_the_click_of_a_tap_until_a_timeout(page, network):
    open_steps(page, network)
    button = get_button(page, "Add step")
    assert button.evaluate(DISPATCH_TAP, ["pointerup"]) == [False]
    assert button.evaluate(DISPATCH_TAP, ["pointerup", "click"]) == [False, True]
