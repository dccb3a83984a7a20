find_package(nlohmann_json REQUIRED GLOBAL)
gridse_add_module(synthetic gridse_api gridse_grid gridse_net nlohmann_json::nlohmann_json)
