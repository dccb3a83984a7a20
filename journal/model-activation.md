# Replacing the network model live

## Problem

The network file was fixed when a cluster was created, and a coordinator with another file refused to start. A utility
adds lines and meters every week. Every topology record already named its model, but four things assumed that it never
changed:

- Workers identify work by snapshot and plan digest. A new model can leave a plan's bytes equal and still change the
  sigmas in its slices, or the index of its stream. Slices of two models would then meet in one pass.
- A gateway decodes a frame on arrival, up to three periods before its snapshot.
- Sources, point maps, alarms, histories and the console refer to elements that may disappear.
- Two coordinators validate each switch independently. That is safe only while validity does not depend on the version.

## When the model takes effect

| Option | Result |
|---|---|
| Start beyond the frame lead limit, 6 s ahead, so that no accepted frame is affected | Not built. First snapshots never decrease, so every switch of those 6 s would start late too: three estimates under a wrong topology |
| Announce the model, collect acknowledgements from all nodes, then append | Not built. It needs a failure detector and a second protocol, only to hide loading time |
| Load in the background, append directly after a commit, apply from the next snapshot | Chosen. Nodes get most of a period to load, through the path that switches already use. Gateways keep the frame bodies, which adds their size to its frame memory, and decode them again |

Measured on the preset with `gridse up`, a switch in every snapshot, and a revision that changes every line. The machine
had a load average of 64 on 32 cores, so the absolute waits say little.

| | Value |
|---|---|
| Hits, with two activations and two rollbacks, of which the last followed the final snapshot | 16 of 16 |
| Wait of the first snapshot under a new model | 630, 375 and 269 ms |
| Wait of the other 13 | 269 to 753 ms |
| Dry run (26 MB file) | 1.9 s |
| Activation or rollback, until the command returns | 4.4 to 5.6 s |

## Keeping two models apart

Salting each plan with the model's digest would have needed no new field, but every activation would then store and compile
every plan, and the old model's frame digests would still count as conflicts at the coordinator. So four messages carry the
model version instead. A snapshot's model version can only grow, which reduces the rule to one line: keep the highest.

The simulator activates models under faults while its sources lag behind. 5,000 seeds with 5,033 activations had no
violation. Planted bugs, 500 seeds each:

| Bug | Seeds with a violation |
|---|---|
| A worker keeps the slices of the old model | 3 |
| A coordinator keeps the frames and factors of the old model | 1 |
| A gateway does not decode early frames again | 2 |
| Switch states are not retained | 217 |

The first three need a frame that arrives before the activation of its snapshot, which is rare, so a unit test forces it.

The simulator also found two real bugs. A router of the replaced model was destroyed while its task was running. And a
request that a coordinator had received under the old model stayed in its queue for 10 s, where it held every commit
until the shard cutoff (waits of 898 ms).

A topology request names a model version as well. Without that, a switch on a new line, sent right after the activation,
could be refused by the coordinator that lags and recorded by the other one.

## Switch states

The first design was a three-way merge: keep what the operators changed, and take everything else from the new file. But an
export from an asset system has the *normal* states, and a changed normal state does not mean that anyone has operated
the switch. The merge would also make a rollback's result depend on the history. The rule is now that an activation never
operates anything. The difference lists each state that overrides the file.

## Sources that lag behind

A frame with one unknown sensor is refused whole, so removing a meter would have silenced its stream.

| Option | Result |
|---|---|
| Ignore every unknown sensor | A misspelled ID would never be reported |
| Ignore what the last activation removed | Built first. A point map that is two activations old is then refused |
| Ignore what any activation removed from that stream | Chosen. The list grows by one integer per removed sensor |

A JSON frame may omit its IDs. After a reordering it would decode without an error, onto the wrong sensors, and nothing
in it says which model it is for. Such frames are refused for a changed stream.

Gateways do not reload the point map on an activation. Rebuilding the receiver drops its connections and held values, on
both gateways at the same moment. Its frames stay valid by the rule above, and a rolling restart picks up new points.

## Waiting after a refused frame

Simulator seed 3022024 had a wait of 1,013 ms after its faults had ended. Both gateways had refused a frame for an unknown sensor, and the
snapshot waited for the input cutoff. The first guess was that every activation does this. It does not: by the rule above, a source that lags is accepted.

The seed activates model 2 directly after model 0. The simulated source still had model 0, which lacks the added stream, so it took the first model
that has the stream: model 1, which was never active. Model 2 lacks one of its sensors. To the cluster that is a misspelled ID.

| Option | Verdict |
|---|---|
| Keep the frame's known sensors | Not built. A point map for another model may also use known IDs for other sensors, and a frame is documented as refused whole |
| A refusal ends the wait | Not built. A refusal is not final: the source may correct the frame, and the other gateway may already know of an activation. It would gain three estimates that are within the deadline anyway, since the stream is then silent |
| Allow the longer wait in the check | Not built: it weakens the check |
| Once the faults have ended, the source takes an added stream from the active model | Chosen. Its other anomalies end then too. The same snapshot now waits 84 ms |

`StreamTimingTest.AwaitsTheCorrectionOfARefusedFrameUntilItsStreamIsSilent` covers what the seed had exercised.

## A wrong guess

An activation first had no `update` in the change list. The replayer, which follows that list, exited on the missing key,
and the first test on real processes lost its snapshots that way. It now has an empty one, which is also true.
