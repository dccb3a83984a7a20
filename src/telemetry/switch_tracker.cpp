#include "telemetry/switch_tracker.h"

#include <algorithm>

#include "telemetry/points/row_parser.h"

namespace gridse::telemetry {
namespace {

using protocol::ReportTime;

constexpr std::int64_t kCheckIntervalMs = 25;
// Exceeds the time until a logged report is read back.
constexpr std::int64_t kResendIntervalMs = 250;
// Keeps a change below the topology log's size limit.
constexpr int kGroupSizeLimit = 4000;
constexpr std::int64_t kWholeSecondMs = 1000;

bool is_undated(const ReportTime& time) { return time.is_fetched() && !time.has_device_time_ms(); }

// Whether one gateway can tell that the report at `time` followed the one at `earlier`, which arrived before it.
bool is_in_order(const ReportTime& time, const ReportTime& earlier) {
  if (!time.has_device_time_ms() || is_undated(earlier)) return !is_undated(time);
  const std::int64_t earlier_ms = get_report_time_ms(earlier);
  return time.device_time_ms() > earlier_ms || (time.device_time_ms() == earlier_ms && !time.is_fetched());
}

}  // namespace

SwitchTracker::SwitchTracker(const TelemetryModel& model, const std::vector<SourceStatus>& statuses,
                             Milliseconds period)
    : model_(model), statuses_(statuses), period_ms_(period.count()) {
  for (Index index = 0; index < model.map.points.size(); ++index) {
    const Point& point = model.map.points[index];
    if (point.is_measurement()) continue;
    tracks_[index].attributes = point.attributes;
    points_by_element_.emplace(point.element_id, index);
  }
}

void SwitchTracker::record_sample(const PointSample& sample, const Delivery& delivery) {
  Track& track = tracks_.at(sample.point);
  const ReportTime time = make_report_time(sample, delivery);
  track.arrival_time_ms = time.arrival_time_ms();
  track.interruption_count = get_status(sample.point).get_interruption_count();
  track.device_time_ms = time.device_time_ms();
  const auto is_uninterrupted = [&track](const std::optional<Run>& run) {
    return run && run->interruption_count == track.interruption_count;
  };
  if (is_uninterrupted(track.current) && sample.get_number() == track.current->value &&
      is_in_order(time, track.current->last)) {
    track.current->last = time;
    if (!delivery.is_audited) track.current->known_until_ms.reset();
    return;
  }
  end_current_run(sample.point, time.arrival_time_ms());
  if (!sample.value) return;
  const int value = static_cast<int>(sample.value->value);
  const bool is_transition =
      is_uninterrupted(track.previous) && track.previous->value != value && !track.previous->last.is_fetched();
  track.current = {value, time, time, is_transition, track.interruption_count};
  // The link that has dropped this report may have dropped an unretained successor too.
  if (delivery.is_audited && !delivery.is_fetched) track.current->known_until_ms = delivery.sent_after_ms;
  schedule_point(sample.point, 0);
}

ReportTime SwitchTracker::make_report_time(const PointSample& sample, const Delivery& delivery) const {
  // Arrival times order the reports that have no others, so two of them must differ.
  const std::int64_t last_arrival_ms = tracks_.at(sample.point).arrival_time_ms;
  const std::int64_t arrival_ms =
      last_arrival_ms >= delivery.arrival.latest_ms && last_arrival_ms < delivery.arrival.latest_ms + period_ms_
          ? last_arrival_ms + 1
          : delivery.arrival.latest_ms;
  ReportTime time;
  time.set_is_fetched(delivery.is_fetched);
  // The progress does not cover a message that the broker has dropped.
  time.set_sent_after_ms(delivery.is_audited && !delivery.is_fetched ? delivery.sent_after_ms
                                                                     : get_status(sample.point).get_progress_time_ms());
  time.set_arrival_time_ms(arrival_ms);
  TimeRange switching = delivery.occurrence.value_or(delivery.arrival);
  if (sample.time_ms) {
    const std::int64_t device_ms = *sample.time_ms;
    time.set_device_time_ms(device_ms);
    // A switching may be announced up to a period ahead. A time that is known to be wrong only orders the reports.
    if (device_ms <= arrival_ms + period_ms_ && (!delivery.is_unsynchronized || device_ms >= arrival_ms - period_ms_)) {
      // A time in whole seconds may be truncated.
      switching = {device_ms, device_ms % kWholeSecondMs == 0
                                  ? std::clamp(arrival_ms, device_ms + 1, device_ms + kWholeSecondMs)
                                  : device_ms};
    }
  }
  time.set_earliest_time_ms(switching.earliest_ms);
  time.set_latest_time_ms(switching.latest_ms);
  return time;
}

bool SwitchTracker::is_later(const Run& run, const std::optional<Run>& previous) {
  return !previous || is_in_order(run.last, previous->last);
}

void SwitchTracker::end_current_run(Index point, std::int64_t time_ms) {
  Track& track = tracks_.at(point);
  const std::int64_t max_time_ms = time_ms + period_ms_;
  // The cluster's clock has been set back since.
  if (track.previous && track.previous->last.arrival_time_ms() > max_time_ms) track.previous.reset();
  std::optional<Run> run = std::exchange(track.current, std::nullopt);
  if (!run || std::max(run->last.device_time_ms(), run->last.arrival_time_ms()) > max_time_ms ||
      !is_later(*run, track.previous)) {
    return;
  }
  run->known_until_ms = add_progress(point, *run, run->last).known_until_ms();
  track.previous = std::move(run);
}

ReportTime SwitchTracker::add_progress(Index point, const Run& run, ReportTime time) const {
  time.set_known_until_ms(
      run.known_until_ms.value_or(std::max(run.last.is_fetched() ? 0 : run.last.sent_after_ms(),
                                           get_status(point).get_progress_time_ms(run.interruption_count))));
  return time;
}

void SwitchTracker::set_model(const IndexedNetwork& network, protocol::TopologyVersion model_version,
                              protocol::SwitchTable table) {
  table_ = std::move(table);
  model_version_ = model_version;
  for (auto& [index, track] : tracks_) {
    const Point& point = model_.map.points[index];
    track.is_replaced = is_element_replaced(network, point);
    track.attributes = list_switch_attributes(network, point.element_id, point.component);
    std::erase_if(track.attributes, [&](const SwitchAttribute& attribute) {
      return track.is_replaced || std::ranges::count(point.attributes, attribute.index, &SwitchAttribute::index) == 0;
    });
    schedule_point(index, 0);
  }
}

void SwitchTracker::apply_change(const protocol::LoggedChange& change) {
  table_.apply_change(change);
  const auto update_points = [&](Id id) {
    for (auto [entry, end] = points_by_element_.equal_range(id); entry != end; ++entry) {
      const Index point = entry->second;
      Track& track = tracks_.at(point);
      // An operator's action voids the earlier times, which is how a device whose clock was set back is followed again.
      const auto is_void = [&](const SwitchAttribute& attribute) {
        return is_before_entry(add_progress(point, *track.previous, track.previous->last),
                               get_logged_state(point, attribute), change.recorded_time_ms);
      };
      if (track.previous && std::ranges::any_of(track.attributes, is_void)) track.previous.reset();
      schedule_point(point, 0);
    }
  };
  std::ranges::for_each(change.elements, update_points, &grid::ElementChange::id);
  if (change.switching) std::ranges::for_each(change.switching->released_element_ids(), update_points);
}

protocol::SwitchState SwitchTracker::get_logged_state(Index point, const SwitchAttribute& attribute) const {
  protocol::SwitchState state = table_.get_state({model_.map.points[point].element_id, attribute.index});
  if (!state.has_value()) state.set_value(attribute.initial_value);
  return state;
}

std::optional<SwitchTracker::Report> SwitchTracker::find_report(Index point, const SwitchAttribute& attribute,
                                                                std::int64_t time_ms) const {
  const Track& track = tracks_.at(point);
  const protocol::SwitchState state = get_logged_state(point, attribute);
  const std::optional<Run>& run = track.current && (state.is_override() || is_later(*track.current, track.previous))
                                      ? track.current
                                      : track.previous;
  if (!run || !attribute.contains(run->value)) return std::nullopt;
  protocol::SwitchReport report;
  report.set_element_id(state.element_id());
  report.set_component(static_cast<std::uint32_t>(model_.map.points[point].component));
  report.set_attribute(attribute.index);
  report.set_value(run->value);
  report.set_is_transition(run->is_transition);
  // The first report has the time of the switching. A repetition may be later than the log although that is not.
  for (const ReportTime* run_time : {&run->first, &run->last}) {
    const ReportTime time = add_progress(point, *run, *run_time);
    if (is_report_accepted(report, time, state, time_ms + period_ms_)) return Report(time, report);
    report.set_is_transition(false);
  }
  return std::nullopt;
}

bool SwitchTracker::is_settled(Index point) const {
  const Track& track = tracks_.at(point);
  return !track.current || std::ranges::all_of(track.attributes, [&](const SwitchAttribute& attribute) {
    const protocol::SwitchState state = get_logged_state(point, attribute);
    return state.is_override() != (state.value() == track.current->value);
  });
}

void SwitchTracker::schedule_point(Index point, std::int64_t due_time_ms) {
  schedule_.erase({std::exchange(tracks_.at(point).due_time_ms, due_time_ms), point});
  schedule_.emplace(due_time_ms, point);
}

std::optional<protocol::SwitchReportBatch> SwitchTracker::take_reports(std::int64_t time_ms) {
  std::set<Index> points;
  // The second condition holds after the clock has been set back.
  while (!schedule_.empty() && (schedule_.begin()->first <= time_ms ||
                                schedule_.rbegin()->first > time_ms + period_ms_ + kResendIntervalMs)) {
    points.insert(schedule_.extract(schedule_.begin()).value().second);
  }
  std::optional<protocol::SwitchReportBatch> batch;
  std::map<std::pair<Index, std::string>, protocol::SwitchReportBatch::Group*> groups;  // by source and time
  for (const Index point : points) {
    bool has_report = false;
    for (const SwitchAttribute& attribute : tracks_.at(point).attributes) {
      const std::optional<Report> report = find_report(point, attribute, time_ms);
      if (!report) continue;
      has_report = true;
      if (!batch) batch.emplace().set_model_version(model_version_);
      auto*& group = groups[{*model_.point_sources[point], report->first.SerializeAsString()}];
      if (group == nullptr || group->reports_size() == kGroupSizeLimit) {
        group = batch->add_groups();
        group->set_source(get_status(point).get_name());
        *group->mutable_time() = report->first;
      }
      *group->add_reports() = report->second;
    }
    if (has_report || !is_settled(point)) {
      schedule_point(point, time_ms + (has_report ? kResendIntervalMs : kCheckIntervalMs));
    }
  }
  return batch;
}

std::int64_t SwitchTracker::get_confirmation_time_ms(Index point) const {
  const Track& track = tracks_.at(point);
  return track.arrival_time_ms == 0 ? 0 : get_status(point).get_progress_time_ms(track.interruption_count);
}

bool SwitchTracker::may_be_lost_report(const PointSample& sample, const Delivery& delivery) const {
  const Track& track = tracks_.at(sample.point);
  if (track.arrival_time_ms == 0 || track.interruption_count != get_status(sample.point).get_interruption_count()) {
    return true;
  }
  if (sample.get_number() == (track.current ? std::optional<double>(track.current->value) : std::nullopt)) return false;
  // A recloser can send the same payload twice only within one tick of its clock.
  return !sample.time_ms || sample.time_ms == track.device_time_ms ||
         (sample.time_ms > track.device_time_ms && !delivery.repeats_payload);
}

bool SwitchTracker::is_switching_pending(Index point) const {
  const Track& track = tracks_.at(point);
  return track.current && std::ranges::any_of(track.attributes, [&](const SwitchAttribute& attribute) {
           const protocol::SwitchState state = get_logged_state(point, attribute);
           return !state.is_override() && state.value() != track.current->value;
         });
}

bool SwitchTracker::has_reported(Index point) const {
  const Track& track = tracks_.at(point);
  const auto is_valid = [&](const std::optional<Run>& run) {
    return run && model_.map.points[point].attributes.front().contains(run->value) &&
           run->first.device_time_ms() <= run->first.arrival_time_ms() + period_ms_;
  };
  return is_valid(track.current) || is_valid(track.previous);
}

std::optional<SwitchDoubt> SwitchTracker::find_doubt(Index point, std::int64_t time_ms) const {
  const Track& track = tracks_.at(point);
  const SourceStatus& status = get_status(point);
  const std::optional<Milliseconds> timeout =
      model_.config.sources[*model_.point_sources[point]].get_state_timeout(Milliseconds(period_ms_));
  if (track.is_replaced) return SwitchDoubt{"element_replaced"};
  if (!is_log_current_) return SwitchDoubt{"log_unreadable"};
  std::optional<SwitchDoubt> doubt;
  if (track.arrival_time_ms == 0 || track.interruption_count != status.get_interruption_count() ||
      !status.is_delivering()) {
    doubt = {"no_report"};
  } else if (!track.current) {
    doubt = {"invalid"};
  } else if (const ReportTime& last = track.current->last;
             timeout && Milliseconds(time_ms - (last.is_fetched() ? get_report_time_ms(last)
                                                                  : last.arrival_time_ms())) > *timeout) {
    doubt = {"expired"};
  }
  const bool has_current_report = !doubt;
  bool is_overridden = false;
  std::optional<int> reported_value;
  for (const SwitchAttribute& attribute : track.attributes) {
    const protocol::SwitchState state = get_logged_state(point, attribute);
    is_overridden |= state.is_override();
    if (!has_current_report || state.value() == track.current->value) continue;
    reported_value = track.current->value;
    if (state.is_override()) continue;
    if (!attribute.contains(*reported_value)) {
      doubt = {"out_of_range", reported_value};
    } else if (track.current->first.device_time_ms() > time_ms + period_ms_) {
      doubt = {"time_ahead", reported_value};
    } else {
      doubt = {find_report(point, attribute, time_ms) ? kNotYetLoggedCause : "unordered", reported_value};
    }
  }
  if (is_overridden && !(doubt && doubt->reported_value)) return SwitchDoubt{kOverriddenCause, reported_value};
  return doubt;
}

}  // namespace gridse::telemetry
