# Cluster time

## The problem

A skip is final, so one fast clock must not skip future snapshots. A commit must not precede its snapshot's time either.
Asking the stores for their clocks before each decision would add a round trip to every commit. Instead each coordinator
probes them every 100 ms and extrapolates the majority's time with its monotonic clock.

## Options

1. **Each store's newest sample.** Not built. A node that resumes from a pause reads replies that are seconds old and sets its
   time back, and a gateway would then refuse a valid topology change as too far ahead.
2. **Each store's largest sample of the last five probes,** since delay only lowers a sample. Built first, and it passed
   the test with one clock an hour off. It was wrong: the black-box checker set machine A 2 s ahead, corrected it, and then set B
   an hour ahead. A's old sample and B's new one formed a majority that never existed, and a snapshot was skipped 402 ms
   before its time.
3. **Bounds from one probe** (`541e79e`). A reply bounds its sender's offset from both sides, by the times of sending and
   arrival. Only replies to the same probe are combined, and the time moves only when a majority proves it wrong. A delayed
   reply has wide bounds and proves nothing, so no window of samples is needed.

We use the third. It also keeps the right time with one store down and another one's clock wrong, where a plain
median of two has no answer.
