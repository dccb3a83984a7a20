# A repeated activation or upload was refused although it had been applied

**Found by** an independent tester.

**Symptom.** A meter file was repeated with its `request_id` after a model without one of its loads, and got 400. So did a balanced model's activation after a per-phase one. After another meter file, the repetition had another `load_count`.

**Cause.** The gateway validated and summarized the body against the newest version. Only the coordinators know the request IDs, and they see a request after that.

**Fix.** `respond_idempotently` serves models, meter files and telemetry files. If the validation refuses a request, the gateway asks the coordinators for its ID, with `TopologyRequest.lookup_version`.
A recorded request is then evaluated against the version before its own, as is one whose summary depends on that version. The coordinators still compare the content, so another body gets 409.

A lookup before every request would be simpler, but would add a round trip and a timeout of 5 s to activations, which may wait 120 s for a coordinator.

**Tests.** `ModelsTest.RepeatedActivationGetsItsResponseAlthoughALaterModelWouldRefuseIt`, `RepeatedMeterFileGetsItsResponseAfterAnotherFileAndWithoutItsLoad`, and `TelemetryActivationTest.RepeatedRequestGetsItsResponseAfterAModelWithoutItsSensor`.

**Cost.** One message field. Without a coordinator, an invalid file gets 503 instead of 400, except in a dry run. A repeated meter file or point map is parsed twice.
