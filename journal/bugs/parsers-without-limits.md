# A TOML key crashed a gateway, and a CSV row took 6 GB (limits-5, limits-6)

**Found by** an independent tester, with an admin's dry runs.

| Input | Cause | Fix |
|---|---|---|
| A key of 100,000 dotted parts | toml++ limits nested values to 256, but not keys, and recurses once per part | At most 16 parts, checked before every parse. A limit on the dots of a line would need no scanner, but allows either too few addresses or too deep a tree |
| A row of 400 million cells | Every cell was stored before the count was checked | A row has at most 1 MiB |
| A large meter file | Each of the two passes copied the file, and the cache of start times had no bound | Only the last MiB is copied, and the cache holds 200,000 |
| A point map of short rows | All rows were stored before the first was validated | Rows are visited one at a time, as for meter files, so the 21st error ends the work |
| A valid file that does not fit | Neither route had the memory check | Both have it, and answer 503 |

**Cost.** A point map is scanned twice. The memory check's factors come from the tester's measurements: 2.3 GB for a meter file of 63 MB and 160,000 buses.

**Tests.** `TomlKeyDepthTest`, `LoadProfileTest.RowsAreLimitedInLengthButNotInNumber` and `RouteLimitsTest.UploadedTablesAreRefusedWithoutTheMemory`.
