# A copied site file shortened the retention

**Found by** a tester, data3-6, in the fix of [operator-2](bug-retention-reverts.md).

**How it showed.** The site's file was edited by hand, or written by 0.2.0. The retention was then lengthened on the machines only. After that file
was copied to both coordinators, its shorter value applied, and the history expired.

**Cause.** The content of a file decided on an irreversible deletion. An outdated copy can equal a deliberate edit byte for byte, so no rule about the
content, such as `site_retention`, can tell them apart.

**Fix.** The record in etcd has a `confirmation`, which the status shows. A coordinator shortens its entry only if its file has that value. The value
changes whenever an entry is lengthened, and when a change has reached all coordinators. So a file that has it was written after the last such change.

Releases up to 0.2.0 recorded nothing, and a copy may have reverted their files before the upgrade. So the coordinator that creates the record compares its
value with the span that the commit log retains. If that is longer, it records `forever` for all. A commit that can expire fails until the record exists, so
a new cluster is not taken for such an upgrade.

A cluster on one host has no second file, and needs no confirmation.

| Option | Verdict |
|---|---|
| Confirm only a return to a former value | Misses a value of 0.2.0, and one that was only ever in the site's file |
| A confirmation that names the replaced value | Valid again once the retention returns to that value |
| A counter as the confirmation | A restored cluster counts from the start, and would reach the value in an old file |
| The node stamps its own file, which a copy removes | Keeps the plain edit, but the file may be read-only or managed by another tool |
| A command that shortens | As safe, but needs a new route, which a paused gateway could repeat |

**Tests.** `RetentionTest`, and `test_site_files_do_not_shorten_the_retention[editor]`. That replaces the expected failure, which imitated a site's file in a
cluster of `gridse up`. The same test's last step, a plain edit that shortens, now has the confirmation.

**Cost.** Shortening on several machines needs one more line than in 0.2.0. Without it the disks keep filling, and the status warns. A coordinator's start has one more
transaction.
