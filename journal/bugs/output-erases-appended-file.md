# `--output /dev/stdout >> FILE` erased the file

Found by black-box testing.

## Symptom

The command exited with 0, and the earlier content was gone.

## Cause

Only a device or a pipe was written in place. The link to a regular file was followed, and that file was replaced.

## Fix

A path in `/dev/fd`, or a link to one, is opened for appending. After `>` the file is empty, so that is unchanged. Cost: one
`lstat` per written file.

## Test

`tests/system/test_offline_commands.py`, `test_output_to_a_descriptor_keeps_the_file_that_it_appends_to`.
