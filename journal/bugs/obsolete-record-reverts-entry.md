# The record of an obsolete early report reverted an entry

Found by black-box testing. After an early `open`, an operator entered `closed` and at once `open`. In 4 of 16 trials the log ended with `closed`.

The gateway [repeats the logged state](early-report-after-restart.md) to record that the report is obsolete. It had read the first entry, and its request was
recorded after the second.

That request now names the version that it must become. The coordinator refuses it if another change has that version, and the gateway derives it again
from the newer log. Undoing the repetition afterwards would still publish a wrong version.

Tests: `TopologyLogTest.ConditionalChangeBecomesItsRequiredVersionOrIsRefused`, `test_record_of_an_obsolete_early_report_reverts_no_entry`.
Cost: a field in `TopologyRequest`, which a coordinator of 0.2.0 ignores during an upgrade. Such records are written one at a time, and wait during a burst of changes.

The unit tests of the fix fail with its lines reverted.
