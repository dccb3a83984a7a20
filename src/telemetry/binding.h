#pragma once

// Finds the telemetry files that apply at a topology version, and binds them to a network model of the cluster.

#include "cluster/future.h"
#include "cluster/schema/records.pb.h"
#include "telemetry/frame_assembler.h"

namespace gridse::protocol {
struct ClusterDescription;
struct Reader;
}  // namespace gridse::protocol

namespace gridse::telemetry {

struct TelemetryInput {
  TelemetryConfig config;
  std::string point_map_csv;
  std::int64_t modification_time_ms = 0;  // of a gateway's own point map, or the time of the activation
};
using TelemetryInputPointer = std::shared_ptr<const TelemetryInput>;

// What a gateway runs.
struct Binding {
  std::int64_t files_version = 0;  // 0 for its own files
  TelemetryInputPointer input;
  std::vector<std::string> gateways;            // those that connect to the sources
  std::shared_ptr<TelemetryModel> model;        // null unless it is one of them
  std::int64_t model_version = 0;               // of the network in `model`
  std::int64_t base_version = 0;                // of the model that the rows' IDs refer to
  std::string active_model_error;               // unless `model` has the active network: why not
  std::vector<std::string> skipped_row_errors;  // of the rows whose element the active network lacks
};

// Throws InputError unless the configuration fits the cluster.
Timing select_timing(const TelemetryConfig& config, const protocol::ClusterDescription& cluster);
// Also if the point map does not fit the network, or the files are ambiguous.
TelemetryModel build_valid_model(const TelemetryInput& input, grid::Network network,
                                 const protocol::ClusterDescription& cluster, RowElements row_elements = {});

// Both throw InputError. `local_path` is a gateway's own telemetry.toml, which has the credentials.
TelemetryInput read_local_files(const std::filesystem::path& local_path);
TelemetryInput decode_activated_files(const protocol::TelemetryFiles& files, const std::filesystem::path& local_path);

// Whether the gateway's own point map is newer than the activated one, and differs from it.
bool has_ignored_point_map(const TelemetryInput& activated, const std::filesystem::path& local_path);

// `record` must have telemetry files.
protocol::Future<protocol::TelemetryFiles> load_activated_files(protocol::Reader& reader,
                                                                const protocol::TopologyRecord& record);

// Fails with InputError if the cluster has read the same point map for an earlier model, and a row has since followed
// its element to another ID or end. An activation would silently give that row to another element.
protocol::Future<std::monostate> check_point_map_is_current(protocol::Reader& reader,
                                                            const TelemetryInputPointer& input,
                                                            const protocol::TopologyRecord& head);

// Binds the files of `head`, which may be those of `running`. The rows' IDs refer to the newest model up to the files'
// activation or modification that accepts them whole. If none does, it fails with the newest one's InputError. The
// cluster records that model for a gateway's own point map, so it also applies to each copy. The rows then follow their
// elements to the model of `head`, and those of removed elements are omitted. If that model refuses another row, the
// files keep the earlier one, so that a changed sensor does not stop them.
protocol::Future<Binding> load_binding(protocol::Reader& reader, const std::filesystem::path& local_path,
                                       const protocol::TopologyRecord& head, const Binding& running);

}  // namespace gridse::telemetry
