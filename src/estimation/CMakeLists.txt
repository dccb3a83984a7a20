find_package(Eigen3 REQUIRED GLOBAL)
gridse_add_module(estimation gridse_grid Eigen3::Eigen)
# No panel is passed between translation units, so its calling convention does not matter.
# Complex values are near 1, so their arithmetic needs no range checks.
target_compile_options(gridse_estimation PRIVATE -O3 -fcx-limited-range -Wno-psabi)
# With AVX-512, that pass of g++ fuses a complex product even under -ffp-contract=off.
set_source_files_properties(level/lateral_smoother.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)
if(CMAKE_CXX_FLAGS MATCHES "sanitize=address")
  # These checks keep each temporary of the flattened kernels in memory, and g++ then needs many minutes instead of one.
  set_property(SOURCE level/lateral_smoother.cpp APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize-address-use-after-scope
               -fno-sanitize=null,alignment,pointer-overflow,object-size -O1)
endif()
# A vector load would wait for the scalar stores of the previous iteration.
set_source_files_properties(hypotheses/fit.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-vectorize)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # The default tuning clears small structs with `rep stos`, which takes longer than computing their contents.
  target_compile_options(gridse_estimation PRIVATE -mtune=skylake)
endif()
# The shared precompiled headers have other code generation options.
set_target_properties(gridse_estimation PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
