# A gateway's own frames confirmed a wrong clock

**Found by** a review of the weakened promises (W6, J33).

**How it showed.** All clocks stepped ahead and were corrected. With any held, undated or pseudo telemetry, nothing was published until the time that they had shown, although other sources had the right time.

**Cause.** Any frame confirmed the cluster time, also one whose snapshot ID the gateway had taken from that time.

**Fix.** `ClockGuard`; [clock-steps.md](../clock-steps.md#frames-with-the-clusters-own-time) has the design.

**Tests.** `TelemetryClockTest`.

**Cost.** After an outage of over a minute, telemetry without a device's time resumes three periods later. Two new messages between gateways.
