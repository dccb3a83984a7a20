# An upgraded cluster never became ready while two of five stores were down

Found by black-box testing.

## Symptom

`/readyz` still said after 70 s that the model was being upgraded, and named release 0.1.0 for one of 0.2.0.

## Cause

[Compiling the model again](upgrade-keeps-old-plans.md) put its blobs on their usual stores, and each retry chose the same
ones.

## Fix

The blobs avoid the unwritable stores. The first attempt starts before those are known, so a change of that set starts another at
once. Cost: the model may be compiled more than once.

## Test

`UnwritableStoresTest.ModelOfAnEarlierReleaseIsCompiledAgain`.
