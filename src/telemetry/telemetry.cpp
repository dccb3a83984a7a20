#include "telemetry/telemetry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "gateway/ingest.h"
#include "grid/network_json.h"
#include "reader/lost_versions_error.h"
#include "reader/reader.h"
#include "telemetry/binding.h"
#include "telemetry/pipeline.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using protocol::Future;
using protocol::TopologyRecord;
using protocol::TopologyVersion;

constexpr Milliseconds kStartRetryDelay{100};
constexpr Milliseconds kClockSampleInterval{100};
constexpr Milliseconds kFilesPollInterval{1000};
constexpr Milliseconds kOwnMapCheckInterval{5000};
// Limits the share of the time that refused files take.
constexpr int kRetryDelayFactor = 5;
// For a gateway to reconnect and copy the held values, before the next one disconnects.
constexpr Milliseconds kMinTurnDuration{2000};

// What a gateway runs.
struct Setup {
  TopologyVersion files_version = 0;  // 0 for its own files
  TelemetryInputPointer input;
  std::vector<std::string> gateways;
  Binding binding;  // empty unless it is one of `gateways`
};

std::int64_t get_monotonic_time_ms() { return std::chrono::steady_clock::now().time_since_epoch() / Milliseconds(1); }

}  // namespace

void check_telemetry(const std::filesystem::path& config_path, std::string_view network_json,
                     const protocol::ClusterDescription& cluster) {
  print_map_warnings(build_valid_model(read_local_files(config_path), grid::parse_network(network_json), cluster).map);
}

class Telemetry::Implementation {
 public:
  Implementation(net::EventLoop& loop, TelemetryOptions options, protocol::ClusterDescription cluster,
                 protocol::Ingest& ingest, protocol::Reader& reader)
      : options_(std::move(options)),
        cluster_(std::move(cluster)),
        loop_(loop),
        ingest_(ingest),
        reader_(reader),
        clock_timer_(loop),
        poll_timer_(loop),
        report_timer_(loop) {
    sample_cluster_time();
    schedule_poll({});
    update_report();
    check_own_point_map();
  }

