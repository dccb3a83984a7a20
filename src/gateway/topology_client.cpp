#include "gateway/topology_client.h"

#include <fmt/format.h>
#include <simdjson.h>

#include "cluster/cluster_clock.h"
#include "cluster/request_id.h"
#include "cluster/scheduling.h"
#include "records/model/model_history.h"
#include "records/topology_record.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kCallCountLimit = 2048;
constexpr std::size_t kCallByteLimit = 64'000'000;
// An append carries the record twice, and etcd refuses requests above 1.5 MiB.
constexpr std::size_t kUpdateSizeLimit = 500'000;
constexpr Duration kCallTimeout{5000};
constexpr Duration kActivationTimeout{120'000};
// A running gateway reads a request from its socket within this many poll intervals.
constexpr std::size_t kArrivalPollCount = 10;

}  // namespace

TopologyClient::TopologyClient(Environment& environment, const ClusterDescription& cluster)
    : environment_(environment),
      period_(cluster.period),
      coordinators_(cluster.get_node_names(NodeRole::kCoordinator)) {
  run_periodically(environment, kPollInterval, [this] {
    if (!positions_.empty()) {
      positions_.push_back(positions_.back());
    }
    if (positions_.size() > kArrivalPollCount + 1) {
      positions_.pop_front();
    }
  });
}

void TopologyClient::submit_change(const TopologyChangeRequest& request, std::int64_t cluster_time_ms,
                                   Ingest::TopologyChangeCallback callback) {
  if (const std::optional<std::string> violation = find_violation(request, cluster_time_ms)) {
    callback({IngestStatus::kInvalid, *violation});
    return;
  }
  const std::size_t byte_count = request.update_json.size() + request.original_update_json.size();
  if (calls_.size() >= kCallCountLimit || byte_count_ + byte_count > kCallByteLimit) {
    callback({IngestStatus::kOverloaded,
              fmt::format("{} topology changes with {} bytes are already pending; the limits are {} and {}",
                          calls_.size(), byte_count_, kCallCountLimit, kCallByteLimit)});
    return;
  }
  byte_count_ += byte_count;
  const std::uint64_t call_id = environment_.generate_random_number();
  Call& call = calls_[call_id] = {
      .byte_count = byte_count, .start_time = environment_.get_monotonic_time(), .callback = std::move(callback)};
  TopologyRequest& message = *call.message.mutable_topology_request();
  message.set_call_id(call_id);
  message.set_request_id(request.request_id);
  message.set_author(request.author);
  message.set_update_json(request.update_json);
  message.set_original_update_json(request.original_update_json);
  message.set_restored_update_json(request.restored_update_json);
  message.set_restored_version(request.restored_version);
  for (const std::int32_t id : request.released_element_ids) {
    message.mutable_switching()->add_released_element_ids(id);
  }
  if (request.matching) {
    *message.mutable_renumbering() = encode_renumbering(request.matching->renumbering);
    *message.mutable_removed_elements() = encode_removed_elements(request.matching->removed_elements);
    const std::vector<Id> unidentified_ids = request.matching->list_unidentified_ids();
    message.mutable_unidentified_ids()->Assign(unidentified_ids.begin(), unidentified_ids.end());
    message.set_has_declared_feeders(request.matching->has_declared_feeders);
  }
  message.set_named_model_version(request.named_model_version);
  message.set_lookup_version(request.lookup_version);
  message.set_accepts_lost_states(request.accepts_lost_states);
  if (request.arrival) {
    *message.mutable_arrival() = *request.arrival;
  }
  if (request.model) {
    *message.mutable_model() = *request.model;
    message.set_network_digest(request.network_digest);
  }
  if (request.calibration_change) {
    *message.mutable_calibration_change() = *request.calibration_change;
  }
  if (request.load_profile_change) {
    *message.mutable_load_profile_change() = *request.load_profile_change;
  }
  if (request.telemetry_files) {
    *message.mutable_telemetry_files() = *request.telemetry_files;
  }
  if (request.effective_time_ms) {
    message.set_effective_time_ms(*request.effective_time_ms);
  }
  send_call(call_id);
}

