# A code axis showed the name of another system's code

**Found by** an independent tester (a model): the CPT procedure 83367 was printed as "atorvastatin", its name in RxNorm.
No released version had it.

**Cause.** The client looked up an axis's codes in all of the schema's systems, since a definition names none.

**Fix.** It follows the axis's graph to a table's column, and looks in that column's system. A code that two systems
have now gets its name too. The systems of the definition's `inputs` would not do: a filter can read another table.

**Cost.** One more free call per code axis, for the schema.

**Test.** `test_axis_has_the_names_of_its_own_system`.
