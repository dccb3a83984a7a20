# An overflow at the end of a stall lost a switch report unnoticed

Found by the telemetry simulator, in 1 of 90,000 seeds (77034760). The broker's queue filled in the last 50 ms of a stall, so no probe was lost. The backlog's size should then reveal the gap.
But the probes of the stall's last 150 ms count as punctual, and the first of them ended the counting, before the bytes that had filled the queue. The switch kept its old state, and was shown as known.

The count now lasts until a probe from after the silence is answered.

Test: `LinkMonitorTest.BacklogBehindTheLastProbeOfASilenceIsAGap`.
