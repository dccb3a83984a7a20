#include "telemetry/receiver.h"

#include <boost/algorithm/string/replace.hpp>

#include "common/input_error.h"
#include "telemetry/c37118/client.h"
#include "telemetry/mqtt/subscriber.h"

namespace gridse::telemetry {

Receiver::Receiver(net::EventLoop& loop, const TelemetryModel& model, Timing timing, std::size_t gateway_index,
                   std::string_view gateway_name, Clock get_time_ms, Collector::Handlers handlers)
    : get_time_ms_(std::move(get_time_ms)),
      collector_(model, timing, get_time_ms_(), std::move(handlers)),
      timer_(loop) {
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    try {
      sources_.push_back(
          make_source(loop, source, model.config.sources[source], timing.period, gateway_index, gateway_name));
    } catch (const InputError& error) {
      sources_.push_back(std::make_unique<Source>());
      collector_.get_statuses()[source].mark_disconnected(error.what());
    }
  }
  release_due_frames();
}

std::unique_ptr<Source> Receiver::make_source(net::EventLoop& loop, Index source, const SourceConfig& config,
                                              Milliseconds period, std::size_t gateway_index,
                                              std::string_view gateway_name) {
  SourceStatus& status = collector_.get_statuses()[source];
  if (const auto* phasor_options = std::get_if<c37118::ClientOptions>(&config.options)) {
    return c37118::make_source(
        loop, *phasor_options, gateway_index, period, status,
        [this, source](const Message& message) { collector_.handle_stream_message(source, message, get_time_ms_()); });
  }
  const auto on_message = [this, source](const Message& message) {
    collector_.handle_message(source, message, convert_time_ms(*message.read_time));
  };
  mqtt::ClientOptions broker_options = std::get<mqtt::ClientOptions>(config.options);
  boost::replace_all(broker_options.client_id, mqtt::kGatewayPlaceholder, gateway_name);
  const auto on_progress = [this, source](std::chrono::steady_clock::time_point time) {
    collector_.handle_progress(source, convert_time_ms(time), get_time_ms_());
  };
  return mqtt::make_source(loop, broker_options, status, on_message, on_progress);
}

std::int64_t Receiver::convert_time_ms(std::chrono::steady_clock::time_point time) const {
  // In this order, a pause between the two clock readings cannot make a message seem newer.
  const std::int64_t time_ms = get_time_ms_();
  return time_ms - std::chrono::round<Milliseconds>(std::chrono::steady_clock::now() - time).count();
}

void Receiver::release_due_frames() {
  const std::int64_t next_time_ms = collector_.release_due_frames(get_time_ms_());
  timer_.start(Milliseconds(next_time_ms - get_time_ms_()), [this] { release_due_frames(); });
}

}  // namespace gridse::telemetry
