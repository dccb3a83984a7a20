# Open: held meters can clear an overload that contradicts pseudo values

**Found by** a tester, core13-5, in one of about 240 random networks.

**How it showed.** Load meters showed an overload against pseudo flows and voltages, in suspect zones. When the same meter values were held, the alarm cleared at a true loading of 1.40.

**Cause.** The estimate follows the pseudo values once the meters are held. Why the exposure does not grow was not isolated.

**Test.** None yet. Eight variants of one radial feeder keep the alarm.
