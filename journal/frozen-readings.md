# Frozen readings

## Problem

A meter or a concentrator that stops keeps sending its last values, labelled as measured. They agree with each other and
with the model, so they outvote the few sensors that still move. In 150 simulated freezes of one feeder's meters, during
which its load changed, 0.3.0 gave:

| Metering, 50 cases each | Misleading value | Suspect zone, with right switches | With the detector |
|---|---|---|---|
| Dense | 2% | 94% | 0% and 6% |
| Sparse | 40% | 14% | 0% and 2% |

One snapshot cannot decide this. Consecutive ones can, so the verdict is made where they pass, before the estimate.

## Options

| Option | Outcome |
|---|---|
| Label repeated values as held | An earlier prototype left 3 of 200 cases misleading and 28 flagged, against 0 and 1 for removal. Not built |
| A fixed number of repetitions | Drops every meter that is polled once a minute, or has a resolution of 1 V. Not built |
| A test over the cohort of a stream, with a false discovery rate | The repetitions of polled meters are synchronous, so the independence that it needs is false. Not built |
| **Three times the sensor's longest recent interval between changes** | Covers resolution, deadband and polling with one number per sensor |
| **Also the first repetition, if the steps show a fine resolution** | Added, because the interval rule believes a frozen value for two snapshots even where a repetition is impossible |

The resolution is the greatest common divisor of the last two steps, by Euclid's algorithm with a running error bound. It is
computed only when a value repeats, so a moving sensor costs a comparison and a store.

I expected the interval rule to drop 1e-6 of a working sensor's values, from geometric intervals. The test with 200,000
readings per resolution found 5e-4 at a resolution of 2 to 4 sigma: the runs at the most likely value are much longer than
the others, and a decay of 1% per change forgot them after about 30 runs. The decay is now 0.3%. A dropped value costs what a
missing one does.

## Exceptions, and why

- **Zero.** Meters clamp it, solar plants hold it all night, and it is the evidence of an outage. Anything within 4 sigma of 0 is exempt.
- **Nothing else moves.** A test feed is constant. A repetition counts only if some value of the area has changed. The design said
  "of the substation", but the gateway does not know substations, and a whole substation's RTU can freeze.
- **Too few changes:** fewer than three for the interval, or two for the resolution. Unlabelled nominal values and the steps of a noise-free feed look like that.
- **The calibration** still gets the repeated values. It lists the sensor for the operator, and it also finds one that has been constant from the start.

## Two gateways, and restarts

The verdict is two spare bits of the stored reading's form, so an audit needs no history. The frame's digest omits it, or
two gateways with different histories would report a conflicting stream.

A gateway that starts during a freeze sees a constant sensor. So it reads the verdicts of the newest estimate. My first
version did that once the gateway was ready. The cluster test killed both gateways, and the first frame overtook the read:
its estimate had no verdict, and was then the newest. Now the read starts with the plans, and the first frames wait for it for
at most one resend interval.

That left a bug (journal/telemetry-review.md): a gateway that restarted between the freeze and the verdict saw a constant for ever.
So did a gateway to which a source failed over.

| Option | Outcome |
|---|---|
| Read the stored verdicts at intervals | The newest estimate may come from either gateway's frame. Not built |
| Copy the other gateway's histories at the start | 5 MB per area, and no help after a failover from a dead gateway. Not built |
| Send the verdicts | Two restarts in turn before the verdict lose it. Not built |
| **Send the history of each value that has repeated more often than any recent one** | Chosen (`FreezeExchange`). Few values are overdue, and the message repeats in every snapshot, so it needs no acknowledgement |

The notice can overtake the frame that it describes. The receiver then does not count that frame, and both reach the verdict in the same snapshot.
A gateway that is not the area's own subscribes to those by sending its notices, empty or not.

## Durable verdicts

The newest estimate was the wrong home: it lacks a slow stream, and its feeders are not those of the gateway's streams (journal/bugs/frozen-verdicts-forgotten.md).

| Option | Outcome |
|---|---|
| Read each stream's last estimate | No new format. But one read per distinct snapshot, a frame can omit a sensor, estimates expire, and one unmarked frame erases the verdict. Not built |
| One etcd key per stream | An activation can move a sensor to another stream, whose gateway must read the old key before its owner rewrites it. A value grows with its stream. Not built |
| One key per verdict | No compare-and-swap, but a stopped concentrator takes hundreds of transactions. Not built |
| **One key per model, area and 1,024 readings** | Chosen (`VerdictStore`). A restart reads only the area's keys, and an activation overwrites nothing |

A verdict is a dated fact: this sensor had this frozen value in this snapshot. A detector refuses it if it has seen another value since, and the gateway then deletes it.
So any gateway may write, and merging is only applying what was read. Nothing is written while no verdict begins or ends.

An area of a new model reads the earlier models' keys when it is loaded, and again 2 s after the last snapshot of the old model. Those two reads grow with the number of frozen values in the network.
It then saves what it has inherited, and a marker. Keys before the newest model that has all its markers are deleted at the next activation.
Histories without a verdict are copied in memory, at the new model's first snapshot instead of at its loading.

The newest estimate is still read at a start, for the upgrade from 0.4.0 and for a verdict of the last 100 ms.

## The order of arrival

| Option | Outcome |
|---|---|
| Count no repetition after a gap | Slow streams always have one, and the verdict still depends on the order. Not built |
| Mark at once, and correct when the predecessor arrives | Workers and coordinators identify a slice by a digest that omits the verdicts. Not built |
| Delay only a frame whose predecessor is missing | Frames that the old model has counted ahead would need an undo at an activation. Not built |
| **Delay each early frame until the previous snapshot's inputs are closed** | Chosen. The 202 is not delayed, and no estimate is published before its time anyway |

Within a snapshot, the streams' order mattered too: a frame without any change counted if another had moved since its previous frame had *arrived*. It now uses only earlier snapshots.

## What stays undecidable

- A sensor that freezes, and a constant load behind a noise-free meter, give the same inputs. Leaving the value out is true of both.
- A good voltmeter with steps of two sigmas flickers between two of them, and then rests for much longer (K260, accuracy-12). A stopped one gives the same readings.
  Exempting such sensors, or labelling them held, would believe a stopped one during a sag, so neither was built.
- A coarse or slowly polled sensor is believed until three of its intervals have passed.
- A sensor that stops before any running gateway has seen three changes, with no stored verdict, looks constant.
- At a period below 238 ms the input cutoff exceeds the period, so a frame that is over a period late can still be overtaken.
