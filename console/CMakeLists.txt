# The library gridse_console implements api/console_assets.h with the bundled console.
find_program(NODE_EXECUTABLE node REQUIRED)
find_program(NPM_EXECUTABLE npm REQUIRED)

set(installed_packages ${CMAKE_CURRENT_SOURCE_DIR}/node_modules/.package-lock.json)
add_custom_command(
  OUTPUT ${installed_packages}
  # Each build directory runs this once, and a second installation would remove the packages under another's bundler.
  COMMAND flock package-lock.json sh -c
          "test node_modules/.package-lock.json -nt package-lock.json || \"$0\" ci --include=dev --prefer-offline --loglevel=error"
          ${NPM_EXECUTABLE}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS package-lock.json
  COMMENT "Installing the console's npm packages"
  VERBATIM)
add_custom_target(console_packages DEPENDS ${installed_packages})

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*)
set(assets_source ${CMAKE_CURRENT_BINARY_DIR}/console_assets.cpp)
add_custom_command(
  OUTPUT ${assets_source}
  COMMAND ${NODE_EXECUTABLE} build.js ${assets_source}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS console_packages package-lock.json build.js tsconfig.json ${sources}
  COMMENT "Bundling the console")

add_library(gridse_console STATIC ${assets_source})
target_include_directories(gridse_console PRIVATE ${PROJECT_SOURCE_DIR}/src)
