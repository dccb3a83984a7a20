# One-core machines

**The questions,** which one machine of 32 cores cannot answer, because there no role shares its core with its own threads and no message crosses a network:
where does the time go on one-core machines once failed streams are declared, so that the input cutoff no longer sets the median?
And do 4 million buses then hold on them, past the first calibration, with held meters and failing machines?
