find_package(spdlog REQUIRED GLOBAL)
gridse_add_module(protocol gridse_common gridse_estimation gridse_grid gridse_results spdlog::spdlog)
