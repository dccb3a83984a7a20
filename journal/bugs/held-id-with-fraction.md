# `"held": [7.0]` was refused

Suspected during black-box testing. The manual allows integers to be written as `1.0`, but the lists `held` and `pseudo` had their own integer check, so the
whole frame got 400. They now accept any whole number.

Test: the lists in `tests/unit/grid/frame_test.cpp`.
