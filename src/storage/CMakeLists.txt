find_package(nlohmann_json REQUIRED GLOBAL)
find_package(SQLiteCpp REQUIRED GLOBAL)
gridse_add_module(storage UNITY gridse_net gridse_blob_store nlohmann_json::nlohmann_json SQLiteCpp)
