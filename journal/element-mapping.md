# One mapping of element IDs per activation

**Problem.** Switch states, point maps and load profiles each decided by themselves whether an ID still meant the same element, and frames, pending changes,
calibrations, kept causes and alarms did not ask. Independent testers found 17 ways to a wrong answer (models-2 to 12 and 14, faults-2 to 4, workflow-12).

**Design.** The gateway matches the two files once (`grid/element_matching`). The result is a `grid::ElementMapping`: ranges of IDs, with the order of each element's sides.
The activation's blob stores it together with those of the earlier activations (`ModelHistory`), so one blob translates from any recent model. Nothing else compares names or external IDs.

| Question | Options | Choice |
|---|---|---|
| A removed element | List it as removed: every weekly model then has a mapping, all stored state is rewritten each time, and a rollback returns nothing. Keep its ID until another element takes it | The second. The history has a hash of each removed element's labels and terminals. An added element with that ID and another hash has no predecessor, which ends all that was known about the ID. A model with stable IDs has an empty mapping, and costs nothing |
| Several activations | Walk the log; store the combined mapping from each earlier model; store the steps | The steps, at most 64 and 100,000 ranges. They are combined when a model is loaded. Combined mappings would take quadratic space |
| A pending change | Translate it; refuse it by its arrival; refuse it by its IDs | By its IDs. A translated update would differ from its repetition, and a change that arrives just after the activation is as ambiguous as one just before |
| A frame that names no model | Refuse all after a renumbering; believe all; refuse those that fit two models | The last. A whole frame after a shift fits only one model, so most sources of 0.4.0 continue. The earlier sensors of a stream are inferred from the mapping and the list of removed sensors, so no earlier catalog is loaded |
| Calibrations, causes and profiles | Translate at each use; rewrite them once | Rewrite them in the activation's version, so that workers, audits and exports need no mapping |

None of the rejected options was built or measured.

## Reads

| Question | Options | Choice |
|---|---|---|
| The model of a request that names none | That of each row, as in 0.4.0; that of the range's end, so that a fixed range never changes; the newest | The newest. Users take IDs from the present network, and a client that pages through a range would otherwise change its bus between pages |
| The interval of an activation | Omit it, as the first fix did; end it at the activation; translate the samples | Translate the later samples to the IDs of its start. The means stay those of whole intervals, a restart needs no new state, and no format changes. A new element that takes a used ID lacks that one interval |
| A removed element whose ID was taken | Invent an ID in the gateway, which parts and windows would have to agree on; let the client ask each earlier model | The second, with `replaced=true`, which selects each such element under exactly one model |

Only the omission was built.

**What remains.** A source that names no model, and whose frame fits only a model that has left the history, is believed. Releases up to 0.4.0 stored no mapping, so readers match those files again.

K320 is open. Storing those mappings at the upgrade was considered, and not built. Snapshots are skipped while the upgrade runs, and it would parse every earlier model.
It would also refuse each unnamed change and partial frame of a site that has ever renumbered, from the first start on, and no sender can prepare for that, because 0.4.0 refuses `model_version`.
Storing them afterwards, only for requests that name a model, would fix the 400, and needs a new kind of topology version.
