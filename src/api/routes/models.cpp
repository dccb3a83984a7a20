#include "api/model_difference.h"
#include "api/restored_states.h"
#include "api/routes/activation.h"
#include "cluster/placement/placement.h"
#include "grid/json/dataset_reader.h"
#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "reader/lost_versions_error.h"
#include "records/model/compiled_model.h"

namespace gridse::api {
namespace {

using protocol::TopologyRecord;

constexpr std::size_t kModelSizeLimit = std::size_t{1} << 30;
constexpr std::size_t kListedModelLimit = 100;
constexpr int kConcurrentActivationLimit = 2;

struct ModelFile {
  net::SharedBytes json;
  // Set for a rollback, whose elements return with their last states.
  std::optional<protocol::TopologyVersion> earlier_model_version;
};

Future<grid::TopologyChange> load_returning_states(Services& services, const ModelFile& file,
                                                   const TopologyRecord& base) {
  return file.earlier_model_version
             ? load_restored_states(services.reader, file.json, *file.earlier_model_version, base)
             : Future(grid::TopologyChange());
}

// The first activation after an upgrade finds those that releases up to 0.4.0 have removed.
Future<grid::RemovedElements> load_removed_elements(protocol::Reader& reader, const TopologyRecord& base) {
  const auto complete_history = [&reader, base](const auto& activation) {
    const protocol::ModelHistory& stored = activation->history();
    if (stored.has_removed_elements()) return Future(stored);
    return catch_lost_versions(reader.networks.load_history(protocol::kInitialTopologyVersion, base),
                               [stored](const protocol::LostVersionsError&) { return stored; });
  };
  return reader.networks.load_activation(base).then(complete_history).then([](const protocol::ModelHistory& history) {
    return protocol::decode_removed_elements(history.removed_elements());
  });
}

Future<Json> load_difference(Services& services, const ModelFile& file, const TopologyRecord& base) {
  protocol::Reader& reader = services.reader;
  const auto compare_networks = [=, &reader](const grid::TopologyChange& restored,
                                             const grid::RemovedElements& removed) {
    return reader.networks.load_sources(base).then([=, &reader](const protocol::NetworkSources& sources) {
      return reader.bulk_tasks.run_task([=, version = base.version()] {
        grid::Network next = grid::parse_network(*file.json);
        return Json{{"compared_topology_version", version},
                    {"difference", compare_models(sources.build_network(), std::move(next), restored, removed)}};
      });
    });
  };
  return load_returning_states(services, file, base).then([=, &reader](const auto& restored) {
    return load_removed_elements(reader, base).then(std::bind_front(compare_networks, restored));
  });
}

// Throws InputError if a state of `base` could move to another element. Lost states move nowhere.
Future<grid::ElementMatching> load_matching(Services& services, const ModelFile& file, const TopologyRecord& base,
                                            const grid::TopologyChange& restored) {
  protocol::Reader& reader = services.reader;
  // The sources have no updates if the states are lost.
  const auto match_networks = [=, &reader](const grid::RemovedElements& removed,
                                           const protocol::NetworkSources& sources) {
    return reader.bulk_tasks.run_task([file, restored, removed, sources] {
      const grid::Network current = sources.build_network();
      grid::Network next = grid::parse_network(*file.json);
      grid::ElementMatching matching = grid::match_elements(current, next, removed);
      // An ambiguous element has no predecessor, so a rollback gives it its restored state instead of the file's.
      grid::apply_topology_change(restored, grid::ElementIndex(next), next);
      if (!sources.updates.empty()) grid::check_ambiguous_states(current, next, matching.ambiguous_pairs);
      return matching;
    });
  };
  const auto load_file = [&reader, base](const protocol::LostVersionsError&) {
    return reader.networks.load_model(base).then([](const auto& json) { return protocol::NetworkSources{json}; });
  };
  return load_removed_elements(reader, base).then([=, &reader](const grid::RemovedElements& removed) {
    return catch_lost_versions(reader.networks.load_sources(base), load_file)
        .then(std::bind_front(match_networks, removed));
  });
}

// Otherwise the file of a cluster that was created with --three-phase would make it balanced.
void check_phase_mode_stated(std::string_view json) {
  const grid::JsonDocument document(json);
  const auto extension = grid::find_member(document.get_root(), "gridse");
  if (!extension || !grid::find_member(*extension, "three_phase")) {
    throw InputError(
        "gridse.three_phase: missing, although the active model is per phase; set it to true, or to false for "
        "balanced estimates");
  }
}

// Compiles with the zone and area sizes of the model of `base`.
Future<std::vector<protocol::Blob>> compile_model_blobs(Services& services, const ModelFile& file,
                                                        const TopologyRecord& base,
                                                        const std::set<std::string>& unwritable_stores = {}) {
  return services.reader.networks.load_model_record(base).then(
      [=, &services](const std::shared_ptr<const protocol::Model>& active_model) {
        const grid::PlannerOptions options{active_model->target_zone_size(), active_model->target_area_size()};
        return services.reader.bulk_tasks.run_task([=, stores = services.cluster.get_store_pool()] {
          if (!file.earlier_model_version) grid::check_unique_root_keys(*file.json);
          if (!file.earlier_model_version && active_model->is_three_phase()) check_phase_mode_stated(*file.json);
          return protocol::make_model_blobs(protocol::compile_model(*file.json, options), stores, unwritable_stores);
        });
      });
}

// Only the compilation finds some errors, such as a network that is too densely meshed.
Future<Json> validate_and_compare(Services& services, const ModelFile& file, const TopologyRecord& base) {
  return compile_model_blobs(services, file, base)
      .then([&services, file, base](const std::vector<protocol::Blob>& /*blobs*/) {
        return load_returning_states(services, file, base);
      })
      .then(std::bind_front(load_matching, std::ref(services), file, base))
      .then([&services, file, base](const grid::ElementMatching&) { return load_difference(services, file, base); });
}

// Returns `change` with the model set.
Future<protocol::TopologyChangeRequest> store_valid_model(Services& services, protocol::TopologyChangeRequest change,
                                                          const ModelFile& file, const TopologyRecord& base) {
  return find_unwritable_stores(services)
      .then(std::bind_front(compile_model_blobs, std::ref(services), file, base))
      .then([&services, change = std::move(change)](const std::vector<protocol::Blob>& blobs) mutable {
        change.model = blobs.back().reference();
        change.network_digest = protocol::decode_record<protocol::Model>(blobs.back().content()).network_digest();
        return store_blobs(services, blobs).then([change](std::monostate) { return change; });
      });
}

// Refuses an activation that would wait for lost states, because it could be applied long after its sender has given
// up. Ignores any other failure of the read. Returns `base`.
Future<TopologyRecord> check_states_known(Services& services, bool accepts_lost_states, const TopologyRecord& base) {
  if (accepts_lost_states) {
    return Future(base);
  }
  const Future<bool> is_lost;
  catch_lost_versions(services.reader.networks.load_updates(base).then([](const auto&) { return false; }),
                      [](const protocol::LostVersionsError&) { return true; })
      .on_ready(
          [is_lost](const Future<bool>& result) { is_lost.set_result(!result.get_error() && result.get_value()); });
  return is_lost.then([base](bool are_states_lost) {
    if (are_states_lost) {
      throw HttpError(409,
                      "a restore has lost the current switch states; restore a copy of the backup that has them, or "
                      "activate a file with the current states and --accept-loss (accept_loss=true)");
    }
    return base;
  });
}

Future<protocol::TopologyChangeRequest> prepare_activation(Services& services, protocol::TopologyChangeRequest change,
                                                           const ModelFile& file, const TopologyRecord& base) {
  const auto add_matching = [&services, file, base](const grid::TopologyChange& restored,
                                                    protocol::TopologyChangeRequest stored) {
    // The active file may be activated again to replace its lost blobs.
    if (stored.network_digest == base.network_digest()) {
      return Future(std::move(stored));
    }
    return load_matching(services, file, base, restored).then([stored](const grid::ElementMatching& matching) mutable {
      stored.matching = matching;
      return std::move(stored);
    });
  };
  return load_returning_states(services, file, base)
      .then([=, &services, change = std::move(change)](const grid::TopologyChange& restored) mutable {
        if (!restored.empty()) {
          change.restored_update_json = grid::format_topology_change(restored);
        }
        change.restored_version = base.version();
        return store_valid_model(services, std::move(change), file, base).then(std::bind_front(add_matching, restored));
      });
}

// A repetition has the same request_id and arrival, so it returns the record of an earlier attempt.
Future<TopologyRecord> record_activation(Services& services, const protocol::TopologyChangeRequest& change,
                                         const ModelFile& file, const TopologyRecord& base) {
  return check_states_known(services, change.accepts_lost_states, base)
      .then(std::bind_front(prepare_activation, std::ref(services), change, file))
      .then(bind_services(send_topology_change, services))
      .then([&services, change, file](const protocol::TopologyChangeResult& result) {
        if (!result.needs_restored_states) {
          return Future(get_accepted_record(result));
        }
        return services.reader.log.read_topology(std::nullopt)
            .then(std::bind_front(record_activation, std::ref(services), change, file));
      });
}

// The comparison follows the activation, so that it is exact, and equal for a repeated request. There is none
// if the previous states are lost.
Future<Json> activate_model(Services& services, const protocol::TopologyChangeRequest& change, const ModelFile& file,
                            const TopologyRecord& base) {
  return record_activation(services, change, file, base).then([&services, file](const TopologyRecord& record) {
    const Future<Json> difference = services.reader.log.read_topology(record.version() - 1)
                                        .then(std::bind_front(load_difference, std::ref(services), file));
    return catch_lost_versions(difference, [](const protocol::LostVersionsError&) { return Json::object(); })
        .then([record](const Json& comparison) {
          Json json = describe_topology_record(record);
          json.update(comparison);
          return json;
        });
  });
}

Future<net::HttpResponse> handle_activation(Services& services,
                                            const std::optional<protocol::TopologyChangeRequest>& change,
                                            const ModelFile& file) {
  return respond_idempotently(services, change, ReplySource::kRecord, [=, &services](const TopologyRecord& base) {
    return change ? activate_model(services, *change, file, base) : validate_and_compare(services, file, base);
  });
}

Future<net::HttpResponse> post_model(Services& services, const Request& request) {
  return handle_activation(services, parse_activation_request(services, request), {request.message.body});
}

Future<net::HttpResponse> post_reactivation(Services& services, const Request& request) {
  return services.reader.log.read_topology(request.find_integer("version"))
      .then([&services, change = parse_activation_request(services, request)](const TopologyRecord& record) {
        return services.reader.networks.load_model(record).then(
            [&services, change, version = record.model_version()](const net::SharedBytes& json) {
              return handle_activation(services, change, {.json = json, .earlier_model_version = version});
            });
      });
}

Future<net::HttpResponse> get_models(Services& services, const Request& /*request*/) {
  return services.reader.networks.read_activations(kListedModelLimit)
      .then([](const std::vector<TopologyRecord>& records) {
        Json::array_t models(records.size());
        std::ranges::transform(records, models.begin(), describe_topology_record);
        if (const TopologyRecord& oldest = records.back();
            oldest.version() > protocol::kInitialTopologyVersion && oldest.effective_snapshot_id() == 0) {
          for (const char* key : {"request_id", "author", "recorded_time_ms"}) {
            models.back().erase(key);
          }
        }
        return make_json_response({{"models", models}});
      });
}

}  // namespace

void add_model_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/models", AccessRole::kViewer, {}, bind_services(get_models, services)});
  router.add_route({"POST",
                    "/v1/models",
                    AccessRole::kAdmin,
                    {"request_id", "dry_run", "accept_loss"},
                    limit_concurrency(kConcurrentActivationLimit, bind_services(post_model, services)),
                    kModelSizeLimit});
  router.add_route({"POST",
                    "/v1/models/{version}/activation",
                    AccessRole::kAdmin,
                    {"request_id", "dry_run"},
                    limit_concurrency(kConcurrentActivationLimit, bind_services(post_reactivation, services))});
}

}  // namespace gridse::api
