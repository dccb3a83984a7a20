# A request ID that is not UTF-8 got 503

**Found by** a code review.

**How it showed.** `POST /v1/calibration/freeze?request_id=%E9` got "repeat it" after 5 s.

**Cause.** The ID went into a protobuf `string`, so the coordinators dropped the message as malformed. IDs in JSON bodies were already validated by the parser.

**Fix.** `TopologyClient::find_violation`, which every change passes, refuses it with 400.

**Test.** `ChangeRequestsTest.RequestIdThatIsNotUtf8IsInvalid`. **Cost.** None.
