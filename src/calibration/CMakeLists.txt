gridse_add_module(calibration gridse_estimation gridse_results)
# Complex values are near 1, so their arithmetic needs no range checks.
target_compile_options(gridse_calibration PRIVATE -fcx-limited-range -Wno-psabi)
if(BUILD_TESTING)
  target_link_libraries(calibration_test PRIVATE gridse_synthetic)
endif()
# The shared precompiled headers have other code generation options.
set_target_properties(gridse_calibration PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
