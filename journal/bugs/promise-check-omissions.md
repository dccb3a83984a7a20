# The promise check needed separate machines, and omitted most views

Found by a review of the checker, K74 and K59. It read only JSON voltages, zones and inputs, while black-box tests found bugs in alarms, activations and exports. Its partitions and power losses needed virtual machines.

## Machines

`faults.fault_run` gives each machine a network namespace and an ext4 image, inside a PID and mount namespace that takes everything with it. For a power loss it detaches the link first, so that no
peer gets a reset, then stops the processes and shuts the file system down without a flush. SIGKILL alone keeps the page cache, and so tests no `fsync`.

## Checks

| Subject | Choice |
|---|---|
| Activations | The variant has 1.25 times the sigmas. Other impedances would make the readings contradict the model, whereas this leaves them right, and the check of the weights still tells the models apart. Its elements are reversed, to catch an index that is kept across models |
| Alarms | The limit is a decile of the voltages, so that noise and switching raise and clear alarms. A model of the rules was not built; the checks are the ones that need none |
| Flows | `s = √3 u i` ties a flow to its estimate's voltage within 1e-9. That cannot see a wrong power, so powers are also compared with the reference. The manual promises no limit for them; 1 σ was chosen before the first run, and the worst was at 9% of it, outside suspect estimates with a late change |

A wrong guess: that a branch's end at a stale bus has no flow. The zone at the other end reports the branch, and its own readings of this snapshot determine both ends. Those flows agree with the reference.

Each check has a planted edit in `test_promise_checker.py` or `test_early_faults.py`. Backups, retention, membership, MQTT and C37.118 are still not covered.
