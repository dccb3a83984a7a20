# Other uptimes were taken for a date

Found by black-box testing. `up 1950 hours`, `up 1950s` and `1950T01:02:03` in a default time key invalidated the reading, and the rare date `2027d008 07:47:01` passed as an uptime.

The [pattern](uptime-taken-for-date.md) judged a possible year by the characters next to it. Those exceptions are deleted. A text is now exempt only if the whole
of it is a duration: numbers with English units or a day count, and then optional hours and minutes. Exempting any year before a word would pass
`8 Mai 2027 um 07:47` as current.

Test: `CollectorTest.UptimeInWordsIsNoDate`. Cost: an uptime with other words can be refused while it contains 1900 to 2099, and needs `none` in `time_key`.
