gridse_add_module(client UNITY gridse_api gridse_grid gridse_net)
