find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(gridse ${sources})
target_compile_definitions(gridse PRIVATE GRIDSE_VERSION="${PROJECT_VERSION}")

file(GLOB modules RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt)
list(TRANSFORM modules REPLACE "(.+)/CMakeLists.txt" "gridse_\\1")
list(REMOVE_ITEM modules gridse_cli)
target_link_libraries(gridse PRIVATE CLI11::CLI11 ${modules})
