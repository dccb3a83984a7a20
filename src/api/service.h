#pragma once

// The gateway role with its HTTP API, but without a socket: a server or a simulator passes it the requests.

#include "api/http/access.h"
#include "cluster/cluster.h"
#include "common/available_memory.h"
#include "net/http_server.h"
#include "telemetry/telemetry.h"

namespace gridse::api {

class Service : public protocol::Role {
 public:
  // Replaces the valid tokens. An event stream whose token is no longer valid ends before its next event.
  virtual void set_tokens(const std::vector<AccessToken>& tokens) = 0;
  // Returns the limits of a request, or the error response if it fails whatever its body is.
  virtual net::HttpAdmissionOrRefusal check_headers(const net::HttpRequest& request) = 0;
  virtual void handle_request(net::HttpRequest request, const std::shared_ptr<net::HttpResponder>& responder) = 0;
  // Connects the gateway to phasor units and brokers. It must precede start.
  virtual void add_telemetry(telemetry::TelemetryOptions options) = 0;
};

std::unique_ptr<Service> make_service(protocol::Environment& environment, const protocol::ClusterDescription& cluster,
                                      const std::vector<AccessToken>& tokens, const std::string& cluster_id = {},
                                      const std::function<std::uint64_t()>& probe_memory = read_available_memory);

}  // namespace gridse::api
