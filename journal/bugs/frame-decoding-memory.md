# Decoding a frame took up to 30 times its size

Found by black-box testing. A binary frame of 64 MiB that repeats one sensor took 1.2 GB and 6 s before its 400. A MessagePack frame with a
large ignored array took 1.8 GB, and got 202. The limit of 512 MB counted only the bodies.

The decoder stored every row before it looked for repetitions, and a document is parsed whole. Both are now bounded by the stream instead of
the body: decoding stops 1,000 readings beyond the stream's sensors, and a JSON or MessagePack frame may have 1 MiB plus 4 KiB per sensor.

Counting 30 times each body toward the 512 MB was the alternative. It would refuse ordinary JSON frames of large networks. What remains: a stream
of over 16,000 sensors still admits a document of 64 MiB.

Tests: `FrameTest.StopsReadingAFrameThatRepeatsASensor` and `FrameTest.RefusesADocumentThatIsFarLargerThanItsStream`.
