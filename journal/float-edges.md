# Float edges are read at the column's scale

**Problem.** The server rounds an edge up to its column's scale, so `19.400000000000002` became 19.5. The client did
not know the scale. It inferred from the other edges how the list had been computed, and removed that much error. Four
rounds of fixes ([bug-rounding-at-thresholds.md](bugs/bug-rounding-at-thresholds.md)) still left boundaries one unit off,
because an accumulated error and a deliberate offset can be the same float.

## Options

Generated lists for a column of scale 2: `np.arange`, `np.linspace` and running sums, from 8 starts, with 4 steps and
10 to 1,010 edges, whole and as their last 10. The 96 with an offset are `np.arange(...) + 1e-9`. Each cell has the
lists that were right, refused and wrong.

| Rule | float64 | float32 | Offset |
|---|---|---|---|
| Inference (0.6.0) | 576, 0, 0 | 162, 0, 30 | 85, 0, 11 |
| Refuse every excess below 1% of a unit | 271, 305, 0 | 4, 188, 0 | 0, 96, 0 |
| The same, but ignore a relative 10⁻¹⁴ | 518, 58, 0 | 4, 188, 0 | 0, 96, 0 |
| **The same, with 10⁻¹³** | 570, 6, 0 | 4, 188, 0 | 0, 96, 0 |
| The same, with 10⁻¹² | 570, 6, 0 | 4, 188, 0 | 0, 96, 0 |

The first plan had no tolerance. It refuses over half of the ordinary lists, so the smallest tolerance with the best
result was chosen. Rounding to the nearest value would remove every offset.

The 1% was not tuned. Refusing up to half a unit would need no constant, but would refuse `17.2` for an integer column,
which is documented to round up. A float32's error can exceed 1% of a unit, as in `50000.023`, so one with more than 6
digits is refused by its type.

**Costs.** One request for the schema per client and dataset, only if an edge is a float with a fraction. Computed
float32 edges need a conversion. An offset within the tolerance, as from `np.nextafter(19.4, np.inf)`, is dropped; a
string keeps it.
