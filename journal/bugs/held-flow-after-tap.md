# Held flows of parallel transformers survived a tap change

Found by black-box testing. `/flows` had 4.07 and 1.60 Mvar instead of 8.17 and -2.38, and was not suspect.

The rule listed what each kind of change alters, and kept everything else. It took a tap to alter only voltages. The
[transformer's trip](held-voltage-after-trip.md) was a second gap in the same list.

The rule now lists what provably stays: other islands, and the powers of a part that one terminal supplies and that has no change, source,
shunt or transformer in a loop. A switched element counts as closed to find those parts and as open to find what stayed energized, so the
order of changes and the states between them do not matter. Comparing only the states before and after had kept a value that was measured
between a recloser's opening and closing.

Not chosen: ending all holds of the island, which removes every slow load meter at each tap change; and a limit on the computed change of a
value, which needs a power flow in the gateway and a threshold. A load's dependence on its voltage is left to `drift`, whatever its `type`.

Tests: `HeldValuePowerFlowTest` compares 4,000 steps on 500 seeded networks with a power flow of its own. No altered value stays held, and
91% of the unaltered powers do. Also `SwitchingGraphTest.TapAffectsTheFlowOfAParallelTransformer`.

Cost: any change ends every held voltage and current of its island, also at the source, and the flows of feeders with a shunt. A section that is
moved to another feeder in one step loses its held loads. With frequent tap changes in a large island, held voltages are rarely used.
