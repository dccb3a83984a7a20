# An independent check of sites, repair, clock steps and model identity

Someone who had written none of these tried to break them, on real processes with 800 buses on one overloaded host. So nothing here measures time. Each scenario ran once.

## Bugs

| Bug | How it showed | Fix |
|---|---|---|
| A rollback reopened a line that an operator had closed | An unnamed open line got another ID, was closed, and the model was rolled back. The pair was ambiguous, and its check passed, since the old file has the line closed. But an element without a predecessor gets its state from the last model that had it | The check uses the states that the rollback will give. It now refuses that case, and accepts the one in which the line is still open, which it had refused |
| A switch report without a device time confirmed wrong clocks | Found by reading. Its effective time is its arrival on the cluster's clock, so its version started in the future, although every frame had the right time | While the time is unconfirmed, a report's change starts at the first undecided snapshot, like an undated entry |
| An open point moved to a parallel line, if names are numbered by position | 225 of 2,000 random renumberings, half of them with a parallel line. "Line 3" and "Line 4" became "Line 4" and "Line 5" between the same buses | Parallel elements that have lost and gained both names and IDs are ambiguous |
| Without labels, a closed tie opened | 25 of 2,000. The tie seemed to be added, so it took the file's state unchecked. The first test's files had no open line | An element that seems to be added is ambiguous too, like one that seems to be removed |
| Without labels, a moved open point moved again | 89 of 20,000 after that fix. Every checked pair agreed by coincidence | Once an ID has moved, all unlabelled elements of its component must have one state |
| An unnamed line inherited the open point of a line with another external ID | Both were between the same buses | They are distinct, unless the models share no external ID at all. A line with the same name and terminals still counts as a replacement that keeps the state |

The fifth fix takes a remedy away: a file with the current states no longer passes without labels. It had hardly worked. In a chain of 12 lines with one added bus, the correct file was refused, because lines with equal IDs are paired too.

## What held

| Scenario | Result |
|---|---|
| Two centres and a witness created by 0.3.0, with two of three stores in one centre; upgraded, given sites, and that centre destroyed at the first healthy status | All estimates equal, and publication went on |
| The same with five servers, `--tolerated-failures 2`, and two of the three original stores destroyed | The same |
| In both, `reconfigure` repeated, and only three of five machines restarted | No node was added twice. The status was not healthy in 12 polls, and named the nodes that differ |
| Hosts in the order AAABBB with a witness, seven stores: B down, B back, A destroyed at the first healthy status | All estimates equal |
| The same for ABABAB without named sites, six stores | All estimates equal |
| In both, the segments of four or five stores then deleted | A problem within 2 s of readiness. Of 12 sampled estimates, the 8 that gave 503 were in a reported range, and the other 4 in none |
| All machines started with clocks half a year ahead, no frames, a retention of 30 days, and three topology changes | The changes started at the first undecided snapshot. Nothing expired, and publication resumed with them. The status is healthy during such a step until a frame arrives, as for an idle cluster |
| Directories of 0.3.0 with their data inside, and in five layouts on another disk | They start without an adoption. A copy with shared data is refused; after the printed `gridse adopt` it starts, and the original is refused |
| An override across a renumbering and a rollback, in virtual time | It stayed with its line. No test covered that; `SwitchReportTest` now does |

Not tried: delays between sites, a `reconfigure` that is killed while it writes, and an override across a renumbering on real processes.

## Replaced tests

| Test | Verdict |
|---|---|
| Two copies, `continue-without` on an old disk, corruption beneath the file system | As strict. Each demands the report in place of the data, and the first also the metric and `accept-loss` |
| Rollback in place of a whole disk | The expected failure is gone, and its successor covers only `disks_never_restored`. Both end in the same open bug. The variant that restores only the member is unchanged |
| Owner files, `LocalPathsTest` | Stricter: running on data without an owner now fails |
| Clock step | Stricter: complete estimates in place of readiness. It no longer has an idle cluster, which held above |
| Download of a large network | It demands the network, and a 503 without the memory |
| Simulator | No limit changed. The durability check, the final destruction of disks and the subscribers are stricter. 44% of the seeds now draw a new layout, so the old layouts get fewer of the same number. A refused drain is only counted, so a wrong refusal would pass; `FailureDomainsTest` covers that |
| `ConditionalChangeBecomesItsRequiredVersionOrIsRefused` | Deleted with the internal field that it tested |
| `MixedOperationsTest` | Its lines now have external IDs; its assertions, seeds and steps are unchanged. Step 30 of seed 3 moves ID 71 from one unlabelled head line to the other while a section is transferred, and was refused. That is right by `docs/models.md`: once an ID has moved, only external IDs carry differing states. Accepting it because the other lines kept their IDs and terminals would rely on the coincidence that the fifth fix excludes |

The four [conditions](storage-conditions.md) hold as argued. Two of them, the two copies and the resume on an old copy, could be lifted only by stopping publication while one machine is down, which the promise of progress forbids.
One sentence of `docs/promises.md` promised too much: it allowed an old copy in addition to the tolerated number of lost disks. Another said "otherwise" where it could mean the default setting. Both are corrected.
