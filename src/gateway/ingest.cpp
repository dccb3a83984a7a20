#include "gateway/ingest.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <variant>

#include "cluster/areas.h"
#include "cluster/cluster_clock.h"
#include "cluster/frame_registry.h"
#include "cluster/membership/membership.h"
#include "cluster/parent_link.h"
#include "cluster/readings/frame_list.h"
#include "cluster/timeouts.h"
#include "common/invariant.h"
#include "gateway/clock_guard.h"
#include "gateway/router_pool.h"
#include "gateway/topology_client.h"
#include "grid/violation.h"

namespace gridse::protocol {
namespace {

// For the bodies that wait to be decoded and the frames of undecided snapshots together.
constexpr std::size_t kFrameByteLimit = 512'000'000;
// With more bodies than this waiting, one whose snapshot has expired is discarded without validation.
constexpr std::size_t kDecodeBacklogThreshold = 8;
// A task decodes bodies of at least this total size, because a typical frame takes less time than a thread switch.
constexpr std::size_t kDecodeTaskBytes = 65'536;
constexpr const char* kNoCoordinatorReason = "no coordinator answers";
constexpr const char* kNoModelReason = "the gateway is loading the network model";

struct Submission {
  SnapshotId snapshot_id = 0;
  std::string stream;
  std::shared_ptr<const std::string> body;
  // The model whose IDs `body` has, or 0 if that is unknown.
  TopologyVersion model_version = 0;
  Ingest::FrameCallback callback;
};

using FrameOrRefusal = std::variant<std::shared_ptr<Frame>, FrameResult>;

struct DecodeJob {
  Submission submission;
  TopologyVersion model_version = 0;
  // Thread-safe.
  std::function<FrameOrRefusal()> decode_frame;
};

FrameResult make_late_result(SnapshotId snapshot_id) {
  return {IngestStatus::kLate, fmt::format("snapshot {} is already decided or past its cutoff", snapshot_id)};
}

std::optional<std::span<const Id>> find_removed_sensor_ids(const ModelActivation& activation,
                                                           const std::string& stream) {
  const auto changed = std::ranges::find(activation.changed_streams(), stream, &ModelActivation::ChangedStream::name);
  if (changed == activation.changed_streams().end()) {
    return std::nullopt;
  }
  return std::span(changed->removed_sensor_ids().data(), changed->removed_sensor_ids().size());
}

FrameOrRefusal decode_body(const Directory& directory, const grid::FrameCatalog& catalog,
                           const ModelActivation& activation, const ModelMappings& mappings,
                           const Submission& submission) {
  const auto& [snapshot_id, stream, body, model_version, callback] = submission;
  try {
    const grid::FrameNumbering numbering{find_removed_sensor_ids(activation, stream),
                                         model_version == 0 ? nullptr : &mappings.get_named_mapping(model_version),
                                         mappings.get_earlier_mappings(), mappings.get_later_mappings()};
    Frame frame{.snapshot_id = snapshot_id,
                .stream = find_stream(directory, stream).value_or(0),
                .catalog_stream = catalog.find_stream(stream).value_or(0),
                .readings = grid::decode_frame(catalog, stream, *body, numbering),
                .body = body,
                .body_model_version = model_version};
    frame.digest = compute_frame_digest(catalog, frame.readings);
    return std::make_shared<Frame>(std::move(frame));
  } catch (const InputError& error) {
    return FrameResult{IngestStatus::kInvalid, error.what()};
  }
}

class GatewayIngest final : public Ingest {
 public:
  GatewayIngest(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment),
        cluster_(cluster),
        blobs_(environment),
        clock_(environment, 1),
        view_(environment, cluster_, blobs_, [this] { update_models(); }),
        routers_(environment, cluster_, blobs_, view_, [this] { update_models(); }),
        topology_client_(environment, cluster) {
    environment.get_membership().add_observer([this] { stores_.nodes = environment_.get_membership().get_stores(); });
  }

