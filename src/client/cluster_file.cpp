#include "client/cluster_file.h"

#include <nlohmann/json.hpp>

#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::client {

ClusterAccess load_cluster_access(const std::filesystem::path& path) {
  const auto document = nlohmann::json::parse(read_file(path), nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) throw InputError("{}: expected a JSON object", path.string());
  const auto read_member = [&](const char* key, const auto& default_value) {
    try {
      return document.value(key, default_value);
    } catch (const nlohmann::json::exception& error) {
      throw InputError("{}: {}: {}", path.string(), key, error.what());
    }
  };

  ClusterAccess access;
  access.gateway_urls = read_member("gateways", access.gateway_urls);
  access.token = read_member("token", access.token);
  access.period = std::chrono::milliseconds(read_member("period_ms", access.period.count()));
  if (const std::string authority = read_member("certificate_authority", std::string()); !authority.empty()) {
    access.certificate_authority = path.parent_path() / authority;
  }
  if (access.gateway_urls.empty()) throw InputError("{}: gateways: expected at least one URL", path.string());
  if (access.period.count() <= 0) {
    throw InputError("{}: period_ms: expected a positive integer, got {}", path.string(), access.period.count());
  }
  return access;
}

}  // namespace gridse::client
