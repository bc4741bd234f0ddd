// The rows that a canonical definition leaves out of its cells, or keeps because of a null.

const getLeaves = (node) => (node.column ? [node] : (node.and ?? node.or ?? []).flatMap(getLeaves));

/** `testLeaf` evaluates the leaves on `column`. Every other leaf has the value `otherValue`. */
function evaluateNode(node, column, testLeaf, otherValue) {
  if (typeof node === "boolean") return node;
  const evaluateChild = (child) => evaluateNode(child, column, testLeaf, otherValue);
  if (node.and) return node.and.every(evaluateChild);
  if (node.or) return node.or.some(evaluateChild);
  return node.column === column ? testLeaf(node) : otherValue;
}

const includesNull = (leaf) => leaf.null === true;
const canMatchNull = (node, column) => evaluateNode(node, column, includesNull, true);
const mustMatchNull = (node, column) => evaluateNode(node, column, includesNull, false);

function describeAxisGaps({ column, type, edges }, where, columns) {
  const [first, last] = [edges[0], edges.at(-1)];
  const { min, max } = columns[column];
  const parse = type === "date" ? Date.parse : Number;
  const hasRange = (isOutside) =>
    isOutside([min, max]) &&
    evaluateNode(where, column, ({ ranges = [] }) => ranges.some(isOutside), true);
  const gaps = [
    hasRange(([low]) => parse(low) < parse(first)) && `below ${first}`,
    hasRange(([, high]) => parse(high) >= parse(last)) && `of ${last} or more`,
  ].filter(Boolean);
  if (!gaps.length) return null;
  return (
    `Rows with ${column} ${gaps.join(", or ")} are outside the edges, and in no cell. ` +
    `The column runs from ${min} to ${max}.`
  );
}

/** The range of a defined value is unknown, so its axis may always omit rows. */
function describeDerivedGaps({ type, edges }, name) {
  if (type === "code") return `Rows whose ${name} is a code that the axis does not list are in no cell.`;
  return edges && `Rows with ${name} below ${edges[0]}, or of ${edges.at(-1)} or more, are in no cell.`;
}

/** Returns a sentence for each axis whose edges or codes omit rows that the filter can select. */
export function listEdgeGaps(definition, columns, names) {
  const { by = [], where = true } = definition;
  const describeGaps = (axis) =>
    names.has(axis.column)
      ? describeDerivedGaps(axis, names.get(axis.column))
      : axis.edges && describeAxisGaps(axis, where, columns);
  return by.map(describeGaps).filter(Boolean);
}

/** For each case of an attrition table, returns {isKept, text} for each null that reaches it. */
export function listNullEffects({ kind, by = [], where = true }, columns) {
  const axes = by.filter(({ cases }) => cases);
  if (kind !== "histogram" || axes.length !== 1) return [];
  const [{ cases }] = axes;
  const removedColumns = new Set();
  return cases.map((node) =>
    [...new Set(getLeaves(node).map(({ column }) => column))]
      .filter((name) => columns[name]?.nullable && !removedColumns.has(name))
      .filter((name) => canMatchNull(where, name))
      .map((name) => {
        const rows = `the rows with no value of ${name}`;
        if (!canMatchNull(node, name)) return { isKept: true, text: `keeps ${rows}.` };
        if (mustMatchNull(node, name)) {
          removedColumns.add(name);
          return { isKept: false, text: `removes ${rows}.` };
        }
        const leaves = getLeaves(node);
        const isKept = !leaves.some((leaf) => leaf.column === name && includesNull(leaf));
        const others = new Set(leaves.map(({ column }) => (columns[column] ? column : "events")));
        others.delete(name);
        const [verb, opposite] = isKept ? ["keeps", "remove"] : ["removes", "keep"];
        const exception = `except those that its conditions on ${[...others].join(" and ")} ${opposite}`;
        return { isKept, text: `${verb} ${rows}, ${exception}.` };
      }),
  );
}
