# A shorter retention freed nothing on full stores

Found by black-box testing.

## Symptom

Three equal stores filled together. The operator shortened the retention, as the runbook says, but every snapshot was still
skipped.

## Cause

Only a published record advanced the expiry, and a publication needs space.

## Fix

A skip applies the retention too. It counts back from the last publication, so with an unchanged retention an outage still
expires nothing. Cost: none.

## Test

`ExpiryTest.SkipAppliesAShorterRetentionAndExpiresNothingElse`.
