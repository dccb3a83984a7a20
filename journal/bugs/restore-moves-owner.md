# A restore onto used, linked disks left them without an owner

Found by black-box testing. A store of the new cluster moved everything on its disk into `other-cluster-*`, also the `owner` file that `gridse up` had just written.
Until the next start, a copy could run on those disks, and a refused start of the old directory took them over.

That file now stays. The fix costs nothing.

Test: `test_restore_onto_a_used_disk_keeps_its_owner`, which fails without the fix.
