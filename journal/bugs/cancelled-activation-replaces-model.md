# A cancelled activation replaced the model that had ended a loss of states

Found by black-box testing, and caused by [that fix](lost-states-block-activation.md). An activation without `--accept-loss` waited for the lost states, and the operator cancelled it.
A later one with the option overtook it. The first then had its states, and became the next version.

The gateway now refuses such an activation before it submits it, and the coordinators keep the order of activations again.

Cost: before each activation, the gateway reads the changes since the last checkpoint.

Test: `test_activation_without_confirmation_is_refused`.
