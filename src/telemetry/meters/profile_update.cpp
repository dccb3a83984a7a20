#include "telemetry/meters/profile_update.h"

#include <ranges>

#include "cluster/record_codec.h"
#include "common/digest.h"
#include "common/error_context.h"
#include "telemetry/meters/supply_capacity.h"

namespace gridse::telemetry {
namespace {

// Zones change their offsets at multiples of a quarter of an hour.
void add_offsets(const TimeZone& zone, std::int64_t time_ms, protocol::LoadProfiles& profiles) {
  constexpr std::int64_t kStepMs = 900'000;
  constexpr std::chrono::milliseconds kHorizon = std::chrono::years(5);
  for (std::int64_t start_ms = time_ms - (time_ms % kStepMs); start_ms < time_ms + kHorizon.count();
       start_ms += kStepMs) {
    const std::int64_t offset_ms = zone.get_local_time_ms(start_ms) - start_ms;
    if (!profiles.offsets().empty() && profiles.offsets().rbegin()->offset_ms() == offset_ms) continue;
    protocol::LoadProfiles::Offset& offset = *profiles.add_offsets();
    offset.set_start_time_ms(start_ms);
    offset.set_offset_ms(offset_ms);
  }
}

std::string select_zone_name(const ProfileUpload& upload, const protocol::LoadProfiles& previous) {
  if (previous.time_zone().empty() && !upload.time_zone) {
    throw InputError("time_zone: the first upload needs the network's, such as Europe/Oslo or UTC");
  }
  if (!previous.time_zone().empty() && upload.time_zone.value_or(previous.time_zone()) != previous.time_zone()) {
    throw InputError("time_zone: the profiles have {}; remove them to change it", previous.time_zone());
  }
  return upload.time_zone.value_or(previous.time_zone());
}

}  // namespace

ProfileUpdate update_load_profiles(std::string_view csv, const grid::Network& network, const ProfileUpload& upload,
                                   const protocol::LoadProfiles& previous, const std::vector<std::string>& days) {
  const std::string zone_name = select_zone_name(upload, previous);
  const TimeZone zone = call_with_error_context("time_zone", [&] { return TimeZone(zone_name); });
  MeterFile file = parse_meter_file(csv, network, {zone, upload.interval_minutes, upload.time_ms});
  check_supply_capacities(file.week, network);
  const std::vector<Id> ids = list_meterable_ids(network);
  std::array<StoredDay, protocol::kDaysPerWeek> contents;
  const auto get_stored = [&days](std::size_t index) { return index < days.size() ? days[index] : std::string(); };
  MeteredWeek week;
  std::set<Id> metered_ids;
  for (std::size_t index = 0; index < week.size(); ++index) {
    contents.at(index) = merge_intervals(std::exchange(file.week.at(index), {}),
                                         {get_stored(index), get_stored(week.size() + index)}, ids);
    const MeteredDay& day = week.at(index) = decode_metered_day(contents.at(index).hours);
    std::ranges::copy(std::views::keys(day), std::inserter(metered_ids, metered_ids.end()));
  }
  if (metered_ids.size() > kMeteredLoadLimit) {
    throw InputError("the profiles would have {} loads; the limit is {}", metered_ids.size(), kMeteredLoadLimit);
  }

  ProfileUpdate update{.file_digest = compute_digest(csv),
                       .row_count = file.row_count,
                       .ignored_columns = std::move(file.ignored_columns)};
  std::map<std::string, protocol::BlobReference> references;  // by digest
  for (const auto* list : {&previous.days(), &previous.priors()}) {
    for (const protocol::BlobReference& reference : *list) references[reference.digest()] = reference;
  }
  const auto add_blob = [&](std::string content) {
    protocol::Blob blob = protocol::make_blob(std::move(content), protocol::kPermanentSnapshotId, upload.stores);
    const auto [entry, is_new] = references.try_emplace(blob.reference().digest(), blob.reference());
    if (is_new) update.blobs.push_back(std::move(blob));
    return entry->second;
  };
  update.profiles.set_time_zone(zone_name);
  update.profiles.set_load_count(metered_ids.size());
  add_offsets(zone, upload.time_ms, update.profiles);
  for (StoredDay& day : contents) *update.profiles.add_days() = add_blob(std::move(day.hours));
  for (StoredDay& day : contents) *update.profiles.add_days() = add_blob(std::move(day.intervals));
  for (const std::vector<calibration::LoadEntry>& priors : compute_load_priors(week, network)) {
    *update.profiles.add_priors() = add_blob(protocol::encode_load_priors(priors));
  }
  add_blob(protocol::encode_record(update.profiles));
  return update;
}

}  // namespace gridse::telemetry
