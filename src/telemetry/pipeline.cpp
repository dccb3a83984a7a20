#include "telemetry/pipeline.h"

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <deque>
#include <thread>

#include "common/input_error.h"
#include "telemetry/c37118/client.h"
#include "telemetry/mqtt/subscriber.h"
#include "telemetry/outstation/client.h"

namespace gridse::telemetry {
namespace {

class ThreadPipeline final : public Pipeline {
 public:
  explicit ThreadPipeline(PipelineOptions options)
      : options_(std::move(options)), thread_(std::bind_front(&ThreadPipeline::run_thread, this)) {}
  ~ThreadPipeline() override { ThreadPipeline::stop(nullptr); }

  void set_time(std::int64_t time_ms) override { clock_offset_ms_ = time_ms - convert_to_ms(Clock::now()); }

  void post_task(Task task) override {
    loop_.post([this, task = std::move(task)]() mutable {
      tasks_.push_back(std::move(task));
      if (tasks_.size() == 1) run_first_task();
    });
  }

  void connect_sources() override {
    post_task([this](Collector& collector, std::int64_t /*time_ms*/) {
      for (Index source = 0; source < options_.model->config.sources.size(); ++source) {
        try {
          sources_[source] = make_source(source);
        } catch (const InputError& error) {
          collector.get_statuses()[source].mark_disconnected(error.what());
        }
      }
      release_due_frames();
    });
  }

  void stop(Task last_task) override {
    post_task([this, last_task = std::move(last_task)](Collector& collector, std::int64_t time_ms) {
      loop_.stop();
      sources_.clear();
      if (last_task) last_task(collector, time_ms);
    });
  }

 private:
  using Clock = std::chrono::steady_clock;

  static std::int64_t convert_to_ms(Clock::time_point time) { return time.time_since_epoch() / Milliseconds(1); }
  [[nodiscard]] std::int64_t get_time_ms(Clock::time_point time = Clock::now()) const {
    return convert_to_ms(time) + clock_offset_ms_;
  }

  template <typename Argument>
  std::function<void(Index, Argument)> bind_to_source(void (Source::*function)(Argument)) {
    return [this, function](Index source, Argument argument) {
      if (const auto entry = sources_.find(source); entry != sources_.end()) {
        std::invoke(function, *entry->second, argument);
      }
    };
  }

  void run_thread() {
    pthread_setname_np(pthread_self(), "telemetry");
    Collector::Handlers handlers = options_.handlers;
    handlers.outstations = {bind_to_source(&Source::set_link_permitted), bind_to_source(&Source::request_poll)};
    collector_.emplace(*options_.model, options_.timing, get_time_ms(), std::move(handlers), options_.list_peers());
    loop_.run();
  }

  // A change of the topology log searches the whole network, so a long log must not delay the messages.
  void run_first_task() {
    tasks_.front()(*collector_, get_time_ms());
    loop_.post([this] {
      tasks_.pop_front();
      if (!tasks_.empty()) run_first_task();
    });
  }

  std::unique_ptr<Source> make_source(Index source) {
    const SourceConfig& config = options_.model->config.sources[source];
    SourceStatus& status = collector_->get_statuses()[source];
    const std::size_t gateway_index =
        std::ranges::find(options_.gateways, options_.gateway_name) - options_.gateways.begin();
    if (const auto* options = config.find_outstation_options()) {
      return outstation::make_source(
          loop_, *options, {gateway_index, options_.gateways.size()},
          {options_.timing.period, config.tolerance, config.time_source == TimeSource::kArrival}, status,
          {{std::bind_front(&Collector::handle_messages, &*collector_, source),
            std::bind_front(&Collector::handle_progress, &*collector_, source),
            std::bind_front(&Collector::record_device_time, &*collector_, source)},
           [this] { collector_->update_links(get_time_ms()); },
           [this] { return get_time_ms(); }});
    }
    if (const auto* options = std::get_if<c37118::ClientOptions>(&config.options)) {
      return c37118::make_source(loop_, *options, gateway_index, options_.timing.period, status,
                                 [this, source](const Message& message) {
                                   collector_->handle_stream_message(source, message, get_time_ms());
                                 });
    }
    mqtt::ClientOptions options = std::get<mqtt::ClientOptions>(config.options);
    boost::replace_all(options.client_id, mqtt::kGatewayPlaceholder, options_.gateway_name);
    return mqtt::make_source(
        loop_, options, status,
        [this, source](const Message& message) {
          collector_->handle_message(source, message, get_time_ms(*message.read_time));
        },
        [this, source](Clock::time_point time) {
          collector_->handle_progress(source, get_time_ms(time), get_time_ms());
        });
  }

  void release_due_frames() {
    const std::int64_t next_time_ms = collector_->release_due_frames(get_time_ms());
    loop_.post_after(Milliseconds(next_time_ms - get_time_ms()), [this] { release_due_frames(); });
  }

  const PipelineOptions options_;
  std::atomic<std::int64_t> clock_offset_ms_ = options_.time_ms - convert_to_ms(Clock::now());
  net::EventLoop loop_;
  std::optional<Collector> collector_;
  std::map<Index, std::unique_ptr<Source>> sources_;
  std::deque<Task> tasks_;  // the first has run
  std::jthread thread_;     // last, so that it is joined first
};

}  // namespace

std::unique_ptr<Pipeline> make_pipeline(PipelineOptions options) {
  return std::make_unique<ThreadPipeline>(std::move(options));
}

}  // namespace gridse::telemetry
