# A numeric name mapped a row to the element with that ID

Found by black-box testing. Two meters were exchanged without a finding.

An ID was tried first, and ended the search.

A cell that can mean two elements is refused. `id:101` selects the ID, without which such an element could not be mapped at all.

Test: `PointMapTest.RefusesACellThatIsOneElementsIdAndAnothersName`. Cost: a map with such a cell needs the prefix.
