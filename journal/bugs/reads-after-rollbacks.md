# Gaps of the reads that follow an element

**Found by** an independent tester of [that fix](reads-follow-an-id.md), on real clusters. All five are open, and `test_reused_ids.py` has their expected failures.

| Bug | How it shows | Cause |
|---|---|---|
| K610 | Add a bus, roll back, add another with that ID, roll back. The history has both, and the report has one bus with the rows of both. Before the last rollback they are apart | `ModelMappings` gives two steps with one `previous_network_digest` the same mapping. That holds only for the IDs in that file, but a step also covers earlier models that only added or removed elements |
| K611 | Replace a bus by another with its ID, and roll back. Under the first model's version, the bus is `absent` after the rollback | That shortcut applies only to models before the requested one |
| K614 | Edit a model, replace one of its buses, and roll back to before the edit. The bus has no earlier values. After a longer chain, the Parquet report had one bus's intervals under two IDs | Only the shortcut recognizes a returned element, and only for the file directly before a step |
| K612 | `gridse export --bus` joins two buses | It reads each estimate with the same ID, and no route tells a client an element's ID in another model |
| K613 | Without labels, reroute one of nine lines and add a bus. The default read of the loadings then has 0 rows instead of 9, which release 0.4.0 returned | `doubt_ids_after_moves` suspects a renumbering whenever the node IDs differ |

No fix was built. Applying the shortcut to later models would fix K611, but by reading the code it would spread K610 to reads that are right now.
It would have to exclude the `removed_elements` of the model before each step, which a step does not store. K614 needs a match by labels with elements whose IDs were taken.
