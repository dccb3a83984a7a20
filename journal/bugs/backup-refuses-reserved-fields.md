# No backup worked after the upgrade if 0.1.0 had ever shed load

Found by black-box testing. `backup create`, `verify` and `restore` exited with "a gridse.protocol.LoadShedding has a
field that this release does not know". The commit log never expires, so that was permanent.

0.1.0 stored the fields 3 and 4 of `LoadShedding`. 0.2.0 made them `reserved`, which is the usual way to retire a protobuf field, but
the backup's traversal refuses unknown fields, because one could be a reference. The release fixture had no overload.

| Option | Verdict |
|---|---|
| Accept unknown fields whose numbers are reserved | A reserved field can have been a reference too, and the backup would then silently lack its blobs |
| **Declare the fields again** | Chosen. It costs two lines |

A fixture only shows the fields that its history happened to set. So `tests/fixtures/stored_fields.txt` lists the number and type of
every stored field of both releases, and `test_stored_fields.py` fails if one is gone. It found no other.

Test: `tests/system/cluster/test_old_backup.py`, on a backup that 0.1.0 made after an overload.
