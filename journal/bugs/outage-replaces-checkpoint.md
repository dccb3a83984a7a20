# A `create` during an outage of all stores replaced a complete checkpoint

Found by black-box testing. With all stores paused, `create` took every new blob for missing and saved the new checkpoint. `verify` then failed, and the restore needed `--allow-missing`.

The gateway gave the same reply for a lost blob and for an outage. If a blob is not returned, it now probes the stores, and responds with 503 if none answers.
Otherwise it reads those blobs once more, because an outage can end during the probe, as another black-box test showed.

| Option | Verdict |
|---|---|
| Keep the checkpoint whenever a blob is newly missing | One lost blob would [stop every later backup](lost-blob-stops-backups.md) |
| Keep it while any store, or a majority, is down | One blob that the last store lacks would prevent the backup of all that it has, when that matters most |
| **Keep it while no store answers** | Chosen. Such a run can copy no blob |

So a blob that only unreachable stores have still counts as missing if another store answers. The new checkpoint then reaches every unexpired blob that the previous one did.

Cost: a probe and a read, of up to 6 s while a store is down, for each batch with a missing blob. To save the logs of a cluster that has lost all stores, one must be started, even if empty.

Test: `test_outage_of_all_stores_keeps_the_previous_checkpoint`. Its shorter outage ends during the probe unless the machine is slow.
