#pragma once

// Blocking requests to the gateways of a cluster.json, for the command line.

#include <filesystem>
#include <vector>

#include "client/cluster_file.h"
#include "grid/types.h"
#include "net/http_client.h"
#include "wire/http_error.h"
#include "wire/report.h"

namespace gridse::client {

// The estimate is older than the retention.
class ExpiredError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ClusterClient {
 public:
  // `timeout` applies to each request to one gateway. Throws InputError for an invalid file.
  explicit ClusterClient(const std::filesystem::path& cluster_file, net::Duration timeout = std::chrono::seconds(30));

  void set_token(std::string token) { access_.token = std::move(token); }

  // Sends later requests to the gateways of the first of `area_ids`, if there is one.
  void prefer_area_gateways(const std::vector<Id>& area_ids);

  // Returns the body of GET `target`. Asks the gateway that answered last, and the next one whenever a request fails
  // or is slow. Throws ExpiredError, api::HttpError for another 4xx status except 408 and 429, or
  // protocol::UnavailableError when each gateway has failed once.
  std::string fetch_body(const std::string& target, std::string_view media_type = api::kJsonMediaType);
  // The same for any idempotent request.
  std::string send_request(net::HttpRequest request, net::Duration hedge_delay = std::chrono::milliseconds(500));
  api::Json fetch_json(const std::string& target) { return api::Json::parse(fetch_body(target)); }
  api::Report fetch_report(const std::string& target);

 private:
  net::HttpClient& find_or_add_gateway(std::size_t index);

  ClusterAccess access_;
  net::Duration timeout_;
  net::EventLoop loop_;
  std::map<std::size_t, net::HttpClient> gateways_;  // by index in `access_`
  std::size_t preferred_gateway_ = 0;
};

}  // namespace gridse::client
