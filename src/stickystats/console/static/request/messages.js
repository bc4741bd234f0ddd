// Rewords the API's messages, which name JSON fields, in the words of the form.

const REWORDINGS = [
  [
    /^edges must ascend.* but '(.*)' is followed by '(.*)'$/s,
    (_, edge, nextEdge) =>
      Number(edge) < Number(nextEdge)
        ? `the column has no value from ${edge} to below ${nextEdge}; remove one of these edges`
        : `write the edges in ascending order, without repeats: ${edge} is followed by ${nextEdge}`,
  ],
  [/^.* needs `edges`.*; /s, "enter at least two edges, separated by commas; "],
  [/^`cases` must be .*/s, "enter at least one condition, one per line"],
  [/^a histogram needs at least one axis.*/s, "add an axis, or choose the kind Count"],
  [/appears twice in `by`/, "is on two axes; remove one"],
  [/^the margin of a \w+ needs `expected_count`.*/s, "enter the rows that you expect in a cell"],
  [/for expected_count=(\d+)/, "for $1 rows per cell; enter a larger margin"],
  [/^expected_count must be an integer/, "enter a whole number"],
  [/^margin\S* must be at least 1.*/, "enter a margin of at least 1"],
  [/^expected [^;]*'\)'[^;]*, but the expression ends/, "a parenthesis is not closed; add )"],
  [
    /; add it to the request's `code_sets`/,
    "; write the codes in the filter, as in exists(TABLE x WHERE has_code(x.code, 'CODE', 'PREFIX*'))",
  ],
  [/but found ',' at position \d+$/, "$&; write numbers without commas, such as 10000 or 0.5"],
];

export function formatSentence(text) {
  return text[0].toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
}

export function rewordMessage(message) {
  const rewording = REWORDINGS.find(([pattern]) => pattern.test(message));
  return formatSentence(rewording ? message.replace(...rewording) : message);
}

/** Splits "by[1]: cause" into {name: "by", index: 1, cause}. `name` and `index` may be absent. */
export function splitLocation(message) {
  const [, name, index, cause = message] = message.match(/^(\w+)(?:\[(\d+)\])?: (.*)/s) ?? [];
  return { name, index: Number(index), cause };
}
