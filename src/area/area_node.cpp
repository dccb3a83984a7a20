#include "area/area_node.h"

#include "area/heartbeat_collector.h"
#include "area/report_relay.h"
#include "area/round_set.h"
#include "area/store_watcher.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {
namespace {

class AreaNodeContext final : public HostContext {
 public:
  using HostContext::HostContext;

  void record_unwritable_stores(const UnwritableStores& notice) {
    unwritable_stores_ = {notice.names().begin(), notice.names().end()};
    notice_time_ = environment.get_monotonic_time();
  }

  [[nodiscard]] std::set<std::string> get_unwritable_stores() const override {
    return environment.get_monotonic_time() - notice_time_ < kSlowPollInterval ? unwritable_stores_
                                                                               : std::set<std::string>();
  }

 private:
  std::set<std::string> unwritable_stores_;
  Duration notice_time_{0};  // monotonic
};

class AreaNode final : public Role {
 public:
  AreaNode(Environment& environment, const ClusterDescription& cluster)
      : context_(environment, cluster, std::bind_front(&AreaNode::handle_message, this), [this] { advance_parts(); }),
        area_children_(context_.tree.list_area_children(environment.get_node_name())) {}

  void start() override {
    context_.view.set_read_observer([this](const Envelope& notice) { forward_notice(notice, gateways_); });
    run_periodically(context_.environment, kHeartbeatInterval, [this] { send_heartbeat(); });
    // Workers learn from it that they have a parent.
    run_periodically(context_.environment, kPollInterval, [this] {
      for (const auto& [worker, time] : workers_) {
        context_.environment.send_message(worker, context_.make_heartbeat_reply(expired_snapshot_id_));
      }
    });
    store_watcher_.probe_stores();
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    context_.blobs.handle_message(sender, message);
    report_relay_.handle_message(sender, message);
    switch (message.body_case()) {
      case Envelope::kProposedPublication:
        if (forward_notice(message, gateways_)) {
          context_.blobs.cache_blob(message.proposed_publication().manifest());
        }
        break;
      case Envelope::kCommitNotice:
      case Envelope::kTopologyNotice:
      case Envelope::kLayoutNotice:
      case Envelope::kPlacementNotice:
        forward_notice(message, gateways_);
        context_.view.apply_notice(message);
        break;
      case Envelope::kStore:
        if (message.store().has_unwritable_stores()) {
          forward_notice(message, workers_);
          context_.record_unwritable_stores(message.store().unwritable_stores());
        }
        break;
      case Envelope::kHeartbeat:
        handle_heartbeat(sender, message.heartbeat());
        break;
      case Envelope::kHeartbeatReply:
        handle_heartbeat_reply(sender, message.heartbeat_reply());
        break;
      case Envelope::kPlanRequest:
        if (has_started_) {
          context_.planning.add_request(sender, message.plan_request());
        }
        break;
      default:
        if (has_started_) {
          dispatch_round_message(context_, sender, message, std::bind_front(&AreaNode::find_or_add_rounds, this));
        }
    }
  }

  void fill_report(NodeReport& report) const override {
    report.set_unready_reason(describe_unreadiness());
    context_.fill_report(report);
  }

 private:
  // By name: the monotonic time of the last heartbeat.
  using Subscribers = std::map<std::string, Duration>;

  struct ParentStatus {
    Duration reply_time;
    std::string unready_reason;
  };

  [[nodiscard]] Duration get_time() const { return context_.environment.get_monotonic_time(); }

  void send_heartbeat() {
    Envelope message;
    *message.mutable_heartbeat() = heartbeats_.take_summary();
    message.mutable_heartbeat()->set_probe_id(context_.clock.start_probe());
    broadcast_message(context_.environment, parents_.get_recipients(), message);
    for (Subscribers* subscribers : {&gateways_, &workers_}) {
      std::erase_if(*subscribers, [this](const auto& entry) { return get_time() - entry.second > kCacheIdleTimeout; });
    }
    context_.trigger.schedule_run();
  }

  // Only gateways and area nodes probe the clock.
  void handle_heartbeat(const std::string& sender, const Heartbeat& heartbeat) {
    if (heartbeat.probe_id() == 0) {
      workers_[sender] = get_time();
      heartbeats_.add_worker_heartbeat(sender, heartbeat);
      return;
    }
    if (std::ranges::count(area_children_, sender) > 0) {
      heartbeats_.add_summary(heartbeat);
    } else {
      gateways_[sender] = get_time();
      heartbeats_.add_snapshot_ids(heartbeat);
      if (has_started_) {
        context_.request_earlier_frames(sender);
      }
    }
    Envelope message = context_.make_heartbeat_reply(expired_snapshot_id_);
    HeartbeatReply& reply = *message.mutable_heartbeat_reply();
    // A node that is cut off would miss a step of the clocks.
    if (context_.clock.has_quorum()) {
      reply.set_cluster_time_ms(context_.get_time_ms());
      reply.set_is_time_lower_bound(context_.clock.is_lower_bound());
    }
    reply.set_unready_reason(describe_unreadiness());
    reply.set_probe_id(heartbeat.probe_id());
    context_.environment.send_message(sender, message);
  }

