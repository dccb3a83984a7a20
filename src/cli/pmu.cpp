#include "cli/subcommand.h"
#include "telemetry/c37118/json_lines.h"

namespace gridse::cli {
namespace {

void configure_pmu(CLI::App& command) {
  CLI::App& decode = *command.require_subcommand(1)->add_subcommand("decode", "Print one JSON line per data frame");
  const auto path = std::make_shared<std::string>();
  decode.add_option("file", *path, "Raw C37.118 bytes, or - for standard input")->required();
  decode.callback([path] { telemetry::c37118::print_data_frames(*path); });
}

const SubcommandRegistration kPmuCommand("pmu", "Inspect IEEE C37.118 streams", configure_pmu);

}  // namespace
}  // namespace gridse::cli
