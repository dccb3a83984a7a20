find_package(nlohmann_json REQUIRED GLOBAL)
gridse_add_module(synthetic gridse_grid nlohmann_json::nlohmann_json)
