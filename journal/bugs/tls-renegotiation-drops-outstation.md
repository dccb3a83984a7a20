# An outstation's TLS renegotiation ended the connection

**Found by** an independent tester (assumptions-4), with lib60870 at its shortest interval of five minutes.

**Cause.** `TlsStream` refused every renegotiation, so that a write never needs input and a read never needs output.

**Fix.** Only an outstation's client allows it. A read then sends the handshake messages that it produces, and a write during the handshake is buffered until its end. OpenSSL still requires the secure form of RFC 5746.
Servers and the cluster's own connections refuse it as before.

**Test.** `TlsRenegotiationTest`. **Cost.** None for other connections.
