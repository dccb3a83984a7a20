# A restart took a repeated state for a switching

- **Found by** black-box testing.
- **Symptom.** A rolling restart ended the holds of an island whose breaker differed from the network file.
- **Cause.** The first report was compared with that file before the log had been read.
- **Fix.** Reported transitions [wait for the log](restart-merges-switchings.md).
- **Test.** `RestartedHoldTest`.
