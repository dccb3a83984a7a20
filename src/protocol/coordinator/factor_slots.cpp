#include "protocol/coordinator/factor_slots.h"

#include <algorithm>

#include "estimation/factor_codec.h"

namespace gridse::protocol {

std::size_t count_missing_parts(const FeederLayout& feeder, const Factor* factor) {
  if (factor == nullptr) {
    return (kStaleZoneWeight * feeder.zone_ids_size()) + feeder.streams_size();
  }
  return (kStaleZoneWeight * factor->report.stale_zone_ids_size()) + feeder.streams_size() -
         factor->report.frames().streams_size();
}

FactorSlots::Stream& FactorSlots::record_frame(Index stream, std::uint64_t fingerprint) {
  streams_.resize(std::max<std::size_t>(streams_.size(), stream + 1));
  Stream& entry = streams_[stream];
  entry.first_fingerprint = entry.first_fingerprint.value_or(fingerprint);
  entry.has_conflict |= entry.first_fingerprint != fingerprint;
  return entry;
}

bool FactorSlots::add_frames(const std::string& gateway, const FrameList& frames) {
  bool has_first_frame = false;
  for (int index = 0; const Index stream : frames.streams()) {
    has_first_frame |= !has_frame(stream);
    record_frame(stream, frames.fingerprints().at(index++)).notices.push_back(notice_senders_.size());
  }
  notice_senders_.push_back(gateway);
  return has_first_frame;
}

bool FactorSlots::add_factor(const std::string& worker, const FactorReport& report) {
  const bool is_first = !slots_.contains(report.plan_digest());
  std::shared_ptr<Factor>& factor = slots_[report.plan_digest()][report.pass_digest()];
  if (!factor) {
    factor = std::make_shared<Factor>(Factor{.report = report});
    for (int index = 0; const Index stream : report.frames().streams()) {
      const std::uint64_t fingerprint = report.frames().fingerprints().at(index++);
      Stream& entry = record_frame(stream, fingerprint);
      entry.eligible_fingerprint = std::min(entry.eligible_fingerprint, fingerprint);
    }
  }
  if (!factor->content && report.has_factor()) {
    factor->content = estimation::decode_factor(report.factor());
    omitted_factors_.erase(report.plan_digest());
  } else if (!factor->content) {
    omitted_factors_[report.plan_digest()] = worker;
  }
  factor->workers.insert(worker);
  return is_first;
}

std::shared_ptr<const Factor> FactorSlots::select_factor(const FeederLayout& feeder) const {
  const auto slot = slots_.find(feeder.plan().digest());
  if (slot == slots_.end()) {
    return nullptr;
  }
  std::shared_ptr<const Factor> best;
  for (const auto& [pass_digest, factor] : slot->second) {
    if (factor->content && is_eligible(factor->report) &&
        (!best || count_missing_parts(feeder, factor.get()) < count_missing_parts(feeder, best.get()))) {
      best = factor;
    }
  }
  return best;
}

bool FactorSlots::has_all_known_frames(const FeederLayout& feeder, const Factor& factor) const {
  return factor.report.frames().streams_size() ==
         std::ranges::count_if(feeder.streams(), std::bind_front(&FactorSlots::has_frame, this));
}

std::set<std::string> FactorSlots::get_gateways(Index stream) const {
  std::set<std::string> gateways;
  if (has_frame(stream)) {
    for (const Index notice : streams_[stream].notices) {
      gateways.insert(notice_senders_[notice]);
    }
  }
  return gateways;
}

std::vector<Index> FactorSlots::get_conflicting_streams() const {
  std::vector<Index> conflicting_streams;
  for (Index stream = 0; stream < streams_.size(); ++stream) {
    if (streams_[stream].has_conflict) {
      conflicting_streams.push_back(stream);
    }
  }
  return conflicting_streams;
}

bool FactorSlots::is_eligible(const FactorReport& report) const {
  return !excluded_passes_.contains(report.pass_digest()) &&
         std::ranges::equal(report.frames().streams(), report.frames().fingerprints(), {},
                            [this](Index stream) { return streams_[stream].eligible_fingerprint; });
}

}  // namespace gridse::protocol
