#include "api/http/report_format.h"
#include "api/routes/routes.h"
#include "calibration/corrected_network.h"
#include "calibration/text_formats.h"
#include "cluster/tolerance_record.h"
#include "grid/network_json.h"
#include "reader/version_loader.h"
#include "records/calibration/kept_causes.h"

namespace gridse::api {
namespace {

using protocol::CalibrationChange;
using protocol::CalibrationIndex;
using protocol::SelectedProposals;
using protocol::TopologyRecord;
using IndexPointer = std::shared_ptr<const CalibrationIndex>;

constexpr std::size_t kListedChangeLimit = 20;
constexpr std::string_view kCsvMediaType = "text/csv";

Json make_nullable(std::int64_t value) { return value == 0 ? Json() : Json(value); }

net::HttpResponse make_status_response(const TopologyRecord& record, const CalibrationIndex& index,
                                       std::size_t finding_count, const protocol::CalibrationProgress& progress) {
  Json::array_t parts;
  for (const CalibrationIndex::Entry& entry : std::views::reverse(index.entries())) {
    if (entry.feeder_ids().empty() || entry.snapshot_id() == 0) {
      continue;
    }
    parts.push_back({{"feeder_ids", entry.feeder_ids()},
                     {"snapshot_id", entry.snapshot_id()},
                     {"finding_count", entry.finding_count()}});
  }
  return make_json_response({{"topology_version", record.version()},
                             {"calibration_version", make_nullable(record.calibration_version())},
                             {"frozen", record.is_calibration_frozen()},
                             {"round_snapshot_id", make_nullable(progress.finished_snapshot_id())},
                             {"finding_count", finding_count},
                             {"parts", std::move(parts)}});
}

Future<net::HttpResponse> get_calibration_status(Services& services, const Request& /*request*/) {
  protocol::Reader& reader = services.reader;
  return reader.log.read_topology(std::nullopt).then([&reader](const TopologyRecord& record) {
    return reader.calibrations.load_index(record.tolerances()).then([&reader, record](const IndexPointer& index) {
      return reader.calibrations.read_progress().then([=, &reader](const protocol::CalibrationProgress& progress) {
        return reader.calibrations.load_findings(*index, {}).then([=, &reader](const auto& findings) {
          return reader.bulk_tasks.run_task([=, finding_count = findings.size()] {
            return make_status_response(record, *index, finding_count, progress);
          });
        });
      });
    });
  });
}

Future<net::HttpResponse> get_calibration_changes(Services& services, const Request& /*request*/) {
  protocol::Reader& reader = services.reader;
  return reader.log.read_topology(std::nullopt)
      .then(
          [&reader](const auto& head) { return reader.calibrations.read_changes(head.version(), kListedChangeLimit); })
      .then([](const std::vector<TopologyRecord>& records) {
        Json::array_t changes(records.size());
        std::ranges::transform(records, changes.begin(), describe_topology_record);
        return make_json_response({{"changes", changes}});
      });
}

Future<net::HttpResponse> submit_change(Services& services, const protocol::TopologyChangeRequest& change) {
  return submit_topology_change(services, change).then([](const TopologyRecord& record) {
    return make_json_response(describe_topology_record(record));
  });
}

Future<net::HttpResponse> post_change(Services& services, CalibrationChange::Action action, const Request& request) {
  const std::optional<std::string> request_id = request.find_text("request_id");
  if (!request_id) {
    throw InputError("request_id: the parameter is required");
  }
  protocol::TopologyChangeRequest change{
      .request_id = *request_id, .author = request.client_name, .arrival = services.ingest->get_arrival_position()};
  change.calibration_change.emplace().set_action(action);
  if (action != CalibrationChange::ROLLBACK) {
    return submit_change(services, change);
  }
  const std::optional<protocol::TopologyVersion> version = request.find_integer("to");
  if (!version) {
    throw InputError("to: the parameter is required; expected the topology version whose calibration is restored");
  }
  return services.reader.log.read_topology(version).then([&services, change](const TopologyRecord& source) mutable {
    CalibrationChange& rollback = change.calibration_change.value();
    rollback.set_source_version(source.version());
    if (source.tolerances().has_calibration()) {
      *rollback.mutable_calibration() = source.tolerances().calibration();
    }
    protocol::Reader& reader = services.reader;
    return reader.log.read_topology(std::nullopt).then([=, &services, &reader](const TopologyRecord& head) {
      const auto submit_rollback = [&services, change = change, head](const grid::ElementMapping& mapping) mutable {
        change.matching = {.renumbering = mapping.get_renumbering(),
                           .has_declared_feeders = mapping.has_declared_feeders()};
        change.named_model_version = head.model_version();
        return submit_change(services, change);
      };
      // Without a calibration, no ID needs a mapping.
      return reader.networks
          .load_mapping(source.tolerances().has_calibration() ? source.version() : head.version(), head)
          .then(submit_rollback);
    });
  });
}

// A feeder that switching has removed may still have findings.
Future<std::monostate> check_feeders_exist(protocol::Reader& reader, const TopologyRecord& record,
                                           const CalibrationIndex& index, std::set<Id> feeder_ids) {
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    for (const Id feeder_id : entry.feeder_ids()) {
      feeder_ids.erase(feeder_id);
    }
  }
  if (feeder_ids.empty()) {
    return Future(std::monostate());
  }
  return load_version_feeders(reader, record, {.feeder_ids = std::move(feeder_ids)})
      .then([](const protocol::VersionFeeders&) { return std::monostate(); });
}

Future<net::HttpResponse> get_findings(Services& services, const Request& request) {
  const bool is_csv = negotiate_format(request.message.headers).media_type == kCsvMediaType;
  const std::set<Id> feeder_ids = request.get_ids("feeder");
  const std::size_t limit = request.find_integer("limit").value_or(IntegerRange().maximum);
  const auto encode_findings = [=](protocol::TopologyVersion version, std::span<const calibration::Finding> all) {
    const std::span findings = all.first(std::min(limit, all.size()));
    return net::share_bytes(is_csv ? calibration::format_findings_csv(findings)
                                   : fmt::format(R"({{"topology_version":{},"finding_count":{},"findings":{}}})",
                                                 version, all.size(), calibration::format_findings_json(findings)));
  };
  const auto load_body = [=, &reader = services.reader](const TopologyRecord& record) {
    return reader.calibrations.load_index(record.tolerances())
        .then([=, &reader](const IndexPointer& index) {
          return check_feeders_exist(reader, record, *index, feeder_ids).then([=, &reader](std::monostate) {
            return reader.calibrations.load_findings(*index, feeder_ids);
          });
        })
        .then([=, &reader, version = record.version()](const std::vector<calibration::Finding>& findings) {
          return reader.bulk_tasks.run_task([=] { return encode_findings(version, findings); });
        });
  };
  return respond_with_body(services.reader.log.read_topology(request.get_integer_or_latest("version")).then(load_body),
                           is_csv ? kCsvMediaType : kJsonMediaType);
}

Future<SelectedProposals> load_all_proposals(protocol::Reader& reader, const TopologyRecord& record) {
  const auto load_index = [&reader, record](const std::shared_ptr<const protocol::Model>& model) {
    if (is_too_large_to_load(*model)) {
      throw InputError("feeder: the parameter is required for a network file above {} MiB",
                       protocol::kLoadableNetworkMib);
    }
    return reader.calibrations.load_index(record.tolerances());
  };
  return reader.networks.load_model_record(record).then(load_index).then([&reader](const IndexPointer& index) {
    return reader.calibrations.load_proposals(*index);
  });
}

// The result lists only the elements of the feeder.
Future<SelectedProposals> load_feeder_proposals(protocol::Reader& reader, const TopologyRecord& record, Id feeder_id) {
  const auto restrict_selection = [&reader](const std::shared_ptr<const grid::FeederPlan>& plan,
                                            const protocol::ProposalSelection& selection) {
    return reader.bulk_tasks.run_task([=] {
      const calibration::Proposal proposal{plan->id, protocol::list_plan_elements(*plan),
                                           protocol::merge_selected_proposals(selection.proposals)};
      return SelectedProposals{std::make_shared<const protocol::Proposals>(1, proposal)};
    });
  };
  return load_version_feeders(reader, record, {.feeder_ids = {feeder_id}})
      .then([=, &reader](const protocol::VersionFeeders& feeders) {
        return reader.calibrations.load_index(record.tolerances())
            .then([=, &reader, feeder = feeders.at(feeder_id)](const IndexPointer& index) {
              const protocol::ModelArea area{record.model_version(), feeder.area};
              return reader.calibrations
                  .load_selection(std::make_shared<protocol::ProposalSelector>(index, *feeder.plan, area))
                  .then(std::bind_front(restrict_selection, feeder.plan));
            });
      });
}

Future<net::SharedBytes> load_calibration(Services& services, std::optional<Id> feeder_id,
                                          const TopologyRecord& record) {
  protocol::Reader& reader = services.reader;
  const auto encode_calibration = [&reader, tolerances = record.tolerances()](const SelectedProposals& selected) {
    return reader.calibrations.load_causes(tolerances).then([=, &reader](const auto& causes) {
      return reader.bulk_tasks.run_task([=, parts = selected]() mutable {
        parts.push_back(protocol::make_cause_proposals(*causes));
        return make_cached_body(calibration::format_calibration_json(
            {protocol::merge_selected_proposals(parts), decode_tolerances(tolerances)}));
      });
    });
  };
  const auto add_priors = [&reader, tolerances = record.tolerances()](const SelectedProposals& selected) {
    return reader.calibrations.load_priors(tolerances).then([parts = selected](const auto& priors) mutable {
      parts.push_back(priors);
      return parts;
    });
  };
  const std::string key =
      fmt::format("calibration/{}/{}", record.version(), feeder_id ? fmt::to_string(*feeder_id) : "");
  return services.bodies.find_or_load(key, [&] {
    return (feeder_id ? load_feeder_proposals(reader, record, *feeder_id) : load_all_proposals(reader, record))
        .then(add_priors)
        .then(encode_calibration);
  });
}

Future<net::SharedBytes> load_corrected_network(Services& services, const TopologyRecord& record) {
  const auto encode_network = [&reader = services.reader, record](const protocol::NetworkSources& sources) {
    const double resistance = decode_tolerances(record.tolerances())[grid::Tolerance::kResistance];
    return load_all_proposals(reader, record).then([=, &reader](const SelectedProposals& selected) {
      return reader.bulk_tasks.run_task([=] {
        grid::Network network = sources.build_network();
        if (network.is_three_phase) throw HttpError(409, std::string(calibration::kPerPhaseNetworkMessage));
        return make_cached_body(grid::format_network(calibration::correct_network(
            protocol::merge_selected_proposals(selected), std::move(network), resistance)));
      });
    });
  };
  return services.bodies.find_or_load(fmt::format("corrected-network/{}", record.version()), [&] {
    return services.reader.networks.load_sources(record).then(encode_network);
  });
}

Future<net::HttpResponse> get_calibration(Services& services, const Request& request) {
  const std::optional<Id> feeder_id = request.find_integer("feeder", kIdRange);
  return respond_with_body(services.reader.log.read_topology(request.get_integer_or_latest("version"))
                               .then(std::bind_front(load_calibration, std::ref(services), feeder_id)));
}

Future<net::HttpResponse> get_corrected_network(Services& services, const Request& request) {
  return respond_with_body(services.reader.log.read_topology(request.get_integer_or_latest("version"))
                               .then(bind_services(load_corrected_network, services)));
}

}  // namespace

void add_calibration_routes(Router& router, Services& services) {
  const auto add_read = [&](const char* path, std::vector<std::string> parameters, auto handler) {
    router.add_route({"GET", path, AccessRole::kViewer, std::move(parameters), bind_services(handler, services)});
  };
  add_read("/v1/calibration", {}, get_calibration_status);
  add_read("/v1/calibration/changes", {}, get_calibration_changes);
  add_read("/v1/topology/{version}/calibration", {"feeder"}, get_calibration);
  add_read("/v1/topology/{version}/findings", {"feeder", "limit"}, get_findings);
  add_read("/v1/topology/{version}/corrected-network", {}, get_corrected_network);
  const auto add_change = [&](const char* path, std::vector<std::string> parameters, CalibrationChange::Action action) {
    router.add_route({"POST", path, AccessRole::kOperator, std::move(parameters),
                      std::bind_front(post_change, std::ref(services), action)});
  };
  add_change("/v1/calibration/freeze", {"request_id"}, CalibrationChange::FREEZE);
  add_change("/v1/calibration/resume", {"request_id"}, CalibrationChange::RESUME);
  add_change("/v1/calibration/rollback", {"request_id", "to"}, CalibrationChange::ROLLBACK);
}

}  // namespace gridse::api
