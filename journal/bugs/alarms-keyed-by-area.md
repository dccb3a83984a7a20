# Alarms cleared, vanished or doubled when their elements changed area

**Found by** black-box testing.

**How it showed.** After an activation, a rollback or the upgrade from 0.1.0, 60 of 61 acknowledged alarms were `cleared` while their violation lasted, and
were raised again under new IDs. After a shrink, 30 were not listed at all. A load transfer between areas raised a second alarm for the same transformer.

**Cause.** Three assumptions that an area's number stands for its elements:

1. An area looked for a missing element only in areas that share a stream, and otherwise took it as removed.
2. An area knew only its own alarms.
3. The list and the evaluation covered only the keys below the current number of areas.

**Fix.** The key is now only where an alarm is stored.

1. `load_alarm_estimate` reads the alarm's feeder by ID, and searches the plans of one area after another for each missing element. It remembers where it found them.
   An element is removed only if no plan has it. A branch counts as found only in the zone that reports its loading.
2. Before an area stores a new alarm or element, it reads the other areas' alarms, and evaluates again without what those cover. If two areas have begun
   the same delay, the earlier one continues.
3. The list reads all keys. The gateways of area 0 evaluate those beyond the model's areas until their alarms have cleared.

| Option | Verdict |
|---|---|
| Move the alarms to their new keys at an activation | Not atomic beyond 128 keys or 1.5 MiB. A transfer can split one alarm between two areas, so the search is needed anyway. An ID would no longer name its key |
| Keep the numbers of areas stable | Helps activations only, and only while no substation changes its area |
| Always read all areas' alarms | Simpler, but the traffic would grow with the square of the number of areas |
| **Keep the key, and follow the elements** | Chosen. The state of 0.2.0 needs no migration |

**Upgrade.** Alarms that 0.2.0 had hidden under a removed area are listed again, [unless it raised them anew](upgrade-revives-hidden-alarms.md). They clear once their elements have recovered.

**Tests.** `MovingAlarmsTest`, with and without a delay.

**Cost.** After a renumbering, gateways also load the feeders of their old alarms. A removed element of an alarm costs one pass over all plans. An area whose violations belong to another
area's alarm reads all alarms at each synchronization. None of this is measured.

Two areas could still raise one violation at the same moment; see [bugs/areas-raise-together.md](areas-raise-together.md).
