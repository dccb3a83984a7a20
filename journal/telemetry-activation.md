# Telemetry files are activated whole, and a gateway guesses nothing

## Problem

In 0.3.0 each gateway read its own files at its start, and an error stopped "only what it concerns". Deciding what an error
concerns took inference, and each inference had a wrong case among the known issues:

| Inference | Its code | Its wrong case |
|---|---|---|
| Which sum a row with a mistyped sensor belongs to | A neighbor rule, and a search of earlier models for removed sensors | Same sign, or not adjacent: the rest of the sum counted as the whole power |
| Which gateway has the valid row | `peer_report`, and three release delays for frames with a skipped sensor | None known, but such a stream always waited half of `wait_ms` |
| Whether `q` is a quality | "Until it has had a fraction", replicated between gateways | One fraction turned the quality off until all gateways restarted together |
| Which configuration type scales an unsolicited stream | The first two frames, and whether a row's unit "could stand for" the scale | A lost first CFG-2 selected the scales of CFG-3 |

An edit also needed a rolling restart, and backups lacked the files.

## Design

`POST /v1/telemetry` validates the files against the active model, stores one permanent blob, and appends a topology version
that names it. Each gateway polls the head once a second, builds the new model off its main thread, and replaces its `Pipeline`.

### Where the files come from

| Option | Result |
|---|---|
| A starting gateway activates its own files if they differ from the log's | A gateway that crashes during a rolling edit reverts that edit. A digest per gateway in the log repairs this, but forbids a different broker address per gateway, which 0.3.0 permits and three reproductions use |
| The newer modification time wins | A reinstalled machine reverts the map. It is one more guess |
| **Own files until the first activation, then the log** | Chosen. The documented procedure of 0.3.0 works until the operator uses the new one |

It costs a second mode, and a backup has no files before the first activation. `gridse up --telemetry` activates its files if they
differ from its previous copy. My first version compared them with the activated ones, so a service with a fixed option would have
reverted every activation at a reboot; `--retention` once had the same bug. A restored cluster connects only if its own
`cluster.toml` has `telemetry`, so a test restore cannot take a phasor unit's only connection.

### Secrets

Encrypting them with the cluster's secret would keep ciphertext in every backup for ever, and a restored cluster has another secret.
So the five credential keys and all comments are removed, by the client and again by the gateway, and each gateway takes them from its
own file. My first version restored just the keys that the activation listed. An admin token could then list `password` without
`authority`, and the gateway would send the password in clear text. They now apply only together, and only to the same address.

### Which model the IDs refer to

"Whole or not at all" conflicts with rollbacks, which remove sensors that the map still has. Skipping unknown elements is the guess
that caused partial sums. So the map is read against the newest model that accepts all of it, and follows later models as a gateway
that never restarted does. A mistyped ID is in no model, and is refused. If a later model accepts the map too, the gateway rebinds by
itself, unless external IDs or names show that a row's ID has moved. Without that check, my rebinding would have attached a meter to
another load after a renumbering, as a restart did in 0.3.0.

A gateway's own files name no model. I first took them as written for the active one, so a restart made the reported problem vanish, and
attached the meter to the other load. Now the model of the map's modification time is tried first. If that is too early, rows are withheld and
reported, which is safe. Two states remain indistinguishable: a map that was edited after a renumbering, and an outdated one that was copied
anew after it. Activated files have no such doubt.

### Replacing a pipeline without losing a snapshot

| Option | Result |
|---|---|
| Run the old and the new one side by side | Impossible for a `listen` port, a fixed `client_id`, or a device that accepts one client |
| Keep unchanged connections, and replace only the collector | Subscriptions depend on the map, and each source refers to its collector's status. Not built |
| **Disconnect, then connect, one gateway at a time** | Chosen. It is a rolling restart of one thread, which the gateways already tolerate |

The turns follow from the cluster time, so they need no message. Each begins when a snapshot's frames have left. Held values pass
from the old pipeline to the new one by row digest. I had planned to delete those digests, but the gateways' maps differ for one turn, and a
value from a row whose ratio was just corrected must not survive.

### Measured

