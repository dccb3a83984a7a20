# A held flow survived a switching operation

Found by a review (K25), and reproduced by a black-box test. A feeder's head flow from before the switching gave 0.933 +- 0.017 pu instead
of 0.9965, and was not suspect.

Holds knew nothing of the topology, and without redundancy the bad-data test cannot reject a reading.

Each gateway follows the log in a graph, and ends the holds that a change alters. Ending all holds, or all of one supply area, was
simpler, but would remove every slow meter at each tap change. Treating all switches as closed needs no state, but cannot see what
is re-energized.

That rule missed cases, and [another](held-flow-after-tap.md) has replaced it.

Test: `test_switching_ends_the_hold_of_a_flow_but_not_of_another_load` and `SwitchingGraphTest`. Cost: two graph searches per
poll with a change, if a point has a hold. The log is polled every 100 ms instead of 500 ms. A frame that leaves before the
gateway knows the change still has the old value.
