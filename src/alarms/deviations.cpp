#include "alarms/deviations.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <unordered_set>
#include <vector>

namespace gridse::alarms {
namespace {

enum class Priority : std::uint8_t { kModel, kVoltmeter, kHeldValue, kCopy };

struct Candidate {
  Priority priority = Priority::kModel;
  std::size_t rank = 0;  // by size, among those of its alarm with that priority
  Deviations* alarm = nullptr;
  std::uint64_t key = 0;
};

Priority select_priority(std::uint64_t key, bool is_copy) {
  if (key < get_held_value_key(0, 0)) {
    return Priority::kModel;
  }
  if (is_copy) {
    return Priority::kCopy;
  }
  return is_voltmeter_key(key) ? Priority::kVoltmeter : Priority::kHeldValue;
}

}  // namespace

void limit_deviations(std::span<Deviations* const> alarms, std::size_t count_limit) {
  std::vector<Candidate> candidates;
  std::unordered_set<std::uint64_t> keys;
  for (Deviations* const alarm : alarms) {
    std::vector<std::pair<std::uint64_t, std::complex<float>>> entries(alarm->begin(), alarm->end());
    std::ranges::stable_sort(entries, std::greater(), [](const auto& entry) { return std::norm(entry.second); });
    std::array<std::size_t, static_cast<std::size_t>(Priority::kCopy) + 1> counts{};
    for (const auto& [key, value] : entries) {
      const Priority priority = select_priority(key, !keys.insert(key).second);
      candidates.push_back({priority, counts.at(static_cast<std::size_t>(priority))++, alarm, key});
    }
  }
  std::ranges::stable_sort(candidates, {},
                           [](const Candidate& entry) { return std::pair(entry.priority, entry.rank); });
  for (const Candidate& dropped : candidates | std::views::drop(count_limit)) {
    dropped.alarm->erase(dropped.key);
  }
}

}  // namespace gridse::alarms
