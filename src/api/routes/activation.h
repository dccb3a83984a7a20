#pragma once

// What the activations of a model and of telemetry files share.

#include "api/routes/routes.h"

namespace gridse::api {

// Returns std::nullopt for a dry run.
std::optional<protocol::TopologyChangeRequest> parse_activation_request(const Services& services,
                                                                        const Request& request);
// Validates a request against the topology version `base`, records it unless it is a dry run, and returns the reply.
using BaseHandler = std::function<Future<Json>(const protocol::TopologyRecord& base)>;
enum class ReplySource : std::uint8_t { kRecord, kBase };

// Calls `handle_request` with the newest version. A later version must not alter the reply to a request that is already
// recorded, so if that call refuses one, or derives its reply from the base, the version before it is the base instead.
Future<net::HttpResponse> respond_idempotently(Services& services,
                                               const std::optional<protocol::TopologyChangeRequest>& change,
                                               ReplySource reply_source, const BaseHandler& handle_request);
Future<std::set<std::string>> find_unwritable_stores(Services& services);
// Fails with an HttpError unless all of `blobs` become durable.
Future<std::monostate> store_blobs(Services& services, const std::vector<protocol::Blob>& blobs);

}  // namespace gridse::api
