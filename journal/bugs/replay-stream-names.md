# The replayer could not send a stream whose name has a space

Found by black-box testing.

## Symptom

Each frame of `North substation` got 400.

## Cause

The name went into the URL as it was.

## Fix

It is percent-encoded.

## Test

`tests/system/cluster/test_client_failures.py`, `test_replay_encodes_stream_names`.