  void handle_heartbeat_reply(const std::string& parent, const HeartbeatReply& reply) {
    if (reply.probe_id() != 0) {
      parents_.record_message(parent);
      parent_statuses_[parent] = {get_time(), reply.unready_reason()};
      if (reply.has_cluster_time_ms()) {
        context_.clock.add_reply(reply.probe_id(), parent, reply.cluster_time_ms(), reply.is_time_lower_bound());
      }
      const ClusterView& view = context_.view;
      if (reply.topology_version() > view.get_topology_version() ||
          reply.layout_revision() > view.get_layout_revision() ||
          reply.placement_revision() > view.get_placement_revision() ||
          reply.decided_snapshot_id() > view.get_decided_snapshot_id()) {
        context_.view.refresh_view();
      }
    }
    if (reply.expired_snapshot_id() > expired_snapshot_id_) {
      expired_snapshot_id_ = reply.expired_snapshot_id();
      forward_notice(context_.make_heartbeat_reply(expired_snapshot_id_), workers_);
    }
    context_.trigger.schedule_run();
  }

  // Each parent passes on each coordinator's notice, so the copies would double at every level. Returns false for a
  // copy.
  bool forward_notice(const Envelope& message, const Subscribers& subscribers) {
    std::erase_if(forward_times_, [this](const auto& entry) { return get_time() - entry.second >= kResendDelay; });
    if (!forward_times_.try_emplace(compute_digest(message.SerializeAsString()), get_time()).second) {
      return false;
    }
    broadcast_message(context_.environment, area_children_, message);
    for (const auto& [name, time] : subscribers) {
      context_.environment.send_message(name, message);
    }
    return true;
  }

  [[nodiscard]] SnapshotId get_expired_snapshot_id() const {
    return std::max(expired_snapshot_id_, context_.view.get_decided_snapshot_id());
  }

  RoundSet* find_or_add_rounds(SnapshotId snapshot_id) {
    return snapshot_id > get_expired_snapshot_id()
               ? &rounds_.try_emplace(snapshot_id, context_, snapshot_id).first->second
               : nullptr;
  }

  void advance_parts() {
    has_started_ |= context_.environment.get_membership().get_record() && context_.clock.get_time_ms();
    has_loaded_areas_ |= context_.prepare_areas();
    rounds_.erase(rounds_.begin(), rounds_.upper_bound(get_expired_snapshot_id()));
    // Without a coordinator to expire them, the oldest snapshots are dropped.
    while (rounds_.size() > context_.cluster.get_snapshot_window()) {
      rounds_.erase(rounds_.begin());
    }
    for (auto& [snapshot_id, rounds] : rounds_) {
      rounds.advance_rounds();
    }
  }

  [[nodiscard]] std::string describe_unreadiness() const {
    std::string reason = "no coordinator answers";
    for (const auto& [name, status] : parent_statuses_) {
      if (!reason.empty() && get_time() - status.reply_time <= kFailureTimeout) {
        reason = status.unready_reason;
      }
    }
    return reason.empty() && !(has_started_ && has_loaded_areas_) ? "an area node is loading its areas" : reason;
  }

  AreaNodeContext context_;
  ParentLink parents_{context_.environment, context_.cluster, context_.tree, kProbedParentTimeout};
  std::vector<std::string> area_children_;
  HeartbeatCollector heartbeats_{context_.environment, context_.cluster};
  StoreWatcher store_watcher_{context_, std::bind_front(&HeartbeatCollector::add_changed_store, &heartbeats_)};
  ReportRelay report_relay_{context_.environment, context_.tree};
  Subscribers gateways_;
  Subscribers workers_;
  std::map<std::string, ParentStatus> parent_statuses_;
  // Monotonic, by the digest of each recent notice.
  std::map<Digest, Duration> forward_times_;
  std::map<SnapshotId, RoundSet> rounds_;
  SnapshotId expired_snapshot_id_ = 0;
  // Set once the membership and the cluster time are known.
  bool has_started_ = false;
  bool has_loaded_areas_ = false;
};

}  // namespace

std::unique_ptr<Role> make_area_node(Environment& environment, const ClusterDescription& cluster) {
  return std::make_unique<AreaNode>(environment, cluster);
}

}  // namespace gridse::protocol
