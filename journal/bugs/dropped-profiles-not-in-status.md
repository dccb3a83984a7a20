# The status did not mention dropped profiles and corrections

**Found by** a review of the element mapping. Only the dry run and the reply said that unidentified elements lose them.

**Fix.** The activation's record counts those elements if the cluster has a calibration or load profiles, and the status warns for a day, or until the next activation.
A removed element gives no warning, because its loss is intended. Neither does a reversed branch, whose ratio the calibration learns again.

**Test.** `StatusWarnsOfAnUnidentifiedLoadUntilTheNextActivation`. **Cost.** Two optional fields of a topology record.
