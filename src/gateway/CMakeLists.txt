gridse_add_module(gateway UNITY gridse_reader)
