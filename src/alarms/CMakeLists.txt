gridse_add_module(alarms UNITY gridse_aggregates gridse_gateway)
if(BUILD_TESTING)
  target_link_libraries(alarms_test PRIVATE gridse_offline gridse_synthetic)
endif()
