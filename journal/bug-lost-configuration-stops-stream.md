# A gateway that loses only configuration frames stops a shared stream (open)

- **Found by** a tester, connectors12-7. 13 of 15 snapshots were skipped.
- **Cause.** The device [seems to answer only while stopped](bug-cut-off-gateway-stops-stream.md), and no start follows a stop that brings no answer.
- **Left to try.** Starting the stream again, and backing off.
- **Test.** `SessionTest.RestartsASharedStreamIfStoppingItBringsNoAnswer`, an expected failure.
