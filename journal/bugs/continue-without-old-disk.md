# `continue-without` accepted an old consensus disk without naming a loss (fixed in part)

K2, from [the journal](../fixed-membership.md). One member lags, a second is restored from a copy, and the third is down. The command succeeded without `--accept-loss`, and
the later estimates were dropped. It compared only the remaining members' logs, which are [those of an earlier power loss](zeroed-log-block.md#what-cannot-be-detected).

| Evidence on other nodes | Verdict |
|---|---|
| The newest snapshot among a store's blobs | Workers store results before the commit, so an ordinary outage would look like a loss |
| The heads that gateways and coordinators know | In memory only, and they restart at the same power loss |
| **The leader's applied position, recorded by every store** | Chosen. It is committed, so the comparison needs no tolerance |

The leader sends its cluster ID, term and applied index to the stores whenever a poll shows a new index. A member that does not vote queries them. If no remaining log has that term,
or the newest has that cluster ID and ends before that index, the status and the command name the store, and the command needs `--accept-loss`. Nothing else reads the position,
so a wrong one cannot delay an unattended recovery.

Cost: up to five small messages and unsynced writes per second and store. While a store is down, the command waits until the member has not voted for 2 s.

## What remains

- With three machines of which one lagged, one is down and one was restored whole, no reachable disk has evidence. That is the expected failure `test_continuing_on_an_old_disk_keeps_the_estimates`,
  which now restores the store's directory too.
- A position beside `cluster.toml` would show a restore of the data directory alone, but not one of the machine. It was not built: a deliberate restore of all data
  directories would then look like a loss too, and stop a cluster that starts today.
- A store that starts later than those 2 s is not awaited, but [reports the loss](unreported-dropped-commits.md).

[Running members and added stores](store-evidence-ignored.md) and [unattended resumes](resume-on-old-disk.md) were covered later.

Tests: `test_store_shows_that_a_consensus_disk_is_old` and `ExclusionEffectTest`.
