# After an activation, the replayer sent its readings to the wrong topology

**Found by** black-box testing. A new file moved an open point. After its activation, `gridse replay` of that file left the old point open. Every zone was suspect, and every snapshot a hit.

**Cause.** The replayer took the cluster's states to be those of its file plus the log's updates. An activation retains the earlier states, and its record lists none.

**Fix.** If the log has an activation, the replayer downloads the newest network, as it does for a log with lost versions.

**Cost.** One download at its start. It is omitted with `--part`, whose many replayers would each load the whole network, and is refused above 256 MiB, which is a warning.

**Test.** `test_replay_undoes_the_states_that_an_activation_has_retained`.

**Still open** in those two cases, which `test_replay_of_a_preset_undoes_a_retained_open_point` has as expected failures. A fix needs the retained states without the whole network, which no route gives. None was attempted.
