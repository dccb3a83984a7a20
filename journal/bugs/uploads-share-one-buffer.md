# A viewer's incomplete uploads made frames get 429 (models-15)

**Found by** an independent tester: 2,800 studies that paused after 100 kB filled the buffer of incomplete bodies, and the largest body, a batch of frames, was refused.

**Cause.** Rates and concurrency had one quota per role, but that buffer was shared. Studies then let viewers send bodies.

**Fix.** Each role has its own 256 MiB. Refusing the role that holds the most would have kept the total, but a viewer could then still abort a model's upload.

**Cost.** If viewers, operators, sources and admins all fill theirs, a gateway holds 1 GiB of bodies instead of 256 MiB.

**Test.** `HttpTest.IncompleteBodiesCountOnlyAgainstThoseOfTheirQuota`.
