// A browser fires `click` only if the press and the release hit the same element. So an update that
// follows a timer or a response, and could move or replace that element, waits for the release.

// Not `select`: its list takes the release, which the page then never sees.
const CONTROLS = "a, button, input, label, summary, textarea";
// After these, the page may get no `pointerup`.
const INTERRUPTIONS = ["pointercancel", "contextmenu", "keydown"];

let press = null; // From Promise.withResolvers(), while a control is pressed.

function startPress({ button, target }) {
  endPress();
  if (button === 0 && target.closest?.(CONTROLS)) press = Promise.withResolvers();
}

function endPress() {
  const endedPress = press;
  if (!endedPress) return;
  // `click` follows `pointerup` in the same task.
  setTimeout(() => {
    if (press === endedPress) press = null;
    endedPress.resolve();
  });
}

/** Resolves when no control is pressed, and the last one has handled its click. */
export async function waitForPointerRelease() {
  while (press) await press.promise;
}

const options = { capture: true, passive: true };
addEventListener("pointerdown", startPress, options);
addEventListener("pointermove", ({ buttons }) => buttons || endPress(), options);
for (const type of ["pointerup", ...INTERRUPTIONS]) addEventListener(type, endPress, options);
