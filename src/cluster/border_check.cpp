#include "cluster/border_check.h"

#include <bit>

#include "grid/couplings.h"

namespace gridse::protocol {
namespace {

// The first word has the number of the conductor above the status.
constexpr int kConductorShift = 32;

BorderCheck::Words encode_words(const estimation::BusEstimate& bus, std::uint64_t conductor) {
  return {static_cast<std::uint64_t>(bus.status) | conductor << kConductorShift, std::bit_cast<std::uint64_t>(bus.u_pu),
          std::bit_cast<std::uint64_t>(bus.u_angle), std::bit_cast<std::uint64_t>(bus.u_sigma_pu)};
}

}  // namespace

BorderReport make_border_report(const grid::PlanView& plan, const std::unordered_set<Id>& shared_bus_ids,
                                const estimation::FeederResult& result) {
  BorderReport report;
  BorderCheck check;
  for (std::size_t zone = 0; zone < plan.zones.size(); ++zone) {
    const std::vector<estimation::BusEstimate>& estimates = result.zones[zone].buses;
    const auto& couplings = plan.zones[zone].get().couplings;
    for (std::size_t index = 0; index < estimates.size(); ++index) {
      const grid::PlanBus& bus = plan.zones[zone].get().buses[index];
      // A feeder without a finite solution is left out of the border solve, so it has no value to compare.
      if (estimates[index].reason == estimation::StatusReason::kDiverged) {
        continue;
      }
      const BorderCheck::Words words =
          encode_words(estimates[index], couplings ? couplings->conductors[index].number : 0);
      if (bus.scope != grid::BusScope::kZone && check.add_value(bus.id, words) && shared_bus_ids.contains(bus.id)) {
        report.add_bus_ids(bus.id);
        report.mutable_words()->Add(words.begin(), words.end());
      }
    }
  }
  if (const std::optional<Id> bus_id = check.get_mismatched_bus_id()) {
    report.set_mismatched_bus_id(*bus_id);
  }
  return report;
}

bool BorderCheck::add_value(Id bus_id, const Words& words) {
  const auto [entry, is_first] =
      values_.try_emplace((words[0] >> kConductorShift << kConductorShift) | static_cast<std::uint32_t>(bus_id), words);
  if (entry->second != words) {
    mismatched_bus_id_ = bus_id;
  }
  return is_first;
}

BorderReport BorderCheck::make_report(std::span<const Id> excluded_bus_ids) const {
  BorderReport report;
  for (const auto& [key, words] : values_) {
    if (const auto bus_id = static_cast<Id>(key); !std::ranges::binary_search(excluded_bus_ids, bus_id)) {
      report.add_bus_ids(bus_id);
      report.mutable_words()->Add(words.begin(), words.end());
    }
  }
  if (mismatched_bus_id_) {
    report.set_mismatched_bus_id(*mismatched_bus_id_);
  }
  return report;
}

void BorderCheck::add_report(const BorderReport& report) {
  if (report.has_mismatched_bus_id()) {
    mismatched_bus_id_ = report.mismatched_bus_id();
  }
  int word_index = 0;
  for (const Id bus_id : report.bus_ids()) {
    Words words{};
    for (std::uint64_t& word : words) {
      word = report.words().at(word_index++);
    }
    add_value(bus_id, words);
  }
}

}  // namespace gridse::protocol
