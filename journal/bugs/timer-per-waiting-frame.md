# Each frame that waited for its model had its own timer

**Found by** the design review (the second half of review-12).

**Symptom.** After a gateway's restart, 1,000 waiting frames caused 100,000 callbacks and announcements a second, on the thread that had to load the model.

**Cause.** `wait_for_model` set a timer of 10 ms for each frame, which announced it again.

**Fix.** The frames wait in one list per snapshot and area. One timer tests the first frame of each list, and the announcements are repeated every 100 ms.

**Test.** `BackpressureTest.FramesThatWaitForTheModelShareOneTimer`.

**Cost.** None.
