# `configuration = 3` stops an unsolicited stream with only CFG-2 (open)

- **Found by** a tester, connectors7-2. 0.2.0 read its measurements. The changelog has the upgrade step.
- **Cause.** Its frames equal those of a stream whose CFG-3 has not arrived yet, and which would get [wrong scales](bug-unsolicited-scales-guessed.md).
- **Left to try.** A fallback after a long time, which risks those scales.
- **Test.** `test_unsolicited_stream_falls_back_to_configuration_2`, an expected failure.
