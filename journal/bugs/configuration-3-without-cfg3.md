# `configuration = 3` stops an unsolicited stream with only CFG-2 (open)

- **Found by** black-box testing. 0.2.0 read its measurements. The changelog has the upgrade step.
- **Cause.** Its frames equal those of a stream whose CFG-3 has not arrived yet, and which would get [wrong scales](unsolicited-scales-guessed.md).
- **Rejected, without a trial.** A fallback after any time gives those scales to a device that sends CFG-3 less often. Delivering only the magnitudes of integer phasors
  trusts PHUNIT, although the key says that the map assumes CFG-3, and drops their angles. Both trade an error that names its remedy for a wrong value.
- **Test.** `test_unsolicited_stream_falls_back_to_configuration_2`, an expected failure.
