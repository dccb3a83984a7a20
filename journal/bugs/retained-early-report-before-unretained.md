# A retained early report overrode the unretained one that followed it

- **Found by** `EarlyReportTest`, in 129 of 3,000 seeds.
- **Symptom.** A gateway that restarted after the retained report's time applied it.
- **Cause.** Only a device's last early report was [recorded as obsolete](early-report-after-restart.md), but the broker retained an earlier one.
- **Fix.** After an early report, the audit passes on its next answer for that topic. An early report in it is recorded too once it is superseded.
- **Options.** Recording a range of times would refuse correct reports. The prototype fetched the topic at once, which doubles the traffic of periodic devices with fast clocks.
- **Cost.** A gateway must run for one round of the audit after the second report.
- **Tests.** `EarlyReportTest.RetainedEarlyReportBeforeAnUnretainedOneIsNotApplied`, `test_retained_early_report_does_not_override_an_unretained_one_after_a_restart`.

The unit tests of the fix fail with its lines reverted.
