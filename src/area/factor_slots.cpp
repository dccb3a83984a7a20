#include "area/factor_slots.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/input_error.h"
#include "estimation/factor_codec.h"

namespace gridse::protocol {
namespace {

bool check_frame_list(const std::string& sender, const FrameList& frames) {
  if (frames.streams_size() != frames.fingerprints_size()) {
    spdlog::error("{} sent {} streams with {} fingerprints", sender, frames.streams_size(), frames.fingerprints_size());
  }
  return frames.streams_size() == frames.fingerprints_size();
}

std::optional<estimation::BorderFactor> try_decode_factor(const std::string& worker, const FactorReport& report) {
  try {
    return estimation::decode_factor(report.factor());
  } catch (const InputError& error) {
    spdlog::error("{} sent a malformed factor of feeder {}: {}", worker, report.feeder_id(), error.what());
    return std::nullopt;
  }
}

}  // namespace

FactorSlots::Stream& FactorSlots::record_frame(Index stream, std::uint64_t fingerprint) {
  Stream& entry = streams_[stream];
  entry.first_fingerprint = entry.first_fingerprint.value_or(fingerprint);
  if (entry.first_fingerprint != fingerprint) {
    conflicting_streams_.insert(stream);
  }
  return entry;
}

bool FactorSlots::add_frames(const std::string& gateway, const FrameNotice& notice) {
  const FrameList& frames = notice.frames();
  if (!check_frame_list(gateway, frames)) {
    return false;
  }
  const std::size_t previous_count = streams_.size();
  for (int index = 0; const Index stream : frames.streams()) {
    record_frame(stream, frames.fingerprints(index++)).notices.push_back(notice_senders_.size());
  }
  for (const Index stream : notice.unrouted_streams()) {
    streams_.try_emplace(stream);
  }
  notice_senders_.push_back(gateway);
  return streams_.size() > previous_count;
}

bool FactorSlots::add_factor(const std::string& worker, const FactorReport& report) {
  if (!check_frame_list(worker, report.frames())) {
    return false;
  }
  const bool is_first = !slots_.contains(report.plan_digest());
  auto& slot = slots_[report.plan_digest()];
  if (!slot.contains(report.pass_digest())) {
    std::optional<estimation::BorderFactor> content = try_decode_factor(worker, report);
    if (!content) {
      return false;
    }
    slot[report.pass_digest()] = std::make_shared<Factor>(Factor{report, *std::move(content)});
    for (int index = 0; const Index stream : report.frames().streams()) {
      record_frame(stream, report.frames().fingerprints(index++));
    }
    update_eligible_frames(report);
  }
  slot.at(report.pass_digest())->workers.insert(worker);
  return is_first;
}

// The only gateway with the frame of an outdated pass may have failed since.
void FactorSlots::set_topology(const Layout& layout, TopologyVersion tolerance_version) {
  tolerance_version_ = tolerance_version;
  plan_digests_.clear();
  for (const FeederLayout& feeder : layout.feeders()) {
    plan_digests_.insert(feeder.plan().digest());
  }
  for (auto& [stream, entry] : streams_) {
    entry.eligible_fingerprint = Stream().eligible_fingerprint;
  }
  for (const auto& [plan_digest, slot] : slots_) {
    for (const auto& [pass_digest, factor] : slot) {
      update_eligible_frames(factor->report);
    }
  }
}

void FactorSlots::update_eligible_frames(const FactorReport& report) {
  if (report.tolerance_version() != tolerance_version_ || !plan_digests_.contains(report.plan_digest())) {
    return;
  }
  add_eligible_frames(report.frames());
}

void FactorSlots::add_eligible_frames(const FrameList& frames) {
  for (int index = 0; index < std::min(frames.streams_size(), frames.fingerprints_size()); ++index) {
    std::uint64_t& eligible = record_frame(frames.streams(index), frames.fingerprints(index)).eligible_fingerprint;
    eligible = std::min<std::uint64_t>(eligible, frames.fingerprints(index));
  }
}

std::shared_ptr<const Factor> FactorSlots::select_factor(const FeederLayout& feeder) const {
  const auto slot = slots_.find(feeder.plan().digest());
  if (slot == slots_.end()) {
    return nullptr;
  }
  const auto get_sort_key = [](const FactorReport& report) {
    return std::pair(report.stale_zone_ids_size(), -report.frames().streams_size());
  };
  std::shared_ptr<const Factor> best;
  for (const auto& [pass_digest, factor] : slot->second) {
    if (is_eligible(factor->report) && (!best || get_sort_key(factor->report) < get_sort_key(best->report))) {
      best = factor;
    }
  }
  return best;
}

bool FactorSlots::has_substitute(const Factor& factor) const {
  return std::ranges::any_of(slots_.at(factor.report.plan_digest()), [&](const auto& entry) {
    const Factor& other = *entry.second;
    return is_eligible(other.report) && !std::ranges::includes(factor.workers, other.workers);
  });
}

Gaps FactorSlots::count_gaps(const FeederLayout& feeder, const Factor* factor, const StreamSet& silent_streams) const {
  const auto& used_streams = (factor != nullptr ? factor->report : FactorReport::default_instance()).frames().streams();
  Gaps gaps{.stale_zone_count = static_cast<std::uint32_t>(factor == nullptr ? feeder.zone_ids_size()
                                                                             : factor->report.stale_zone_ids_size())};
  if (used_streams.size() < feeder.streams_size()) {
    gaps.missing_slice_count = std::ranges::count_if(feeder.streams(), [&](Index stream) {
      return !std::ranges::binary_search(used_streams, stream) &&
             (has_frame(stream) || !silent_streams.contains(stream));
    });
  }
  return gaps;
}

bool FactorSlots::has_all_known_frames(const FeederLayout& feeder, const Factor& factor) const {
  return factor.report.frames().streams_size() ==
         std::ranges::count_if(feeder.streams(), std::bind_front(&FactorSlots::has_frame, this));
}

std::set<std::string> FactorSlots::get_gateways(Index stream) const {
  std::set<std::string> gateways;
  if (has_frame(stream)) {
    for (const Index notice : streams_.at(stream).notices) {
      gateways.insert(notice_senders_[notice]);
    }
  }
  return gateways;
}

bool FactorSlots::is_eligible(const FactorReport& report) const {
  return report.tolerance_version() == tolerance_version_ && !excluded_passes_.contains(report.pass_digest()) &&
         has_eligible_frames(report);
}

bool FactorSlots::has_eligible_frames(const FactorReport& report) const {
  return std::ranges::equal(report.frames().streams(), report.frames().fingerprints(), {},
                            [this](Index stream) { return streams_.at(stream).eligible_fingerprint; });
}

}  // namespace gridse::protocol
