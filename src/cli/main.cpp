#include <fmt/compile.h>
#include <fmt/format.h>
#include <sched.h>

#include <regex>
#include <string_view>

#include "cli/subcommand.h"
#include "common/input_error.h"
#include "common/standard_output.h"
#include "net/child_process.h"

// jemalloc reads its options from this variable at the first allocation.
const char* malloc_conf =
    nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables, misc-use-internal-linkage)

namespace gridse::cli {
namespace {

// Huge pages speed up `gridse estimate` by a tenth. Nodes go without, because each allocator arena would hold
// megabytes. They share an arena among 16 cores, so that a thread reuses the pages that another has freed, and keep
// large blocks for the next snapshot too (journal/data-path.md). With the default decay of 10 s, a sixth of a
// snapshot's pages would be returned to the kernel before the next (journal/worker-cost.md).
void configure_allocator(int argument_count, char** arguments, char** /*environment*/) {
  constexpr int kCoresPerArena = 16;
  static std::array<char, 64> options{};
  const std::string_view command = argument_count > 1 ? arguments[1] : "";
  if (command == "estimate") {
    malloc_conf = "thp:always,metadata_thp:always,oversize_threshold:0,dirty_decay_ms:-1";
  } else if (cpu_set_t cores{};
             (command == "node" || command == "replay") && sched_getaffinity(0, sizeof(cores), &cores) == 0) {
    fmt::format_to(options.data(), FMT_COMPILE("oversize_threshold:0,dirty_decay_ms:30000,narenas:{}"),
                   std::max(CPU_COUNT(&cores) / kCoresPerArena, 1));
    malloc_conf = options.data();
  }
}

// Runs before the constructors of the shared libraries, which allocate.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kConfigureAllocator = &configure_allocator;

// CLI11 would read an integer with leading zeros as octal.
void parse_integers_as_decimal(CLI::App& command) {
  static const std::regex leading_zeros(R"(^([+-]?)0+(?=\d))");
  for (CLI::Option* option : command.get_options([](CLI::Option*) { return true; })) {
    if (option->get_type_name().starts_with("INT") || option->get_type_name().starts_with("UINT")) {
      option->transform([](const std::string& text) { return std::regex_replace(text, leading_zeros, "$1"); });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    parse_integers_as_decimal(*subcommand);
  }
}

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
    gridse::net::restore_parent_death_signal();
    application.set_version_flag("--version", GRIDSE_VERSION);
    application.require_subcommand(1);
    gridse::cli::parse_integers_as_decimal(application);
    application.parse(argc, argv);
    gridse::flush_standard_output();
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
