# The compiler cache, the linker and the precompiled headers (journal/build-speed.md).

find_program(CCACHE_EXECUTABLE ccache REQUIRED)
# With relative paths, checkouts share their results. ccache needs that sloppiness to accept a precompiled header.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE_EXECUTABLE})
add_link_options(-fuse-ld=mold)

# gridse_add_precompiled_headers(NAME HEADERS HEADER... LIBRARIES LIBRARY...)
#
# Defines the target NAME, which precompiles third-party headers for gridse_use_precompiled_headers.
function(gridse_add_precompiled_headers name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "HEADERS;LIBRARIES")
  set(empty_source ${PROJECT_BINARY_DIR}/${name}.cpp)
  file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${empty_source})
  target_link_libraries(${name} PUBLIC ${argument_LIBRARIES})
  target_compile_options(${name} INTERFACE -fpch-preprocess)
  list(TRANSFORM argument_HEADERS REPLACE "(.+)" "<\\1>")
  target_precompile_headers(${name} PRIVATE ${argument_HEADERS})
endfunction()

# Compiles `target` with the headers of `headers_target`. Both must have the same code generation options.
function(gridse_use_precompiled_headers target headers_target)
  target_link_libraries(${target} PRIVATE ${headers_target})
  target_precompile_headers(${target} REUSE_FROM ${headers_target})
endfunction()

find_package(nlohmann_json REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
set(source_headers
    algorithm array chrono cmath complex deque filesystem fstream functional future list map memory mutex numeric
    optional random ranges set span string thread unordered_map unordered_set variant vector
    boost/container/small_vector.hpp boost/unordered/unordered_flat_map.hpp boost/unordered/unordered_flat_set.hpp
    fmt/chrono.h fmt/format.h fmt/ranges.h nlohmann/json.hpp spdlog/spdlog.h
    google/protobuf/extension_set.h google/protobuf/generated_enum_reflection.h
    google/protobuf/generated_message_bases.h google/protobuf/generated_message_reflection.h
    google/protobuf/map_entry.h google/protobuf/map_field_inl.h google/protobuf/message.h)
set(source_libraries fmt::fmt nlohmann_json::nlohmann_json protobuf::libprotobuf spdlog::spdlog Threads::Threads)
gridse_add_precompiled_headers(source_headers HEADERS ${source_headers} LIBRARIES ${source_libraries})
if(BUILD_TESTING)
  gridse_add_precompiled_headers(test_headers HEADERS ${source_headers} gmock/gmock.h gtest/gtest.h
                                 LIBRARIES ${source_libraries} GTest::gmock)
endif()
