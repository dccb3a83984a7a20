# An upgraded cluster without frames never became ready

**Found by** the per-phase fixture of release 0.4.0, once `kCompilerVersion` had risen.

**How it showed.** The model was compiled again within a second, but `/readyz` kept answering that the upgrade was running.

**Cause.** The upgrade ended when the next undecided snapshot had the new model. The last topology version before the stop took effect some snapshots after the last decided one, so the new model did too. After a stop of over a minute, no snapshot is decided until a frame confirms the time.

**Fix.** While the time is unconfirmed, the upgrade ends with its topology version. A first attempt left out the snapshots beyond their commit cutoff, and failed because the coordinator's time stands still meanwhile.

**Test.** `test_stored_responses_are_unchanged[phases/0.4.0.tar.xz]`.

**Cost.** The first start after an upgrade compiles the model again. Without that, a per-phase cluster kept the plans of 0.4.0, and published backfed conductors as 0 pu (K281).
