# A held value survived a switching whose time the log does not give

- **Found by** black-box testing.
- **Symptom.** A value from before a switching stayed for `hold_s`, and a bus was wrong by 0.06 pu without being suspect.
- **Cause.** Holds ended only at a logged change's effective time. That is a lower bound for a delayed report without a time and for
  a time in whole seconds, and a state that is reversed before it is logged forms no change.
- **Fix.** A switching has a time range, and holds from before its end are ended. Each transition in a gateway's own reports gives
  one, logged or not. A gateway that has only an undated state takes the change's recorded time as the end.
- **Rejected.** The recorded time as the end of every change would drop the values that meters send right after a switching.
- **Cost.** A value from after the switching but inside its range is not held.
- **Limit.** A gateway that starts after an unlogged reclosing cannot know it, and holds a retained value from before it ([open](retained-value-survives-reclosing.md)).
- **Tests.** `SwitchingTimeTest`.
