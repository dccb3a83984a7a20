#include "coordinator/coordinator.h"

#include "area/report_relay.h"
#include "cluster/membership/membership.h"
#include "cluster/timeouts.h"
#include "coordinator/commit/committer.h"
#include "coordinator/maintenance/calibration_scheduler.h"
#include "coordinator/maintenance/estimate_scrubber.h"
#include "coordinator/maintenance/hint_delivery.h"
#include "coordinator/maintenance/log_archiver.h"
#include "coordinator/placement/membership_monitor.h"
#include "coordinator/placement/worker_pool.h"
#include "coordinator/topology/model_upgrader.h"
#include "coordinator/topology/prior_scheduler.h"

namespace gridse::protocol {
namespace {

// The logs are checked this many times while one archive's worth of snapshots passes.
constexpr int kArchiveChecksPerArchive = 4;

class Coordinator final : public Role {
 public:
  Coordinator(Environment& environment, const ClusterDescription& cluster, CoordinatorOptions options)
      : context_(environment, cluster, std::bind_front(&Coordinator::handle_message, this),
                 [this] { advance_parts(); }),
        archive_record_count_(options.archive_record_count),
        topology_writer_(context_, std::move(options)),
        committer_(context_, topology_writer_, model_upgrader_),
        worker_pool_(context_) {}

  void start() override {
    context_.view.set_read_observer([this](const Envelope& notice) { context_.broadcast_notice(notice); });
    context_.store_monitor.probe_stores();
    context_.retention.record_setting();
    context_.retention.poll_aggregates();
    run_periodically(context_.environment, kPollInterval, [this] { context_.view.refresh_view(); });
    run_periodically(context_.environment, kHeartbeatInterval, [this] { start_interval(); });
    run_periodically(context_.environment, kProbeTimeout, [this] { complete_membership_changes(context_); });
    run_periodically(context_.environment, kPollInterval, [this] { hint_delivery_.start_passes(); });
    run_periodically(context_.environment, kPollInterval, [this] { scrubber_.advance_scrubber(); });
    run_periodically(context_.environment, kSlowPollInterval, [this] { send_retention_notice(); });
    const Duration archive_interval = context_.cluster.period * archive_record_count_ / kArchiveChecksPerArchive;
    run_periodically(context_.environment, archive_interval, [this] {
      commit_archiver_.archive_old_records();
      topology_writer_.archive_old_records();
    });
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    context_.blobs.handle_message(sender, message);
    context_.view.apply_notice(message);
    report_relay_.handle_message(sender, message);
    if (message.store().has_unavailable_blobs()) {
      scrubber_.record_unavailable_blobs(message.store().unavailable_blobs());
      topology_writer_.replace_blobs(message.store().unavailable_blobs());
      if (sender == context_.environment.get_node_name()) {
        context_.previous.expire_load_deadline();
      }
    } else if (message.has_store()) {
      context_.clock.add_reply(message.store().request_id(), sender, message.store().store_time_ms());
    } else if (message.has_heartbeat()) {
      context_.record_heartbeat(sender, message.heartbeat());
      worker_pool_.record_heartbeat(sender, message.heartbeat());
      if (has_started_) {
        committer_.record_heartbeat(message.heartbeat());
      }
      // Only gateways and area nodes probe the clock. Workers get a reply whenever a snapshot expires.
      if (message.heartbeat().probe_id() != 0) {
        context_.environment.send_message(sender, make_heartbeat_reply(message.heartbeat()));
        if (has_started_) {
          context_.request_earlier_frames(sender);
        }
      }
    } else if (message.has_topology_request()) {
      topology_writer_.add_request(sender, message.topology_request());
      context_.trigger.schedule_run();
    } else if (message.has_switch_reports()) {
      topology_writer_.add_reports(sender, message.switch_reports());
      context_.trigger.schedule_run();
    } else if (message.has_switch_doubts()) {
      context_.switch_doubts.add_notice(sender, message.switch_doubts());
    } else if (message.has_plan_reply()) {
      topology_writer_.add_plan_reply(message.plan_reply());
    } else if (message.has_calibration_report()) {
      calibration_scheduler_.add_report(message.calibration_report());
    } else if (has_started_) {
      committer_.record_message(sender, message);
    }
  }

  void fill_report(NodeReport& report) const override {
    report.set_unready_reason(describe_unreadiness());
    report.set_round_trip_ms(context_.clock.get_round_trip().count());
    context_.retention.fill_report(report);
    model_upgrader_.fill_report(report);
    topology_writer_.fill_report(report);
    context_.fill_report(report);
    scrubber_.fill_report(report);
  }

 private:
  void start_interval() {
    Envelope clock_request;
    clock_request.mutable_store()->set_request_id(context_.clock.start_probe());
    clock_request.mutable_store()->mutable_status_request();
    broadcast_message(context_.environment, context_.clock_stores, clock_request);
    worker_pool_.start_interval();
    committer_.start_interval();
    context_.trigger.schedule_run();
  }

