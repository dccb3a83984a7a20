# The commands refused the times that they print

Found by black-box testing.

## Symptom

`gridse watch --after 2027-01-08T05:00:54.000Z` was an error.

## Cause

`strptime` has no fraction of a second.

## Fix

The fraction is read separately, to the millisecond. Cost: none.

## Test

`TimeTest.ParsesTheTimesThatItPrints`.
