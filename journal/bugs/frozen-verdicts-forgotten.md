# Restarts and activations made frozen values count again

**Found by** independent testers (faults-5, faults-7, faults-9, models-1).

**How it showed.** After an activation, a restart with a stream that spans areas, or a rolling restart between a slow stream's frames, frozen values were inputs again for good. One bus was 54 sigma off.

**Cause.** The verdicts were in the gateways' memory. A starting gateway read only its own areas' feeders of the newest estimate. An activation erased the old model's histories before the new one was loaded, and passed none to another gateway.

**Fix.** The verdicts are stored in etcd by model and area, and pass through the activation's mapping (journal/frozen-readings.md). An outdated model stays until its successor has copied the histories.

**Test.** `FrozenVerdictsTest`.

**Cost.** The keys `gridse/frozen/`, which backups include. One etcd transaction before an area's first frame, two after an activation, and one per area, gateway and snapshot in which a verdict begins or ends.
16 bytes per reading in a gateway, which also keeps an outdated model for about 10 s longer.
