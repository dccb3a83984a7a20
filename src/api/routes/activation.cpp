#include "api/routes/activation.h"

#include "blob_store/store_selection.h"
#include "cluster/timeouts.h"
#include "reader/lost_versions_error.h"

namespace gridse::api {
namespace {

// Returns the version that has the request_id of `change`. Fails with `refusal` if there is none.
Future<protocol::TopologyVersion> find_recorded_version(Services& services,
                                                        const protocol::TopologyChangeRequest& change,
                                                        const InputError& refusal) {
  return services.reader.log.read_topology(std::nullopt)
      .then([&services, change](const protocol::TopologyRecord& head) {
        return send_topology_change(
            services, {.request_id = change.request_id, .arrival = change.arrival, .lookup_version = head.version()});
      })
      .then([refusal](const protocol::TopologyChangeResult& result) {
        if (result.status == protocol::IngestStatus::kInvalid) {
          throw InputError(refusal);
        }
        return get_accepted_record(result).version();
      });
}

}  // namespace

std::optional<protocol::TopologyChangeRequest> parse_activation_request(const Services& services,
                                                                        const Request& request) {
  if (request.get_flag("dry_run")) {
    return std::nullopt;
  }
  const std::optional<std::string> request_id = request.find_text("request_id");
  if (!request_id) {
    throw InputError("request_id: the parameter is required unless dry_run is true");
  }
  return protocol::TopologyChangeRequest{.request_id = *request_id,
                                         .author = request.client_name,
                                         .arrival = services.ingest->get_arrival_position(),
                                         .accepts_lost_states = request.get_flag("accept_loss")};
}

Future<net::HttpResponse> respond_idempotently(Services& services,
                                               const std::optional<protocol::TopologyChangeRequest>& change,
                                               ReplySource reply_source, const BaseHandler& handle_request) {
  const auto repeat_request = [&log = services.reader.log, handle_request](protocol::TopologyVersion recorded_version) {
    return log.read_topology(recorded_version - 1).then(handle_request);
  };
  const auto handle_at_head = [=, &services](const protocol::TopologyRecord& head) {
    Future<Json> reply = Future(head).then(handle_request);
    if (!change) {
      return reply;
    }
    const auto check_base = [=, head_version = head.version()](const Json& json) {
      const protocol::TopologyVersion version = json.at("topology_version");
      return reply_source == ReplySource::kBase && version <= head_version ? repeat_request(version) : Future(json);
    };
    return protocol::catch_error<InputError>(reply.then(check_base), [=, &services](const InputError& refusal) {
      return find_recorded_version(services, *change, refusal).then(repeat_request);
    });
  };
  return services.reader.log.read_topology(std::nullopt).then(handle_at_head).then([](const Json& json) {
    return make_json_response(json);
  });
}

// With no spare store, the result could change no placement.
Future<std::set<std::string>> find_unwritable_stores(Services& services) {
  std::vector<std::string> stores = services.cluster.get_node_names(protocol::NodeRole::kStore);
  if (stores.size() <= services.cluster.get_quorums().copy_count) {
    stores.clear();
  }
  const Future<std::set<std::string>> result;
  services.reader.blobs.get_store_statuses(stores, protocol::kProbeTimeout, [stores, result](const auto& statuses) {
    std::set<std::string> unwritable(stores.begin(), stores.end());
    std::erase_if(unwritable, [&](const std::string& store) {
      return statuses.contains(store) && protocol::is_writable(statuses.at(store));
    });
    result.set_result(std::move(unwritable));
  });
  return result;
}

Future<std::monostate> store_blobs(Services& services, const std::vector<protocol::Blob>& blobs) {
  static constexpr protocol::Duration kStoreTimeout{30'000};
  const Future<bool> written;
  services.reader.blobs.put_blobs(blobs, kStoreTimeout, [written](bool is_durable) { written.set_result(is_durable); });
  return written.then([](bool is_durable) {
    if (!is_durable) {
      throw HttpError(503,
                      fmt::format("no majority of the stores saved the files within {} ms", kStoreTimeout.count()));
    }
    return std::monostate();
  });
}

}  // namespace gridse::api
