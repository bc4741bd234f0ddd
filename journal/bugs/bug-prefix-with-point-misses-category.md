# `I10.*` missed `I10` in a column without a system

Found by an independent tester (a model), and [left open](bug-code-spelled-in-several-places.md) at first. A count of hypertension was noise alone.

**Cause.** Only a normalizing system removes the point, and only a validating one refused it.

**Fix.** One rule for every column that keeps the point: if the text before it is an ICD code that the list does not match, the request is refused at no cost,
with the suggestion `I10*`. A saved release can still be repeated. A pattern for another hierarchy, in which `1.*` differs from `1*`, is unaffected.

**Rejected.** Reading it as `I10*`. A repeat would get another identity, and pay again.

**Wrong guess.** Refusing every such prefix also refused `'N18.*', 'N18*'`, which lists both spellings and is correct.

**Cost.** New requests and saved code sets with `E11.*` on such a column need `E11*`. Two tests that used it as a valid code now use others.

**Test.** `test_prefix_that_ends_in_its_point_is_refused_unless_the_list_has_its_code`