  void start() override {
    run_periodically(environment_, kHeartbeatInterval, [this] {
      Envelope message;
      message.mutable_heartbeat()->set_probe_id(clock_.start_probe());
      message.mutable_heartbeat()->mutable_announced_snapshot_ids()->Assign(announced_snapshot_ids_.begin(),
                                                                            announced_snapshot_ids_.end());
      broadcast_message(environment_, parents_.get_recipients(), message);
    });
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    blobs_.handle_message(sender, message);
    view_.apply_notice(message);
    if (message.has_heartbeat_reply()) {
      handle_heartbeat_reply(sender, message.heartbeat_reply());
    } else if (message.has_topology_reply()) {
      topology_client_.handle_reply(sender, message.topology_reply());
    } else if (message.has_proposed_publication()) {
      proposed_snapshot_id_ =
          std::max(proposed_snapshot_id_, message.proposed_publication().publication().snapshot_id());
    } else if (message.has_overdue_values()) {
      routers_.handle_overdue_values(sender, message);
    } else if (message.has_routed_frames()) {
      routers_.handle_routed_frames(message.routed_frames());
    } else if (message.has_clock_conflict_request() || message.has_clock_conflict_reply()) {
      clock_guard_.handle_message(sender, message, expired_snapshot_id_);
    } else if (message.has_frame_query()) {
      repeat_frame_notices();
    } else if (message.has_slice_request()) {
      routers_.visit_routers([&](FrameRouter& router) {
        router.resend_slices(message.slice_request().snapshot_id(), message.slice_request().stream(), sender);
      });
    }
  }

  void submit_frame(SnapshotId snapshot_id, const std::string& stream, std::string body, TopologyVersion model_version,
                    FrameCallback callback) override {
    if (const std::optional<FrameResult> refusal = find_refusal(snapshot_id, body.size())) {
      callback(*refusal);
      return;
    }
    if (model_version > view_.get_topology_version()) {
      callback(
          {IngestStatus::kUnavailable, fmt::format("model_version: the gateway knows no version {}; its newest is {}",
                                                   model_version, view_.get_topology_version())});
      return;
    }
    start_submission({snapshot_id, stream, std::make_shared<const std::string>(std::move(body)), model_version,
                      add_backpressure(snapshot_id, stream, std::move(callback))});
  }

  FrameResult declare_stream_failed(SnapshotId snapshot_id, const std::string& stream) override {
    if (std::optional<FrameResult> refusal = find_refusal(snapshot_id, 0)) {
      return *refusal;
    }
    const std::optional<ModelStream> found = routers_.find_model_stream(snapshot_id, stream);
    if (!found) {
      return routers_.find_or_load_model(snapshot_id, stream) == nullptr
                 ? FrameResult{IngestStatus::kUnavailable, kNoModelReason}
                 : FrameResult{IngestStatus::kInvalid, fmt::format("unknown stream {}", grid::quote_text(stream))};
    }
    if (snapshot_id <= expired_snapshot_id_) {
      return make_late_result(snapshot_id);
    }
    schedule_notice(snapshot_id, found->model_version, found->area).add_failed_streams(found->index);
    return {};
  }

  void record_source_time(std::int64_t time_ms) override { clock_guard_.record_source_time(time_ms, get_times()); }
  bool admit_own_frame() override { return clock_guard_.admit_own_frame(get_times()); }

  void submit_topology_change(const TopologyChangeRequest& request, TopologyChangeCallback callback) override {
    if (const std::optional<std::int64_t> time_ms = clock_.get_time_ms()) {
      topology_client_.submit_change(request, *time_ms, std::move(callback));
    } else {
      callback({IngestStatus::kUnavailable, kNoCoordinatorReason});
    }
  }

  [[nodiscard]] std::optional<ArrivalPosition> get_arrival_position() const override {
    return topology_client_.get_arrival_position();
  }

  void await_frozen_readings() override { frozen_readings_deadline_.reset(); }

  void restore_frozen_readings(grid::FrozenReadings readings) override {
    frozen_readings_deadline_ = Duration(0);
    routers_.restore_frozen_readings(std::move(readings));
  }

