# One rule that orders switch reports

## Problem

Each gateway reconstructed what a device had last said. `Collector` ordered the reports once, with settling and postponement, and `SwitchReconciler` a second time,
with five report kinds and an "obsolete" marker that it encoded in `request_id` strings and parsed back out of the topology log. `RetainedAudit` polled the broker for losses.
Thirteen known issues remained, and each fix had added a rule whose opposite case became the next issue.

## Design

| Part | Job |
|---|---|
| `protocol/switch_table` | The rule, `is_report_accepted`, and its state per switch: value, override, and three times. It follows from the log, and is stored in checkpoints and activations |
| `coordinator/report_queue` | Applies the rule to the table of the head that the append compares |
| `ingest/switch_tracker` | Keeps each point's current run of equal reports, and the newest earlier one. It forwards a report for as long as its copy of the table would accept it |

Forwarding is level-triggered and has no reply, no request ID and no timeout. A duplicate or a late copy is refused by the same rule that orders everything else.

## Options for the time of a report without one

These were decided by reasoning about counterexamples; only the last was built.

| Option | Counterexample |
|---|---|
| The arrival | Gateway A reads open and closed at 100 and 101 ms, B at 103 and 104. B's "open" is later than A's "closed", so every fast reclosing is logged twice |
| The interval from the last acknowledged probe to the arrival, which must start after the logged one | Two operations within 50 ms overlap, and the second is never logged |
| The same, but a report that is still the last one moves forward with its source's progress | A gateway that has lost a message unnoticed says "still open" for ever, the other "still closed", and they log in a loop |
| **`min(known_until - 50 ms, arrival)` must exceed the logged arrival** | Chosen. `known_until` starts at the last acknowledged probe, so an isolated report is logged at once. It grows with the progress, so an overlapping one is logged 0.1 s later. The arrival bounds it, so there is no loop |

Equal device times use the same comparison, because a recloser operates twice within a second.

## Decisions

- **Unknown is not logged.** It is the present condition "no gateway's last report agrees with the log, or one contradicts it". A logged marker would turn each stale report
  of a paused gateway into an unknown state that an event-only device does not clear for months.
- **The gateway keeps one high-water mark.** The log has only changes. After "closed at 0" (logged) and "closed at 50" (a repetition), a replayed "open at 10" is later than the log.
  Logging repetitions would add a version per message, so the gateway withholds that report and shows the state as unknown.
- **Agreement is a state, not an event.** An operator often enters what the device has already reported. If only a later message could end the override, the device's next operation
  would be refused. So an override ends once a source is known to have had that value 50 ms after the entry was recorded. The device's clock plays no part.
- **An entry or a release discards the earlier times,** and reports from before it are refused. Otherwise the gateway that remembers the times before a clock was set back
  would log its old state again.
- **A retained state without a time replaces the model file's state.** Never applying it would leave every switch of a new installation unknown until it next operates.
- **`time` is optional.** Making it required would have stopped every existing MQTT source at the upgrade. A message that has a time or none is not ambiguous, and the rule compares both kinds.
  The cost is that a bridge's repetition counts as new unless the source declares `"device"`.
- **Older logs.** A record without `switching` counts as a report at its effective time, which is what an entry meant in 0.3.0. No `request_id` is parsed, so that release's markers
  for obsolete early reports are lost. An older checkpoint has no times, so all switches start from its record's time.
  `Switching.version` exists because a coordinator of 0.3.0 copies unknown fields to the next record.

## What cannot be decided

| Inputs | One physical state | The other | Output |
|---|---|---|---|
| A report with an older time | A replay | A clock was set back | Unknown |
| A retained state without a time that differs from the log | It changed during the gap | The broker restored an old disk | Unknown |
| A retained state whose time is after an entry | The device operated after it | Its clock was fast | The override stands |
| No message | Nothing happened | The broker dropped it between two probes | A condition; `state_timeout_s` bounds it |
| A value without a time | New | Repeated by a bridge | A condition; `time = "device"` refuses it |
| A retained heartbeat after a gap of all gateways | Nothing happened | It overwrote a last will | A condition: `held` is the last value received |

## What was given up

- A retained state that the broker drops between two probes was found by the audit within a second. It now stays unnoticed until the next report, gap or timeout.
- After a clock is set back, 0.3.0 followed the device after three periods. It now takes an operator, or `time = "arrival"`.
- A retained state without a time that changed during a gap of all gateways was applied and flagged. It is now only flagged.
