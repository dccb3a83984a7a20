# A command's 401 did not name the gateway

A black-box test let the first gateway's machine miss a rotation of the admin token. `status` and `backup create` then printed only
"the bearer token is not valid", although the other gateway accepted the token.

The error now has the gateway's URL. The command still ends at the first 401: trying the next gateway would also let a revoked token find an outdated one.

Test: `test_command_names_the_gateway_that_refuses_its_token`.
