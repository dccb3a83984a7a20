# A copied site file shortened the retention

**Found by** black-box testing, in [an earlier fix](retention-reverts.md).

**How it showed.** The site's file was edited by hand, or written by 0.2.0. The retention was then lengthened on the machines only. After that file
was copied to both coordinators, its shorter value applied, and the history expired.

**Cause.** The content of a file decided on an irreversible deletion. An outdated copy can equal a deliberate edit byte for byte, so no rule about the
content, such as `site_retention`, can tell them apart.

**Fix.** The record in etcd has a `confirmation`, which the status shows. A shorter value that can be an outdated copy applies only if the file has it. The confirmation
changes whenever an entry is lengthened, and when a change has reached all coordinators. So a file that has it was written after the last such change.

A value can be outdated if it is among the record's former values, or equals `initial_retention`, which `init` writes and nothing rewrites. That covers an edit before the first
start. In a site without that key, any value can be.

Releases up to 0.2.0 recorded nothing, and a copy may have reverted their files before the upgrade. So the coordinator that creates the record compares its
value with the span that the commit log retains. If that is longer, it records `forever` for all. A commit that can expire fails until the record exists, so
a new cluster is not taken for such an upgrade.

A cluster on one host has no second file, and needs no confirmation.

| Option | Verdict |
|---|---|
| Confirm every shortening | Built first, in 3c2c61e. It also covers what remains below, but breaks the documented edit on every cluster |
| A confirmation that names the replaced value | Valid again once the retention returns to that value |
| A counter as the confirmation | A restored cluster counts from the start, and would reach the value in an old file |
| The node stamps its own file, which a copy removes | Keeps the plain edit, but the file may be read-only or managed by another tool |
| A command that shortens | As safe, but needs a new route, which a paused gateway could repeat |

The same fix covers a case in which an editor broke the hard links of a site of 0.2.0, and the machines' older files were copied.

**Tests.** `RetentionTest`, and `test_site_files_do_not_shorten_the_retention` with the origins `editor` and `release_0_2_0`.

**Cost.** A return to a shorter value, and any shortening in a site of an earlier release, needs one more line than in 0.2.0. Without it the disks keep filling, and the status warns.
A coordinator's start has one more transaction.

**What remains.** A value that was written into the site's file, but that no coordinator ever started with, counts as a new edit when it is copied, even if the machines got
a longer one in between. [A later fix](unapplied-retention-edit.md) covers that.
