# A merge after a last will revived a replaced value for one snapshot

Found by the telemetry simulator, in 1 of 30,000 seeds (74029473). A merge takes the other gateway's earlier records, for the open snapshots, if they are later than the own last record. A last will has the
time of its connection, so nearly any record was later, also one whose successors the other gateway had lost unnoticed.

Such a record must now also be later than the newest value that this gateway has received.

Test: `HoldScenarioTest.MergeAfterALastWillRevivesNoReplacedValue`.
