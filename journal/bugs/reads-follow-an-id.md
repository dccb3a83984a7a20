# Histories and aggregates showed another bus's past

**Found by** independent testers (view-2, J23, models-13, workflow-5). Release 0.4.0 has it.

**How it showed.** After a renumbering, a history or an aggregate joined the values of two buses. The option `newest_ids=true` helped only aggregates, omitted the activation's interval,
and lost a removed bus's violation from the report once another element had its ID, as with every converter that numbers by position.

**Cause.** Both routes took an ID without its model.

**Fix.** A read names a model, the newest by default, and `reader/model_range` maps the models of its range to that one. [The design](../element-mapping.md#reads) has the options.
The aggregator gives an interval's later samples the IDs of its start. The report reads replaced elements under their last model, and names a cleared alarm by the model of its time, as the console does.
The activations of release 0.4.0 are matched from their files in order, so an ID that one frees and another reuses is recognized, also if that is the first activation after the upgrade.

**Test.** `RenumberedReadsTest`, `test_report_names_the_buses_of_a_model_whose_ids_others_have_taken`, `test_reads_follow_a_renumbering_of_release_0_4_0` and `test_renumbered_views.py`.

**Cost.** A program that reads an old range with old IDs must name that model. A read of aggregates makes up to three more reads of etcd.
A gateway's first read across activations of 0.4.0, and the first activation after an upgrade, parse each of those files twice. No stored format changed.
