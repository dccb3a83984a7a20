# What the manual keeps

## Problem

At f6a69a79 the manual had 64,300 words by `wc -w`, and the goal was 45,000. The 18 pages on operation, the API, the file formats and telemetry had 25,000 of them.
They repeated each rule of the code, and so they drifted from it.

## Options

| Option | Verdict |
|---|---|
| Shorten the sentences, and keep every rule | The telemetry pages had been written that way, and a new reader could not follow them. In full sentences they are no shorter |
| Delete the internal rules | Many had a reason or a limit that was recorded nowhere else |
| **Give each kind of fact one location** | Chosen. Fields are in `openapi.yaml`, options in `--help`, and internal rules in the journal entry of their design. The pages keep what a user must do, decide or expect |

Those pages now have about 17,200 words. Of the 7,800 that they lost, about 3,100 moved to the journal and 700 to `openapi.yaml`. The other half was repetition, of another page or of `--help`, and wording.
A second comparison of the old and the new text found 20 facts that the rewrite had dropped by mistake.

## What the comparison with the code found

| Page | Error |
|---|---|
| Runbook | It described a rolling upgrade from 0.3.0, whose protocol differs, and an action for a skip reason that no longer occurs. It told operators to enter taps again that a rollback restores |
| HTTP API | It gave 1 KiB as the limit of studies, meter files and restores |
| Deployment, backup | The aggregates' keys, and their presence in a backup, were missing |
| `openapi.yaml` | It was [invalid](bugs/duplicate-operation-id.md). Apart from that, the JSON responses of a balanced cluster without telemetry matched its schemas |
| Changelog | It listed a lasting `continue-without`, which had been [reverted](sites.md#a-survivors-reboot-while-a-site-is-gone). I first took the manual for the outdated one, and corrected it the wrong way |
