# The status was healthy after a certificate had expired

Found by black-box testing. Open connections outlive the certificate, so every node answered, and the expiry stayed a warning. The next
machine that restarted could not connect to that one.

An expiry that has passed is now a problem of each affected node. It is computed from the nodes' reports; probing with new connections would cost a
handshake per node and status request.

Test: `tests/unit/api/certificate_status_test.cpp`. No cost.
