#pragma once

#include "net/address.h"
#include "net/tls.h"
#include "telemetry/mqtt/key.h"
#include "telemetry/source.h"
#include "telemetry/time_zone.h"

namespace gridse::telemetry::mqtt {

inline constexpr std::string_view kGatewayPlaceholder = "{gateway}";

struct ClientOptions {
  net::Address address;
  std::optional<std::string> username;
  std::optional<std::string> password;
  std::optional<net::TlsFiles> tls;
  std::vector<std::string> topic_filters;
  std::optional<TimeZone> time_zone;  // of timestamps that name none
  std::string client_id;              // empty for one that the broker assigns
  StatusEncoding status_encoding = StatusEncoding::kUndeclared;
  // Two requests' retained messages must fit into the broker's queue, which holds 1000 in mosquitto.
  std::size_t topics_per_request = 400;
  std::map<std::string, ArraySelectors> array_selectors;  // by topic
  std::vector<std::string> expected_topics;               // those whose retained messages must arrive
  std::vector<std::string> state_topics;                  // those of them with a status or a tap
};

}  // namespace gridse::telemetry::mqtt
