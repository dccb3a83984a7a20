#include "protocol/coordinator/factor_slots.h"

#include <algorithm>

namespace gridse::protocol {

std::size_t count_missing_parts(const FeederLayout& feeder, const Factor* factor) {
  if (factor == nullptr) {
    return (kStaleZoneWeight * feeder.zone_ids_size()) + feeder.streams_size();
  }
  return (kStaleZoneWeight * factor->report.stale_zone_ids_size()) + feeder.streams_size() -
         factor->report.frames_size();
}

bool FactorSlots::add_frame(const std::string& gateway, const FrameIdentity& frame) {
  const bool is_first = !streams_.contains(frame.stream());
  Stream& stream = streams_[frame.stream()];
  stream.gateways.insert(gateway);
  stream.known_digests.insert(frame.digest());
  return is_first;
}

bool FactorSlots::add_factor(const std::string& worker, const FactorReport& report) {
  const bool is_first = !slots_.contains(report.plan_digest());
  std::shared_ptr<Factor>& factor = slots_[report.plan_digest()][report.pass_digest()];
  if (!factor) {
    factor = std::make_shared<Factor>(Factor{.report = report});
    for (const FrameIdentity& frame : report.frames()) {
      Stream& stream = streams_[frame.stream()];
      stream.known_digests.insert(frame.digest());
      stream.used_digests.insert(frame.digest());
    }
  }
  factor->workers.insert(worker);
  return is_first;
}

std::shared_ptr<const Factor> FactorSlots::select_factor(const FeederLayout& feeder) const {
  const auto slot = slots_.find(feeder.plan().digest());
  if (slot == slots_.end()) {
    return nullptr;
  }
  const auto get_rank = [](const Factor& factor) {
    return std::pair(factor.report.frames_size(), -factor.report.stale_zone_ids_size());
  };
  std::shared_ptr<const Factor> best;
  for (const auto& [pass_digest, factor] : slot->second) {
    if (is_eligible(factor->report) && (!best || get_rank(*factor) > get_rank(*best))) {
      best = factor;
    }
  }
  return best;
}

bool FactorSlots::has_all_known_frames(const FeederLayout& feeder, const Factor& factor) const {
  return factor.report.frames_size() ==
         std::ranges::count_if(feeder.streams(), [this](Index stream) { return streams_.contains(stream); });
}

std::set<std::string> FactorSlots::get_gateways(Index stream) const {
  return streams_.contains(stream) ? streams_.at(stream).gateways : std::set<std::string>();
}

std::vector<Index> FactorSlots::get_conflicting_streams() const {
  std::vector<Index> conflicting_streams;
  for (const auto& [index, stream] : streams_) {
    if (stream.known_digests.size() > 1) {
      conflicting_streams.push_back(index);
    }
  }
  return conflicting_streams;
}

bool FactorSlots::is_eligible(const FactorReport& report) const {
  return !excluded_passes_.contains(report.pass_digest()) &&
         std::ranges::all_of(report.frames(), [this](const FrameIdentity& frame) {
           return frame.digest() == *streams_.at(frame.stream()).used_digests.begin();
         });
}

}  // namespace gridse::protocol
