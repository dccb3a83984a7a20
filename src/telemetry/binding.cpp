#include "telemetry/binding.h"

#include <algorithm>

#include "cluster/placement/separation.h"
#include "cluster/record_codec.h"
#include "cluster/transaction.h"
#include "common/compression.h"
#include "common/file_io.h"
#include "grid/network_json.h"
#include "net/tls_loader.h"
#include "reader/lost_versions_error.h"
#include "reader/reader.h"
#include "records/point_map_keys.h"
#include "telemetry/points/row_parser.h"

namespace gridse::telemetry {
namespace {

using protocol::Future;
using protocol::TopologyRecord;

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

std::vector<std::string> select_gateways(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const std::vector<std::string> names = cluster.get_node_names(protocol::NodeRole::kGateway);
  for (const std::string& name : config.gateways) {
    if (std::ranges::count(names, name) == 0) throw InputError("gateways: the cluster has no gateway {:?}", name);
  }
  if (!config.gateways.empty()) return config.gateways;
  return protocol::list_node_names(protocol::select_separate_nodes(
      protocol::list_active_nodes(cluster.nodes, protocol::NodeRole::kGateway), cluster.get_quorums().twin_count));
}

// Returns `head` if a restore has lost the version.
Future<TopologyRecord> read_version(protocol::Reader& reader, std::int64_t version, const TopologyRecord& head) {
  return catch_lost_versions(reader.log.read_topology(version),
                             [head](const protocol::LostVersionsError&) { return head; });
}

Future<TelemetryInputPointer> load_input(protocol::Reader& reader, const std::filesystem::path& path,
                                         const TopologyRecord& head) {
  if (!head.has_telemetry_files()) {
    return reader.bulk_tasks.run_task(
        [path] { return std::make_shared<const TelemetryInput>(read_local_files(path)); });
  }
  return read_version(reader, head.telemetry_version(), head).then([&reader, path](const TopologyRecord& activation) {
    const auto decode_files = [path, time_ms = activation.recorded_time_ms()](const protocol::TelemetryFiles& files) {
      TelemetryInput input = decode_activated_files(files, path);
      input.modification_time_ms = time_ms;
      return std::make_shared<const TelemetryInput>(std::move(input));
    };
    return load_activated_files(reader, activation)
        .then([&reader, decode_files](const protocol::TelemetryFiles& files) {
          return reader.bulk_tasks.run_task(std::bind_front(decode_files, files));
        });
  });
}

// Returns function(network) for the model of `record`, which it computes off the main thread.
Future<Binding> run_with_network(protocol::Reader& reader, const TopologyRecord& record,
                                 const std::function<Binding(grid::Network)>& function) {
  return reader.networks.load_model(record).then([&reader, function](const std::shared_ptr<const std::string>& json) {
    return reader.bulk_tasks.run_task([function, json] { return function(grid::parse_network(*json)); });
  });
}

// Tries the model of `record`, and then the earlier ones. If all refuse the files, it fails with the first's error.
Future<Binding> bind_to_newest_model(protocol::Reader& reader, const Binding& files, const TopologyRecord& record) {
  const std::int64_t version = record.model_version();
  const auto bind_model = [binding = files, cluster = reader.cluster, version](grid::Network network) mutable {
    binding.model = std::make_shared<TelemetryModel>(build_valid_model(*binding.input, std::move(network), cluster));
    binding.model_version = binding.base_version = version;
    return binding;
  };
  return protocol::catch_error<InputError>(
      run_with_network(reader, record, bind_model), [=, &reader](const InputError& error) {
        const auto throw_error = [error](const std::exception&) -> Binding { throw InputError(error); };
        if (version <= protocol::kInitialTopologyVersion) throw_error(error);
        const Future<Binding> earlier =
            reader.log.read_topology(version - 1).then(std::bind_front(bind_to_newest_model, std::ref(reader), files));
        return protocol::catch_error<InputError>(catch_lost_versions(earlier, throw_error), throw_error);
      });
}

Binding follow_active_model(Binding binding, const protocol::ClusterDescription& cluster, std::int64_t active_version,
                            const std::optional<grid::ElementMapping>& stored_mapping, grid::Network active_network) {
  const grid::ElementMapping mapping =
      stored_mapping ? *stored_mapping
                     : grid::match_elements(binding.model->network.network, active_network).make_mapping();
  const IndexedNetwork network(std::move(active_network), mapping);
  const RowElements elements = translate_rows(binding.model->map, mapping);
  for (const auto& [row_number, element] : elements) {
    if (element && network.index.find_element(element->id)) continue;
    binding.skipped_row_errors.push_back(fmt::format("row {}: the active model lacks its element", row_number));
  }
  try {
    binding.model =
        std::make_shared<TelemetryModel>(build_valid_model(*binding.input, network.network, cluster, elements));
    binding.model_version = active_version;
  } catch (const InputError& error) {
    binding.active_model_error = error.what();
    rebind_points(network, binding.model->map);
  }
  return binding;
}

// Returns std::nullopt if a restore has lost a version in between.
Future<std::optional<grid::ElementMapping>> load_stored_mapping(protocol::Reader& reader, std::int64_t model_version,
                                                                const TopologyRecord& head) {
  return catch_lost_versions(reader.networks.load_mapping(model_version, head).then([](const auto& mapping) {
    return std::optional(mapping);
  }),
                             [](const protocol::LostVersionsError&) { return std::optional<grid::ElementMapping>(); });
}

// The rows' IDs refer to a model up to that of `last_version`.
Future<Binding> bind_files(protocol::Reader& reader, const Binding& files, const TopologyRecord& head,
                           std::int64_t last_version) {
  return (last_version >= head.model_version() ? Future(head) : read_version(reader, last_version, head))
      .then(std::bind_front(bind_to_newest_model, std::ref(reader), files))
      .then([&reader, head](const Binding& binding) {
        if (binding.model_version == head.model_version()) return Future(binding);
        return load_stored_mapping(reader, binding.model_version, head).then([=, &reader](const auto& mapping) {
          return run_with_network(
              reader, head,
              std::bind_front(follow_active_model, binding, reader.cluster, head.model_version(), mapping));
        });
      });
}

// A gateway's own files name no model. One that was activated after their last edit may have renumbered their IDs, so
// the one before it is tried first.
Future<Binding> bind_by_modification_time(protocol::Reader& reader, const Binding& files, const TopologyRecord& head) {
  const auto bind_to_head = [&reader, files, head](const auto&...) {
    return bind_files(reader, files, head, head.version());
  };
  const std::int64_t time_ms = files.input->modification_time_ms;
  return reader.networks.read_activations(std::numeric_limits<std::size_t>::max(), time_ms)
      .then([=, &reader](const std::vector<TopologyRecord>& activations) {
        // A model takes effect up to a period after it is recorded.
        const auto base =
            std::find_if(activations.begin(), activations.end() - 1,
                         [time_ms](const TopologyRecord& record) { return record.recorded_time_ms() < time_ms; });
        if (base->network_digest() == head.network_digest()) return bind_to_head();
        return protocol::catch_error<InputError>(bind_files(reader, files, head, base->version()), bind_to_head);
      });
}

std::string get_point_map_key(const TelemetryInput& input) {
  return protocol::kPointMapKeyPrefix + encode_hex(compute_digest(input.point_map_csv));
}

// Returns the model version that a gateway has recorded for its own point map, if that was equal to the one of `input`.
Future<std::optional<std::int64_t>> read_base_version(protocol::Reader& reader, const TelemetryInput& input) {
  return run_transaction(reader.environment, {.on_success = {protocol::RangeOperation{get_point_map_key(input)}}})
      .then([](const protocol::TransactionResult& result) {
        const std::vector<protocol::KeyValue>& entries = result.ranges.at(0);
        return entries.empty() ? std::nullopt : std::optional<std::int64_t>(std::stoll(entries.front().value));
      });
}

// A copy of the point map has a later modification time, so only the first binding in the cluster uses that time.
Future<Binding> bind_local_files(protocol::Reader& reader, const Binding& files, const TopologyRecord& head) {
  const auto record_base_version = [&reader, files, head](const Binding& binding) {
    const std::string key = get_point_map_key(*files.input);
    return run_transaction(reader.environment,
                           {.comparisons = {{key, 0}},
                            .on_success = {protocol::PutOperation{key, std::to_string(binding.base_version)}},
                            .on_failure = {protocol::RangeOperation{key}}})
        .then([&reader, files, head, binding](const protocol::TransactionResult& result) {
          const std::int64_t version =
              result.succeeded ? binding.base_version : std::stoll(result.ranges.at(0).at(0).value);
          return version == binding.base_version ? Future(binding) : bind_files(reader, files, head, version);
        });
  };
  return read_base_version(reader, *files.input).then([=, &reader](std::optional<std::int64_t> version) {
    return version ? bind_files(reader, files, head, *version)
                   : bind_by_modification_time(reader, files, head).then(record_base_version);
  });
}

// Returns the version as of which the cluster has read the IDs of the point map of `input`, if it knows that map.
Future<std::optional<std::int64_t>> find_known_version(protocol::Reader& reader, const TelemetryInputPointer& input,
                                                       const TopologyRecord& head) {
  if (!head.has_telemetry_files()) return read_base_version(reader, *input);
  const Future<bool> is_active_map =
      load_activated_files(reader, head).then([&reader, input](const protocol::TelemetryFiles& files) {
        return reader.bulk_tasks.run_task(
            [files, input] { return decompress_content(files.compressed_point_map()) == input->point_map_csv; });
      });
  // An activation must be able to replace files that a restore has lost.
  return protocol::catch_error<protocol::MissingBlobError>(is_active_map, [](const auto&) { return false; })
      .then([&reader, input, version = head.telemetry_version()](bool is_active) {
        return is_active ? Future(std::optional<std::int64_t>(version)) : read_base_version(reader, *input);
      });
}

// `followed` may lack rows of `proposed`.
void check_same_elements(const PointMap& followed, const PointMap& proposed) {
  std::map<std::size_t, const Point*> followed_rows;
  for (const Point& point : followed.points) followed_rows[point.row_number] = &point;
  for (const Point& point : proposed.points) {
    const auto row = followed_rows.find(point.row_number);
    if (row != followed_rows.end() && (row->second->element_id != point.element_id ||
                                       !std::ranges::equal(row->second->attributes, point.attributes, {},
                                                           &SwitchAttribute::index, &SwitchAttribute::index))) {
      throw InputError(
          "the point map is unchanged, but a later model has renumbered or reversed the element of row {}, whose ID is "
          "now {}. Write the active model's IDs and ends into the map. If it already has those, add a comment to it",
          point.row_number, row->second->element_id);
    }
  }
}

}  // namespace

Timing select_timing(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const Timing timing{cluster.period, config.get_wait(cluster.cutoffs.inputs), cluster.cutoffs.inputs};
  if (timing.get_last_release_delay() >= cluster.cutoffs.inputs) {
    throw InputError("wait_ms is {}, so a frame can take {} ms, but the cluster's inputs cutoff is {} ms",
                     timing.wait.count(), timing.get_last_release_delay().count(), cluster.cutoffs.inputs.count());
  }
  return timing;
}

TelemetryModel build_valid_model(const TelemetryInput& input, grid::Network network,
                                 const protocol::ClusterDescription& cluster, RowElements row_elements) {
  select_timing(input.config, cluster);
  const std::size_t gateway_count = select_gateways(input.config, cluster).size();
  for (const SourceConfig& source : input.config.sources) {
    if (const auto* options = source.find_broker_options()) {
      check_broker(source.name, *options, gateway_count);
    } else if (const auto* outstation = source.find_outstation_options(); outstation != nullptr && outstation->tls) {
      net::TlsLoader(*outstation->tls, net::TlsSide::kClient).load_files();
    }
  }
  IndexedNetwork indexed_network(std::move(network));
  indexed_network.row_elements = std::move(row_elements);
  TelemetryModel model(input.config, std::move(indexed_network), input.point_map_csv);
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

Future<std::monostate> check_point_map_is_current(protocol::Reader& reader, const TelemetryInputPointer& input,
                                                  const TopologyRecord& head) {
  return find_known_version(reader, input, head).then([=, &reader](std::optional<std::int64_t> version) {
    if (!version || *version >= head.model_version()) return Future(std::monostate());
    const Binding files{.input = input};
    return bind_files(reader, files, head, *version).then([=, &reader](const Binding& followed) {
      return bind_files(reader, files, head, head.version()).then([&reader, followed](const Binding& proposed) {
        return reader.bulk_tasks.run_task([followed, proposed] {
          check_same_elements(followed.model->map, proposed.model->map);
          return std::monostate();
        });
      });
    });
  });
}

Future<Binding> load_binding(protocol::Reader& reader, const std::filesystem::path& local_path,
                             const TopologyRecord& head, const Binding& running) {
  const bool is_running = running.input && head.telemetry_version() == running.files_version;
  const std::int64_t base_version = is_running ? running.base_version : head.telemetry_version();
  return (is_running ? Future(running.input) : load_input(reader, local_path, head))
      .then([&reader, head, base_version](const TelemetryInputPointer& input) {
        const Binding binding{head.telemetry_version(), input, select_gateways(input->config, reader.cluster)};
        if (std::ranges::count(binding.gateways, reader.environment.get_node_name()) == 0) return Future(binding);
        return base_version == 0 ? bind_local_files(reader, binding, head)
                                 : bind_files(reader, binding, head, base_version);
      });
}

}  // namespace gridse::telemetry
