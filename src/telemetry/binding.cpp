#include "telemetry/binding.h"

#include <algorithm>

#include "cluster/placement/separation.h"
#include "cluster/record_codec.h"
#include "common/compression.h"
#include "common/file_io.h"
#include "grid/network_json.h"
#include "net/tls_loader.h"
#include "reader/lost_versions_error.h"
#include "reader/reader.h"
#include "telemetry/points/row_parser.h"

namespace gridse::telemetry {
namespace {

using protocol::Future;
using protocol::TopologyRecord;
using ModelJson = std::shared_ptr<const std::string>;

std::int64_t get_modification_time_ms(const std::filesystem::path& path) {
  return std::chrono::file_clock::to_sys(std::filesystem::last_write_time(path)).time_since_epoch() / Milliseconds(1);
}

void check_broker(const std::string& name, const mqtt::ClientOptions& options, std::size_t gateway_count) {
  if (gateway_count > 1 && !options.client_id.empty() &&
      options.client_id.find(mqtt::kGatewayPlaceholder) == std::string::npos) {
    throw InputError("sources: {}: client_id {:?} must contain {}, because a broker accepts one connection per ID",
                     name, options.client_id, mqtt::kGatewayPlaceholder);
  }
  if (options.tls) net::TlsLoader(*options.tls, net::TlsSide::kClient).load_files();
}

// Tries the model of `record`, and then the earlier ones. `error` is that of the first one tried, once it has failed.
Future<Binding> bind_to_newest_model(protocol::Reader& reader, const TelemetryInputPointer& input,
                                     const TopologyRecord& record, const std::optional<InputError>& error) {
  using Attempt = std::variant<Binding, InputError>;
  const std::int64_t version = record.model_version();
  const auto try_model = [input, cluster = reader.cluster, version](const ModelJson& json) {
    try {
      auto model = std::make_shared<TelemetryModel>(build_valid_model(*input, grid::parse_network(*json), cluster));
      return Attempt(Binding{std::move(model), version, version});
    } catch (const InputError& model_error) {
      return Attempt(model_error);
    }
  };
  return reader.networks.load_model(record)
      .then([&reader, try_model](const ModelJson& json) {
        return reader.bulk_tasks.run_task(std::bind_front(try_model, json));
      })
      .then([&reader, input, version, error](const Attempt& attempt) {
        if (const auto* binding = std::get_if<Binding>(&attempt)) return Future(*binding);
        const InputError first_error = error.value_or(std::get<InputError>(attempt));
        if (version <= protocol::kInitialTopologyVersion) throw InputError(first_error);
        const auto end_search = [first_error](const protocol::LostVersionsError&) -> TopologyRecord {
          throw InputError(first_error);
        };
        return catch_lost_versions(reader.log.read_topology(version - 1), end_search)
            .then([&reader, input, first_error](const TopologyRecord& previous) {
              return bind_to_newest_model(reader, input, previous, first_error);
            });
      });
}

Binding follow_active_model(Binding binding, const TelemetryInput& input, const protocol::ClusterDescription& cluster,
                            const std::string& active_json, std::int64_t active_version) {
  const IndexedNetwork network(grid::parse_network(active_json));
  try {
    for (const Point& point : binding.model->map.points) {
      if (point.is_mapped_by_name || !is_element_renumbered(network, point)) continue;
      throw InputError("row {}: sensor: the ID {} now stands for another element", point.row_number, point.element_id);
    }
    return {std::make_shared<TelemetryModel>(build_valid_model(input, network.network, cluster)), active_version,
            binding.base_version};
  } catch (const InputError& error) {
    binding.active_model_error = error.what();
  }
  rebind_points(network, binding.model->map);
  for (const Point& point : binding.model->map.points) {
    if (network.index.find_element(point.element_id)) continue;
    binding.skipped_row_errors.push_back(
        fmt::format("row {}: the active model has no element {}", point.row_number, point.element_id));
  }
  return binding;
}

}  // namespace

std::vector<std::string> select_gateways(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const std::vector<std::string> names = cluster.get_node_names(protocol::NodeRole::kGateway);
  for (const std::string& name : config.gateways) {
    if (std::ranges::count(names, name) == 0) throw InputError("gateways: the cluster has no gateway {:?}", name);
  }
  if (!config.gateways.empty()) return config.gateways;
  return protocol::list_node_names(protocol::select_separate_nodes(
      protocol::list_active_nodes(cluster.nodes, protocol::NodeRole::kGateway), cluster.get_quorums().twin_count));
}

Timing select_timing(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const Timing timing{cluster.period, config.get_wait(cluster.cutoffs.inputs), cluster.cutoffs.inputs};
  if (timing.get_last_release_delay() >= cluster.cutoffs.inputs) {
    throw InputError("wait_ms is {}, so a frame can take {} ms, but the cluster's inputs cutoff is {} ms",
                     timing.wait.count(), timing.get_last_release_delay().count(), cluster.cutoffs.inputs.count());
  }
  return timing;
}

TelemetryModel build_valid_model(const TelemetryInput& input, grid::Network network,
                                 const protocol::ClusterDescription& cluster) {
  select_timing(input.config, cluster);
  const std::size_t gateway_count = select_gateways(input.config, cluster).size();
  for (const SourceConfig& source : input.config.sources) {
    if (const auto* options = std::get_if<mqtt::ClientOptions>(&source.options)) {
      check_broker(source.name, *options, gateway_count);
    }
  }
  TelemetryModel model(input.config, IndexedNetwork(std::move(network)), input.point_map_csv);
  std::vector<std::string> edits;
  for (const Index source : list_undeclared_sources(model)) {
    edits.push_back(describe_configuration_edit(model.config.sources[source]));
  }
  if (!edits.empty()) throw InputError("{}: {}", kTelemetryFileName, fmt::join(edits, "\n"));
  return model;
}

TelemetryInput read_local_files(const std::filesystem::path& local_path) {
  TelemetryInput input{load_telemetry_config(local_path)};
  input.point_map_csv = read_file(input.config.point_map_path);
  input.modification_time_ms = get_modification_time_ms(input.config.point_map_path);
  return input;
}

TelemetryInput decode_activated_files(const protocol::TelemetryFiles& files, const std::filesystem::path& local_path) {
  return {parse_activated_config(files.config(), local_path), decompress_content(files.compressed_point_map())};
}

bool has_ignored_point_map(const TelemetryInput& activated, const std::filesystem::path& local_path) {
  const std::filesystem::path path = load_point_map_path(local_path);
  return get_modification_time_ms(path) > activated.modification_time_ms && read_file(path) != activated.point_map_csv;
}

Future<protocol::TelemetryFiles> load_activated_files(protocol::Reader& reader, const TopologyRecord& record) {
  const auto decode_files = [reference = record.telemetry_files()](const protocol::BlobContents& contents) {
    if (!contents.front()) protocol::throw_missing_blob(reference);
    return protocol::decode_record<protocol::TelemetryFiles>(*contents.front());
  };
  return read_and_decode_blobs(reader.blobs, reader.bulk_tasks, {record.telemetry_files()}, decode_files);
}

Future<Binding> bind_files(protocol::Reader& reader, const TelemetryInputPointer& input, const TopologyRecord& head,
                           std::int64_t last_version) {
  const auto use_head = [head](const protocol::LostVersionsError&) { return head; };
  return (last_version >= head.model_version() ? Future(head)
                                               : catch_lost_versions(reader.log.read_topology(last_version), use_head))
      .then([&reader, input](const TopologyRecord& base) {
        return bind_to_newest_model(reader, input, base, std::nullopt);
      })
      .then([&reader, input, head](const Binding& binding) {
        if (binding.model_version == head.model_version()) return Future(binding);
        return reader.networks.load_model(head).then([=, &reader](const ModelJson& json) {
          return reader.bulk_tasks.run_task([=, cluster = reader.cluster, version = head.model_version()] {
            return follow_active_model(binding, *input, cluster, *json, version);
          });
        });
      });
}

Future<Binding> bind_local_files(protocol::Reader& reader, const TelemetryInputPointer& input,
                                 const TopologyRecord& head) {
  const auto bind_to_head = [&reader, input, head] { return bind_files(reader, input, head, head.version()); };
  return reader.networks.read_activations(std::numeric_limits<std::size_t>::max(), input->modification_time_ms)
      .then([&reader, input, head, bind_to_head](const std::vector<TopologyRecord>& activations) {
        // A model takes effect up to a period after it is recorded.
        const auto base = std::find_if(
            activations.begin(), activations.end() - 1,
            [&input](const TopologyRecord& record) { return record.recorded_time_ms() < input->modification_time_ms; });
        if (base->network_digest() == head.network_digest()) return bind_to_head();
        return protocol::catch_error<InputError>(bind_files(reader, input, head, base->version()),
                                                 [bind_to_head](const InputError&) { return bind_to_head(); });
      });
}

}  // namespace gridse::telemetry
