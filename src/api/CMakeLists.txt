add_subdirectory(${PROJECT_SOURCE_DIR}/console ${PROJECT_BINARY_DIR}/console)
find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
gridse_add_module(api gridse_console gridse_alarms gridse_ingest gridse_net gridse_protocol gridse_results
                  PkgConfig::prometheus)
if(BUILD_TESTING)
  target_link_libraries(api_test PRIVATE gridse_synthetic)
endif()
