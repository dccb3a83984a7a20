# What a device's value means

## Problem

Release 0.1.0 took any number that arrived as a valid, current value. A double-point breaker in transit (0) de-energized 676
buses, a reading marked invalid and stamped a year ago counted as new, and a digital bit that its mask marks invalid opened a line.

## Status values

A 1 is closed in the single-point encoding and open in the double-point one, and the two messages are identical. Columns for
the open and closed values fix a row that has them. The question is what a row without them does.

| Option | Verdict |
|---|---|
| Read 0 and 1 as single-point, and stop the row at its first 2 | The first design, still in `19266b1`. It kept every map of 0.1.0 working. But a normally open tie never sends a 2 and read as closed for good, and every restart forgot the 2 |
| Take the encoding under which the first value agrees with the network file | Not built. It is wrong exactly when the switch is not in its normal state, which is what telemetry is for |
| Take a 0 that lasts longer than a transit as proof of single-point | Not built. A double-point status also stays at 0 when its breaker is withdrawn or its contacts lose power, and every first trip would wait for the timer |
| Be strict only in a new `format_version` | Not built. A double-point device that is added to an existing file would still be misread |
| Refuse a status row without the columns when the map is loaded | Not built. It also stops maps of booleans and words, which are not ambiguous, and the upgrade edits every row |
| **Refuse an undeclared number when it arrives; one key declares a whole source** | Chosen |

This breaks the maps of 0.1.0 that receive 0 and 1, for one line per broker. A user who skips that step has switches that are not
followed, which is a wrong topology too. An unknown state alone raises only a warning after five minutes, so an undeclared number
also counts as an invalid configuration: `gridse status` fails, names the row and the key, and the critical alert fires at once.
The stop at the first 2 remains, for a double-point device on a broker that is declared single-point.

A C37.118 analog channel that is mapped as a status had the same ambiguity, and follows the same rule.

## A report that is older than the topology

The later of a report and a logged change wins. If a device's clock is set back, its next real change therefore loses. A gateway
noticed that by comparing the report with the point's previous one, which a restart erases. The restarted gateway then counted the
state as known, and since the status shows the best informed gateway, it also hid the other gateway's warning. A closed line stayed open
in the topology without any sign.

Applying the report is no fix: it cannot be told from a retained or repeated message that predates an operator's entry.
So every report that contradicts the log and is not applied counts as an unknown state. That depends only on the log and the newest
report, so it survives restarts. The cost is a warning while an operator's entry contradicts a device.

## Quality and time

| Option | Verdict |
|---|---|
| Only columns that name the keys | The default would still use a reading that says it is invalid |
| Keys per source | One broker carries several vendors' payloads |
| Conventional names in the enclosing objects, with columns to override | Chosen |

Numeric quality is never guessed, because 0 is good in IEC 61850 and bad in OPC DA. A time without a zone is not taken as UTC:
a meter that sends local time, and worked by arrival time, would become hours early or late. It only has to be the present in some zone.

Parsing an invalid payload again with its bare tokens quoted handles `nan` and `06.000` in one rule, because numeric strings were
already values. Accepting plain text introduced an error that no test caught: `offline` became a valid message, and so confirmed
the topic's report-by-exception values. It now interrupts them.

CPU time of a gateway's telemetry thread per Cuvara snapshot, in ms. The runs alternate, on 32 cores with a load of about 60,
and include the [tracking of lost points](lost-telemetry.md):

| Version | 0.1.0 | New |
|---|---|---|
| First | 88, 83, 73 | 117, 119, 134 |
| Prefetching the new per-point state (one run, under `perf`) | | 121 |
| Also one lookup per key, and no search for metadata if every key is mapped | 89, 91, 94 | 107, 102, 100 |

Cache misses were the first guess, and prefetching alone showed no gain. The remaining cost is 13%.

## C37.118

The standard's own text was not available. Two independent implementations, SADF and PhasorToolBox, quote its CFG-3 table: the scale
is 1 for floats only if they are already scaled, so it must be applied. SADF also quotes the formula, in which the angle offset is subtracted.
Wireshark subtracts too, but only for integers, so it cannot judge scaled floats. The Grid Protection Alliance's library calls the offset an adder.

Two of the three public captures have a DIGUNIT mask of 0, like our own encoder had. Treating that as "all valid" would bring the
fault back, so it is an option, and the error message names it.

An unsolicited stream keeps its configuration after an invalid frame. A changed layout still fails the size check in every frame,
and one of equal size sets the change bit.

## asym_line

The first test compared voltages with power-grid-model's, and differed by 2e-5 pu. That library (1.12.110 and 1.13.220) averages the
six off-diagonal admittances with bc three times and ac once, so its result depends on the phases' names. For the test's untransposed
line it gives 0.6268 + 0.4817j ohm, and the positive sequence is 0.6369 + 0.5050j. gridse uses the latter.
