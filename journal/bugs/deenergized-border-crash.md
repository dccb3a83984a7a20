# A de-energized bus at a feeder's border crashed the estimator

Found by the simulator, whose first thousand seeds ended with a segmentation fault. No release had it.

The search for alternative explanations reads the evidence at each bus that another feeder owns, such as the busbar. A de-energized bus has no variable, so
the read was out of bounds. A reported outage of a substation was enough: `gridse estimate` crashed, and a worker runs the same code. The property test of events
did not reach it, because its outages of substations are never reported.

Such a bus is now skipped. The other reads of a variable by bus or branch start from a row or from a shift, which only energized elements have.

Test: `test_deenergized_busbar_deenergizes_its_feeders`.
