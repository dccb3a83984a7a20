#pragma once

#include "cli/subcommand.h"
#include "node/config.h"

namespace gridse::cli {

inline void add_aggregate_options(CLI::App& command, node::AggregateOptions& options) {
  command.add_option("--aggregate-interval", options.interval, "The length of an aggregate's interval. Default: 10m")
      ->each(node::parse_aggregate_interval);
  command.add_option("--aggregate-retention", options.retention, "How long aggregates are kept. Default: forever")
      ->each(node::parse_retention);
}

}  // namespace gridse::cli
