gridse_add_module(replay UNITY gridse_client gridse_synthetic)
find_package(Boost 1.81 REQUIRED GLOBAL CONFIG COMPONENTS url)
target_link_libraries(gridse_replay PRIVATE Boost::url)
