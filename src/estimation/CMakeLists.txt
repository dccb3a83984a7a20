find_package(Eigen3 REQUIRED GLOBAL)
gridse_add_module(estimation gridse_grid Eigen3::Eigen)
# No panel is passed between translation units, so its calling convention does not matter.
# Complex values are near 1, so their arithmetic needs no range checks.
target_compile_options(gridse_estimation PRIVATE -O3 -fcx-limited-range -Wno-psabi)
