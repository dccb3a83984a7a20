#include "node/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace gridse::node {
namespace {

// A message may quote input that is not UTF-8.
std::string quote_json(spdlog::string_view_t text) {
  return nlohmann::json(std::string_view(text.data(), text.size()))
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

class JsonMembersFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), R"("node":{},"message":{})", quote_json(message.logger_name),
                   quote_json(message.payload));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMembersFormatter>();
  }
};

void install_logger(const std::string& name, const std::string& pattern) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMembersFormatter>('*').set_pattern(pattern);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
  spdlog::set_formatter(std::move(formatter));
  spdlog::cfg::load_env_levels();
}

}  // namespace

void configure_logging() { install_logger("gridse", "%Y-%m-%dT%H:%M:%S.%eZ %l %v"); }

void configure_json_logging(const std::string& node_name) {
  install_logger(node_name, R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%*})");
}

}  // namespace gridse::node
