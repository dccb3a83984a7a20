#pragma once

// The options that `gridse watch` and `gridse export` share.

#include "cli/subcommand.h"
#include "client/selection.h"

namespace gridse::cli {

inline std::vector<CLI::Option*> add_selection_options(CLI::App& command, client::Selection& selection) {
  return {command.add_option("--area", selection.area_ids, "Only these area IDs, separated by commas")->delimiter(','),
          command.add_option("--feeder", selection.feeder_ids, "Only these feeder IDs")->delimiter(','),
          command.add_option("--zone", selection.zone_ids, "Only these zone IDs")->delimiter(','),
          command.add_option("--bus", selection.bus_ids, "Only these bus IDs")->delimiter(',')};
}

template <typename Time>
CLI::Option* add_time_option(CLI::App& command, const std::string& name, Time& time_ms,
                             const std::string& description) {
  command.footer("A TIME is in Unix milliseconds, as a snapshot ID is, or has the form 2027-01-08T04:30:00Z.");
  const auto parse_time = [&time_ms](const std::string& text) { time_ms = client::parse_time_ms(text); };
  return command.add_option_function<std::string>(name, parse_time, description)->type_name("TIME");
}

}  // namespace gridse::cli
