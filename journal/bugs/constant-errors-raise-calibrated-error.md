# Open: with constant sensor errors, the calibration can raise the error

**Found by** black-box testing. It is the remainder of [that fix](constant-errors-shrink-variances.md).

**How it showed.** Each sensor's error had its stated variance, of which 94% was constant. In 6 of 24 networks of 1,200 buses, the calibrated RMS error was 1.14 to 1.81 times the uncalibrated one.
The calibration benchmark's limit is 1.1. The test has the seeds of the two worst networks, in which release 0.2.0 has a ratio of at most 1.12.

In one of eight other networks, a sensor with such an error was listed as faulty. In another, 9.5% of the zones were suspect, against 7.6% uncalibrated. Neither has a test.

**Cause.** Not isolated.

**Test, expected to fail.** `test_constant_errors_within_the_stated_sigmas_do_not_raise_the_calibrated_error`.
