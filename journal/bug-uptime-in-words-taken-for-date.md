# Other uptimes are still taken for a date

Found by a tester, core7-4. **Open.** `up 1950 hours`, `up 1950s` and `1950T01:02:03` in a default time key invalidate the reading, and the rare date `2027d008 07:47:01` passes as an uptime.

The [pattern](bug-uptime-taken-for-date.md) cannot tell every duration from every date. Exempting any year before a word would pass `8 Mai 2027 um 07:47` as
current, and an old value is worse than a refused one. Such a device needs `none` in `time_key`.

Expected failure: `CollectorTest.UptimeInWordsIsNoDate`.
