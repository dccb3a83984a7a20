# CI failed on a full disk

The run on e090a386 ended after 124 s with exit code 1 and no error message, although the same commit had just passed in another checkout.

**Cause, inferred.** The machine had 9.9 GB free, because we had left 16 checkouts, two sets of sanitizer builds and 13 GB of pytest's temporary files on it. A new clone needs 11 GB for the ASan build alone, and 17 GB for all builds.
The printed log ends in the middle of a line, as a write to a full disk leaves it. The passing run had reused its builds, so it needed little space.

**Fix.** `.ci/run` checks the space first, and names it. pytest keeps the temporary files of failed tests only; those of a passing run were 7 GB. The last run before a submission is made in a new clone, and all scratch data is deleted afterwards.
