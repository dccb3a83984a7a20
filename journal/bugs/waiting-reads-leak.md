# Reads that still waited when a gateway stopped were never freed

Found by LeakSanitizer, in the unit tests.

## Symptom

5 MB were unreachable at the end of the tests of the API.

## Cause

A waiting read and its result owned each other through their continuations, and so did the map of waiting requests and its
entries. Only the start or the timeout of the read ended those cycles.

## Fix

The slot is released by a continuation that exists only once the read runs, and the entries refer to their map weakly. A running
gateway did not leak. Cost: none.

## Test

`RouteLimitsTest.ReadsDelayNeitherAlarmsNorOtherClients` under `scripts/sanitize.sh asan`.
