# The rules of `cmake --install` and of the Debian package (docs/installation.md).

# The executable looks for libexec/etcd in its own directory, as it does in the build tree.
install(TARGETS gridse RUNTIME DESTINATION lib/gridse)
install(PROGRAMS ${PROJECT_BINARY_DIR}/libexec/etcd DESTINATION lib/gridse/libexec)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/install)
file(CREATE_LINK ../lib/gridse/gridse ${PROJECT_BINARY_DIR}/install/gridse SYMBOLIC)
install(FILES ${PROJECT_BINARY_DIR}/install/gridse DESTINATION bin)

install(FILES packaging/gridse.service packaging/gridse-standalone.service DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME gridse.conf)
install(FILES packaging/prometheus/alerts.yml packaging/prometheus/prometheus.yml DESTINATION share/gridse/prometheus)
install(FILES README.md CHANGELOG.md packaging/copyright DESTINATION share/doc/gridse)
install(DIRECTORY docs DESTINATION share/doc/gridse)
install(FILES packaging/logrotate.conf DESTINATION /etc/logrotate.d RENAME gridse COMPONENT debian EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};gridse;ALL;/;${PROJECT_BINARY_DIR};gridse;debian;/")
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "gridse maintainers <gridse@example.invalid>" CACHE STRING "The package's Maintainer field")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "fault-tolerant state estimator for distribution grids")
set(CPACK_PACKAGE_DESCRIPTION
    "gridse turns each snapshot of phasor and meter readings into one durable,
network-wide voltage estimate, on one machine or on a cluster.")
# The package depends on the shared libraries of the release that builds it.
cmake_host_system_information(RESULT distribution QUERY DISTRIB_INFO)
set(CPACK_DEBIAN_PACKAGE_VERSION ${PROJECT_VERSION}+${distribution_ID}${distribution_VERSION_ID})
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers, tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS logrotate)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

configure_file(packaging/changelog.in install/changelog @ONLY)
execute_process(COMMAND gzip -9 --no-name --keep --force ${PROJECT_BINARY_DIR}/install/changelog)
install(FILES ${PROJECT_BINARY_DIR}/install/changelog.gz DESTINATION share/doc/gridse COMPONENT debian EXCLUDE_FROM_ALL)
