# Requests without a token could make `/readyz` answer 429

Suspected during black-box testing. `/readyz` shared one quota with the console's files and with preflight requests, so anyone who reached the port could make a
load balancer drop the gateway. Each route without a token now has the reserve that a token name has. A flood of `/readyz` itself still uses it up. The fix has no cost.

Test: `RouterTest.RequestsForOneRouteWithoutATokenLeaveTheReserveOfAnother`.
