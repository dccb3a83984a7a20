#include "telemetry/pipeline.h"

#include <algorithm>

#include "gateway/ingest.h"
#include "reader/reader.h"
#include "telemetry/points/row_parser.h"

namespace gridse::telemetry {
namespace {

void count_frame(SourceStatus* status, const protocol::FrameResult& result) {
  if (result.status == protocol::IngestStatus::kAccepted) {
    status->increment_counter("accepted_frames");
  } else if (result.status == protocol::IngestStatus::kLate) {
    status->increment_counter("late_frames");
  } else {
    status->record_error("refused_frames", result.message);
  }
}

}  // namespace

Pipeline::Pipeline(net::EventLoop& main_loop, Options options, protocol::Ingest& ingest, protocol::Reader& reader)
    : options_(std::move(options)),
      model_(*options_.model),
      main_loop_(main_loop),
      ingest_(ingest),
      reader_(reader),
      follower_(std::in_place, ingest, reader, TopologyFollower::Options{model_.max_hold, options_.model_version},
                TopologyFollower::Handlers{std::bind_front(&Pipeline::post_model, this),
                                           std::bind_front(&Pipeline::post_changes, this),
                                           std::bind_front(&Pipeline::post_log_state, this)}),
      thread_([this] { run_thread(); }) {}

void Pipeline::handle_message(const std::string& sender, const protocol::HeldValuesMessage& message) {
  loop_.post([this, sender, message] { replicator_->handle_message(sender, message, get_time_ms()); });
}

void Pipeline::read_status(std::function<void(const Status&)> callback) {
  loop_.post([this, callback = std::move(callback)] {
    Collector& collector = receiver_->get_collector();
    Status status{make_source_summaries(model_, collector, get_time_ms()), collector.describe_configuration_error(),
                  unbound_row_number_.has_value()};
    if (unbound_row_number_) {
      status.configuration_error = fmt::format(
          "row {} is not followed, because the active model has changed its element or stream", *unbound_row_number_);
    }
    main_loop_.post(std::bind_front(callback, std::move(status)));
  });
}

void Pipeline::stop(std::function<void(HeldPoints)> callback) {
  follower_.reset();
  loop_.post([this, callback = std::move(callback)] {
    on_stop_ = callback;
    loop_.stop();
  });
}

void Pipeline::run_thread() {
  pthread_setname_np(pthread_self(), "telemetry");
  start_receiver();
  start_replicator();
  loop_.run();
  const HeldPoints points =
      on_stop_ ? std::make_shared<const protocol::HeldValuesReply>(replicator_->export_points()) : nullptr;
  replicator_.reset();
  receiver_.reset();
  if (!on_stop_) return;
  main_loop_.post([this, callback = std::move(on_stop_), points] {
    is_stopped_ = true;
    callback(points);
  });
}

void Pipeline::start_receiver() {
  const auto post_reports = [this](protocol::SwitchReportBatch batch) {
    main_loop_.post(std::bind_front(send_switch_reports, std::ref(reader_), std::move(batch)));
  };
  const auto gateway_index = std::ranges::find(options_.gateways, options_.gateway_name) - options_.gateways.begin();
  receiver_.emplace(loop_, model_, options_.timing, gateway_index, options_.gateway_name, options_.get_time_ms,
                    Collector::Handlers{std::bind_front(&Pipeline::post_frame, this), post_reports});
  receiver_->get_collector().await_log();
}

void Pipeline::start_replicator() {
  std::vector<std::string> peers = options_.gateways;
  std::erase(peers, options_.gateway_name);
  replicator_.emplace(model_, receiver_->get_collector(), peers, [this](const std::string& peer, const auto& message) {
    protocol::Envelope envelope;
    *envelope.mutable_held_values() = message;
    main_loop_.post([this, peer, envelope = std::move(envelope)] { reader_.environment.send_message(peer, envelope); });
  });
  if (options_.held_points) replicator_->import_points(*options_.held_points, get_time_ms());
  run_replicator_tick();
}

void Pipeline::run_replicator_tick() {
  replicator_->handle_tick(get_time_ms());
  loop_.post_after(HoldReplicator::kTickInterval, [this] { run_replicator_tick(); });
}

void Pipeline::post_frame(const StreamFrame& frame) {
  main_loop_.post([this, snapshot_id = frame.snapshot_id, stream = frame.stream,
                   body = grid::encode_binary_frame(frame.updates)]() mutable {
    ingest_.submit_frame(snapshot_id, stream, std::move(body), std::bind_front(count_frame, options_.gateway_status));
  });
}

// Each task may search the whole network, so messages and frames are handled between those of a long log.
void Pipeline::post_log_task(std::function<void()> task) {
  loop_.post([this, task = std::move(task)]() mutable {
    log_tasks_.push_back(std::move(task));
    if (log_tasks_.size() == 1) run_log_task();
  });
}

void Pipeline::run_log_task() {
  log_tasks_.front()();
  loop_.post([this] {
    log_tasks_.pop_front();
    if (!log_tasks_.empty()) run_log_task();
  });
}

void Pipeline::post_changes(std::vector<protocol::LoggedChange> changes) {
  post_log_task(
      [this, changes = std::move(changes)] { receiver_->get_collector().handle_changes(changes, get_time_ms()); });
}

void Pipeline::post_log_state(bool is_current) {
  post_log_task([this, is_current] { receiver_->get_collector().set_log_current(is_current); });
}

void Pipeline::post_model(LoggedModel model) {
  post_log_task([this, model = std::move(model)] {
    receiver_->get_collector().handle_model(model);
    if (!model.is_newest || !model.network) return;
    // The frames of the previous snapshot belong to the previous model.
    const Milliseconds delay = Milliseconds(model.first_snapshot_id - get_time_ms()) - options_.timing.period +
                               options_.timing.get_last_release_delay();
    loop_.post_after(std::max(delay, Milliseconds(0)), [this, network = model.network] { bind_network(*network); });
  });
}

void Pipeline::bind_network(const IndexedNetwork& network) {
  rebind_points(network, model_.map);
  unbound_row_number_ = find_unbound_row(network, model_.map);
}

}  // namespace gridse::telemetry
