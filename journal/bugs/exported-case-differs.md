# An exported case did not recompute its estimate

**Found by** black-box testing. It explains K10.

**How it showed.** `gridse estimate` on an exported case differed from the published estimate by up to 0.027 pu, and had other zones.

**Causes.**

1. Feeders and zones are drawn from a file's states. The case had the switched states, and the cluster had drawn from the model's.
2. The case omitted the sensors that delivered nothing. A load without a sensor had another prior than one with a silent sensor, and a node's power sensor keeps its links from being merged.

**Fix.** A network file may have `gridse.normal_states`, a topology change that leads to the states from which the layout is drawn. The export derives it from the model's file, which
`GET /v1/models/{version}/network` returns. A silent power sensor stays in the case, with an infinite sigma.

| Option | Verdict |
|---|---|
| The model's states in `input.json`, and the switching in `updates.json` | No new key, but a program that gives `input.json` to power-grid-model would silently compute the wrong topology |
| Write the version's `zones` and `feeders` | A file's own partitions follow other rules than drawn ones |
| Add the key to `/v1/topology/{version}/network` | It would change the responses for stored versions |

**Tests.** `CaseExportTest.HasTheClustersZonesAfterATransferAndAnActivation` and `KeepsTheSwitchedStatesAndTheSilentSensors`.

**Cost.** An export downloads the network twice.