  [[nodiscard]] bool is_starting() const { return is_starting_; }
  [[nodiscard]] const std::filesystem::path& get_config_path() const { return options_.config_path; }
  [[nodiscard]] const protocol::TelemetryReport& get_report() const { return report_; }

  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message) {
    if (pipeline_) pipeline_->handle_message(sender, message);
  }

  void read_status(std::function<void(std::string)> callback) {
    read_pipeline_status([this, callback = std::move(callback), is_active = pipeline_ != nullptr,
                          version = setup_.files_version](const Pipeline::Status& status) {
      callback(format_telemetry_status(status_, is_active, version, status.sources));
    });
  }

 private:
  // No pipeline starts before the cluster time is known, because the gateway's own clock would misdate its messages.
  void sample_cluster_time() {
    clock_offset_ms_ = ingest_.get_cluster_time_ms().value_or(0) - get_monotonic_time_ms();
    clock_timer_.start(kClockSampleInterval, [this] { sample_cluster_time(); });
  }

  [[nodiscard]] std::int64_t get_time_ms() const { return get_monotonic_time_ms() + clock_offset_ms_; }

  void read_pipeline_status(const std::function<void(const Pipeline::Status&)>& callback) {
    pipeline_ ? pipeline_->read_status(callback) : callback({});
  }

  void update_report() {
    report_timer_.start(kFilesPollInterval, [this] { update_report(); });
    read_pipeline_status([this, version = setup_.files_version](const Pipeline::Status& status) {
      has_unbound_row_ = status.has_unbound_row;
      report_ = make_telemetry_report(status.sources);
      report_.set_files_version(version);
      report_.set_has_ignored_point_map(has_ignored_point_map_);
      std::string error = status.configuration_error;
      if (const std::string& cause = setup_.binding.active_model_error; has_unbound_row_ && !cause.empty()) {
        error += "; activate a point map that fits it: " + remove_invalid_utf8(cause);
      }
      report_.set_configuration_error(load_error_.empty() ? error : load_error_);
    });
  }

  void check_own_point_map() {
    const auto has_ignored_edit = [setup_version = setup_.files_version, input = setup_.input,
                                   path = options_.config_path] {
      return setup_version != 0 && has_ignored_point_map(*input, path);
    };
    reader_.bulk_tasks.run_task(has_ignored_edit).on_ready([this, input = setup_.input](const Future<bool>& result) {
      has_ignored_point_map_ = input == setup_.input && !result.get_error() && result.get_value();
      check_timer_.start(kOwnMapCheckInterval, [this] { check_own_point_map(); });
    });
  }

  void schedule_poll(Milliseconds delay) {
    poll_timer_.start(delay, [this] {
      std::erase_if(stopped_pipelines_, [](const auto& pipeline) { return pipeline->is_idle(); });
      reader_.log.read_topology(std::nullopt).on_ready([this](const Future<TopologyRecord>& head) {
        if (head.get_error() || !ingest_.get_cluster_time_ms() || !needs_new_setup(head.get_value())) {
          schedule_poll(is_starting_ ? kStartRetryDelay : kFilesPollInterval);
        } else {
          sample_cluster_time();
          const std::int64_t start_time_ms = get_monotonic_time_ms();
          load_setup(head.get_value())
              .on_ready(std::bind_front(&Implementation::handle_setup, this, head.get_value(), start_time_ms));
        }
      });
    });
  }

  // Refused files are tried again, because their credentials may have been copied since.
  [[nodiscard]] bool needs_new_setup(const TopologyRecord& head) const {
    if (!setup_.input || head.telemetry_version() != setup_.files_version) return true;
    return has_unbound_row_ && head.model_version() != tried_model_version_;
  }

  Future<TelemetryInputPointer> load_input(const TopologyRecord& head) {
    const std::filesystem::path& path = options_.config_path;
    if (setup_.input && head.telemetry_version() == setup_.files_version) return Future(setup_.input);
    if (!head.has_telemetry_files()) {
      return reader_.bulk_tasks.run_task(
          [path] { return std::make_shared<const TelemetryInput>(read_local_files(path)); });
    }
    const auto use_head = [head](const protocol::LostVersionsError&) { return head; };
    return catch_lost_versions(reader_.log.read_topology(head.telemetry_version()), use_head)
        .then([this, path](const TopologyRecord& activation) {
          return load_activated_files(reader_, activation).then([=, this](const protocol::TelemetryFiles& files) {
            return reader_.bulk_tasks.run_task([path, files, time_ms = activation.recorded_time_ms()] {
              auto input = std::make_shared<TelemetryInput>(decode_activated_files(files, path));
              input->modification_time_ms = time_ms;
              return TelemetryInputPointer(std::move(input));
            });
          });
        });
  }

  Future<Setup> load_setup(const TopologyRecord& head) {
    return load_input(head).then([this, head](const TelemetryInputPointer& input) {
      const Setup setup{head.telemetry_version(), input, select_gateways(input->config, cluster_)};
      if (std::ranges::count(setup.gateways, options_.gateway_name) == 0) return Future(setup);
      const bool is_running = input == setup_.input;
      const Future<Binding> result =
          is_running || head.has_telemetry_files()
              ? bind_files(reader_, input, head, is_running ? setup_.binding.base_version : head.telemetry_version())
              : bind_local_files(reader_, input, head);
      return result.then(
          [setup](const Binding& binding) { return Setup{setup.files_version, setup.input, setup.gateways, binding}; });
    });
  }

  void handle_setup(const TopologyRecord& head, std::int64_t start_time_ms, const Future<Setup>& result) {
    try {
      const Setup& setup = result.get_value();
      tried_model_version_ = head.model_version();
      if (setup.input == setup_.input && !setup.binding.active_model_error.empty()) {
        setup_.binding.active_model_error = setup.binding.active_model_error;
        schedule_poll(kFilesPollInterval);
        return;
      }
      poll_timer_.start(pipeline_ ? compute_turn_delay(setup) : Milliseconds(0),
                        [this, setup] { replace_pipeline(setup); });
    } catch (const InputError& error) {
      tried_model_version_ = head.model_version();
      handle_refusal(head.telemetry_version(), remove_invalid_utf8(error.what()));
      schedule_poll(kFilesPollInterval + kRetryDelayFactor * Milliseconds(get_monotonic_time_ms() - start_time_ms));
    } catch (const std::exception& error) {
      status_.record_error("failed_reads", error.what());
      schedule_poll(is_starting_ ? kStartRetryDelay : kFilesPollInterval);
    }
  }

  // Activated files are corrected through a gateway, so they never stop one.
  void handle_refusal(TopologyVersion files_version, const std::string& reason) {
    if (files_version == 0 && is_starting_) {
      // Not an InputError, on which a supervisor would stop the machine's other nodes too.
      loop_.post([reason] { throw std::runtime_error("the telemetry files are invalid: " + reason); });
      return;
    }
    load_error_ = fmt::format("the files of topology version {} are not in use: {}", files_version, reason);
    status_.record_error("invalid_configurations", load_error_);
    is_starting_ = false;
  }

  // A turn begins when a snapshot's frames have left, so even a lone gateway has the rest of the period to reconnect.
  // The turns follow from the cluster time alone, so no two gateways disconnect together.
  [[nodiscard]] Milliseconds compute_turn_delay(const Setup& next) const {
    const Timing timing = select_timing(setup_.input->config, cluster_);
    const Milliseconds turn = timing.period * ((kMinTurnDuration - Milliseconds(1)) / timing.period + 1);
    const std::int64_t index = std::ranges::find(setup_.gateways, options_.gateway_name) - setup_.gateways.begin();
    const Milliseconds cycle = turn * std::ssize(setup_.gateways);
    const Milliseconds phase = (Milliseconds(get_time_ms()) - timing.get_last_release_delay() - turn * index) % cycle;
    // A gateway that gives up the sources leaves its successor a cycle to connect.
    return cycle - phase + (next.binding.model ? Milliseconds(0) : cycle);
  }

  void replace_pipeline(const Setup& setup) {
    if (!pipeline_) {
      start_pipeline(setup, nullptr);
      return;
    }
    pipeline_->stop(std::bind_front(&Implementation::start_pipeline, this, setup));
    stopped_pipelines_.push_back(std::move(pipeline_));
    report_timer_.cancel();
  }

  void start_pipeline(const Setup& setup, const Pipeline::HeldPoints& held_points) {
    setup_ = setup;
    if (setup.files_version != 0)
      spdlog::info("telemetry: using the files of topology version {}, and of {} only the credentials",
                   setup.files_version, options_.config_path.string());
    for (const std::string& error : setup.binding.skipped_row_errors) status_.record_error("skipped_rows", error);
    if (setup.binding.model) {
      pipeline_ = std::make_unique<Pipeline>(
          loop_,
          Pipeline::Options{.model = setup.binding.model,
                            .model_version = setup.binding.model_version,
                            .timing = select_timing(setup.input->config, cluster_),
                            .gateways = setup.gateways,
                            .gateway_name = options_.gateway_name,
                            .get_time_ms = std::bind_front(&Implementation::get_time_ms, this),
                            .gateway_status = &status_,
                            .held_points = held_points},
          ingest_, reader_);
    }
    load_error_.clear();
    has_unbound_row_ = has_ignored_point_map_ = false;
    // After a replacement, a report from before the sources have reconnected would be a false alarm.
    held_points ? report_timer_.start(kFilesPollInterval, [this] { update_report(); }) : update_report();
    read_pipeline_status([this](const Pipeline::Status& /*status*/) { is_starting_ = false; });
    schedule_poll(kFilesPollInterval);
  }

  const TelemetryOptions options_;
  const protocol::ClusterDescription cluster_;
  std::atomic<std::int64_t> clock_offset_ms_ = 0;
  net::EventLoop& loop_;
  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  net::Timer clock_timer_;
  net::Timer poll_timer_;  // also waits for the gateway's turn, so that one setup is in progress at a time
  net::Timer report_timer_;
  net::Timer check_timer_{loop_};
  SourceStatus status_{options_.gateway_name};
  protocol::TelemetryReport report_;
  bool is_starting_ = true;
  Setup setup_;
  TopologyVersion tried_model_version_ = 0;
  bool has_unbound_row_ = false;
  bool has_ignored_point_map_ = false;
  std::string load_error_;
  std::vector<std::unique_ptr<Pipeline>> stopped_pipelines_;  // until they are idle
  std::unique_ptr<Pipeline> pipeline_;
};

Telemetry::Telemetry(net::EventLoop& loop, const TelemetryOptions& options, const protocol::ClusterDescription& cluster,
                     protocol::Ingest& ingest, protocol::Reader& reader)
    : implementation_(std::make_unique<Implementation>(loop, options, cluster, ingest, reader)) {}

Telemetry::~Telemetry() = default;

bool Telemetry::is_starting() const { return implementation_->is_starting(); }

const std::filesystem::path& Telemetry::get_config_path() const { return implementation_->get_config_path(); }

const protocol::TelemetryReport& Telemetry::get_report() const { return implementation_->get_report(); }

void Telemetry::handle_message(const std::string& sender, const protocol::HeldValuesMessage& message) {
  implementation_->handle_message(sender, message);
}

void Telemetry::read_status(std::function<void(std::string)> callback) {
  implementation_->read_status(std::move(callback));
}

}  // namespace gridse::telemetry
