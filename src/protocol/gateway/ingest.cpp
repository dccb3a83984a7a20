#include "protocol/gateway/ingest.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <variant>

#include "grid/network_json.h"
#include "protocol/cluster_clock.h"
#include "protocol/gateway/frame_router.h"
#include "protocol/gateway/topology_client.h"

namespace gridse::protocol {
namespace {

// For the bodies that wait to be decoded and the frames of undecided snapshots together.
constexpr std::size_t kFrameByteLimit = 512'000'000;
// With more bodies than this waiting, one whose snapshot has expired is discarded without validation.
constexpr std::size_t kDecodeBacklogThreshold = 8;
constexpr const char* kNoCoordinatorReason = "no coordinator answers";
constexpr const char* kNoModelReason = "the gateway is loading the network model";

using FrameOrRefusal = std::variant<std::shared_ptr<const Frame>, FrameResult>;

std::shared_ptr<const grid::SensorCatalog> decode_catalog(const std::string& network_json) {
  return std::make_shared<const grid::SensorCatalog>(grid::parse_network(network_json));
}

FrameResult make_late_result(SnapshotId snapshot_id) {
  return {IngestStatus::kLate, fmt::format("snapshot {} is already decided or past its cutoff", snapshot_id)};
}

FrameOrRefusal decode_body(const grid::SensorCatalog& catalog, SnapshotId snapshot_id, const std::string& stream,
                           std::string_view body) {
  try {
    Frame frame{snapshot_id, catalog.find_stream(stream).value_or(0), grid::decode_frame(catalog, stream, body)};
    frame.digest = compute_frame_digest(frame.readings);
    return std::make_shared<const Frame>(std::move(frame));
  } catch (const InputError& error) {
    return FrameResult{IngestStatus::kInvalid, error.what()};
  }
}

class GatewayIngest final : public Ingest {
 public:
  GatewayIngest(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment),
        cluster_(cluster),
        coordinators_(cluster.get_node_names(NodeRole::kCoordinator)),
        blobs_(environment),
        clock_(environment, 1),
        view_(environment, cluster_, blobs_, [this] { update_router(); }),
        catalogs_(environment, blobs_, decode_catalog, [this] { update_router(); }),
        topology_client_(environment, cluster) {}

  void start() override {
    run_periodically(environment_, cluster_.get_heartbeat_interval(), [this] {
      Envelope message;
      message.mutable_heartbeat()->set_probe_id(clock_.start_probe());
      broadcast_message(environment_, coordinators_, message);
    });
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    blobs_.handle_message(sender, message);
    view_.apply_notice(message);
    if (message.has_heartbeat_reply()) {
      handle_heartbeat_reply(sender, message.heartbeat_reply());
    } else if (message.has_topology_reply()) {
      topology_client_.handle_reply(message.topology_reply());
    } else if (message.has_slice_request() && router_) {
      router_->resend_slices(message.slice_request().snapshot_id(), message.slice_request().stream(), sender);
    }
  }

  void submit_frame(SnapshotId snapshot_id, const std::string& stream, std::string body,
                    FrameCallback callback) override {
    const std::size_t body_size = body.size();
    if (const std::optional<FrameResult> refusal = find_refusal(snapshot_id, body_size)) {
      callback(*refusal);
      return;
    }
    if (is_frame_shed(snapshot_id, stream)) {
      callback({IngestStatus::kLate, fmt::format("overload excludes this stream from snapshot {}", snapshot_id)});
      return;
    }
    decoding_byte_count_ += body_size;
    const bool has_backlog = ++decoding_count_ > kDecodeBacklogThreshold;
    run_task(
        environment_,
        [catalog = catalog_, &expired_id = expired_snapshot_id_, snapshot_id, stream, has_backlog,
         body = std::move(body)] {
          return has_backlog && snapshot_id <= expired_id ? make_late_result(snapshot_id)
                                                          : decode_body(*catalog, snapshot_id, stream, body);
        },
        [this, body_size, callback = std::move(callback)](const FrameOrRefusal& result) {
          decoding_byte_count_ -= body_size;
          --decoding_count_;
          const FrameResult* refusal = std::get_if<FrameResult>(&result);
          callback(refusal != nullptr ? *refusal : accept_frame(std::get<std::shared_ptr<const Frame>>(result)));
        });
  }

  void submit_topology_change(const TopologyChangeRequest& request, TopologyChangeCallback callback) override {
    if (const std::optional<std::int64_t> time_ms = clock_.get_time_ms()) {
      topology_client_.submit_change(request, *time_ms, std::move(callback));
    } else {
      callback({IngestStatus::kUnavailable, kNoCoordinatorReason});
    }
  }

