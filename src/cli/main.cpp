#include <fmt/format.h>

#include "cli/subcommand.h"
#include "common/input_error.h"

namespace gridse::cli {
namespace {

CLI::App& get_application() {
  static CLI::App application("Fault-tolerant state estimator for distribution grids", "gridse");
  return application;
}

}  // namespace

SubcommandRegistration::SubcommandRegistration(const char* name, const char* description,
                                               void (*configure)(CLI::App&)) noexcept {
  configure(*get_application().add_subcommand(name, description));
}

}  // namespace gridse::cli

int main(int argc, char** argv) {
  CLI::App& application = gridse::cli::get_application();
  try {
    application.set_version_flag("--version", GRIDSE_VERSION);
    application.require_subcommand(1);
    application.parse(argc, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  } catch (const gridse::InputError& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
