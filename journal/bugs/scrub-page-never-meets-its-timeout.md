# A scrub's page could never meet its timeout

**Found by** an independent tester who read the code (assumptions-3). It was not run on a cluster.

**Symptom.** With about 150 MB of alarm records in etcd, the serving members would never finish a scrub, and so admit no restarted member.

**Cause.** A page had 1,024 keys and 2 s, whatever the size of its values. The comparison of the databases had the same mistake.

**Fix.** A page that times out is read again with a 32nd of the keys. The next page has as many keys as fit into 8 MiB at the size of the previous page's largest value.

**Test.** `ValueScrubTest`.

**Cost.** A member that does not answer takes up to three timeouts instead of one.
