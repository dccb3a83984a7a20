find_package(tomlplusplus REQUIRED GLOBAL)
gridse_add_module(node UNITY gridse_api gridse_coordinator gridse_storage gridse_worker tomlplusplus::tomlplusplus)
# Unlike glibc's allocator, jemalloc returns the memory of a burst of reads (journal/gateway-memory-and-startup.md).
target_link_libraries(gridse_node PUBLIC jemalloc)
target_compile_definitions(gridse_node PRIVATE GRIDSE_VERSION="${PROJECT_VERSION}")
