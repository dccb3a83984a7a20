# Which element of a new model keeps a switch state

**Problem.** An activation gave each element the state of the one with the same ID. Converters number elements by position, so one added bus shifted every line's ID by one:
on SimBench `1-MV-rural` an open line became closed and two others open, without a warning.

| Option | Verdict |
|---|---|
| Refuse whenever a name changes its ID | Safe for named models only, and a weekly export from a GIS could never be activated |
| Compute the states in the gateway, and append only if no change came between | An activation takes seconds, so it would starve under switching |
| Put names into the compiled model, for the coordinator to match | Changes a stored format, and makes every coordinator hold every name |
| **The gateway matches the two files, and sends the renumbering as ranges** | Chosen. The coordinator applies it to the states at the moment of the append. A shift is one range. The request names the version that it was derived from, as a rollback's already did, so it is derived again if the model has changed |

The gateway now parses both files before the activation as well as after it.

**The rules** use the strongest evidence first, for nodes, then equipment, then sensors, because each layer's terminals are in the one before: the external ID; name and terminals;
the ID with the terminals; the ID with the name; the name with one terminal. The same terminals under another ID and name contradict the later rules. That is what names such as
"Line 10" give when the converter numbers them by position too.

**Two indistinguishable states.** A line that was renamed and renumbered, and one that replaced it between the same buses, give the same two files. So do renumbered parallel lines without names, in either order.
Such a pair is *ambiguous*. If the file gives the new element the old one's current state, both readings lead to the same result and the activation proceeds. Otherwise it is refused.

The first version accepted a wrong activation among 500 networks without any label. My first guess was a line that kept its ID and one terminal by coincidence, so once an ID of a component
appears to have moved, every match of that component that rests on IDs alone is ambiguous too. That did not fix the seed. A line that seems removed is now ambiguous as well: its ID may have gone to a node.

**What remains.** A [later change](bugs/activation-loses-late-switching.md) of an ambiguous element repeats the check.
Without any name or external ID, a renumbering that maps the network onto itself is invisible.

**Test.** `ElementMatchingTest` converts 500 random networks for each of five kinds of labels, before and after an added spur, a removed line and a reversed line. Every accepted activation must have each open point at its own end of its own line.

## The rules in 0.4.0

In the match by name and terminals: if the terminals have names, the element needs none, unless its external ID is another. A reversed branch keeps each status at its end.

Other elements that share an ID, a name or terminals may be one element or two, as may parallel ones whose names and IDs have both shifted. If the file, or a rollback, gives such an element another state than the active one has,
the activation is refused with 400, and names both. Then put the current states into the file, or give both models `external_ids`: activate the current file with them first.
Once an ID appears to have moved, any two unnamed elements of its component between unnamed nodes may be one. If their states differ, only `external_ids` help.

The IDs of a point map refer to the newest model that accepted it whole when it was activated, or
when a gateway's own copy was last modified.
