#include "api/route_limits.h"

#include "records/model/compiled_model.h"

namespace gridse::api {
namespace {

using protocol::kNetworkMemoryFactor;
using protocol::ReadQueue;
using Response = Future<net::HttpResponse>;

// With one, a request would often wait for two reads in a row.
constexpr int kRunningSummaryReadLimit = 3;
constexpr int kRunningTopologyReadLimit = 16;
// The peak memory of estimating a network, in multiples of the size of its file.
constexpr double kEstimationMemoryFactor = 16;
// The peak memory of reading an uploaded CSV file, in multiples of its size.
constexpr double kTableMemoryFactor = 40;
// A meter file's memory grows with its loads instead of its rows, which this multiple of the network's file bounds.
constexpr double kMeterMemoryFactor = 40;

// Their responses depend on no parameter.
constexpr std::array kSummaryPaths = {
    "/metrics",   "/v1/alarms", "/v1/alarms/settings", "/v1/areas",    "/v1/calibration", "/v1/calibration/changes",
    "/v1/models", "/v1/nodes",  "/v1/status",          "/v1/telemetry"};
constexpr std::array kTopologyPaths = {"/v1/topology/changes", "/v1/topology/{version}",
                                       "/v1/topology/{version}/calibration", "/v1/topology/{version}/findings"};
constexpr std::array kNetworkPaths = {"/v1/topology/{version}/network", "/v1/topology/{version}/corrected-network",
                                      "/v1/topology/{version}/states", "/v1/models/{version}/network"};
constexpr std::array kRecomputationPaths = {"/v1/estimates/{snapshot_id}/audit", "/v1/estimates/{snapshot_id}/weights"};
constexpr std::array kActivationPaths = {"/v1/models", "/v1/models/{version}/activation"};

// Equal requests of one client share a read that has not started yet, so each response is as new as its request.
Route::Handler queue_reads(const std::shared_ptr<ReadQueue>& queue, Route::Handler handler) {
  using Key = std::tuple<std::string, std::multimap<std::string, std::string>, std::string>;
  return [queue, handler = std::make_shared<const Route::Handler>(std::move(handler)),
          waiting_reads = std::make_shared<std::map<Key, Response>>()](const Request& request) {
    const auto [entry, is_new] = waiting_reads->try_emplace(
        Key(request.client_name, request.parameters, net::find_header(request.message.headers, "Accept").value_or("")));
    Response response = entry->second;
    if (!is_new) {
      return response;
    }
    // The map owns the response, and so this function.
    const auto end_wait = [weak_reads = std::weak_ptr(waiting_reads), entry = entry,
                           is_waiting = std::make_shared<bool>(true)] {
      if (const auto reads = weak_reads.lock(); reads && std::exchange(*is_waiting, false)) {
        reads->erase(entry);
      }
    };
    response.on_ready([end_wait](const Response&) { end_wait(); });
    const auto start_read = [end_wait, handler, request] {
      end_wait();
      return (*handler)(request);
    };
    response.set_result(queue->run_read(start_read, request.client_name));
    return response;
  };
}

// Returns the bytes that a request needs, given the size of the active model's file.
using MemoryEstimator = std::function<double(const Request&, double file_bytes)>;

// A request in progress may not have allocated its memory yet, so it stays reserved until the request ends.
struct MemoryBudget {
  MemoryProbe probe_memory;
  double reserved_bytes = 0;
};

Route::Handler check_memory(protocol::Reader& reader, const std::shared_ptr<MemoryBudget>& budget,
                            MemoryEstimator estimate_bytes, Route::Handler handler) {
  return [&reader, budget, estimate_bytes = std::move(estimate_bytes),
          handler = std::move(handler)](const Request& request) {
    return reader.log.read_topology(std::nullopt)
        .then(std::bind_front(&protocol::NetworkLoader::load_model_record, &reader.networks))
        .then([=](const std::shared_ptr<const protocol::Model>& model) {
          const double required_bytes =
              estimate_bytes(request, static_cast<double>(model->network_chunks_size() * protocol::kModelChunkBytes));
          const double available_bytes =
              std::max(static_cast<double>(budget->probe_memory()) - budget->reserved_bytes, 0.0);
          if (required_bytes > available_bytes) {
            throw protocol::UnavailableError(
                fmt::format("the request needs about {:.0f} MB of memory, but this gateway has {:.0f} MB available",
                            required_bytes / 1e6, available_bytes / 1e6));
          }
          Response response = handler(request);
          budget->reserved_bytes += required_bytes;
          response.on_ready([budget, required_bytes](const Response&) { budget->reserved_bytes -= required_bytes; });
          return response;
        });
  };
}

double estimate_download_bytes(const Request& /*request*/, double file_bytes) {
  return kNetworkMemoryFactor * file_bytes;
}

// The comparison holds both models.
double estimate_activation_bytes(const Request& request, double file_bytes) {
  return kNetworkMemoryFactor * (file_bytes + std::max(file_bytes, static_cast<double>(request.message.body->size())));
}

double estimate_table_bytes(const Request& request, double file_bytes) {
  return (kNetworkMemoryFactor * file_bytes) + (kTableMemoryFactor * static_cast<double>(request.message.body->size()));
}

double estimate_meter_file_bytes(const Request& request, double file_bytes) {
  return std::min(estimate_table_bytes(request, file_bytes), (kNetworkMemoryFactor + kMeterMemoryFactor) * file_bytes);
}

double estimate_recomputation_bytes(const protocol::PlanLoader& plans, const Request& request, double file_bytes) {
  const auto selected_count = static_cast<double>(request.get_ids("area").size());
  return kEstimationMemoryFactor * file_bytes *
         (selected_count == 0 ? 1 : std::min(selected_count / plans.get_area_count(), 1.0));
}

}  // namespace

void limit_routes(Router& router, protocol::Reader& reader, const MemoryProbe& probe_memory) {
  const auto make_queue = [&reader](int running_read_limit) {
    return std::make_shared<ReadQueue>(reader.environment, running_read_limit, protocol::kReadWaitTimeout);
  };
  const auto add_queue = [&router](const char* path, const std::shared_ptr<ReadQueue>& queue) {
    router.wrap_handler("GET", path, std::bind_front(queue_reads, queue));
  };
  reader.probe_memory = probe_memory;
  const auto budget = std::make_shared<MemoryBudget>(MemoryBudget{probe_memory});
  const auto add_memory_check = [&](const char* method, const char* path, const MemoryEstimator& estimate_bytes) {
    router.wrap_handler(method, path, std::bind_front(check_memory, std::ref(reader), budget, estimate_bytes));
  };
  for (const char* path : kSummaryPaths) {
    add_queue(path, make_queue(kRunningSummaryReadLimit));
  }
  for (const auto queue = make_queue(kRunningTopologyReadLimit); const char* path : kTopologyPaths) {
    add_queue(path, queue);
  }
  for (const auto queue = make_queue(1); const char* path : kNetworkPaths) {
    add_memory_check("GET", path, estimate_download_bytes);
    add_queue(path, queue);
  }
  for (const char* path : kRecomputationPaths) {
    add_memory_check("GET", path, std::bind_front(estimate_recomputation_bytes, std::cref(reader.plans)));
  }
  add_memory_check("POST", "/v1/estimates/{snapshot_id}/studies", estimate_download_bytes);
  add_memory_check("GET", "/v1/estimates/{snapshot_id}/network", estimate_download_bytes);
  for (const char* path : kActivationPaths) {
    add_memory_check("POST", path, estimate_activation_bytes);
  }
  add_memory_check("POST", "/v1/telemetry", estimate_table_bytes);
  add_memory_check("POST", "/v1/load-profiles", estimate_meter_file_bytes);
}

}  // namespace gridse::api
