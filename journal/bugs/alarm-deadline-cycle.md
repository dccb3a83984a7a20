# An evaluation of alarms owned itself through its deadline

- **Symptom.** LeakSanitizer reported up to 19 kB in three shards of `api_test`, which stop gateways during an evaluation.
- **Cause.** The evaluator held the deadline's future, whose continuations held the evaluator. Only the timer ended that cycle, and a stopped gateway's timer never fires.
- **Fix.** The timer alone owns the future, and `Deadline` refers to it weakly.
- **Test.** `api_test` under AddressSanitizer.
