# A lateral's blown fuse was attributed to one customer's transformer

**Found by** an independent tester, as accuracy-9.

**How it showed.** A meter behind a center tap read 0 V on both halves. The service transformer was open with the probability 1, and up to 119 dead phases of IEEE 8500 read 1.04 ± 0.003 pu without a flag.

**Cause.** The opening of all wires of a branch multiplies their likelihood ratios. The three legs of a three-winding transformer share one ID, and the primary leg's subtree contains the other two. So the transformer got the square of the ratio that each line above it got.
The report's guess, that the primary wire gets only one half's ratio, was wrong.

**Fix.** Each leg is a branch of its own in that product.

**Test.** `test_dead_center_tap_covers_the_lines_above_its_transformer`.

**Cost.** None in time or format.
