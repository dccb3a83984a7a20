#pragma once

// A gateway's telemetry. Finished frames and switch states enter the gateway's write path as those of an HTTP client
// do. It keeps no durable state and has no leader: each configured gateway receives everything, so the loss of one
// needs no failover.
//
// It runs the files that the topology log names, or the gateway's own until the first activation. The gateways take
// turns to replace their pipelines, and one that cannot use the new files keeps its previous ones. The write path
// accepts the frames under every later model too, and the points take that model's sigmas and tap ranges.

#include <filesystem>
#include <memory>

#include "cluster/cluster.h"
#include "net/event_loop.h"

namespace gridse::protocol {
class HeldValuesMessage;
class Ingest;
class TelemetryReport;
struct Reader;
}  // namespace gridse::protocol

namespace gridse::telemetry {

struct TelemetryOptions {
  std::filesystem::path config_path;
  std::string gateway_name;
};

// Throws InputError unless the configuration and its point map fit the network and the cluster.
void check_telemetry(const std::filesystem::path& config_path, std::string_view network_json,
                     const protocol::ClusterDescription& cluster);

class Telemetry {
 public:
  // All references must outlive this object, and `loop`, the gateway's main thread, must not run after its destruction.
  // If the gateway's own files apply and are invalid, `loop` throws a std::runtime_error.
  Telemetry(net::EventLoop& loop, const TelemetryOptions& options, const protocol::ClusterDescription& cluster,
            protocol::Ingest& ingest, protocol::Reader& reader);
  ~Telemetry();

  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message);
  // Whether it is still loading its configuration or the model.
  [[nodiscard]] bool is_starting() const;
  // The gateway's own telemetry.toml.
  [[nodiscard]] const std::filesystem::path& get_config_path() const;
  // It is at most a second old.
  [[nodiscard]] const protocol::TelemetryReport& get_report() const;
  // Passes the state and the counters of each source, as JSON, to `callback` on the main thread.
  void read_status(std::function<void(std::string json)> callback);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace gridse::telemetry
