#include "telemetry/telemetry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/ingest.h"
#include "grid/network_json.h"
#include "reader/reader.h"
#include "telemetry/binding.h"
#include "telemetry/pipeline.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using protocol::Future;
using protocol::TelemetryReport;
using protocol::TopologyRecord;

constexpr Milliseconds kStartRetryDelay{100};
constexpr Milliseconds kClockSampleInterval{100};
constexpr Milliseconds kFilesPollInterval{1000};
constexpr Milliseconds kOwnMapCheckInterval{5000};
// Limits the share of the time that refused files take.
constexpr int kRetryDelayFactor = 5;
// For a gateway to reconnect and copy the held values, before the next one disconnects.
constexpr Milliseconds kMinTurnDuration{2000};

class TelemetryRole final : public Telemetry {
 public:
  TelemetryRole(TelemetryOptions options, protocol::Ingest& ingest, protocol::Reader& reader)
      : options_(std::move(options)), ingest_(ingest), reader_(reader) {}

  void start() override {
    run_periodically(environment_, kClockSampleInterval, [this] {
      if (running_.pipeline) running_.pipeline->set_time(get_time_ms());
    });
    run_periodically(environment_, kFilesPollInterval, [this] { update_report(); });
    check_own_point_map();
    schedule_poll({});
  }

  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    if (!message.has_held_values() && !message.has_source_links() && !message.has_switch_evidence()) return;
    if (final_points_ && message.held_values().has_request()) {
      environment_.send_message(sender, make_final_reply(message.held_values(), *final_points_));
    }
    if (!running_.pipeline || report_resume_time_ == Milliseconds::max()) return;
    running_.pipeline->post_task([sender, message](Collector& collector, std::int64_t time_ms) {
      collector.handle_peer_message(sender, message, time_ms);
    });
  }

  void fill_report(protocol::NodeReport& report) const override { *report.mutable_telemetry() = report_; }
  [[nodiscard]] bool is_starting() const override { return is_starting_; }
  [[nodiscard]] const std::filesystem::path& get_config_path() const override { return options_.config_path; }

  Future<TelemetryReport> read_detailed_report() override {
    return read_report(/*is_detailed=*/true).then([this](TelemetryReport report) {
      *report.mutable_gateway() = describe_status(status_, /*is_detailed=*/true);
      return report;
    });
  }

 private:
  struct Instance {
    Binding binding;  // its model has moved into the pipeline
    std::shared_ptr<Pipeline> pipeline;
    std::shared_ptr<TopologyFollower> follower;
  };

  // No pipeline starts before the cluster time is known, because the gateway's own clock would misdate its messages.
  [[nodiscard]] std::int64_t get_time_ms() const { return ingest_.get_cluster_time_ms().value(); }

  // Returns a thread-safe function that passes its arguments to `handler` on the main thread.
  auto bind_to_main_thread(auto handler) {
    return [this, handler](auto... arguments) {
      options_.post_to_main_thread(std::bind_front(handler, std::move(arguments)...));
    };
  }

  Future<TelemetryReport> read_report(bool is_detailed) {
    const Future<TelemetryReport> result;
    const auto set_result = [result, version = running_.binding.files_version](TelemetryReport report) {
      report.set_files_version(version);
      result.set_result(std::move(report));
    };
    if (!running_.pipeline) {
      set_result({});
      return result;
    }
    running_.pipeline->post_task(
        [is_detailed, post = bind_to_main_thread(set_result)](Collector& collector, std::int64_t time_ms) {
          post(collector.make_report(time_ms, is_detailed));
        });
    return result;
  }

  void update_report() {
    if (environment_.get_monotonic_time() < report_resume_time_) return;
    read_report(/*is_detailed=*/false)
        .on_ready([this, has_files = running_.binding.input != nullptr](const auto& report) {
          report_ = report.get_value();
          report_.set_has_ignored_point_map(ignoring_input_ && ignoring_input_ == running_.binding.input);
          if (const std::string& cause = running_.binding.active_model_error;
              report_.has_unbound_row() && !cause.empty()) {
            *report_.mutable_configuration_error() +=
                "; activate a point map that fits it: " + remove_invalid_utf8(cause);
          }
          if (!load_error_.empty()) report_.set_configuration_error(load_error_);
          if (has_files) is_starting_ = false;
        });
  }

  void check_own_point_map() {
    environment_.set_timer(kOwnMapCheckInterval, [this] {
      const TelemetryInputPointer input = running_.binding.files_version == 0 ? nullptr : running_.binding.input;
      reader_.bulk_tasks
          .run_task([input, path = options_.config_path] { return input && has_ignored_point_map(*input, path); })
          .on_ready([this, input](const Future<bool>& is_ignored) {
            ignoring_input_ = !is_ignored.get_error() && is_ignored.get_value() ? input : nullptr;
            check_own_point_map();
          });
    });
  }

  // One poll, load or replacement is in progress at a time.
  void schedule_poll(std::optional<Milliseconds> delay = std::nullopt) {
    environment_.set_timer(delay.value_or(is_starting_ ? kStartRetryDelay : kFilesPollInterval), [this] {
      reader_.log.read_topology(std::nullopt).on_ready([this](const Future<TopologyRecord>& head) {
        if (head.get_error() || !ingest_.get_cluster_time_ms() || !needs_new_binding(head.get_value())) {
          schedule_poll();
          return;
        }
        const Milliseconds start_time = environment_.get_monotonic_time();
        load_binding(reader_, options_.config_path, head.get_value(), running_.binding)
            .on_ready(std::bind_front(&TelemetryRole::handle_binding, this, head.get_value(), start_time));
      });
    });
  }

  // Refused files are tried again, because their credentials may have been copied since.
  [[nodiscard]] bool needs_new_binding(const TopologyRecord& head) const {
    if (!running_.binding.input || head.telemetry_version() != running_.binding.files_version) return true;
    return report_.has_unbound_row() && head.model_version() != tried_model_version_;
  }

  void handle_binding(const TopologyRecord& head, Milliseconds start_time, const Future<Binding>& result) {
    try {
      const Binding& binding = result.get_value();
      tried_model_version_ = head.model_version();
      if (binding.input == running_.binding.input && !binding.active_model_error.empty()) {
        running_.binding.active_model_error = binding.active_model_error;
        schedule_poll();
        return;
      }
      next_ = make_instance(binding);
      environment_.set_timer(running_.pipeline ? compute_turn_delay() : Milliseconds(0),
                             [this] { replace_instance(); });
    } catch (const InputError& error) {
      tried_model_version_ = head.model_version();
      handle_refusal(head.telemetry_version(), remove_invalid_utf8(error.what()));
      schedule_poll(kFilesPollInterval + kRetryDelayFactor * (environment_.get_monotonic_time() - start_time));
    } catch (const std::exception& error) {
      status_.record_error("failed_reads", error.what());
      schedule_poll();
    }
  }

  // Activated files are corrected through a gateway, so they never stop one.
  void handle_refusal(protocol::TopologyVersion files_version, const std::string& reason) {
    if (files_version == 0 && is_starting_) {
      // Not an InputError, on which a supervisor would stop the machine's other nodes too.
      environment_.set_timer({}, [reason] { throw std::runtime_error("the telemetry files are invalid: " + reason); });
      return;
    }
    load_error_ = fmt::format("the files of topology version {} are not in use: {}", files_version, reason);
    status_.record_error("invalid_configurations", load_error_);
    is_starting_ = false;
  }

  // The pipeline builds its collector and reads the topology log while its predecessor still runs.
  Instance make_instance(Binding binding) {
    const std::shared_ptr<TelemetryModel> model = std::move(binding.model);
    if (!model) return {std::move(binding)};
    const auto submit_frame = [this, model_version = binding.model_version](
                                  std::int64_t snapshot_id, const std::string& stream, std::string& body) {
      if (!ingest_.admit_own_frame()) {
        status_.increment_counter("late_frames");
        return;
      }
      ingest_.submit_frame(snapshot_id, stream, std::move(body), model_version,
                           std::bind_front(&TelemetryRole::count_frame, this));
    };
    const auto on_frame = [post = bind_to_main_thread(submit_frame)](const StreamFrame& frame) {
      post(frame.snapshot_id, frame.stream, grid::encode_binary_frame(frame.updates));
    };
    const auto declare_failure = [this](std::int64_t snapshot_id, const std::string& stream) {
      if (ingest_.admit_own_frame() &&
          ingest_.declare_stream_failed(snapshot_id, stream).status == protocol::IngestStatus::kAccepted) {
        status_.increment_counter("failed_streams");
      }
    };
    const TopologyFollower::Options log_options{model->max_hold, binding.model_version};
    PipelineOptions options{
        model,
        select_timing(model->config, reader_.cluster),
        get_time_ms(),
        binding.gateways,
        environment_.get_node_name(),
        {.on_frame = on_frame,
         .on_switch_reports = bind_to_main_thread(std::bind_front(send_switch_reports, std::ref(reader_))),
         .send_to_peer = bind_to_main_thread(std::bind_front(&protocol::Environment::send_message, &environment_)),
         .on_stream_failure = bind_to_main_thread(declare_failure),
         .on_switch_doubts = bind_to_main_thread(std::bind_front(send_switch_doubts, std::ref(reader_))),
         .on_device_time = bind_to_main_thread(std::bind_front(&protocol::Ingest::record_source_time, &ingest_))}};
    const std::shared_ptr<Pipeline> pipeline =
        options_.make_pipeline ? options_.make_pipeline(std::move(options)) : make_pipeline(std::move(options));
    pipeline->post_task([](Collector& collector, std::int64_t) { collector.await_log(); });
    const auto post_update = [&target = *pipeline](LogUpdate update) {
      target.post_task([update = std::move(update)](Collector& collector, std::int64_t time_ms) {
        collector.handle_log_update(update, time_ms);
      });
    };
    return {std::move(binding), pipeline,
            std::make_shared<TopologyFollower>(ingest_, reader_, log_options, post_update)};
  }

  void count_frame(const protocol::FrameResult& result) {
    if (result.status == protocol::IngestStatus::kAccepted) {
      status_.increment_counter("accepted_frames");
    } else if (result.status == protocol::IngestStatus::kLate) {
      status_.increment_counter("late_frames");
    } else {
      status_.record_error("refused_frames", result.message);
    }
  }

  // A turn begins when a snapshot's frames have left, so even a lone gateway has the rest of the period to reconnect.
  // The turns follow from the cluster time alone, so no two gateways disconnect together.
  [[nodiscard]] Milliseconds compute_turn_delay() const {
    const std::vector<std::string>& gateways = running_.binding.gateways;
    const Timing timing = select_timing(running_.binding.input->config, reader_.cluster);
    const Milliseconds turn = timing.period * ((kMinTurnDuration - Milliseconds(1)) / timing.period + 1);
    const std::int64_t index = std::ranges::find(gateways, environment_.get_node_name()) - gateways.begin();
    const Milliseconds cycle = turn * std::ssize(gateways);
    const Milliseconds phase = (Milliseconds(get_time_ms()) - timing.get_last_release_delay() - turn * index) % cycle;
    // A gateway that gives up the sources leaves its successor a cycle to connect.
    return cycle - phase + (next_.pipeline ? Milliseconds(0) : cycle);
  }

  // Afterwards next_ has the previous instance, until that has stopped.
  void replace_instance() {
    std::swap(running_, next_);
    next_.follower.reset();
    if (!next_.pipeline) {
      connect_instance(nullptr);
      return;
    }
    report_resume_time_ = Milliseconds::max();
    next_.pipeline->stop([post = bind_to_main_thread(std::bind_front(&TelemetryRole::connect_instance, this))](
                             Collector& collector, std::int64_t) {
      post(std::make_shared<const protocol::HeldValuesReply>(collector.get_replicator().export_points()));
    });
  }

  // Returns the gateways that the running instance has relieved of the sources.
  [[nodiscard]] std::vector<std::string> list_predecessors() const {
    std::vector<std::string> names = next_.binding.gateways;
    std::erase_if(names, [this](const auto& name) { return std::ranges::count(running_.binding.gateways, name) > 0; });
    return names;
  }

  void connect_instance(const std::shared_ptr<const protocol::HeldValuesReply>& held_points) {
    if (running_.binding.files_version != 0) {
      spdlog::info("telemetry: using the files of topology version {}, and of {} only the credentials",
                   running_.binding.files_version, options_.config_path.string());
    }
    for (const std::string& error : running_.binding.skipped_row_errors) status_.record_error("skipped_rows", error);
    if (running_.pipeline) {
      running_.pipeline->set_time(get_time_ms());
      running_.pipeline->post_task(
          [held_points, predecessors = list_predecessors()](Collector& collector, std::int64_t) {
            if (held_points) collector.get_replicator().import_points(*held_points);
            collector.get_replicator().add_predecessors(predecessors);
          });
      running_.pipeline->connect_sources();
    }
    final_points_ = running_.pipeline ? nullptr : held_points;
    // Freeing a large model would delay the main thread's frames.
    reader_.bulk_tasks.run_task(
        [previous = std::exchange(next_, {})]() mutable { return bool{std::exchange(previous, {}).pipeline}; });
    load_error_.clear();
    report_.clear_has_unbound_row();
    // After a replacement, a report from before the sources have reconnected would be a false alarm.
    report_resume_time_ = environment_.get_monotonic_time() + (held_points ? kFilesPollInterval : Milliseconds(0));
    update_report();
    schedule_poll(kFilesPollInterval);
  }

  const TelemetryOptions options_;
  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  protocol::Environment& environment_ = reader_.environment;
  SourceStatus status_{environment_.get_node_name()};
  TelemetryReport report_;
  Milliseconds report_resume_time_{};  // the maximum while the previous pipeline stops
  bool is_starting_ = true;
  protocol::TopologyVersion tried_model_version_ = 0;
  std::string load_error_;
  TelemetryInputPointer ignoring_input_;  // the activated files that the gateway's own point map was found to follow
  // From giving up the sources until the next files: the held values, for a successor that starts late.
  std::shared_ptr<const protocol::HeldValuesReply> final_points_;
  Instance running_;
  Instance next_;
};

}  // namespace

void check_telemetry(const std::filesystem::path& config_path, std::string_view network_json,
                     const protocol::ClusterDescription& cluster) {
  print_map_warnings(build_valid_model(read_local_files(config_path), grid::parse_network(network_json), cluster).map);
}

std::unique_ptr<Telemetry> make_telemetry(TelemetryOptions options, protocol::Ingest& ingest,
                                          protocol::Reader& reader) {
  return std::make_unique<TelemetryRole>(std::move(options), ingest, reader);
}

}  // namespace gridse::telemetry
