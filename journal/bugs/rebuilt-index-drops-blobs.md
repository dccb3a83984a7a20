# `create` made a backup incomplete when it rebuilt an index

Found by black-box testing. A segment had corrupt record headers, which no read notices, and later a corrupt index page. `verify` accepted that backup. `create` exited with 0, and `restore` then refused it.

A rebuilt index omits the records whose headers are corrupt. An update does not look below a blob that is present, so no later run copied them again, and `--verify` could have passed them already.

Before any log is indexed from its start, also because its index was deleted, the update now marks `missing_blobs` as not exhaustive. It then repeats itself as with `--verify`. If it is interrupted, the next run does.
Reporting corrupt headers in `verify` would not have been enough, because both corruptions can happen between two runs.

Cost: one read of the whole backup after the loss of an index.

Tests: `LostIndexTest`, whose three cases fail without the fix.
