#include "ingest/telemetry.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "common/error_context.h"
#include "grid/network_json.h"
#include "ingest/hold_replicator.h"
#include "ingest/peer_report.h"
#include "ingest/points/row_parser.h"
#include "ingest/receiver.h"
#include "ingest/status_report.h"
#include "ingest/switch_publisher.h"
#include "ingest/text.h"
#include "protocol/gateway/ingest.h"
#include "protocol/messages.pb.h"
#include "protocol/reader/lost_versions_error.h"
#include "protocol/reader/reader.h"
#include "protocol/separation.h"

namespace gridse::ingest {
namespace {

constexpr Milliseconds kModelRetryDelay{100};
constexpr Milliseconds kClockSampleInterval{100};
constexpr Milliseconds kReportInterval{1000};

struct SensorSearch {
  SensorCells cells;  // not found yet
  RemovedSensors sensors;
};

std::int64_t get_monotonic_time_ms() { return std::chrono::steady_clock::now().time_since_epoch() / Milliseconds(1); }

std::vector<std::string> select_gateways(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const std::vector<std::string> names = cluster.get_node_names(protocol::NodeRole::kGateway);
  for (const std::string& name : config.gateways) {
    if (std::ranges::count(names, name) == 0) throw InputError("gateways: the cluster has no gateway {:?}", name);
  }
  if (!config.gateways.empty()) return config.gateways;
  return protocol::list_node_names(protocol::select_separate_nodes(
      protocol::list_active_nodes(cluster.nodes, protocol::NodeRole::kGateway), cluster.get_quorums().twin_count));
}

void mark_shared_client_ids(TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  if (select_gateways(config, cluster).size() < 2) return;
  for (SourceConfig& source : config.sources) {
    const auto* options = std::get_if<mqtt::ClientOptions>(&source.options);
    if (options != nullptr && !options->client_id.empty() &&
        options->client_id.find(mqtt::kGatewayPlaceholder) == std::string::npos) {
      source.error =
          fmt::format("sources: {}: client_id {:?} must contain {}, because a broker accepts one connection per ID",
                      source.name, options->client_id, mqtt::kGatewayPlaceholder);
    }
  }
}

// Returns an empty string if all sources are valid.
std::string find_source_error(const TelemetryConfig& config) {
  const auto source =
      std::ranges::find_if(config.sources, [](const SourceConfig& entry) { return !entry.error.empty(); });
  return source == config.sources.end() ? "" : source->error;
}

// Only an activation explains a row whose element the model lacks.
std::string find_file_error(const TelemetryModel& model, bool is_model_activated) {
  std::string error = find_source_error(model.config);
  if (error.empty()) error = model.map.invalid_row_error;
  if (error.empty() && !is_model_activated && !model.map.skipped_row_errors.empty()) {
    error = model.map.skipped_row_errors.front();
  }
  return remove_invalid_utf8(error);
}

Timing select_timing(const TelemetryConfig& config, const protocol::ClusterDescription& cluster) {
  const Timing timing{cluster.period, config.get_wait(cluster.cutoffs.inputs), cluster.cutoffs.inputs};
  if (timing.get_last_release_delay() >= cluster.cutoffs.inputs) {
    throw InputError("wait_ms is {}, so a frame can take {} ms, but the cluster's inputs cutoff is {} ms",
                     timing.wait.count(), timing.get_last_release_delay().count(), cluster.cutoffs.inputs.count());
  }
  return timing;
}

}  // namespace

void check_telemetry(const std::filesystem::path& config_path, std::string_view network_json,
                     const protocol::ClusterDescription& cluster) {
  TelemetryModel model = load_telemetry_model(config_path, grid::parse_network(network_json));
  call_with_error_context(config_path.string(), [&] {
    mark_shared_client_ids(model.config, cluster);
    if (const std::string error = find_source_error(model.config); !error.empty()) throw InputError("{}", error);
    select_timing(model.config, cluster);
  });
  print_map_warnings(model.map);
}

class Telemetry::Implementation {
 public:
  Implementation(net::EventLoop& loop, TelemetryOptions options, protocol::ClusterDescription cluster,
                 protocol::Ingest& ingest, protocol::Reader& reader)
      : options_(std::move(options)),
        cluster_(std::move(cluster)),
        main_loop_(loop),
        ingest_(ingest),
        reader_(reader),
        clock_timer_(loop),
        model_timer_(loop) {
    post_configuration_step([this] { select_gateway_index(); });
    sample_cluster_time();
    thread_ = std::jthread([this] { run_thread(); });
  }

  ~Implementation() { loop_.stop(); }

