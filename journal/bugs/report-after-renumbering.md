# The report named the wrong buses after a renumbering

An independent tester (models-13) saw a bus at 1.016 pu reported with another bus's 0.836 pu. Rows have the IDs of their time, and the report joined them to the newest model.

A read now divides its range at each renumbering, and passes the IDs through the activation's mapping. That was an option at first, and [is now the default](reads-follow-an-id.md).

Test: `RenumberedReadsTest`.
