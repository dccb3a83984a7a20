gridse_add_module(alarms gridse_protocol gridse_results)
if(BUILD_TESTING)
  target_link_libraries(alarms_test PRIVATE gridse_offline gridse_synthetic)
endif()
