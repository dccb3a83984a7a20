find_package(tomlplusplus REQUIRED GLOBAL)
find_library(CCTZ_LIBRARY cctz REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
find_library(MOSQUITTO_LIBRARY mosquitto REQUIRED)
gridse_add_module(telemetry UNITY gridse_gateway gridse_net gridse_offline tomlplusplus::tomlplusplus ${CCTZ_LIBRARY}
                  ${CSV_LIBRARY} ${MOSQUITTO_LIBRARY})
if(BUILD_TESTING)
  target_link_libraries(telemetry_test PRIVATE gridse_coordinator)
endif()
