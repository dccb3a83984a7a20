find_package(tomlplusplus REQUIRED GLOBAL)
gridse_add_module(node gridse_api gridse_grid gridse_net gridse_protocol gridse_storage tomlplusplus::tomlplusplus)
# Unlike glibc's allocator, jemalloc returns the memory of a burst of reads (journal/gateway-memory-and-startup.md).
target_link_libraries(gridse_node PUBLIC jemalloc)
set_source_files_properties(node.cpp PROPERTIES COMPILE_DEFINITIONS GRIDSE_VERSION="${PROJECT_VERSION}")