  [[nodiscard]] std::optional<std::string> find_unready_reason() const override {
    std::string reason = kNoCoordinatorReason;
    for (const auto& [name, status] : coordinator_statuses_) {
      if (!reason.empty() && environment_.get_monotonic_time() - status.reply_time <= kFailureTimeout) {
        reason = status.unready_reason;
      }
    }
    if (!reason.empty()) {
      return reason;
    }
    if (std::optional<std::string> conflict = clock_guard_.describe_conflict(expired_snapshot_id_)) {
      return conflict;
    }
    if (!routers_.is_ready() || view_.get_placement_revision() == 0) {
      return kNoModelReason;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::int64_t> get_cluster_time_ms() const override { return clock_.get_time_ms(); }

 private:
  // The snapshot ID, the model version and the area of the streams.
  using NoticeKey = std::tuple<SnapshotId, TopologyVersion, Index>;

  struct CoordinatorStatus {
    Duration reply_time;
    std::string unready_reason;
  };

  void handle_heartbeat_reply(const std::string& coordinator, const HeartbeatReply& reply) {
    parents_.record_message(coordinator);
    coordinator_statuses_[coordinator] = {environment_.get_monotonic_time(), reply.unready_reason()};
    if (reply.has_cluster_time_ms()) {
      clock_.add_reply(reply.probe_id(), coordinator, reply.cluster_time_ms(), reply.is_time_lower_bound());
    }
    // Notices can bring everything else, and none of a commit follows while the cluster time is unconfirmed.
    const bool lacks_commit_head = reply.expired_snapshot_id() > 0 && !view_.get_heads().commit;
    if (reply.topology_version() > view_.get_topology_version() ||
        reply.layout_revision() > view_.get_layout_revision() ||
        reply.placement_revision() > view_.get_placement_revision() || lacks_commit_head) {
      view_.refresh_view();
    }
    expire_snapshots_up_to(reply.expired_snapshot_id());
  }

  void expire_snapshots_up_to(SnapshotId snapshot_id) {
    expired_snapshot_id_ = std::max(expired_snapshot_id_.load(), snapshot_id);
    release_frames();
    routers_.visit_routers([snapshot_id](FrameRouter& router) { router.remove_frames_up_to(snapshot_id); });
    accepted_frames_.erase(accepted_frames_.begin(), accepted_frames_.lower_bound({expired_snapshot_id_ + 1, 0, 0}));
    announced_snapshot_ids_.erase(announced_snapshot_ids_.begin(),
                                  announced_snapshot_ids_.upper_bound(expired_snapshot_id_));
  }

  void update_models() {
    expire_snapshots_up_to(view_.get_decided_snapshot_id());
    routers_.update_routers([this](const std::string& stream, const Frame& frame) {
      start_submission({frame.snapshot_id, stream, frame.body, frame.body_model_version, [](const FrameResult&) {}});
    });
    if (const std::optional<TopologyEntry>& head = view_.get_heads().topology) {
      topology_client_.observe_head(head->record);
    }
  }

  [[nodiscard]] Duration get_snapshot_age(SnapshotId snapshot_id) const {
    return Duration(clock_.get_time_ms().value_or(snapshot_id) - snapshot_id);
  }

  [[nodiscard]] SnapshotId get_next_snapshot_id() const {
    return view_.get_decided_snapshot_id() + cluster_.period.count();
  }

  [[nodiscard]] ClockGuard::Times get_times() const { return {clock_.get_time_ms().value_or(0), expired_snapshot_id_}; }

  std::optional<FrameResult> find_refusal(SnapshotId snapshot_id, std::size_t body_size) {
    if (snapshot_id <= 0 || snapshot_id % cluster_.period.count() != 0) {
      return FrameResult{IngestStatus::kInvalid,
                         fmt::format("snapshot ID {} is not a positive multiple of the period, {} ms", snapshot_id,
                                     cluster_.period.count())};
    }
    const std::optional<std::int64_t> time_ms = clock_.get_time_ms();
    if (!time_ms || view_.get_topology_version() == 0) {
      return FrameResult{IngestStatus::kUnavailable, time_ms ? kNoModelReason : kNoCoordinatorReason};
    }
    if (snapshot_id > *time_ms + cluster_.get_frame_lead_limit().count()) {
      return FrameResult{IngestStatus::kInvalid,
                         fmt::format("snapshot ID {} is more than {} ms ahead of the cluster time {}", snapshot_id,
                                     cluster_.get_frame_lead_limit().count(), *time_ms)};
    }
    // The coordinators do not expire such a snapshot on the clocks' word alone.
    if (const std::optional<std::string> conflict = clock_guard_.record_source_time(snapshot_id, get_times())) {
      return FrameResult{IngestStatus::kLate, "snapshot ID " + *conflict};
    }
    std::size_t byte_count = decoding_byte_count_ + body_size;
    routers_.visit_routers([&byte_count](const FrameRouter& router) { byte_count += router.get_byte_count(); });
    if (byte_count > kFrameByteLimit) {
      return FrameResult{IngestStatus::kOverloaded,
                         fmt::format("the frames of undecided snapshots exceed {} bytes", kFrameByteLimit)};
    }
    return std::nullopt;
  }

  bool is_area_shedding(SnapshotId snapshot_id, const std::string& stream) {
    const std::optional<CommitEntry>& head = view_.get_heads().commit;
    const std::optional<ModelStream> found =
        head && !head->record.area_shedding().empty() ? routers_.find_model_stream(snapshot_id, stream) : std::nullopt;
    return (found ? view_.get_area_shedding(found->area) : view_.get_load_shedding()).shed_fraction() > 0;
  }

  // A saturated gateway would spend the rest of the period on frames that are too late, and starve its readers.
  // Withholding its responses until the next snapshot keeps the sources from sending them (journal/overload.md).
  FrameCallback add_backpressure(SnapshotId snapshot_id, const std::string& stream, FrameCallback callback) {
    return [this, snapshot_id, stream, callback = std::move(callback),
            start_time = environment_.get_monotonic_time()](const FrameResult& result) {
      const Duration snapshot_age = get_snapshot_age(snapshot_id);
      const bool is_shedding = is_area_shedding(snapshot_id, stream);
      const bool is_saturated =
          is_shedding || environment_.get_monotonic_time() - start_time > cluster_.cutoffs.get_resend_interval();
      const bool is_late =
          snapshot_age > cluster_.cutoffs.inputs || (is_shedding && snapshot_id <= proposed_snapshot_id_);
      if (is_saturated && is_late && snapshot_age < cluster_.period) {
        environment_.set_timer(cluster_.period - snapshot_age, std::bind_front(callback, result));
      } else {
        callback(result);
      }
    };
  }

  // An early frame is kept, because the overload may end before its snapshot begins.
  [[nodiscard]] bool is_frame_shed(const AreaModel& model, const Submission& submission) const {
    const std::optional<Index> stream = find_stream(*model.directory, submission.stream);
    return stream && submission.snapshot_id <= std::max(get_next_snapshot_id(), clock_.get_time_ms().value_or(0)) &&
           model.router->is_stream_shed(submission.snapshot_id, *stream);
  }

  void start_submission(const Submission& submission) {
    decoding_byte_count_ += submission.body->size();
    ++decoding_count_;
    decode_submission(submission);
  }

  void finish_submission(const Submission& submission, const FrameResult& result) {
    check_invariant(decoding_count_ > 0 && decoding_byte_count_ >= submission.body->size(),
                    "a frame of snapshot {} is answered twice", submission.snapshot_id);
    decoding_byte_count_ -= submission.body->size();
    --decoding_count_;
    if (result.status == IngestStatus::kLate) {
      announce_unrouted_frame(submission);
    }
    submission.callback(result);
  }

  // An estimate without the verdicts would also be the one from which the other gateway restores them.
  bool is_awaiting_frozen_readings() {
    const Duration now = environment_.get_monotonic_time();
    frozen_readings_deadline_ = frozen_readings_deadline_.value_or(now + cluster_.cutoffs.get_resend_interval());
    return now < *frozen_readings_deadline_;
  }

  void decode_submission(const Submission& submission) {
    const SnapshotId snapshot_id = submission.snapshot_id;
    const AreaModel* model = find_ready_model(submission);
    if (model == nullptr) {
      wait_for_model(submission);
      return;
    }
    if (is_frame_shed(*model, submission)) {
      finish_submission(submission, {IngestStatus::kLate,
                                     fmt::format("overload excludes this stream from snapshot {}", snapshot_id)});
      return;
    }
    decode_jobs_.add_item({submission, model->version,
                           [directory = model->directory, catalog = model->catalog, activation = model->activation,
                            mappings = routers_.find_mappings(model->version), body_version = submission.model_version,
                            &expired_id = expired_snapshot_id_, snapshot_id, stream = submission.stream,
                            body = submission.body, has_backlog = decoding_count_ > kDecodeBacklogThreshold] {
                             return has_backlog && snapshot_id <= expired_id
                                        ? make_late_result(snapshot_id)
                                        : decode_body(*directory, *catalog, *activation, *mappings,
                                                      {snapshot_id, stream, body, body_version});
                           }});
  }

  void start_decode_tasks(std::vector<DecodeJob> jobs) {
    // The frames of one task also share their messages.
    const std::size_t task_bytes = std::max(kDecodeTaskBytes, decoding_byte_count_ / environment_.get_core_count());
    std::vector<DecodeJob> batch;
    std::size_t byte_count = 0;
    for (DecodeJob& job : jobs) {
      const bool is_last = &job == &jobs.back();
      byte_count += job.submission.body->size();
      batch.push_back(std::move(job));
      if (byte_count >= task_bytes || is_last) {
        start_decode_task(std::exchange(batch, {}));
        byte_count = 0;
      }
    }
  }

  // The task does not own the submissions, because their callbacks must be destroyed on the main thread.
  void start_decode_task(std::vector<DecodeJob> jobs) {
    std::vector<std::function<FrameOrRefusal()>> decoders(jobs.size());
    std::ranges::transform(jobs, decoders.begin(), [](DecodeJob& job) { return std::move(job.decode_frame); });
    run_task(
        environment_,
        [decoders = std::move(decoders)] {
          std::vector<FrameOrRefusal> results(decoders.size());
          std::ranges::transform(decoders, results.begin(), [](const auto& decode_frame) { return decode_frame(); });
          return results;
        },
        [this, jobs = std::move(jobs)](const std::vector<FrameOrRefusal>& results) {
          for (std::size_t index = 0; index < jobs.size(); ++index) {
            finish_decoding(jobs[index], results[index]);
          }
        });
  }

  void finish_decoding(const DecodeJob& job, const FrameOrRefusal& result) {
    const Submission& submission = job.submission;
    const AreaModel* model = routers_.find_or_load_model(submission.snapshot_id, submission.stream);
    if (model == nullptr || model->version != job.model_version) {
      decode_submission(submission);
    } else if (const auto* refusal = std::get_if<FrameResult>(&result)) {
      finish_submission(submission, *refusal);
    } else {
      finish_submission(submission, accept_frame(*model, std::get<std::shared_ptr<Frame>>(result)));
    }
  }

  [[nodiscard]] bool is_past_commit_cutoff(SnapshotId snapshot_id) const {
    const std::optional<std::int64_t> time_ms = clock_.get_time_ms();
    return !time_ms || *time_ms >= snapshot_id + cluster_.cutoffs.commit.count();
  }

  // Returns nullptr until all that decoding the stream requires is loaded.
  const AreaModel* find_ready_model(const Submission& submission) {
    const AreaModel* model = routers_.find_or_load_model(submission.snapshot_id, submission.stream);
    const bool is_ready = model != nullptr && routers_.find_mappings(model->version) &&
                          !is_awaiting_frozen_readings() && model->freezes->is_loaded();
    return is_ready ? model : nullptr;
  }

  void wait_for_model(const Submission& submission) {
    if (is_past_commit_cutoff(submission.snapshot_id)) {
      finish_submission(submission, make_late_result(submission.snapshot_id));
      return;
    }
    announce_unrouted_frame(submission);
    const std::optional<ModelStream> stream = routers_.find_model_stream(submission.snapshot_id, submission.stream);
    waiting_submissions_[{submission.snapshot_id, stream ? stream->model_version : 0, stream ? stream->area : 0}]
        .push_back(submission);
    resume_trigger_.schedule_run(kRetryDelay);
  }

  // The first submission of a list stands for all, so the cost of waiting does not depend on their number.
  void resume_submissions() {
    std::vector<Submission> resumed;
    const bool is_announcement_due = ++resume_count_ % (kResendDelay / kRetryDelay) == 0;
    std::erase_if(waiting_submissions_, [&](const auto& entry) {
      const auto& [key, submissions] = entry;
      const Submission& first = submissions.front();
      const bool is_resumed =
          is_announcement_due || is_past_commit_cutoff(first.snapshot_id) || find_ready_model(first) != nullptr ||
          (std::get<1>(key) == 0 && routers_.find_model_stream(first.snapshot_id, first.stream).has_value());
      if (is_resumed) {
        resumed.insert(resumed.end(), submissions.begin(), submissions.end());
      }
      return is_resumed;
    });
    std::ranges::for_each(resumed, std::bind_front(&GatewayIngest::decode_submission, this));
    if (!waiting_submissions_.empty()) {
      resume_trigger_.schedule_run(kRetryDelay);
    }
  }

  FrameResult accept_frame(const AreaModel& model, const std::shared_ptr<Frame>& frame) {
    if (frame->snapshot_id <= expired_snapshot_id_) {
      // A late frame counts too, so that the gateways' verdicts agree. The digest omits them: a difference is no
      // conflict.
      routers_.mark_frame(model, *frame);
      return make_late_result(frame->snapshot_id);
    }
    if (frame->body_model_version == 0) {
      frame->body_model_version = model.version;
    }
    const std::shared_ptr<const Frame> standing_frame = model.router->add_frame(frame);
    release_frames();
    schedule_release(frame->snapshot_id);
    const bool is_conflict = standing_frame->digest != frame->digest;
    if (standing_frame != frame && (is_conflict || frame->snapshot_id <= get_releasable_snapshot_id())) {
      announce_frame(model, *frame);
    }
    if (!is_conflict) {
      return {};
    }
    const std::string conflict =
        fmt::format("stream \"{}\" already delivered different readings for snapshot {}",
                    model.catalog->get_stream_names()[frame->catalog_stream], frame->snapshot_id);
    spdlog::warn("{}", conflict);
    return {IngestStatus::kConflict, conflict};
  }

  // The verdicts on a frame's values depend on the earlier snapshots' frames. So an early frame waits until those have
  // arrived or are late, but never beyond its snapshot's time.
  [[nodiscard]] Duration get_release_lead() const {
    return std::max(cluster_.period - cluster_.cutoffs.inputs, Duration(0));
  }

  [[nodiscard]] SnapshotId get_releasable_snapshot_id() const {
    return std::max(expired_snapshot_id_ + cluster_.period.count(),
                    clock_.get_time_ms().value_or(0) + get_release_lead().count());
  }

  void release_frames() {
    const SnapshotId last_id = get_releasable_snapshot_id();
    routers_.release_frames(last_id, [this](const AreaModel& model, const Frame& frame) {
      if (frame.snapshot_id > expired_snapshot_id_) {
        const Index area = announce_frame(model, frame);
        accepted_frames_[{frame.snapshot_id, model.version, area}].try_emplace(frame.stream, frame.digest);
      }
    });
  }

  // Heartbeat replies release frames as well, but at a short period too late.
  void schedule_release(SnapshotId snapshot_id) {
    if (snapshot_id > get_releasable_snapshot_id() && release_snapshot_ids_.insert(snapshot_id).second) {
      environment_.set_timer(std::max(-get_snapshot_age(snapshot_id) - get_release_lead(), kRetryDelay),
                             [this, snapshot_id] {
                               release_snapshot_ids_.erase(snapshot_id);
                               release_frames();
                               schedule_release(snapshot_id);
                             });
    }
  }

  // Returns the area of the frame's stream.
  Index announce_frame(const AreaModel& model, const Frame& frame) {
    const Index area = model.directory->stream_areas(static_cast<int>(frame.stream));
    append_frame(frame.stream, frame.digest, *schedule_notice(frame.snapshot_id, model.version, area).mutable_frames());
    return area;
  }

  void announce_unrouted_frame(const Submission& submission) {
    if (const auto stream = routers_.find_model_stream(submission.snapshot_id, submission.stream)) {
      schedule_notice(submission.snapshot_id, stream->model_version, stream->area).add_unrouted_streams(stream->index);
    }
  }

  FrameNotice& schedule_notice(SnapshotId snapshot_id, TopologyVersion model_version, Index area) {
    FrameNotice& notice = *unsent_notices_[{snapshot_id, model_version, area}].mutable_frame_notice();
    notice.set_snapshot_id(snapshot_id);
    notice.set_model_version(model_version);
    // A longer delay lets a commit overtake the notice of a conflict or of a silent stream's frame.
    notice_trigger_.schedule_run(Duration(1));
    return notice;
  }

  void repeat_frame_notices() {
    for (const auto& [key, digests] : accepted_frames_) {
      const auto& [snapshot_id, model_version, area] = key;
      FrameList& frames = *schedule_notice(snapshot_id, model_version, area).mutable_frames();
      for (const auto& [stream, digest] : digests) {
        append_frame(stream, digest, frames);
      }
    }
  }

  // To the hosts of every area that has a sensor of the streams.
  void send_frame_notices() {
    for (auto& [key, message] : std::exchange(unsent_notices_, {})) {
      const auto& [snapshot_id, model_version, stream_area] = key;
      const std::shared_ptr<const LayoutIndex> index = routers_.find_index(snapshot_id, model_version);
      if (!index) {
        continue;
      }
      if (tree_.has_area_nodes()) {
        announced_snapshot_ids_.insert(snapshot_id);
      }
      std::map<std::string, std::vector<Index>> areas_by_host;
      for (const Index area : list_receiving_areas(*index, stream_area)) {
        for (const std::string& host : tree_.get_hosts({area, 1}, index->areas_size())) {
          areas_by_host[host].push_back(area);
        }
      }
      for (const auto& [host, areas] : areas_by_host) {
        message.mutable_frame_notice()->mutable_areas()->Assign(areas.begin(), areas.end());
        environment_.send_message(host, message);
      }
      broadcast_message(environment_, select_frame_registries(stores_, {stream_area}), message);
    }
  }

  Environment& environment_;
  ClusterDescription cluster_;
  NodeTree tree_{cluster_};
  ParentLink parents_{environment_, cluster_, tree_, kProbedParentTimeout};
  ClockGuard clock_guard_{environment_, cluster_};
  StorePool stores_ = cluster_.get_store_pool();
  BlobClient blobs_;
  ClusterClock clock_;
  ClusterView view_;
  RouterPool routers_;
  TopologyClient topology_client_;
  Batcher<DecodeJob> decode_jobs_{environment_, Duration(0), std::bind_front(&GatewayIngest::start_decode_tasks, this)};

  // Those whose model is loading. The version and the area are 0 while the stream is unknown.
  std::map<NoticeKey, std::vector<Submission>> waiting_submissions_;
  Trigger resume_trigger_{environment_, [this] { resume_submissions(); }};
  std::int64_t resume_count_ = 0;
  std::map<NoticeKey, Envelope> unsent_notices_;
  // The digests of the undecided snapshots' frames, by stream.
  std::map<NoticeKey, std::map<Index, Digest>> accepted_frames_;
  std::set<SnapshotId> announced_snapshot_ids_;
  // Those for which schedule_release has set a timer.
  std::set<SnapshotId> release_snapshot_ids_;
  Trigger notice_trigger_{environment_, [this] { send_frame_notices(); }};
  std::map<std::string, CoordinatorStatus> coordinator_statuses_;
  // Also read by decoding tasks.
  std::atomic<SnapshotId> expired_snapshot_id_ = 0;
  SnapshotId proposed_snapshot_id_ = 0;
  // Empty until the first frame that has to wait.
  std::optional<Duration> frozen_readings_deadline_ = Duration(0);
  std::size_t decoding_count_ = 0;
  std::size_t decoding_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Ingest> make_ingest(Environment& environment, const ClusterDescription& cluster) {
  return std::make_unique<GatewayIngest>(environment, cluster);
}

}  // namespace gridse::protocol
