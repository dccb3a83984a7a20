#include "ingest/substitutes.h"

namespace gridse::ingest {

void Substitutes::record_value(Index point, std::int64_t time_ms, std::optional<double> value,
                               std::uint32_t interruption_count) {
  History& history = histories_[point];
  if (time_ms < history.newest.time_ms) return;
  if (time_ms > history.newest.time_ms) history.previous = history.newest;
  history.newest = {value, time_ms, time_ms, interruption_count};
}

bool Substitutes::confirm_value(Index point, std::int64_t time_ms, std::uint32_t interruption_count) {
  Record& record = histories_[point].newest;
  if (!record.value || record.interruption_count != interruption_count) return false;
  record.confirmation_time_ms = std::max(record.confirmation_time_ms, time_ms);
  return true;
}

std::optional<LabelledValue> Substitutes::find_substitute(Index point, std::int64_t snapshot_id) const {
  if (const std::optional<LabelledValue> held = find_held_value(point, snapshot_id)) return held;
  const std::optional<PseudoRule>& pseudo = model_.map.points[point].pseudo;
  if (!pseudo) return std::nullopt;
  const double factor = pseudo->profile.empty() ? 1 : compute_profile_factor(pseudo->profile, snapshot_id);
  return LabelledValue{{pseudo->value * factor}, pseudo->sigma, grid::Origin::kPseudo};
}

std::optional<LabelledValue> Substitutes::find_held_value(Index point_index, std::int64_t snapshot_id) const {
  const auto entry = histories_.find(point_index);
  if (entry == histories_.end()) return std::nullopt;
  const Record& record = entry->second.newest.time_ms <= snapshot_id ? entry->second.newest : entry->second.previous;
  const Point& point = model_.map.points[point_index];
  const std::int64_t age_ms = snapshot_id - record.confirmation_time_ms;
  if (!record.value || record.time_ms > snapshot_id || age_ms > point.hold->age_limit.count()) return std::nullopt;
  // Rounded up to whole periods, so that gateways that stamped a message at slightly different times agree.
  const auto period_ms = static_cast<double>(period_.count());
  const double rounded_age_ms = std::max(1.0, std::ceil(age_ms / period_ms)) * period_ms;
  const double drift = point.hold->drift * std::sqrt(std::min(1.0, rounded_age_ms / point.hold->age_limit.count()));
  return LabelledValue{{*record.value}, std::sqrt(point.sigma * point.sigma + drift * drift), grid::Origin::kHeld};
}

double Substitutes::compute_profile_factor(const std::string& profile, std::int64_t time_ms) const {
  constexpr std::int64_t kDayMs = 86'400'000;
  const std::vector<double>& factors = model_.config.profiles.at(profile);
  const std::int64_t time_of_day_ms = (Milliseconds(time_ms) + model_.config.profile_utc_offset).count() % kDayMs;
  const auto [index, remainder] = std::div(time_of_day_ms * std::ssize(factors), kDayMs);
  return std::lerp(factors[index], factors[(index + 1) % factors.size()], static_cast<double>(remainder) / kDayMs);
}

}  // namespace gridse::ingest
