# A numeric `q` was ignored although the row listed codes

Found by black-box testing. `"q": "24"` was measured with `good_values` of `192|216`.

A numeric `q` was always taken for a reactive power.

It counts if the row lists numbers and no other key has a quality. Counting every numeric string would invalidate meters that send
their reactive power as one.

Test: `CollectorTest.NumericShortQualityCountsIfTheRowListsCodes`. Cost: none.
