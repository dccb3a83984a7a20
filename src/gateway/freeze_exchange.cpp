#include "gateway/freeze_exchange.h"

namespace gridse::protocol {

FreezeExchange::FreezeExchange(Environment& environment, std::vector<std::string> area_gateways,
                               TopologyVersion model_version, Index area,
                               std::shared_ptr<const grid::SensorCatalog> catalog)
    : environment_(environment),
      area_gateways_(std::move(area_gateways)),
      model_version_(model_version),
      area_(area),
      catalog_(std::move(catalog)),
      detector_(catalog_->get_reading_count(), catalog_->get_stream_names().size()) {}

void FreezeExchange::mark_frame(Index stream, SnapshotId snapshot_id, std::span<grid::SensorReading> frame) {
  for (const grid::OverdueValue& overdue : detector_.mark_frame(stream, snapshot_id, frame)) {
    OverdueValues::Entry& entry = *unsent_values_.add_entries();
    entry.set_snapshot_id(snapshot_id);
    entry.set_sensor(overdue.sensor);
    entry.set_first_value(overdue.value[0]);
    entry.set_second_value(overdue.value[1]);
    entry.set_repeat_count(overdue.repeat_count);
    entry.set_longest_repeat_count(overdue.longest_repeat_count);
    entry.set_value_count(overdue.value_count);
    entry.set_is_frozen(overdue.is_frozen);
  }
  // One message covers a snapshot's burst of frames.
  trigger_.schedule_run(kResendDelay);
}

void FreezeExchange::handle_message(const std::string& sender, const Envelope& message) {
  for (const OverdueValues::Entry& entry : message.overdue_values().entries()) {
    detector_.adopt_value(catalog_->get_reading_entry(entry.sensor()).stream, entry.snapshot_id(),
                          {.sensor = entry.sensor(),
                           .value = {entry.first_value(), entry.second_value()},
                           .repeat_count = entry.repeat_count(),
                           .longest_repeat_count = entry.longest_repeat_count(),
                           .value_count = static_cast<std::uint8_t>(entry.value_count()),
                           .is_frozen = entry.is_frozen()});
  }
  if (!is_area_gateway(sender)) {
    subscribers_[sender] = environment_.get_monotonic_time();
    send_to_subscribers(message, sender);
  }
}

bool FreezeExchange::is_area_gateway(const std::string& name) const {
  return std::ranges::count(area_gateways_, name) > 0;
}

void FreezeExchange::send_to_subscribers(const Envelope& message, const std::string& excluded_name) {
  const Duration oldest_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(subscribers_, [oldest_time](const auto& entry) { return entry.second < oldest_time; });
  for (const auto& [name, time] : subscribers_) {
    if (name != excluded_name && !message.overdue_values().entries().empty()) {
      environment_.send_message(name, message);
    }
  }
}

void FreezeExchange::send_values() {
  const std::string& own_name = environment_.get_node_name();
  Envelope message;
  OverdueValues& values = *message.mutable_overdue_values() = std::exchange(unsent_values_, {});
  if (values.entries().empty() && is_area_gateway(own_name)) {
    return;
  }
  values.set_model_version(model_version_);
  values.set_area(area_);
  for (const std::string& name : area_gateways_) {
    if (name != own_name) {
      environment_.send_message(name, message);
    }
  }
  send_to_subscribers(message, own_name);
}

}  // namespace gridse::protocol
