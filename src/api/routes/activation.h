#pragma once

// What the activations of a model and of telemetry files share.

#include "api/routes/routes.h"

namespace gridse::api {

// Returns std::nullopt for a dry run.
std::optional<protocol::TopologyChangeRequest> parse_activation_request(const Services& services,
                                                                        const Request& request);
Future<std::set<std::string>> find_unwritable_stores(Services& services);
// Fails with an HttpError unless all of `blobs` become durable.
Future<std::monostate> store_blobs(Services& services, const std::vector<protocol::Blob>& blobs);

}  // namespace gridse::api
