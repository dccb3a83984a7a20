cmake_minimum_required(VERSION 3.25)
project(gridse VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Replicas must compute identical bits on every CPU, which rules out implicit FMA contraction.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off -fno-math-errno)

option(BUILD_TESTING "Define the test targets" ON)
if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
endif()

find_package(fmt REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
include(cmake/build_speed.cmake)
include(cmake/module.cmake)

file(GLOB module_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt benchmarks/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/install.cmake)