  [[nodiscard]] bool is_starting() const { return is_starting_; }
  [[nodiscard]] const protocol::TelemetryReport& get_report() const { return report_; }

  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message) {
    loop_.post([this, sender, message] {
      if (replicator_) replicator_->handle_message(sender, message, get_time_ms());
    });
  }

  void read_status(std::function<void(std::string)> callback) {
    loop_.post([this, callback = std::move(callback)]() mutable {
      main_loop_.post(std::bind_front(std::move(callback),
                                      format_telemetry_status(status_, receiver_.has_value(), summarize_sources())));
    });
  }

 private:
  // The gateway's own clock is used only until the cluster time is known: if it ran fast, this gateway would release
  // incomplete frames before a healthy one has released the complete ones.
  void sample_cluster_time() {
    clock_offset_ms_ = ingest_.get_cluster_time_ms().value_or(get_wall_time_ms()) - get_monotonic_time_ms();
    clock_timer_.start(kClockSampleInterval, [this] { sample_cluster_time(); });
  }

  void run_thread() {
    pthread_setname_np(pthread_self(), "telemetry");
    loop_.run();
    replicator_.reset();
    receiver_.reset();
  }

  void post_configuration_step(std::function<void()> step) {
    loop_.post([this, step = std::move(step)] {
      try {
        step();
      } catch (const InputError& error) {
        status_.record_error("invalid_configurations", error.what());
        main_loop_.post([this, message = status_.get_last_error()] { report_.set_configuration_error(message); });
        post_start_completion();
      }
    });
  }

  void post_start_completion() {
    main_loop_.post([this] { is_starting_ = false; });
  }

  void select_gateway_index() {
    const std::vector<std::string> gateways = select_gateways(load_telemetry_config(options_.config_path), cluster_);
    if (const auto gateway = std::ranges::find(gateways, options_.gateway_name); gateway != gateways.end()) {
      gateway_index_ = gateway - gateways.begin();
      main_loop_.post([this] { load_active_model(); });
    } else {
      post_start_completion();
    }
  }

  // The cluster's own activations, at an upgrade, keep the network file and do not count.
  protocol::Future<bool> read_has_activation(protocol::TopologyVersion model_version) {
    if (model_version <= protocol::kInitialTopologyVersion) return protocol::Future(false);
    return reader_.log.read_topology(model_version).then([this](const protocol::TopologyRecord& activation) {
      if (activation.author() != "gridse") return protocol::Future(true);
      return reader_.log.read_topology(activation.version() - 1).then([this](const protocol::TopologyRecord& previous) {
        return read_has_activation(previous.model_version());
      });
    });
  }

  void load_active_model() {
    reader_.log.read_topology(std::nullopt)
        .then([this](const protocol::TopologyRecord& record) {
          const auto assume_activation = [](const protocol::LostVersionsError&) { return true; };
          return catch_lost_versions(read_has_activation(record.model_version()), assume_activation)
              .then([this, record](bool has_activation) {
                is_model_activated_ = has_activation;
                model_version_ = record.model_version();
                return reader_.networks.load_model(record);
              });
        })
        .on_ready([this](const auto& model_json) {
          if (model_json.get_error()) {
            model_timer_.start(kModelRetryDelay, [this] { load_active_model(); });
          } else {
            post_configuration_step([this, json = model_json.get_value(), is_activated = is_model_activated_] {
              load_files(grid::parse_network(*json), {});
              if (model_->map.suspect_cells.empty() || !is_activated) {
                start_receiver(is_activated);
              } else {
                main_loop_.post([this, cells = model_->map.suspect_cells] { resolve_suspect_cells(cells); });
              }
            });
          }
        });
  }

  // Searches the models before `model_version`, newest first, until no cell is left. Returns whether none is.
  protocol::Future<bool> search_earlier_models(protocol::TopologyVersion model_version,
                                               const std::shared_ptr<SensorSearch>& search) {
    if (search->cells.empty() || model_version <= protocol::kInitialTopologyVersion)
      return protocol::Future(search->cells.empty());
    return reader_.log.read_topology(model_version - 1).then([this, search](const protocol::TopologyRecord& record) {
      return reader_.networks.load_model(record)
          .then([this, search](const std::shared_ptr<const std::string>& json) {
            return reader_.bulk_tasks.run_task(
                [json, search] { return extract_removed_sensors(grid::parse_network(*json), search->cells); });
          })
          .then([this, search, version = record.model_version()](const RemovedSensors& sensors) {
            search->sensors.insert(sensors.begin(), sensors.end());
            return search_earlier_models(version, search);
          });
    });
  }

