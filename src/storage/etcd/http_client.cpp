#include "storage/etcd/http_client.h"

#include <fmt/format.h>

#include <utility>

namespace gridse::storage {
namespace {

GatewayResult parse_result(const net::HttpResult& result) {
  if (!result.response) {
    return {.error = result.error};
  }
  Json body = Json::parse(*result.response->body, nullptr, /*allow_exceptions=*/false);
  if (result.response->status != 200 || !body.is_structured()) {
    return {.error = fmt::format("HTTP status {}: {:.200}", result.response->status, *result.response->body)};
  }
  return {.body = std::make_optional(std::move(body))};
}

}  // namespace

void EtcdHttpClient::post_json(const std::string& path, const Json& body, net::Duration timeout,
                               ResultCallback callback) {
  send_request({.method = "POST", .target = path, .body = net::share_bytes(body.dump())}, timeout, std::move(callback));
}

void EtcdHttpClient::get_json(const std::string& path, net::Duration timeout, ResultCallback callback) {
  send_request({.target = path}, timeout, std::move(callback));
}

void EtcdHttpClient::send_request(net::HttpRequest request, net::Duration timeout, ResultCallback callback) {
  client_.send_request(std::move(request), timeout, [callback = std::move(callback)](const net::HttpResult& result) {
    callback(parse_result(result));
  });
}

MemberStatus decode_member_status(const GatewayResult& response) {
  if (!response.body) {
    return {};
  }
  const Json& status = *response.body;
  return {.has_leader = status.contains("leader"),
          .is_leader = status.value("leader", "") == status.at("header").at("member_id").get<std::string>(),
          .is_learner = status.value("isLearner", false),
          .has_space_alarm = get_array(status, "errors").dump().find("NOSPACE") != std::string::npos,
          .term = get_integer(status, "raftTerm"),
          .committed_index = get_integer(status, "raftIndex"),
          .cluster_id = get_integer(status.at("header"), "cluster_id"),
          .applied_index = get_integer(status, "raftAppliedIndex")};
}

std::uint64_t get_integer(const Json& object, const char* key) { return std::stoull(object.value(key, "0")); }

const Json& get_array(const Json& object, const char* key) {
  static const Json empty_array = Json::array();
  return object.contains(key) ? object.at(key) : empty_array;
}

}  // namespace gridse::storage
