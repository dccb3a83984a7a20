gridse_add_module(wire UNITY gridse_grid gridse_net)
