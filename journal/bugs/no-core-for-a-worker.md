# Workers that outnumbered the cores never became ready

A node's share of the cores was rounded down, to 0 with four workers on two cores. Once workers limited their compile tasks to that share, they started none,
and reported "loading its plans" for ever. A benchmark that ran on two cores showed it. The share is now at least 1 (`test_more_workers_than_cores_become_ready`).
