find_package(tomlplusplus REQUIRED GLOBAL)
gridse_add_module(node gridse_grid gridse_net gridse_protocol gridse_storage tomlplusplus::tomlplusplus)
