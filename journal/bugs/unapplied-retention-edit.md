# A retention that had never applied expired the history when its file was copied

Left open by [an earlier fix](copied-file-shortens-retention.md). The site's file got `2s`, the machines then got
`forever`, and a later copy of the site's file expired the estimates.

The coordinators asked for a confirmation only for a value that they had recorded before. No coordinator had seen this one, and the file equals a new edit byte for byte.

A file can revert a decision only if one was made. So the rule now depends on the cluster's history instead of the value: a shorter retention needs no confirmation
if the coordinator's entry is still `initial_retention` and no entry has had another former value. `forever` is now recorded as a former value too.

| Option | Verdict |
|---|---|
| Confirm after a lengthening only | Misses 90d at `init`, 10d in the site, and then 30d on the machines |
| Confirm every shortening | As safe, but also breaks the first documented edit |
| **Confirm every shortening but the first change** | Chosen |

Cost: the second and later shortenings of a site need one more line, which the status prints.

Tests: `OnlyTheFirstChangeShortensWithoutAConfirmation`, the randomized `NoEarlierFileShortensTheRetentionOfALaterChange`, and the origin `unapplied_edit` of
`test_site_files_do_not_shorten_the_retention`. Two checks that expected a second change to apply unconfirmed now expect the opposite: they were this bug's input.
