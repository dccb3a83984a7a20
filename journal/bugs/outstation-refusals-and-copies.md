# Refused reads, tagged copies, and states without events

**Found by** an independent tester, as leads from reading the code. The simulation found the last. The tests are in `OutstationTest`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a refused first interrogation, no value came for 60 s | Only the omission of a known point repeated a poll | A refusal does too | `RefusedFirstInterrogationIsRepeated` |
| A DNP3 read with IIN2.1 or IIN2.2 counted as complete, and a refused probe confirmed old values | Only IIN2.0 was checked | Both count as `refused_polls`. While the probes are refused, a poll at each snapshot replaces the events | `RefusedReadOf*` |
| IEC 104's double transmission logged a reclosing twice | The late, tagged copies counted as new events | A tagged event that follows an untagged change and differs from the present state is checked by a poll | `TaggedCopiesOfAReclosingAreNotReplayed` |
| A switch without events was dated at the poll that found it, so nothing named the estimates before | `on_change = no` was ignored in a status row | Only a poll confirms such a state, so `too_late_for` names the estimates since the previous one | `StateWithoutEventsMayHaveChangedSinceTheLastPoll` |
| An estimate had the old state without a flag (seed 4361 of `SeededValueTest`) | A refused poll withdrew the state for 50 ms, too short for a notice, and its end counted as a confirmation | The interval of a withdrawn state begins at the last progress before | `RefusedPollDoesNotShortenTheIntervalOfASwitching` |

**Cost.** A DNP3 outstation that refuses one event class is polled in every period.
