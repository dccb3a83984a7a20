#pragma once

// A gateway's telemetry. Finished frames and switch states enter the gateway's write path as those of an HTTP client
// do. It keeps no durable state and has no leader: each configured gateway receives everything, so the loss of one
// needs no failover.
//
// It runs the files that the topology log names, or the gateway's own until the first activation. The gateways take
// turns to replace their pipelines, and one that cannot use the new files keeps its previous ones. The write path
// accepts the frames under every later model too, and the points take that model's sigmas and tap ranges.

#include <filesystem>

#include "cluster/cluster.h"
#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::protocol {
class Ingest;
class TelemetryReport;
struct Reader;
}  // namespace gridse::protocol

namespace gridse::telemetry {

class Pipeline;
struct PipelineOptions;

// Throws InputError unless the configuration and its point map fit the network and the cluster.
void check_telemetry(const std::filesystem::path& config_path, std::string_view network_json,
                     const protocol::ClusterDescription& cluster);

struct TelemetryOptions {
  std::filesystem::path config_path;                                        // the gateway's own telemetry.toml
  std::function<void(protocol::Callback)> post_to_main_thread;              // thread-safe
  std::function<std::unique_ptr<Pipeline>(PipelineOptions)> make_pipeline;  // empty for that of pipeline.h
};

// If the gateway's own files apply and are invalid, one of its timers throws a std::runtime_error.
class Telemetry : public protocol::Role {
 public:
  // Whether it is still loading its configuration or the model.
  [[nodiscard]] virtual bool is_starting() const = 0;
  [[nodiscard]] virtual const std::filesystem::path& get_config_path() const = 0;
  // Unlike the node's report, which is up to a second old, it has the counters and longer lists.
  virtual protocol::Future<protocol::TelemetryReport> read_detailed_report() = 0;
};

// Both references must outlive the result.
std::unique_ptr<Telemetry> make_telemetry(TelemetryOptions options, protocol::Ingest& ingest, protocol::Reader& reader);

}  // namespace gridse::telemetry
