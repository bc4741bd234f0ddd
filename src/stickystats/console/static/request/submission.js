// Sends one release request. This is the only module that spends budget.

import { callApi, createCallIds, fetchJson, retryCall } from "../api/calls.js";
import { saveWording } from "../release/own-names.js";
import { showDialog } from "../ui/dialog.js";
import { createButton, createElement, createHint, createReleaseLink } from "../ui/dom.js";
import { describeRefusal, exceedsCost, listConcerns } from "./estimate.js";
import { formatSentence } from "./messages.js";

export const fetchEstimate = (body, signal) =>
  fetchJson("/v1/estimates", { method: "POST", body, signal });

function confirmRelease({ cost, unit }, concerns, signal) {
  const content = [
    concerns.map((text) => createElement("p.notice.warning", {}, text)),
    createHint("Spending is final."),
  ];
  const acceptText = `Spend ${unit} ${cost}`;
  return showDialog({ title: "Confirm the release", content, acceptText, signal });
}

export class Submission {
  #controller = new AbortController();
  #body;
  #seenEstimate;
  #notice;
  #approvedId = null;
  #sentId = null;
  #callIds = null;

  /**
   * `seenEstimate` is the estimate of `body` that is on display, or null. With a `notice`, the
   * release always needs a confirmation, which shows that text.
   */
  constructor(body, seenEstimate, pageSignal, notice = null) {
    this.#notice = notice;
    this.#body = body;
    this.#seenEstimate = seenEstimate;
    this.signal = AbortSignal.any([this.#controller.signal, pageSignal]);
  }

  /**
   * Returns the release id, or null if the release is not confirmed. Throws if it would be refused.
   * `view` has `getContext()`, `showEstimate(estimate)`, `showStatus(content)` and `cancel()`.
   */
  run(view) {
    const status = createElement("p", { role: "status" }, "Preparing the release…");
    const cancelButton = createButton("Cancel sending", view.cancel);
    view.showStatus(createElement("div.notice.stack.compact", {}, status, cancelButton));
    let isFirstError = true;
    return retryCall(
      () => this.#attemptRelease(view),
      this.signal,
      ({ message }) => {
        status.textContent = `${formatSentence(message)} Retrying until you cancel or edit.`;
        if (isFirstError) status.scrollIntoView({ block: "center" });
        isFirstError = false;
      },
    );
  }

  /** Stops every retry, and returns a notice of what that means for the budget. */
  cancel() {
    this.#controller.abort();
    const content = this.describeSentRequest() ?? "Cancelled. Nothing was sent.";
    return createElement("p.notice", { role: "status" }, content);
  }

  /** Returns the warning for a cancellation, or null if nothing was sent. */
  describeSentRequest() {
    if (!this.#sentId) return null;
    return [
      "Cancelled, but the request was already sent, and is charged if it arrived. ",
      createReleaseLink(this.#sentId, "Check whether it did."),
    ];
  }

  async #attemptRelease(view) {
    const { signal } = this;
    // A paused replica executes what was sent to it when it resumes, even after a cancellation.
    // So the request is sent only directly after an answer, which also shows its current cost.
    const estimate = await fetchEstimate(this.#body, signal);
    view.showEstimate(estimate);
    saveWording(view.getContext().caller.name, estimate.id, this.#body, estimate);
    if (estimate.saved) return estimate.id;
    if (estimate.refusals.length && !this.#sentId) {
      // The next estimate replaces this one on display, and may have no refusal.
      throw new Error(`Nothing was sent. ${describeRefusal(estimate.refusals[0])}`);
    }
    if (estimate.id !== this.#approvedId || exceedsCost(estimate, this.#seenEstimate)) {
      const concerns = listConcerns(estimate, this.#seenEstimate, view.getContext());
      if (this.#notice) concerns.unshift(this.#notice);
      if (concerns.length && !(await confirmRelease(estimate, concerns, signal))) return null;
      [this.#approvedId, this.#seenEstimate] = [estimate.id, estimate];
      // With the snapshot pinned, a retry after a rotation is not charged again.
      this.#body = { ...this.#body, snapshot: estimate.snapshot };
      this.#callIds = createCallIds();
      if (concerns.length) return this.#attemptRelease(view);
    }
    this.#sentId = estimate.id;
    const options = { method: "POST", body: this.#body, signal, callIds: this.#callIds };
    await callApi("/v1/releases?view=totals&wait=0", options);
    return estimate.id;
  }
}