  // A cell that an unreadable model leaves unresolved counts as mistyped.
  void resolve_suspect_cells(const SensorCells& cells) {
    const auto search = std::make_shared<SensorSearch>(SensorSearch{cells});
    search_earlier_models(model_version_, search).on_ready([this, search](const auto& /*is_complete*/) {
      post_configuration_step([this, search] {
        if (!search->sensors.empty()) load_files(model_->network.network, search->sensors);
        start_receiver(/*is_model_activated=*/true);
      });
    });
  }

  void load_files(grid::Network network, const RemovedSensors& removed_sensors) {
    model_ =
        load_telemetry_model(options_.config_path, std::move(network), UnknownElements::kSkipInvalid, removed_sensors);
  }

  void start_receiver(bool is_model_activated) {
    mark_shared_client_ids(model_->config, cluster_);
    binding_error_ = file_error_ = find_file_error(*model_, is_model_activated);
    timing_ = select_timing(model_->config, cluster_);
    for (const std::string& error : model_->map.skipped_row_errors) status_.record_error("skipped_rows", error);
    main_loop_.post([this, period = timing_.period] {
      switch_publisher_.emplace(main_loop_, *model_, ingest_, reader_,
                                SwitchPublisher::Options{period, model_version_ == protocol::kInitialTopologyVersion},
                                SwitchPublisher::Handlers{std::bind_front(&Implementation::post_unapplied_points, this),
                                                          std::bind_front(&Implementation::post_changes, this),
                                                          std::bind_front(&Implementation::post_activation, this),
                                                          std::bind_front(&Implementation::post_log_state, this)});
    });
    const auto post_reports = [this](std::vector<SwitchReport> reports) {
      main_loop_.post([this, reports = std::move(reports)] { switch_publisher_->add_reports(reports); });
    };
    const auto post_progress = [this](const SourceProgress& progress) {
      main_loop_.post([this, progress] { switch_publisher_->record_progress(progress); });
    };
    const auto post_early_report = [this](const SwitchReport& report) {
      main_loop_.post([this, report] { switch_publisher_->record_early_report(report); });
    };
    receiver_.emplace(loop_, *model_, timing_, gateway_index_, options_.gateway_name,
                      std::bind_front(&Implementation::get_time_ms, this),
                      Collector::Handlers{std::bind_front(&Implementation::post_frame, this),
                                          post_reports,
                                          {},
                                          post_progress,
                                          {},
                                          post_early_report});
    receiver_->get_collector().set_holds_suspended(true);
    post_report();
    start_replicator();
    post_start_completion();
  }

  void post_unapplied_points(const std::set<Index>& points) {
    loop_.post([this, points] {
      if (receiver_) receiver_->get_collector().set_unapplied_points(points);
    });
  }

  // Each task may search the whole network, so messages and frames are handled between those of a long log.
  void post_log_task(std::function<void()> task) {
    loop_.post([this, task = std::move(task)]() mutable {
      log_tasks_.push_back(std::move(task));
      if (log_tasks_.size() == 1) run_log_task();
    });
  }

  void run_log_task() {
    log_tasks_.front()();
    loop_.post([this] {
      log_tasks_.pop_front();
      if (!log_tasks_.empty()) run_log_task();
    });
  }

  void post_changes(std::vector<LoggedChange> changes) {
    post_log_task([this, changes = std::move(changes)] {
      if (receiver_) receiver_->get_collector().handle_changes(changes, get_time_ms());
    });
  }

  void post_log_state(bool is_current) {
    post_log_task([this, is_current] {
      if (receiver_) receiver_->get_collector().set_holds_suspended(!is_current);
    });
  }

  void post_activation(SwitchPublisher::Activation activation) {
    post_log_task([this, activation = std::move(activation)] {
      if (!receiver_) return;
      receiver_->get_collector().handle_network(*activation.network, activation.time_ms);
      if (!activation.is_newest) return;
      // The frames of the previous snapshot belong to the previous model.
      const Milliseconds delay = Milliseconds(activation.first_snapshot_id - get_time_ms()) - timing_.period +
                                 timing_.get_last_release_delay();
      loop_.post_after(std::max(delay, Milliseconds(0)),
                       [this, network = activation.network] { bind_network(*network); });
    });
  }

  void bind_network(const IndexedNetwork& network) {
    rebind_points(network, model_->map);
    receiver_->get_collector().report_refused_taps();
    binding_error_ = file_error_;
    if (const std::optional<std::size_t> row_number = find_unbound_row(network, model_->map)) {
      binding_error_ = fmt::format(
          "row {} is not followed, because the active model has added or changed its element or stream; restart the "
          "gateway",
          *row_number);
    }
  }

