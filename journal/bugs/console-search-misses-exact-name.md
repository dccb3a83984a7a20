# The console's search selected another element than the one that was named

**Found by** black-box testing. "F12 Switch 12" was not listed, and Enter selected "F12 Switch 0".

**Cause.** The exact match was taken from the ten shortest names that contain every word. Those need not have the words in that order, or more than once.

**Fix.** The exact match is searched in the whole index. Cost: one more pass over it.

**Test.** `test_search_selects_an_exact_name_whose_words_are_in_many_others`.
