# Why each condition of the telemetry remains

A condition in [promises.md](../docs/promises.md#telemetry) is allowed only if two histories give the gateways the same inputs. This page gives those histories, and what is published for both.
"Silent" marks the cases in which the second history is published wrongly without a flag. The only output that is true of both would then flag every healthy device of that kind, always, so the
operator has to declare the difference. These are arguments, not measurements.

| Condition | One history | The other | Output |
|---|---|---|---|
| Lost reports (W36) | The switch has not moved | It has, and the broker dropped the unretained report without a gap | Silent. `state_timeout_s` makes it unknown |
| Lost reports (K300) | `closed` is retained, and `open` is not | Both are retained, and so is a second `closed`, which was dropped | Unknown, and the zones are suspect. MQTT 3.1.1 clears the retain flag of a live message. MQTT 5 could keep it, so this stays a known issue |
| Declarations (inputs-K23) | A single-point tie that the network file has open is closed, and sends 1 | A double-point tie is open, and sends 1, but is declared `single_point` | The declaration applies. An undeclared number is refused |
| Arrival times (inputs-18) | A meter sends the same value again | A bridge reconnects and repeats the retained one | Silent. `time = "device"` refuses both. Ignoring repeated payloads would expire every constant value |
| Device times (inputs-K24) | The breaker has closed, and its clock was set back | It is open, and an old message is replayed | Unknown (`unordered`), and the zones are suspect. The tester's script wants the first history's state, which is wrong for the second |
| Device times | The clock is right | It is slow by a constant, and the link is that much faster | The device's time applies. `time = "arrival"` ignores it |
| Held values (W16) | No successor exists | It is on its way, or was overwritten during a gap of all gateways | `held`, with the variance of its age, and no heartbeat confirms it after the gap |
| Held values (W17) | The retained invalid sample is the one that was received before the last value | The device has died during the gap, and its last will has the same bytes, since a client keeps its will when it reconnects | No value |
| Held values (W17) | An empty payload is a heartbeat | It is a last will, or deletes the retained value | No value |
| Held values (J21) | A value is new | It has waited in a backlog until the other gateway's connection ended, and its successor, sent within a probe interval, was lost unnoticed | `held`. It is the last that this gateway has received |
| Outstations (W18) | No event was due | It is late, or another master has taken it, or a displaced connection still answers probes | Silent until the next poll. `poll_interval_s` of one period ends that, and `on_change = no` declares a point without events. IEC 104 has no mandatory request for the states alone |
| Outstations (scada-9) | A value stays within its deadband | The sensor behind a working outstation has stopped | The value is used, unless the point has [shown that it has no deadband](bugs/poll-freezes-deadband-value.md) |
| Outstations | Measurements without tags are live | They come from a paced backlog | They count as live until the next poll |
| Outstations | The answer to a probe is on its way | The link has stalled, and the switch has moved | The logged state for 1.25 s, and `too_late_for` once the switching is known |
| Messages | The sender is the phasor unit | Its address is forged | Trusted; the protocol has nothing else |
| Messages | A value is good | Its quality follows in another message | Used |
| Point maps (W20) | The short row `...,2,5` has a ratio of 2 and an accuracy of 5 | It has a ratio of 2.5 | The first, as CSV defines it. Refusing short rows would stop the activated point maps of 0.2.0 to 0.4.0 at the upgrade |
| Gateways' times | Report A preceded B | B preceded A, and the gateways' clocks differ by more than the gap | The next reports correct the log |
| Returning streams (W15) | The stream is still dead | Its frame will come before the cutoff | The estimate names it as missing; [silent-streams.md](silent-streams.md) has the alternatives' cost |
| Frozen values (K260) | A coarse voltmeter rests on one step | It has stopped, perhaps during a sag | No value, and it is listed as frozen |

## Conditions without such a proof

| Condition | Why it is a bug | State |
|---|---|---|
| Held values, Activations: a frame that has left keeps its held values (W16) | The cluster knows the change and the value's age | K581. A frame would have to carry each held value's age, and a worker to end the holds by its own topology. Not tried |
| A corrected `sign` of a status is not applied (J20) | The activation explains the contradiction | K580, flagged. A release at the activation would also end overrides, and a gateway that has not had its turn would log the old state again. Not tried |
| Activations: a paused gateway uses the old point map (J20) | The log has the new one | It has no test. Refusing its frames would also refuse those of each healthy gateway until its turn |
| Unknown states: no gateway with sources reaches the coordinator | The coordinator knows that it hears none | It has no test. The coordinator lacks the point map, so it cannot name the zones |

J14, J15 and J31 were single observations on loaded machines. They remain undiagnosed.
