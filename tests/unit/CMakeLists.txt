# The tests that run several roles together.
gridse_add_tests(roles UNITY gridse_coordinator gridse_gateway gridse_synthetic gridse_worker)
