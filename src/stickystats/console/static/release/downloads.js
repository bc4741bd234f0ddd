// The buttons that save one of a statistic's charts as an image.

import { createImageButtons } from "../ui/figure.js";
import { getQuantity } from "./quantity.js";

/** `caption` names the plotted quantity, and `getRows` returns the rows of the figure. */
export function createDownloads({ result, title, notes, fileName }, caption, getRows) {
  const note = [`${caption}, with 95% intervals for the privacy noise.`, ...notes].join(" ");
  const hasBars = getQuantity(result.definition).isCount;
  return createImageButtons(() => ({ title, note, hasBars, rows: getRows() }), fileName);
}
