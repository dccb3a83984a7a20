# A quality that was an object or an array counted as good

Found by black-box testing. `"quality": ["invalid"]` was measured, and opened a line.

Flattening gave it another key.

Each element of an array must be good. An object is refused unless it has `validity`: checking its members would read `{"invalid":
true}` as the good word `true`.

Test: `CollectorTest.StructuredQualityIsNotGoodByDefault`. Cost: such a payload needs `quality_key`.