Only three cores of a machine with a load of 100 to 200 were available, so this shows no capacity.
`benchmarks/main_job.sh --telemetry PORT --workers 2 --activate-every N` has 119,657 points:

| Period | Hits | Note |
|---|---|---|
| 2 s | 1 of 40 | Already 1 of 11 before the activation: the cores cannot run this cluster |
| 6 s | 13 of 13 | One complete activation. The gateways were disconnected for 1.2 s and 0.6 s, in separate turns |

On an idle machine [every snapshot is a hit](telemetry-speed.md) at 2 s. A pipeline now [builds its collector first](telemetry-role.md).

`src/ingest` had about 9,400 lines after this and the ordering of switch reports, against 9,693 before and a goal of 8,000. Activation, binding and the
new formats added about as much as the deleted inference had taken.

## What is declared now

- **The configuration type.** An unsolicited stream without `configuration` is refused, unless only digital bits are mapped, which both
  types describe alike. The dry run counts the frames of each type, and prints the line to add. `configuration = 3` for a device that
  sends only CFG-2 is a reported misconfiguration: its frames equal those of a device whose CFG-3 has not arrived yet.
- **`q`.** The plan was to refuse numeric `good_values` without `quality_key`. That breaks every map whose messages have `quality: 192`,
  none of which is ambiguous. A stateless rule is true of both readings: a `q` that is a good code leaves the value valid, whether it is a
  quality or a power; any other makes it invalid, and the error names both edits. So most of `metadata.cpp` stays: its conventional key
  names are a documented default, not an inference.
- **A status's encoding** is a condition. An open double-point switch and a closed single-point one both send 1, so the dry run lists each
  state that differs from the network's.

## Replaced tests

| Test | Replacement and reason |
|---|---|
| `test_invalid_sources_stop_no_other_source`, `test_row_that_does_not_fit_its_source_stops_no_other_row`, `test_mistyped_term_on_another_topic_leaves_no_partial_sum`, `test_row_of_an_element_that_no_model_had_is_a_problem` | `test_gateway_with_invalid_files_does_not_start_and_the_other_runs`: partial acceptance is gone. It includes the same-sign term that was an expected failure |
| The last step of `test_lost_source_shows_in_status_and_metrics` | A gateway with an empty point map no longer starts. Its log must name the file, and the status must report the gateway |
| `test_invalid_requests_cost_no_snapshot`, for the new `POST /v1/telemetry` | Its cluster has no telemetry, so it expects 404, as for `GET`. `test_malformed_request_body_is_refused` expects 400 for the same bodies on a cluster with telemetry |
| `test_upgrade_does_not_excuse_a_row_of_an_unknown_element` | Expects the same error in the log of a gateway that does not start |
| `test_status_asks_for_a_restart_after_a_sensor_has_changed_its_stream` | Expects the value without a restart |
| `PointMapTest`: skipped rows, neighbors and removed sensors; two of `PeerReportTest`; `FrameWithoutASkippedSensorTakesHalfTheWait` | `OneInvalidRowRefusesTheMap` and `MistypedSensorLeavesNoPartialSum`, on the same rows. The other two `PeerReportTest`s are now `StoppedPointTest` |
| Six `UnsolicitedStreamTest`s of the inferred type, two of them disabled | `Configuration2NeverUsesTheScalesOfConfiguration3`, `NeedsConfigurationUnlessOnlyItsDigitalBitsAreMapped` |
| `test_unsolicited_stream_falls_back_to_configuration_2` (expected failure) | `test_unsolicited_stream_needs_its_configuration_type`: it demanded the impossible |
| `ShortKeyThatHasHadAFractionIsNoQuality`, `test_integer_reactive_power_is_no_quality` | They declare `quality_key` as `none`, and the first expects the edit without it |
| `test_refused_message_ends_the_hold_and_the_known_state` | Its Latin-1 payload is now read, so a truncated one stands for a refused message |
| `test_double_point_breaker_of_a_single_point_source_is_not_read_as_closed` (expected failure) | `test_dry_run_gives_each_rows_cause_and_lists_a_state_that_differs`: it demanded the impossible |
