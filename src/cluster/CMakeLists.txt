find_package(spdlog REQUIRED GLOBAL)
gridse_add_module(cluster UNITY gridse_calibration gridse_estimation gridse_results spdlog::spdlog)