std::optional<std::string> TopologyClient::find_violation(const TopologyChangeRequest& request,
                                                          std::int64_t cluster_time_ms) const {
  if (request.request_id.empty() || request.request_id.size() > kRequestIdSizeLimit) {
    return fmt::format("request_id has {} bytes; expected 1 to {}", request.request_id.size(), kRequestIdSizeLimit);
  }
  if (!simdjson::validate_utf8(request.request_id)) {
    return fmt::format("request_id {:?} is not valid UTF-8", request.request_id);
  }
  if (request.update_json.size() > kUpdateSizeLimit) {
    return fmt::format("update has {} bytes; the limit is {}", request.update_json.size(), kUpdateSizeLimit);
  }
  const std::int64_t effective_time_ms = request.effective_time_ms.value_or(cluster_time_ms);
  if (effective_time_ms < 0) {
    return fmt::format("effective_time_ms {} is negative", effective_time_ms);
  }
  if (effective_time_ms > cluster_time_ms + (period_ + kClockLagTolerance).count()) {
    return fmt::format("effective_time_ms {} is more than one period ({} ms) ahead of the cluster time {}",
                       effective_time_ms, period_.count(), cluster_time_ms);
  }
  return std::nullopt;
}

void TopologyClient::handle_reply(const std::string& coordinator, const TopologyReply& reply) {
  if (reply.has_record()) {
    finish_call(reply.call_id(), {.record = reply.record()});
  } else if (reply.has_conflict_reason()) {
    finish_call(reply.call_id(), {IngestStatus::kConflict, reply.conflict_reason()});
  } else if (reply.is_outdated()) {
    finish_call(reply.call_id(),
                {IngestStatus::kUnavailable,
                 "the gateway was paused or disconnected for longer than request IDs are remembered, so the request "
                 "may be outdated; if it is new, repeat it with the same request_id"});
  } else if (reply.needs_restored_states()) {
    finish_call(reply.call_id(),
                {.status = IngestStatus::kUnavailable,
                 .message = "a later version has replaced the states that the activation was checked with",
                 .needs_restored_states = true});
  } else if (reply.is_queue_full()) {
    const auto call = calls_.find(reply.call_id());
    // Not kOverloaded, which promises that nothing changes: an earlier copy of the request may be recorded.
    if (call != calls_.end() && call->second.full_coordinators.insert(coordinator).second &&
        call->second.full_coordinators.size() == coordinators_.size()) {
      finish_call(reply.call_id(),
                  {IngestStatus::kUnavailable,
                   "every coordinator's queue of changes is full; repeat it with the same request_id"});
    }
  } else if (reply.model_version() == model_version_) {
    finish_call(reply.call_id(), {IngestStatus::kInvalid, reply.invalid_reason()});
  }
}

void TopologyClient::observe_head(const TopologyRecord& head) {
  if (positions_.empty()) {
    positions_.resize(2, make_arrival_position(head));
  }
  positions_.back() = make_arrival_position(head);
  if (std::exchange(model_version_, head.model_version()) != head.model_version()) {
    for (auto& [call_id, call] : calls_) {
      broadcast_call(call);
    }
  }
}

void TopologyClient::send_call(std::uint64_t call_id) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) {
    return;
  }
  const Duration timeout = call->second.message.topology_request().has_model() ? kActivationTimeout : kCallTimeout;
  if (environment_.get_monotonic_time() >= call->second.start_time + timeout) {
    finish_call(call_id,
                {IngestStatus::kUnavailable,
                 fmt::format("no coordinator confirmed the change within {} ms; repeat it with the same request_id",
                             timeout.count())});
    return;
  }
  broadcast_call(call->second);
  environment_.set_timer(kRetryDelayLimit, [this, call_id] { send_call(call_id); });
}

void TopologyClient::broadcast_call(Call& call) {
  if (positions_.empty()) {
    return;
  }
  TopologyRequest& request = *call.message.mutable_topology_request();
  if (!request.has_arrival()) {
    *request.mutable_arrival() = positions_.front();
  }
  request.set_model_version(model_version_);
  broadcast_message(environment_, coordinators_, call.message);
}

void TopologyClient::finish_call(std::uint64_t call_id, const TopologyChangeResult& result) {
  if (const auto call = calls_.extract(call_id)) {
    byte_count_ -= call.mapped().byte_count;
    call.mapped().callback(result);
  }
}

}  // namespace gridse::protocol
