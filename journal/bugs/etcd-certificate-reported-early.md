# `rotate verify` passed while etcd still presented its old certificate

Found when `test_certificates_and_authority_rotate_without_a_miss` failed once: right after `rotate verify`, an etcd
port presented the previous certificate.

So that half-copied files do no harm, etcd reads a copy in memory, which follows the machine's files within 200 ms. The node still reported the
digest of the machine's file, which is ahead of that copy.

A consensus node now reports the digest of the copy, as it already did for the authorities. A wait in the test would have hidden a false status.

Test: `test_consensus_node_reports_the_certificate_that_its_etcd_presents`, which failed in four of four runs before.
