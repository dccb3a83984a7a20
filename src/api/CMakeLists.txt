add_subdirectory(${PROJECT_SOURCE_DIR}/console ${PROJECT_BINARY_DIR}/console)
gridse_add_module(api gridse_console gridse_alarms gridse_ingest gridse_net gridse_protocol gridse_results)
