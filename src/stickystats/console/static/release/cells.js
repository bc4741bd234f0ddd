// The cells of one entry of a document's `statistics`, which are row-major over its axes.

/** A callback for `axes.map`. Several cases axes get the names that the Python client generates. */
export function getAxisName({ column }, index, axes) {
  if (column !== null) return column;
  const firstIndex = axes.findIndex((axis) => axis.column === null); // Cases axes are last.
  if (axes.filter((axis) => axis.column === null).length === 1) return "case";
  return `case_${"abcdefghijklmnopqrstuvwxyz"[index - firstIndex]}`;
}

/** Returns the labels of a cell, with null for a null cell and for no case. */
export function getCellLabels(axes, cellIndex) {
  const labels = new Array(axes.length);
  for (let index = axes.length - 1, remainder = cellIndex; index >= 0; index--) {
    const axisLabels = axes[index].labels;
    labels[index] = axisLabels[remainder % axisLabels.length];
    remainder = Math.floor(remainder / axisLabels.length);
  }
  return labels;
}

/** Returns `axes` with text in place of each null label. */
export function getDisplayAxes(axes) {
  return axes.map(({ column, labels }) => ({
    column,
    labels: labels.map((label) => label ?? (column === null ? "otherwise" : "(null)")),
  }));
}

/** Returns `indexes` in groups, within each of which only axis `seriesAxisIndex` varies. */
export function groupCells(axes, indexes, seriesAxisIndex) {
  const stride = axes
    .slice(seriesAxisIndex + 1)
    .reduce((count, axis) => count * axis.labels.length, 1);
  const seriesCount = axes[seriesAxisIndex].labels.length;
  return indexes
    .map((cellIndex) => {
      const seriesIndex = Math.floor(cellIndex / stride) % seriesCount;
      return { cellIndex, seriesIndex, groupKey: cellIndex - seriesIndex * stride };
    })
    .sort((first, second) => first.groupKey - second.groupKey);
}

function hasWordStart(label, term) {
  for (let index = label.indexOf(term); index >= 0; index = label.indexOf(term, index + 1)) {
    if (!/[\p{L}\p{N}]/u.test(label[index - 1] ?? "")) return true;
  }
  return false;
}

/**
 * Returns the indexes of the cells that match every term of `text`. A term that is a whole label
 * matches only that label. Any other term matches the start of a word.
 */
export function findCells(axes, text) {
  const labelsByAxis = axes.map(({ labels }) => labels.map((label) => label.toLowerCase()));
  const isLabel = (term) => labelsByAxis.some((labels) => labels.includes(term));
  const query = text.trim().toLowerCase();
  const cellCount = axes.reduce((count, { labels }) => count * labels.length, 1);
  let indexes = [...Array(cellCount).keys()];
  for (const term of isLabel(query) ? [query] : query.split(/\s+/).filter(Boolean)) {
    const isMatch = isLabel(term)
      ? (label) => label === term
      : (label) => hasWordStart(label, term);
    const matchAxes = labelsByAxis.map((labels) => ({ labels: labels.map(isMatch) }));
    indexes = indexes.filter((index) => getCellLabels(matchAxes, index).includes(true));
  }
  return indexes;
}
