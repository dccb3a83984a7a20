#include "coordinator/commit/switch_doubts.h"

namespace gridse::protocol {
namespace {

// It outlasts the time in which the other gateways notice that the sender has failed.
constexpr Duration kDoubtNoticeTimeout{1500};

}  // namespace

void SwitchDoubts::fill_manifest(TopologyVersion model_version, Manifest& manifest) const {
  // The gateways usually send equal ones.
  std::map<std::string, const UnknownSwitches*> distinct_switches;
  const auto add_switches = [&](const UnknownSwitches& switches) {
    if (!switches.element_ids().empty()) distinct_switches[switches.SerializeAsString()] = &switches;
  };
  for (const auto& [gateway, entry] : entries_) {
    if (entry.notice.model_version() != model_version ||
        environment_.get_monotonic_time() - entry.arrival_time > kDoubtNoticeTimeout) {
      continue;
    }
    add_switches(entry.notice.unknown_switches());
    for (const SwitchDoubtNotice::Switching& switching : entry.notice.switchings()) {
      if (switching.first_snapshot_id() <= manifest.snapshot_id() &&
          manifest.snapshot_id() <= switching.last_snapshot_id()) {
        add_switches(switching.switches());
      }
    }
  }
  for (const auto& [bytes, switches] : distinct_switches) *manifest.add_unknown_switches() = *switches;
}

}  // namespace gridse::protocol
