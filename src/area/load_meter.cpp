#include "area/load_meter.h"

namespace gridse::protocol {

void LoadMeter::record_result() {
  if (awaited_ != Awaited::kNothing) {
    const std::int64_t time_ms = std::max(round_.host.get_time_ms(), result_time_ms_);
    work_duration_ += Duration(time_ms - std::exchange(result_time_ms_, time_ms));
  }
}

void LoadMeter::advance_meter(Awaited awaited, const std::function<bool()>& lacks_known_frame) {
  if (has_withdrawn_) {
    return;
  }
  const HostContext& host = round_.host;
  const bool is_shedding = host.view.get_area_shedding(round_.range.first).shed_fraction() > 0;
  if (const Awaited previous = std::exchange(awaited_, awaited); previous != awaited) {
    const std::int64_t time_ms = std::max(host.get_time_ms(), result_time_ms_);
    stalled_duration_ += Duration(previous == Awaited::kNothing ? 0 : time_ms - result_time_ms_);
    wait_start_time_ms_ = result_time_ms_ = time_ms;
    is_finished_ = previous == Awaited::kShards && awaited == Awaited::kNothing;
    if (is_finished_ && (is_shedding || has_passed_report_time_)) {
      send_load(/*lacks_known_frame=*/false);
    }
  }
  const Cutoffs& cutoffs = host.cluster.cutoffs;
  const Duration report_time = cutoffs.commit - (round_.get_resend_interval() / 2) - (host.cluster.round_trip / 2);
  if (has_passed_report_time_ || !round_.check_time_reached(round_.snapshot_id + report_time.count())) {
    return;
  }
  has_passed_report_time_ = true;
  const Duration open_duration(awaited == Awaited::kNothing ? 0 : host.get_time_ms() - result_time_ms_);
  const bool lacks_frame = lacks_known_frame();
  if (is_shedding || lacks_frame ||
      work_duration_ + stalled_duration_ + open_duration >= cutoffs.commit - cutoffs.factors) {
    send_load(lacks_frame);
  }
}

void LoadMeter::report_withdrawal() {
  if (awaited_ == Awaited::kShards) {
    has_withdrawn_ = is_finished_ = true;
    send_load(/*lacks_known_frame=*/false);
  }
}

void LoadMeter::send_load(bool lacks_known_frame) const {
  HostContext& host = round_.host;
  const std::int64_t time_ms = std::max(host.get_time_ms(), result_time_ms_);
  Envelope message;
  AreaLoad& load = *message.mutable_area_load();
  load.set_snapshot_id(round_.snapshot_id);
  load.set_area(round_.range.first);
  load.set_work_ms(work_duration_.count());
  load.set_stalled_ms(stalled_duration_.count() + (awaited_ == Awaited::kNothing ? 0 : time_ms - result_time_ms_));
  load.set_shard_wait_ms(awaited_ == Awaited::kShards ? time_ms - wait_start_time_ms_ : 0);
  load.set_ingest_ms(std::max(round_.ingest_duration, Duration(0)).count());
  load.set_lacks_known_frame(lacks_known_frame);
  load.set_is_finished(is_finished_);
  const Index area_count = round_.get_area_count();
  for (const std::string& coordinator : host.list_hosts({0, area_count}, area_count)) {
    host.send_to_host(coordinator, message);
  }
}

}  // namespace gridse::protocol
