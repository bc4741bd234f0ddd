# A drop charges a committed pooled release twice (open)

**Found by** a review of pooled output (a model).

**How it shows.** Every site votes yes, one dies, and the others commit. After the drop, the release starts
afresh, and those sites have paid twice.

**Why no refund is safe.** Their sealed replies have left. The dropped site still has its yes vote, and
commits whenever a coordinator asks. That opens the first total, with every site honest. A refund would so
give a cheating coordinator two draws for one charge, and it could repeat that with each drop.
`tests/simulation/test_pooled_drop.py` opens the first draw after the second was committed.

**Options that fail.** Reusing the first noise makes the difference of the two totals the dropped site's
value under only its own share of the noise. Refusing the release keeps the first charge and gives nothing.
A signed abort by the dropped site would be a proof only at t = 0, and only once that site returns; it is not
implemented. A draw that no site has committed is refunded already.

**Not tried.** These arguments hold for the present seal and masks. With a masking protocol that tolerates
dropouts, the sites that stay could open the first total. That would weaken P1 against colluding sites.

**Test.** The same file has the expected failure.
