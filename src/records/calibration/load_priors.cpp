#include "records/calibration/load_priors.h"

#include "cluster/record_codec.h"
#include "common/compression.h"

namespace gridse::protocol {

const BlobReference& select_load_priors(const LoadProfiles& profiles, std::int64_t time_ms) {
  std::int64_t offset_ms = 0;
  for (bool is_first = true; const LoadProfiles::Offset& offset : profiles.offsets()) {
    if (std::exchange(is_first, false) || offset.start_time_ms() <= time_ms) offset_ms = offset.offset_ms();
  }
  const std::int64_t hour = std::chrono::milliseconds(time_ms + offset_ms) / std::chrono::hours(1);
  return profiles.priors().at((get_day_kind(get_weekday(hour / kHoursPerDay)) * kHoursPerDay) +
                              static_cast<int>(hour % kHoursPerDay));
}

std::string encode_load_priors(std::span<const calibration::LoadEntry> entries) {
  LoadPriors record;
  for (std::int64_t previous_id = 0; const calibration::LoadEntry& entry : entries) {
    record.add_id_steps(entry.id - std::exchange(previous_id, entry.id));
    record.add_p(entry.p);
    record.add_q(entry.has_q ? entry.q : std::numeric_limits<float>::quiet_NaN());
    record.add_sigmas(entry.sigma);
  }
  return compress_content(encode_record(std::move(record)));
}

Proposals decode_load_priors(std::string_view content) {
  const auto record = decode_record<LoadPriors>(decompress_content(content));
  Proposals proposals(1);
  std::int64_t id = 0;
  for (int index = 0; index < record.id_steps_size(); ++index) {
    const float q = record.q().at(index);
    proposals[0].calibration.loads.push_back({static_cast<Id>(id += record.id_steps(index)), record.p().at(index),
                                              std::isnan(q) ? 0 : q, !std::isnan(q), record.sigmas().at(index)});
  }
  return proposals;
}

}  // namespace gridse::protocol
