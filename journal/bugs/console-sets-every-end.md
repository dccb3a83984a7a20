# An entry in the console kept a line open after its breaker had closed

Found by black-box testing. A breaker was mapped as `from_status`, and its state was unknown. The operator used **Set open**, as the
runbook says. When the device reported `closed` again, the live bus stayed de-energized, with suspect zones.

The button set every end of the branch without saying so, and nothing reports `to_status`. The console had no way to enter the state of one breaker.

The dialog now lists the ends with their buses, and sends only the selected ones. The selection is locked after an error, since a retry repeats the `request_id`.
A partly open branch has both buttons. With one, as another black-box test noticed, opening its second end needed a false closing first.

All ends are selected at first, which is the button's documented meaning. The reproduction script confirms that selection, so it still ends with an
open `to_status`, as entered. Two alternatives were rejected. If a report closed the other end too, it would undo the entry of a real disconnector.
Selecting the reported ends at first needs the point map in the API, and the log shows only the ends that have changed.

Test: `test_entry_for_one_breaker_ends_with_that_breakers_next_report`.
