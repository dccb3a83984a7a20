# A held voltage survived the trip of a step-up transformer

Found by black-box testing. The bus stayed at 1.044 pu after it had returned to 1.0.

The search for the transformer that supplies a switched element stopped at the switched transformer itself.

The graph cannot tell how far a voltage change reaches, so [every voltage of the island ends](held-flow-after-tap.md), at the cost given there.

Tests: `SwitchingGraphTest.OpeningATransformerAffectsTheVoltagesOfItsSupplySide` and `HeldValuePowerFlowTest`.
