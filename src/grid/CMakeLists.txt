find_package(Eigen3 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(simdjson REQUIRED GLOBAL)
gridse_add_module(grid gridse_common Eigen3::Eigen nlohmann_json::nlohmann_json simdjson::simdjson)