  [[nodiscard]] std::optional<std::string> find_unready_reason() const override {
    const Duration timeout = cluster_.get_heartbeat_interval() * cluster_.get_missed_heartbeat_limit();
    std::string reason = kNoCoordinatorReason;
    for (const auto& [name, status] : coordinator_statuses_) {
      if (!reason.empty() && environment_.get_monotonic_time() - status.reply_time <= timeout) {
        reason = status.unready_reason;
      }
    }
    if (!reason.empty()) {
      return reason;
    }
    if (!router_ || !router_->is_ready() || view_.get_placement_revision() == 0) {
      return kNoModelReason;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::int64_t> get_cluster_time_ms() const override { return clock_.get_time_ms(); }

 private:
  struct CoordinatorStatus {
    Duration reply_time;
    std::string unready_reason;
  };

  void handle_heartbeat_reply(const std::string& coordinator, const HeartbeatReply& reply) {
    coordinator_statuses_[coordinator] = {environment_.get_monotonic_time(), reply.unready_reason()};
    if (reply.has_cluster_time_ms()) {
      clock_.add_reply(reply.probe_id(), coordinator, reply.cluster_time_ms());
    }
    if (reply.topology_version() > view_.get_topology_version() ||
        reply.placement_revision() > view_.get_placement_revision()) {
      view_.refresh_view();
    }
    expire_snapshots_up_to(reply.expired_snapshot_id());
  }

  void expire_snapshots_up_to(SnapshotId snapshot_id) {
    expired_snapshot_id_ = std::max(expired_snapshot_id_.load(), snapshot_id);
    if (router_) {
      router_->remove_frames_up_to(snapshot_id);
    }
  }

  void update_router() {
    expire_snapshots_up_to(view_.get_decided_snapshot_id());
    if (const std::optional<TopologyEntry>& head = view_.get_heads().topology; head && !catalog_) {
      catalog_ = catalogs_.find_or_load(head->record.model());
    }
    if (catalog_ && !router_) {
      router_ = std::make_unique<FrameRouter>(environment_, blobs_, view_, catalog_);
    }
    if (router_) {
      router_->schedule_routing();
    }
  }

  [[nodiscard]] std::optional<FrameResult> find_refusal(SnapshotId snapshot_id, std::size_t body_size) const {
    if (snapshot_id <= 0 || snapshot_id % cluster_.period.count() != 0) {
      return FrameResult{IngestStatus::kInvalid,
                         fmt::format("snapshot ID {} is not a positive multiple of the period, {} ms", snapshot_id,
                                     cluster_.period.count())};
    }
    const std::optional<std::int64_t> time_ms = clock_.get_time_ms();
    if (!time_ms || !router_) {
      return FrameResult{IngestStatus::kUnavailable, time_ms ? kNoModelReason : kNoCoordinatorReason};
    }
    if (snapshot_id > *time_ms + cluster_.get_frame_lead_limit().count()) {
      return FrameResult{IngestStatus::kInvalid,
                         fmt::format("snapshot ID {} is more than {} ms ahead of the cluster time {}", snapshot_id,
                                     cluster_.get_frame_lead_limit().count(), *time_ms)};
    }
    if (decoding_byte_count_ + router_->get_byte_count() + body_size > kFrameByteLimit) {
      return FrameResult{IngestStatus::kOverloaded,
                         fmt::format("the frames of undecided snapshots exceed {} bytes", kFrameByteLimit)};
    }
    return std::nullopt;
  }

  // An early frame is kept, because the overload may end before its snapshot begins.
  bool is_frame_shed(SnapshotId snapshot_id, const std::string& stream) {
    const SnapshotId next_snapshot_id = view_.get_decided_snapshot_id() + cluster_.period.count();
    const std::optional<Index> stream_index = catalog_->find_stream(stream);
    return stream_index && snapshot_id <= std::max(next_snapshot_id, clock_.get_time_ms().value_or(0)) &&
           router_->is_stream_shed(snapshot_id, *stream_index);
  }

  FrameResult accept_frame(const std::shared_ptr<const Frame>& frame) {
    if (frame->snapshot_id <= expired_snapshot_id_) {
      return make_late_result(frame->snapshot_id);
    }
    Envelope message;
    FrameNotice& notice = *message.mutable_frame_notice();
    notice.set_snapshot_id(frame->snapshot_id);
    notice.mutable_frame()->set_stream(frame->stream);
    notice.mutable_frame()->set_digest(frame->digest);
    broadcast_message(environment_, coordinators_, message);
    if (router_->add_frame(frame)->digest == frame->digest) {
      return {};
    }
    const std::string conflict = fmt::format("stream \"{}\" already delivered different readings for snapshot {}",
                                             catalog_->get_stream_names()[frame->stream], frame->snapshot_id);
    spdlog::warn("{}", conflict);
    return {IngestStatus::kConflict, conflict};
  }

  Environment& environment_;
  ClusterDescription cluster_;
  std::vector<std::string> coordinators_;
  BlobClient blobs_;
  ClusterClock clock_;
  ClusterView view_;
  BlobCache<grid::SensorCatalog> catalogs_;
  TopologyClient topology_client_;

  // Both are null until the model is loaded.
  std::shared_ptr<const grid::SensorCatalog> catalog_;
  std::unique_ptr<FrameRouter> router_;
  std::map<std::string, CoordinatorStatus> coordinator_statuses_;
  // Also read by decoding tasks.
  std::atomic<SnapshotId> expired_snapshot_id_ = 0;
  std::size_t decoding_count_ = 0;
  std::size_t decoding_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Ingest> make_ingest(Environment& environment, const ClusterDescription& cluster) {
  return std::make_unique<GatewayIngest>(environment, cluster);
}

}  // namespace gridse::protocol
