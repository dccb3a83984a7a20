gridse_add_module(client UNITY gridse_telemetry gridse_wire)
find_package(Boost 1.81 REQUIRED GLOBAL CONFIG COMPONENTS url)
target_link_libraries(gridse_client PRIVATE Boost::url)
