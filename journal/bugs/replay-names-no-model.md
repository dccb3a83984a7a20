# `gridse replay` named no model (K322)

**Found by** a review of the [element mapping](../element-mapping.md). After a renumbering, the cluster refused the replayer's switching, although it had the new file.

**Fix.** If the log has an activation, the replayer looks for its file's SHA-256 in `/v1/models`, and names that model in frames and changes. Naming the active model whatever the file would have switched other elements.
A generated network, or a file with other bytes, still names none, and is refused where its IDs are ambiguous.

**Test.** `test_replayer_switches_a_renumbered_line`.
