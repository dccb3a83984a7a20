find_package(Eigen3 REQUIRED GLOBAL)
find_library(CAMD_LIBRARY camd REQUIRED)
gridse_add_module(estimation gridse_common Eigen3::Eigen ${CAMD_LIBRARY})
