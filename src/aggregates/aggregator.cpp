#include "aggregates/aggregator.h"

#include "cluster/areas.h"
#include "cluster/retention.h"

namespace gridse::aggregates {

void Aggregator::start() {
  record_settings();
  schedule_poll();
}

void Aggregator::record_settings() {
  record_own_settings(reader_.environment, reader_.cluster).on_ready([this](const Future<bool>& result) {
    has_recorded_settings_ = !result.get_error() && result.get_value();
    if (!has_recorded_settings_) reader_.environment.set_timer(protocol::kResendDelay, [this] { record_settings(); });
  });
}

void Aggregator::schedule_poll() {
  // By the middle of a period its estimate is normally delivered.
  const protocol::Duration period = reader_.cluster.period;
  const protocol::Duration phase = (protocol::Duration(reader_.environment.get_wall_time_ms()) + (period / 2)) % period;
  reader_.environment.set_timer(period - phase, [this] {
    if (has_recorded_settings_) poll_areas();
    schedule_poll();
  });
}

void Aggregator::poll_areas() {
  const std::vector<protocol::NodeDescription> gateways = reader_.cluster.get_nodes(protocol::NodeRole::kGateway);
  const auto is_this_gateway = [&](std::size_t index) {
    return gateways[index].name == reader_.environment.get_node_name();
  };
  polled_areas_.clear();
  std::vector<Index> primary_areas;
  for (const Id area : reader_.plans.get_own_areas()) {
    const std::vector<std::size_t> twins =
        protocol::select_area_gateways(gateways, area, reader_.cluster.get_quorums().twin_count);
    const std::size_t rank = std::ranges::find_if(twins, is_this_gateway) - twins.begin();
    const auto poll_area = [&](Index polled_area) {
      polled_areas_.push_back(polled_area);
      if (rank == 0) primary_areas.push_back(polled_area);
      get_area(polled_area).poll(rank);
    };
    poll_area(area);
    for (Index former = reader_.plans.get_area_count(); area == 0 && former < get_area(0).get_area_count(); ++former) {
      poll_area(former);
    }
  }
  scrubber_.poll(primary_areas);
}

void Aggregator::fill_report(protocol::NodeReport& report) const {
  protocol::AggregationReport& aggregation = *report.mutable_aggregation();
  if (has_recorded_settings_) {
    aggregation.set_interval_ms(reader_.cluster.aggregate_interval.count());
    aggregation.set_retention_ms(protocol::encode_retention(reader_.cluster.aggregate_retention));
  }
  for (const Index area : polled_areas_) {
    if (const std::optional<std::string> error = areas_.at(area).find_lasting_error()) aggregation.add_errors(*error);
  }
  scrubber_.fill_report(aggregation);
}

}  // namespace gridse::aggregates
