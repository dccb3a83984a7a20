# What confirms an outstation's point, and how an estimate shows doubt

## Problem

The master took a live link as proof that each point was current, and gave each event one instant. Eight scripts of an independent tester showed wrong estimates under a healthy status.
The options below were compared by counterexamples. Only the chosen ones were built.

## Events of unknown age

| Option | Result |
|---|---|
| Discard events until the link is silent | A concentrator is never silent, and each takeover takes 0.4 s longer |
| Discard events whose tag precedes the connection | A slow clock loses every event |
| Compare the events with the polled values | A poll may return the present value and an event the last reported one |
| Poll in every period until the queue is shown current | Every busy link without tags would be polled for ever |
| **The same, but only for a state event, an old tag, a lasting backlog or an overflow** | Chosen. A poll is evidence whatever the queue holds |

A paced backlog of measurements without tags still equals live events. Its state events are checked by a poll.

An event is late if its arrival minus its tag exceeds the smallest such lag by 0.5 s. That works with a constant error of the clock, and needs no detection of the gateway's own pause.

## A switching whose interval contains a snapshot

It could apply after the snapshot, with `too_late_for`, or before it, with a flag. Most of such an interval precedes the snapshot, so the second gives the right state more often.
A tag that the round trip explains needs no flag. Without that exception, over a third of the IEC 104 switchings would be flagged at a round trip of 300 ms, by the probes' schedule.

The first schedule sent one probe a round trip before the snapshot, and the next at its time. With untimed DNP3 events, a round trip of 200 ms and a switching every 14 s, 3 of 105 real estimates were suspect.
A probe at the tolerance before the snapshot is better: all later events count as after it. Half a round trip is now also taken off the arrival, which assumes a symmetric link. Then 1 of 105 was suspect,
and none with tagged IEC 104 events.

The tester's fault campaign, for 200 s each at round trips of 20 and 200 ms, found no unreported wrong state and no old or torn value outside a fault. It found 1 and 6 values from 0.27 to 0.51 s after their snapshot (K221).
The snapshot now [has no value](bugs/value-from-after-the-snapshot.md) instead.

`SeededOutstationTest` has 40 seeds in the suite. Of the first 2,000, one found that a clock that is 1.5 s fast makes an event that has waited for 1.5 s look timely. A tag that is ahead now discredits the clock for an hour.
Seeds 0 to 9,999 then passed. The test checks states, not values, and has no coordinator.

`SeededValueTest` adds the values, refused polls and restarts. Seeds 0 to 9,999 found [one bug](bugs/outstation-refusals-and-copies.md), and then passed. With a switching every 16 s, 0.78% of 199,747 snapshots without faults were suspect.
It has one outstation with one switch and one voltage, no coordinator, and no loss between the gateways. It replaces the client's schedule of attempts, and takes the logged state in place of `too_late_for`.

## Unknown switches in the estimate

| Option | Result |
|---|---|
| A topology version for each change of the unknown set | A stalled link would write to the log, and a paused gateway's doubt would outlast it |
| A qualifier in the frames, so that workers flag the zones | A switch's source need not supply any measurement of its feeder |
| The manifest lists the elements, and readers flag their feeders | It misses the feeders below a substation's switch |
| **The manifest also lists the dependent nodes as ranges of IDs** | Chosen. The gateway has the graph, a reader needs only its own plans, and the shards and the audit are unchanged |

The gateways merge what they confirm among themselves, because node ranges cannot be intersected per switch. A coordinator only takes the union of the notices of the last 1.5 s.
So an estimate is not marked if no gateway with sources reaches the coordinator, and other gateways supply the frames. The hypotheses do not weigh both states, and the calibration does not skip these zones.
With IDs that are scattered over the feeders, the ranges can grow to one per dependent node.