  void send_retention_notice() {
    const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
    if (head && head->record.first_retained_snapshot_id() > 0) {
      Envelope notice;
      notice.mutable_store()->mutable_retention_notice()->set_first_retained_snapshot_id(
          head->record.first_retained_snapshot_id());
      broadcast_message(context_.environment, context_.cluster.get_node_names(NodeRole::kStore), notice);
    }
  }

  void advance_parts() {
    has_started_ |= context_.environment.get_membership().get_record() && context_.clock.get_time_ms() &&
                    context_.view.has_contact(kFailureTimeout);
    if (!has_started_ || is_time_refuted()) {
      return;
    }
    if (context_.view.get_heads().topology) {
      context_.omissions.start_loading();
      has_loaded_areas_ |= context_.prepare_areas();
      committer_.advance_committer();
    }
    model_upgrader_.advance_upgrader();
    calibration_scheduler_.advance_scheduler();
    prior_scheduler_.advance_scheduler();
    topology_writer_.advance_writer();
    worker_pool_.advance_pool();
    // The slower twins stop at once, which frees their cores for the next snapshot or for a gateway on the same
    // machine.
    if (const SnapshotId expired_id = committer_.get_expired_snapshot_id(); expired_id > announced_expired_id_) {
      announced_expired_id_ = expired_id;
      context_.send_to_role(NodeRole::kWorker, make_heartbeat_reply({}));
    }
  }

  // While a store is unreachable, another whose clock is behind sets the time. No snapshot is decided before its time,
  // so the log can show that.
  [[nodiscard]] bool is_time_refuted() const {
    const bool is_log_unknown = !has_started_ && !context_.view.has_contact(kFailureTimeout);
    return context_.clock.is_lower_bound() &&
           (is_log_unknown || context_.clock.get_time_ms() < context_.view.get_decided_snapshot_id());
  }

  [[nodiscard]] std::string describe_unreadiness() const {
    if (!context_.clock.has_quorum()) {
      return "no majority of the stores answers";
    }
    if (std::optional<std::string> outage = context_.store_monitor.describe_outage()) {
      return *std::move(outage);
    }
    if (!context_.view.has_contact(kFailureTimeout)) {
      return "etcd does not answer";
    }
    if (!context_.view.get_heads().commit) {
      return "the network model is not stored yet";
    }
    if (const Duration lead(context_.view.get_decided_snapshot_id() - context_.get_time_ms());
        lead > context_.cluster.get_frame_lead_limit()) {
      return fmt::format(
          "the snapshots of the next {} s are already decided, because the stores' clocks have gone back",
          lead / std::chrono::seconds(1));
    }
    if (model_upgrader_.is_upgrading()) {
      return "the coordinator is upgrading the network model of an earlier release";
    }
    if (!topology_writer_.has_model() || !has_loaded_areas_) {
      return "the coordinator is loading the network model";
    }
    return worker_pool_.is_ready() ? "" : "a feeder has no worker that is ready";
  }

  [[nodiscard]] Envelope make_heartbeat_reply(const Heartbeat& heartbeat) const {
    Envelope message = context_.make_heartbeat_reply(committer_.get_expired_snapshot_id());
    HeartbeatReply& reply = *message.mutable_heartbeat_reply();
    if (const std::optional<std::int64_t> time_ms = context_.clock.get_time_ms(); time_ms && !is_time_refuted()) {
      reply.set_cluster_time_ms(*time_ms);
      reply.set_is_time_lower_bound(context_.clock.is_lower_bound());
    }
    reply.set_unready_reason(describe_unreadiness());
    reply.set_probe_id(heartbeat.probe_id());
    return message;
  }

  CoordinatorContext context_;
  std::size_t archive_record_count_;
  LogArchiver commit_archiver_{context_, kCommitLog, archive_record_count_};
  HintDelivery hint_delivery_{context_.environment, context_.blobs};
  EstimateScrubber scrubber_{context_};
  TopologyWriter topology_writer_;
  ModelUpgrader model_upgrader_{context_, topology_writer_};
  CalibrationScheduler calibration_scheduler_{context_, topology_writer_};
  PriorScheduler prior_scheduler_{context_, topology_writer_};
  Committer committer_;
  WorkerPool worker_pool_;
  ReportRelay report_relay_{context_.environment, context_.tree};
  // Set once the membership, the cluster time and the log heads are known.
  bool has_started_ = false;
  bool has_loaded_areas_ = false;
  SnapshotId announced_expired_id_ = 0;
};

}  // namespace

std::unique_ptr<Role> make_coordinator(Environment& environment, const ClusterDescription& cluster,
                                       CoordinatorOptions options) {
  return std::make_unique<Coordinator>(environment, cluster, std::move(options));
}

}  // namespace gridse::protocol
