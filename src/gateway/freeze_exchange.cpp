#include "gateway/freeze_exchange.h"

namespace gridse::protocol {
namespace {

bool is_empty(const OverdueValues& values) { return values.entries().empty() && values.steps().empty(); }

}  // namespace

FreezeExchange::FreezeExchange(Environment& environment, std::vector<std::string> area_gateways, AreaCatalog area)
    : environment_(environment),
      area_gateways_(std::move(area_gateways)),
      area_(std::move(area)),
      detector_(area_.catalog->get_reading_count(), area_.catalog->get_stream_names().size()) {}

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
    if (overdue.is_frozen) {
      store_.add_verdict(overdue);
    }
  }
  store_.schedule_write();
  // One message covers a snapshot's burst of frames.
  trigger_.schedule_run(kResendDelay);
}

std::vector<grid::Step> FreezeExchange::find_steps(Index stream, SnapshotId snapshot_id,
                                                   std::span<const grid::SensorReading> frame,
                                                   std::span<const grid::StepSensor> sensors) {
  for (const grid::StepSensor& sensor : sensors) {
    const auto entry = std::ranges::lower_bound(frame, sensor.sensor, {}, &grid::SensorReading::sensor);
    const bool is_delivered = entry != frame.end() && entry->sensor == sensor.sensor;
    step_detector_.add_reading(sensor, snapshot_id, is_delivered ? entry->reading : grid::Reading());
  }
  const std::vector<Index>& stream_sensors = area_.catalog->get_stream_sensors(stream);
  const Index stride = area_.catalog->get_readings_per_sensor();
  const std::map<Index, grid::Step>& all_steps = step_detector_.get_steps();
  std::vector<grid::Step> steps;
  for (const auto& [reading, step] :
       std::ranges::subrange(all_steps.lower_bound(stride * stream_sensors.front()),
                             all_steps.lower_bound(stride * (stream_sensors.back() + 1)))) {
    if (area_.catalog->get_reading_member(reading).stream == stream && step.snapshot_id <= snapshot_id) {
      steps.push_back(step);
      *unsent_values_.add_steps() = area_.encode_step(step);
      store_.add_verdict(step);
    }
  }
  return steps;
}

void FreezeExchange::handle_message(const std::string& sender, const Envelope& message) {
  for (const StepVerdict& entry : message.overdue_values().steps()) {
    const std::optional<grid::Step> step = area_.decode_step(area_.model_version, entry);
    if (step && step_detector_.restore_step(*step)) {
      store_.add_verdict(*step);
      store_.schedule_write();
    }
  }
  for (const OverdueValues::Entry& entry : message.overdue_values().entries()) {
    const grid::OverdueValue overdue{.sensor = entry.sensor(),
                                     .snapshot_id = entry.snapshot_id(),
                                     .value = {entry.first_value(), entry.second_value()},
                                     .repeat_count = entry.repeat_count(),
                                     .longest_repeat_count = entry.longest_repeat_count(),
                                     .value_count = static_cast<std::uint8_t>(entry.value_count()),
                                     .is_frozen = entry.is_frozen()};
    detector_.adopt_value(area_.catalog->get_reading_member(entry.sensor()).stream, overdue);
    // This gateway may be the only one to receive the value that ends the verdict, and then has to delete it.
    if (overdue.is_frozen) {
      store_.add_verdict(overdue);
      store_.schedule_write();
    }
  }
  if (!is_area_gateway(sender)) {
    subscribers_[sender] = environment_.get_monotonic_time();
    send_to_subscribers(message, sender);
  }
}

void FreezeExchange::restore_verdicts(const grid::FrozenReadings& readings) {
  for (const auto& [key, value] : readings.values) {
    if (const std::optional<Index> reading = area_.find_reading(readings.model_version, key.first, key.second)) {
      store_.add_verdict(grid::OverdueValue{.sensor = *reading,
                                            .snapshot_id = readings.snapshot_id,
                                            .value = value,
                                            .value_count = 1,
                                            .is_frozen = true});
    }
  }
  store_.apply_verdicts();
  store_.schedule_write();
}

void FreezeExchange::continue_histories(const std::vector<const FreezeExchange*>& sources) {
  has_continued_histories_ = true;
  for (const FreezeExchange* source : sources) {
    copy_histories(*source);
  }
  store_.apply_verdicts();
  store_.finish_inheritance();
}

// After a change between a balanced and a per-phase model the values differ, but the history still shows that the
// sensor is no constant one.
void FreezeExchange::copy_histories(const FreezeExchange& source) {
  const grid::FrameCatalog& source_catalog = *source.area_.catalog;
  const Index source_stride = source_catalog.get_readings_per_sensor();
  bool shares_sensor = false;
  for (Index sensor = 0; sensor < source_catalog.get_members().size(); ++sensor) {
    const grid::FrameCatalog::Member& member = source_catalog.get_members()[sensor];
    const std::optional<Index> first_reading = area_.find_reading(source.area_.model_version, member.id, 0);
    for (Index offset = 0; first_reading && offset < area_.catalog->get_readings_per_sensor(); ++offset) {
      detector_.copy_history(source.detector_, member.stream, (source_stride * sensor) + (offset % source_stride),
                             area_.catalog->get_reading_member(*first_reading).stream, *first_reading + offset);
      if (source_stride == area_.catalog->get_readings_per_sensor()) {
        step_detector_.copy_history(source.step_detector_, (source_stride * sensor) + offset, *first_reading + offset);
      }
      shares_sensor = true;
    }
  }
  if (shares_sensor) {
    detector_.copy_movements(source.detector_);
  }
}

bool FreezeExchange::is_area_gateway(const std::string& name) const {
  return std::ranges::count(area_gateways_, name) > 0;
}

void FreezeExchange::send_to_subscribers(const Envelope& message, const std::string& excluded_name) {
  const Duration oldest_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(subscribers_, [oldest_time](const auto& entry) { return entry.second < oldest_time; });
  for (const auto& [name, time] : subscribers_) {
    if (name != excluded_name && !is_empty(message.overdue_values())) {
      environment_.send_message(name, message);
    }
  }
}

void FreezeExchange::send_values() {
  const std::string& own_name = environment_.get_node_name();
  Envelope message;
  OverdueValues& values = *message.mutable_overdue_values() = std::exchange(unsent_values_, {});
  if (is_empty(values) && is_area_gateway(own_name)) {
    return;
  }
  values.set_model_version(area_.model_version);
  values.set_area(area_.area);
  for (const std::string& name : area_gateways_) {
    if (name != own_name) {
      environment_.send_message(name, message);
    }
  }
  send_to_subscribers(message, own_name);
}

}  // namespace gridse::protocol
