// Explanations of technical terms, for the pages on which they appear.

import { createHint } from "./dom.js";

export const explainUnit = (unit) =>
  createHint(
    `${unit === "rho" ? "Rho" : "Epsilon"} measures privacy loss. Each new answer permanently ` +
      "spends some of every site's budget and of its analyst's quota. Half the margin costs " +
      `${unit === "rho" ? "four times" : "twice"} as much.`,
  );

export const describeClamp = (lower, upper) =>
  `Clamps: a value below ${lower} counts as ${lower}, and one above ${upper} as ${upper}. ` +
  "Rows with no value are skipped.";
