# The summary overwrote a calibration on standard output

**Found by** black-box testing. Never released.

**How it showed.** `gridse calibrate --output /dev/stdout > FILE` exited with 0, and the file began with the summary line.

**Cause.** An earlier fix appends to a descriptor's file instead of replacing it. That has its own offset, so the summary went to offset 0. In a pipe it followed the JSON.

**Fix.** The summary goes to standard error if any output is a descriptor.

**Test.** `test_summary_does_not_overwrite_a_calibration_on_standard_output` in `test_offline_commands.py`.

**Cost.** None.
