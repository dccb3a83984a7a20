#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <optional>

#include "synthetic/generator/options.h"

namespace gridse::cli {

// CLI::Range accepts NaN.
CLI::Validator make_range_validator(double minimum, double maximum);

// Adds an option whose argument is one of the keys of `values`. The current value of `target` is the default.
template <typename Enumeration>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Enumeration& target,
                               const std::map<std::string, Enumeration>& values, const std::string& description) {
  const auto store_value = [&target, values](const std::string& key) { target = values.at(key); };
  const auto default_entry = std::ranges::find(values, target, [](const auto& entry) { return entry.second; });
  return command.add_option(name)
      ->description(description)
      ->type_name("TEXT")
      ->check(CLI::IsMember(values))
      ->each(store_value)
      ->default_str(default_entry->first);
}

// Adds the generator's options, and returns the group of --preset and --network. The others are in the group
// "Generator".
CLI::App* add_generator_options(CLI::App& command, synthetic::GeneratorOptions& options);

// Adds --part INDEX/COUNT, after add_generator_options.
CLI::Option* add_part_option(CLI::App& command, std::optional<synthetic::Part>& part);

}  // namespace gridse::cli
