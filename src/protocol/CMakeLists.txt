find_package(spdlog REQUIRED GLOBAL)
gridse_add_module(protocol gridse_common gridse_grid spdlog::spdlog)
