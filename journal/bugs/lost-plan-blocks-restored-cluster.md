# Without one plan, a restored cluster never became ready

A black-box test flipped one bit of a feeder's first plan in a backup. `restore --allow-missing` exited with 0, the cluster stayed
unready, and activating the same network changed nothing.

An activation reused each reference of the previous layout with an equal digest, so it computed the lost plan and did not write it.
If a layout was lost instead, the activation waited for it.

An activation of the current network now starts from an empty layout. And `restore` exits with 1 if a permanent blob is missing, after it has
restored the rest, and names that command.

| Other option | Why not |
|---|---|
| Every activation writes all plans | The correction of one line would cost a whole model's plans, and as many hints while a store is down |
| `--allow-missing` refuses a backup that lacks a permanent blob | One bit would again make all estimates of the only backup unreadable |

Cost: topology changes wait while such an activation stores all plans, as for a model in which every line changes. That includes the one of an upgrade.
The cluster does not start the activation by itself.

Test: `test_activation_of_the_current_model_replaces_a_lost_blob`, for a plan and for the layout's index.
