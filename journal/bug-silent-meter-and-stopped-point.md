# A silent meter still delays a stream that also has a stopped point (open)

- **Found by** a developer, as the remainder of [connectors8-2](bug-silent-meter-delays-stream.md).
- **Symptom.** A stream with a silent `hold_s` meter or an invalid row leaves 14 ms before the input cutoff if it also lacks a point
  without `hold_s`, or has no expected point. A large one can miss its estimates.
- **Cause.** A gateway knows neither whether the other one holds the meter's value, nor whether it awaits the missing point.
- **Failed.** An early release in these cases brought connectors-6 back, in which a pseudo value replaces a held one.
- **Left to try.** Reporting each stream's held points to the other gateway, so that equally informed gateways omit the last rank.
- **Tests.** The three tests of `KnownHoldLimitTest` with `Delay` in their names, as expected failures.
