# A gateway without its broker kept a replaced held value

- **Found by** black-box testing.
- **Symptom.** One gateway restarted, and the other then lost the broker. Estimates alternated between a meter's old and new value.
- **Cause.** The disconnected gateway kept values from before its peer's start, and both released their frames at the same time.
- **Fix.** It discards every value from before an outage that the peer covers. [The release times](silent-meter-delays-stream.md) differ too.
- **Cost.** After these two faults, a value that the broker does not retain is missing until the meter's next report.
- **Test.** `CollectorTest.HoldEndsEvenIfItIsOlderThanTheOtherGatewaysRange`.

The rules for held values and their unit tests were later replaced by [copying the values](../held-value-replication.md) and `HoldReplicatorTest`.
