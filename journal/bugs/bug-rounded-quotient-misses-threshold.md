# A value with a rounded quotient missed an edge or a comparison that it equals

**Found by** an independent tester (a model).

**Symptom.** On 0.7.0, 300 patients with `1 / count(labs) * count(labs)` were in the bin `[0, 1)`, and `x >= 1` counted 0. A sum of
quotients, a product inside `if` or `least`, and `x * (1 / 3)` did the same.

**Cause.** A quotient has 6 decimal places. [The earlier check](bug-analyst-checks-were-partial.md) understood one scaled quotient at the
top of a value, accepted every edge of up to 5 places otherwise, and read no comparison.

**Fix.** The compiler records, for each value that depends on a division, a modulus at whose multiples the value is exact. An edge, or the
other side of a comparison, must be such a multiple. The refusal is an `UnmatchableCode`, and no canonical form changes.

| Value | Exact at the multiples of |
|---|---|
| `a / 4` or `a / 100`, where no digit is lost | Everywhere |
| `a / b` | 0.000001 |
| A rounded value times a constant | The modulus times that constant |
| A rounded value plus exact ones | The modulus, if those are multiples of it |
| A rounded value divided by an exact one | The modulus divided by the divisor's step, and 0.000001 |
| `if`, `least`, `greatest` | Every operand's modulus |
| Another product or quotient | 0 only |
| A sum of rounded values | Nowhere |

**Wrong guesses.** Refusing whatever follows a division would refuse `weight / ((height / 100) * (height / 100))`, whose inner quotients are
exact. The nodes alone cannot tell `x * (1 / 3)` from `x * 0.333333`, so a check of the nodes would refuse `pounds * 0.453592`.
Exact fractions would give saved requests new draws.

**Tests.** `tests/query/events/test_rounding.py`, whose last test compares 1,000 random expressions with exact fractions. It replaces the
expected failure. On real processes, both releases of 0.7.0 returned their bytes after the upgrade, also from `/request`. New ones got 400
at no cost, and 300 with the division last.

**Cost.** The rule is conservative: it also refuses `a / b - c / d` at the edge 0, and thresholds that no patient's value equals. Such a
request must divide last. A mean or a variance is not checked.
An independent tester (a model) wrote 36 ordinary formulas without knowing the rule. All repeated 0.7.0's bytes, and 14 were refused as new
requests, such as a BMI with `* 703` after the division. One refusal was false: beside an unused `1 / 3`, the literal 0.333333 is the same node.
