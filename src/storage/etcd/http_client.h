#pragma once

// JSON calls to one etcd member.

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "net/http_client.h"

namespace gridse::storage {

using Json = nlohmann::json;

struct GatewayResult {
  std::optional<Json> body;  // Set if the call succeeded.
  std::string error;         // Otherwise the reason.
};

class EtcdHttpClient {
 public:
  using ResultCallback = std::function<void(const GatewayResult&)>;

  // The destructor cancels every call.
  EtcdHttpClient(net::EventLoop& loop, const std::string& url, const std::optional<net::TlsFiles>& tls,
                 std::optional<net::Duration> acknowledgement_timeout = std::nullopt)
      : client_(loop, url, {.tls = tls.value_or(net::TlsFiles()), .acknowledgement_timeout = acknowledgement_timeout}) {
  }

  void post_json(const std::string& path, const Json& body, net::Duration timeout, ResultCallback callback);
  void get_json(const std::string& path, net::Duration timeout, ResultCallback callback);

 private:
  void send_request(net::HttpRequest request, net::Duration timeout, ResultCallback callback);

  net::HttpClient client_;
};

inline constexpr const char* kStatusPath = "/v3/maintenance/status";

// A member's own view. The defaults describe one that did not answer.
struct MemberStatus {
  bool has_leader = false;
  bool is_leader = false;
  bool is_learner = false;
  bool has_space_alarm = false;  // A member has raised NOSPACE, and all refuse writes.
  std::uint64_t term = 0;
  std::uint64_t committed_index = 0;
  std::uint64_t cluster_id = 0;
  std::uint64_t applied_index = 0;
};

MemberStatus decode_member_status(const GatewayResult& response);

// The gateway writes a 64-bit integer as a string, and omits 0.
std::uint64_t get_integer(const Json& object, const char* key);

// The gateway omits an empty array.
const Json& get_array(const Json& object, const char* key);

}  // namespace gridse::storage