  void post_frame(const StreamFrame& frame) {
    main_loop_.post([this, snapshot_id = frame.snapshot_id, stream = frame.stream,
                     body = grid::encode_binary_frame(frame.updates)]() mutable {
      ingest_.submit_frame(snapshot_id, stream, std::move(body), [this](const protocol::FrameResult& result) {
        loop_.post([this, result] { count_frame(result); });
      });
    });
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

  [[nodiscard]] std::int64_t get_time_ms() const { return get_monotonic_time_ms() + clock_offset_ms_; }

  std::vector<SourceSummary> summarize_sources() {
    return receiver_ ? make_source_summaries(*model_, receiver_->get_collector(), get_time_ms())
                     : std::vector<SourceSummary>();
  }

  void post_report() {
    protocol::TelemetryReport report = make_telemetry_report(summarize_sources());
    report.set_configuration_error(binding_error_.empty() ? receiver_->get_collector().describe_configuration_error()
                                                          : binding_error_);
    add_incomplete_streams(*model_, report);
    main_loop_.post([this, report = std::move(report)] { report_ = report; });
    if (!model_->map.incomplete_streams.empty()) main_loop_.post([this] { read_peer_reports(); });
    loop_.post_after(kReportInterval, [this] { post_report(); });
  }

  void read_peer_reports() {
    reader_.status.probe_cluster(cluster_, protocol::ProbeScope::kCoordinators).on_ready([this](const auto& status) {
      if (status.get_value().reports.empty()) return;
      std::vector<Peer> peers;
      for (const auto& [name, report] : status.get_value().reports) {
        if (name != options_.gateway_name && !report.telemetry().sources().empty()) {
          peers.push_back(parse_peer_report(*model_, report.telemetry()));
        }
      }
      loop_.post([this, peers = std::move(peers)] { receiver_->get_collector().get_assembler().record_peers(peers); });
    });
  }

  void start_replicator() {
    std::vector<std::string> peers = select_gateways(model_->config, cluster_);
    std::erase(peers, options_.gateway_name);
    replicator_.emplace(
        *model_, receiver_->get_collector(), peers, [this](const std::string& peer, const auto& message) {
          protocol::Envelope envelope;
          *envelope.mutable_held_values() = message;
          main_loop_.post(
              [this, peer, envelope = std::move(envelope)] { reader_.environment.send_message(peer, envelope); });
        });
    run_replicator_tick();
  }

  void run_replicator_tick() {
    replicator_->handle_tick(get_time_ms());
    loop_.post_after(HoldReplicator::kTickInterval, [this] { run_replicator_tick(); });
  }

  const TelemetryOptions options_;
  const protocol::ClusterDescription cluster_;
  std::atomic<std::int64_t> clock_offset_ms_ = 0;
  // Set before any task that reads it is posted. The main thread then reads nothing that rebind_points writes.
  std::optional<TelemetryModel> model_;

  // Used on the main thread.
  net::EventLoop& main_loop_;
  protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  net::Timer clock_timer_;
  net::Timer model_timer_;
  std::optional<SwitchPublisher> switch_publisher_;
  protocol::TelemetryReport report_;
  bool is_starting_ = true;
  bool is_model_activated_ = false;
  protocol::TopologyVersion model_version_ = protocol::kInitialTopologyVersion;  // to which the map is bound

  // Used on thread_.
  net::EventLoop loop_;
  SourceStatus status_{options_.gateway_name};
  std::size_t gateway_index_ = 0;
  Timing timing_;
  std::string file_error_;
  std::string binding_error_;
  std::deque<std::function<void()>> log_tasks_;  // the first has run
  std::optional<Receiver> receiver_;
  std::optional<HoldReplicator> replicator_;
  std::jthread thread_;  // last, so that it is joined first
};

Telemetry::Telemetry(net::EventLoop& loop, const TelemetryOptions& options, const protocol::ClusterDescription& cluster,
                     protocol::Ingest& ingest, protocol::Reader& reader)
    : implementation_(std::make_unique<Implementation>(loop, options, cluster, ingest, reader)) {}

Telemetry::~Telemetry() = default;

bool Telemetry::is_starting() const { return implementation_->is_starting(); }

const protocol::TelemetryReport& Telemetry::get_report() const { return implementation_->get_report(); }

void Telemetry::handle_message(const std::string& sender, const protocol::HeldValuesMessage& message) {
  implementation_->handle_message(sender, message);
}

void Telemetry::read_status(std::function<void(std::string)> callback) {
  implementation_->read_status(std::move(callback));
}

}  // namespace gridse::ingest
