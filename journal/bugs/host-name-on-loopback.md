# A cluster with host names did not start on a default Debian installation

Found by a review of the manual, which told the operator to edit `/etc/hosts` (C30).

Debian's installer maps the machine's own name to 127.0.1.1. A node listened on the address of its name, so no other machine reached it.

A name that resolves to 127.0.1.1 now means all IPv4 addresses. etcd already treated every name so. Other loopback addresses, and the literal 127.0.1.1, stay local, because somebody chose them.
Cost: such a node is reachable on every interface. Host names have TLS by default.

Test: `test_host_name_with_debians_default_entry_is_reachable`.
