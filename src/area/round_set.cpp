#include "area/round_set.h"

namespace gridse::protocol {

bool RoundSet::admit_model(TopologyVersion model_version) {
  if (model_version > model_version_) {
    model_version_ = model_version;
    areas_.clear();
    regions_.clear();
  }
  return model_version == model_version_;
}

AreaRound* RoundSet::find_or_add_area(TopologyVersion model_version, Index area) {
  return admit_model(model_version)
             ? &areas_.try_emplace(area, host_, snapshot_id_, model_version, AreaRange{area, 1}).first->second
             : nullptr;
}

RangeRound* RoundSet::find_or_add_round(TopologyVersion model_version, AreaRange range) {
  if (range.count <= 1) {
    return find_or_add_area(model_version, range.first);
  }
  return admit_model(model_version)
             ? &regions_.try_emplace(range, host_, snapshot_id_, model_version, range).first->second
             : nullptr;
}

void RoundSet::add_shard(const ShardReport& report) {
  for (auto& [area, round] : areas_) {
    round.add_shard(report);
  }
}

void RoundSet::advance_rounds() {
  for (auto& [area, round] : areas_) {
    round.advance_round();
  }
  for (auto& [range, round] : regions_) {
    round.advance_round();
  }
}

RangeRound* RoundSet::find_root() {
  if (const auto area = areas_.find(0); area != areas_.end() && area->second.get_context().is_root()) {
    return &area->second;
  }
  const auto root = std::ranges::find_if(regions_, [](auto& entry) { return entry.second.get_context().is_root(); });
  return root == regions_.end() ? nullptr : &root->second;
}

void dispatch_round_message(HostContext& host, const std::string& sender, const Envelope& message,
                            const std::function<RoundSet*(SnapshotId)>& find_rounds) {
  host.last_message_times[sender] = host.environment.get_monotonic_time();
  const auto find_area = [&](const auto& body, Index area) {
    RoundSet* rounds = find_rounds(body.snapshot_id());
    return rounds != nullptr ? rounds->find_or_add_area(body.model_version(), area) : nullptr;
  };
  if (message.has_frame_notice()) {
    host.streams.record_arrivals(message.frame_notice(), host.get_time_ms());
  }
  for (const Index area : message.frame_notice().areas()) {
    if (AreaRound* round = find_area(message.frame_notice(), area)) {
      round->add_frames(sender, message.frame_notice());
    }
  }
  for (const Index area : message.frame_query_reply().areas()) {
    if (AreaRound* round = find_area(message.frame_query_reply(), area)) {
      round->add_registry_reply(sender, message.frame_query_reply());
    }
  }
  for (const FactorReport& report : message.factor_batch().reports()) {
    if (AreaRound* round = find_area(report, report.area())) {
      round->add_factor(sender, report);
    }
  }
  for (const ShardReport& report : message.shard_batch().reports()) {
    if (RoundSet* rounds = find_rounds(report.snapshot_id())) {
      rounds->add_shard(report);
    }
  }
  const RangeMessage& body = message.range();
  if (RoundSet* rounds = message.has_range() ? find_rounds(body.snapshot_id()) : nullptr) {
    if (RangeRound* round = rounds->find_or_add_round(body.model_version(), {body.first_area(), body.area_count()})) {
      round->add_message(sender, body);
    }
  }
}

}  // namespace gridse::protocol
