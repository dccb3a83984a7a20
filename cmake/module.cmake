# gridse_add_module(NAME [UNITY] [LIBRARY...])
#
# Defines the library gridse_NAME from the .cpp and .proto files under the current directory, and the test executable
# NAME_test from the files under tests/unit/NAME. UNITY is for modules whose headers take longer to compile than their
# sources.
function(gridse_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument UNITY "" "")
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(argument_UNITY)
    gridse_combine_sources(sources)
  endif()
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "proto$" "pb" stem ${generated_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${generated_directory} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND generated_sources ${stem}.cc)
  endforeach()

  # As a step of the library, protoc and so every compilation would wait for the libraries that it links.
  add_custom_target(${name}_schemas DEPENDS ${generated_sources})
  add_library(gridse_${name} STATIC ${sources} ${generated_sources})
  add_dependencies(gridse_${name} ${name}_schemas)
  target_include_directories(gridse_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(gridse_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(gridse_${name} PUBLIC fmt::fmt protobuf::libprotobuf Threads::Threads
                                              ${argument_UNPARSED_ARGUMENTS})
  gridse_use_precompiled_headers(gridse_${name} source_headers)

  gridse_add_tests(${name} ${ARGN} gridse_${name})
endfunction()

# gridse_add_tests(NAME [UNITY] [LIBRARY...])
#
# Defines the test executable NAME_test from the files under tests/unit/NAME, if there are any.
function(gridse_add_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 argument UNITY "" "")
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(BUILD_TESTING AND test_sources)
    if(argument_UNITY)
      gridse_combine_sources(test_sources)
    endif()
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE ${argument_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
    gridse_use_precompiled_headers(${name}_test test_headers)
    # An executable runs its tests one at a time, so CTest runs several shards of it concurrently.
    set(shard_indices 0 1 2 3 4 5 6 7)
    list(LENGTH shard_indices shard_count)
    foreach(index IN LISTS shard_indices)
      add_test(NAME ${name}_test/${index} COMMAND ${name}_test)
      set_property(TEST ${name}_test/${index} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
    endforeach()
  endif()
endfunction()
