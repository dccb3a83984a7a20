#include "node/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace gridse::node {

void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("gridse"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

}  // namespace gridse::node
