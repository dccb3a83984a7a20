# The compiler cache, the linker, the unity build and the precompiled headers (journal/build-speed.md).

find_program(CCACHE_EXECUTABLE ccache REQUIRED)
# With relative paths, checkouts share their results. ccache needs that sloppiness to accept a precompiled header.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE_EXECUTABLE})
add_link_options(-fuse-ld=mold)

option(GRIDSE_UNITY_BUILD "Compile several source files of a directory as one" ON)

# Replaces the .cpp files in the list `sources_variable` by unity files that include about 10 of one directory each. So
# the names in a directory's anonymous namespaces must differ. CMake's own unity files have absolute paths, which would
# keep checkouts from sharing ccache's results.
function(gridse_combine_sources sources_variable)
  if(NOT GRIDSE_UNITY_BUILD)
    return()
  endif()
  list(TRANSFORM ${sources_variable} REPLACE "/[^/]+$" "" OUTPUT_VARIABLE directories)
  list(REMOVE_DUPLICATES directories)
  foreach(directory IN LISTS directories)
    file(RELATIVE_PATH prefix ${PROJECT_SOURCE_DIR} ${directory})
    string(REGEX REPLACE "^(src|tests)/" "" include_directory ${prefix})
    file(GLOB names RELATIVE ${directory} ${directory}/*.cpp)
    list(LENGTH names file_count)
    math(EXPR last_batch "(${file_count} - 1) / 10")
    foreach(batch RANGE ${last_batch})
      math(EXPR first "${batch} * ${file_count} / (${last_batch} + 1)")
      math(EXPR length "(${batch} + 1) * ${file_count} / (${last_batch} + 1) - ${first}")
      list(SUBLIST names ${first} ${length} lines)
      list(TRANSFORM lines REPLACE "(.+)" "#include \"${include_directory}/\\1\"\n")
      string(JOIN "" content ${lines})
      file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/unity/${prefix}/${batch}.cpp CONTENT "${content}")
      list(APPEND unity_files ${PROJECT_BINARY_DIR}/unity/${prefix}/${batch}.cpp)
    endforeach()
  endforeach()
  set(${sources_variable} ${unity_files} PARENT_SCOPE)
endfunction()
# An included file's anonymous namespace would otherwise count as a header's.
add_compile_options($<$<BOOL:${GRIDSE_UNITY_BUILD}>:-Wno-subobject-linkage>)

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
