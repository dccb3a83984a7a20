find_package(tomlplusplus REQUIRED GLOBAL)
find_library(CCTZ_LIBRARY cctz REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
find_library(MOSQUITTO_LIBRARY mosquitto REQUIRED)
gridse_add_module(ingest UNITY gridse_net gridse_offline gridse_protocol tomlplusplus::tomlplusplus ${CCTZ_LIBRARY}
                  ${CSV_LIBRARY} ${MOSQUITTO_LIBRARY})
