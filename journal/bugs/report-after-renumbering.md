# The report named the wrong buses after a renumbering

An independent tester (models-13) saw a bus at 1.016 pu reported with another bus's 0.836 pu. Rows have the IDs of their time, and the report joined them to the newest model.

With `newest_ids=true`, a read now divides its range at each renumbering, and passes the IDs through the activation's mapping. The report and the console use it.
It is no default, because stored responses keep their bytes.

The interval that contains the activation mixes two elements under one ID, and is omitted for those. Ending the interval at the activation would keep it, and was not built.

Test: `RowsFollowTheirElementsThroughARenumbering`.
