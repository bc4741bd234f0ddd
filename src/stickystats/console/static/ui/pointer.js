// A browser fires `click` only if the press and the release hit the same element. So an update that
// follows a timer or a response, and could move or replace that element, waits for the release.

// Not `select`: its list takes the release, which the page then never sees.
const CONTROLS = "a, button, input, label, summary, textarea";
// After these, the page may get no `pointerup`.
const INTERRUPTIONS = ["pointercancel", "contextmenu", "keydown"];
// The `click` of a touch or a pen follows `pointerup` in a later task, or not at all.
const TAP_POINTER_TYPES = ["touch", "pen"];
const TAP_TIMEOUT_MS = 1000;

let press = null; // From Promise.withResolvers(), while a control is pressed.

function startPress({ button, target }) {
  endPress();
  if (button === 0 && target.closest?.(CONTROLS)) press = Promise.withResolvers();
}

function endPress(delayMs = 0) {
  const endedPress = press;
  if (!endedPress) return;
  // Even without a delay, the timer follows a mouse's `click`, which is in the task of `pointerup`.
  setTimeout(() => {
    if (press === endedPress) press = null;
    endedPress.resolve();
  }, delayMs);
}

function handleRelease({ pointerType }) {
  endPress(TAP_POINTER_TYPES.includes(pointerType) ? TAP_TIMEOUT_MS : 0);
}

/** Resolves when no control is pressed, and the last one has handled its click. */
export async function waitForPointerRelease() {
  while (press) await press.promise;
}

const options = { capture: true, passive: true };
addEventListener("pointerdown", startPress, options);
addEventListener("pointermove", (event) => event.buttons || handleRelease(event), options);
addEventListener("pointerup", handleRelease, options);
for (const type of ["click", ...INTERRUPTIONS]) addEventListener(type, () => endPress(), options);
