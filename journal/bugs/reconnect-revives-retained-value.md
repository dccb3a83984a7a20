# A reconnect revived a retained value

- **Found by** black-box testing.
- **Symptom.** After an outage of 4 s, a withdrawn 2 MW was in 10 of 10 estimates.
- **Cause.** The outage discarded the record of its unretained successor.
- **Fix.** No outage clears a record, and a retained value replaces none with the same or a later time.
- **Test.** `CollectorTest.RetainedValueDoesNotUndoItsSuccessorAfterAGap`.

The unit tests of the fix fail with its lines reverted.
