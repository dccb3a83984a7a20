# Open: an overload from a wrong tap of parallel transformers clears when their sensors stop

Found by a tester, operator8-5. Release 0.2.0 has it too. A tap that was two steps from the reported one kept a transformer at 122%.
Without the flow sensors and the secondary voltmeter, the estimate shared the load equally, and the alarm cleared without `data_missing`.

[Lost deviations](bug-wrong-tap-clears-alarm.md) count only for voltages: `insert_zone_exposures` sets `kDropColumn` to 0 for currents, because an impedance's error shrinks with the load. A ratio's error does not.

Test, expected to fail: `test_overload_from_a_wrong_parallel_tap_outlasts_its_flow_sensors`.
