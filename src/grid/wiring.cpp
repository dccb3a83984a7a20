#include "grid/wiring.h"

namespace gridse::grid {

WiringTable::WiringTable(Entries entries) : entries_(std::make_shared<const Entries>(std::move(entries))) {}

const WiringTable::Entries& WiringTable::get_entries() const {
  static const Entries no_entries;
  return entries_ ? *entries_ : no_entries;
}

const Wiring* WiringTable::find_wiring(Id id) const {
  const auto entry = get_entries().find(id);
  return entry == get_entries().end() ? nullptr : &entry->second;
}

bool WiringTable::operator==(const WiringTable& other) const { return get_entries() == other.get_entries(); }

const Wiring& get_wiring(const Network& network, Id id, std::size_t terminal_count) {
  static const std::vector<Leg> phases{{1}, {2}, {3}};
  static const std::array defaults{Wiring{}, Wiring{{phases}}, Wiring{{phases, phases}},
                                   Wiring{{phases, phases, phases}}};
  const Wiring* wiring = network.wirings.find_wiring(id);
  return wiring != nullptr ? *wiring : defaults.at(terminal_count);
}

}  // namespace gridse::grid
