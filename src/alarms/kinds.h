#pragma once

// In a per-phase network each phase has voltage alarms of its own, and so kinds of its own. Phases are indexed from 0.

#include <array>
#include <bitset>
#include <optional>

#include "alarms/alarms.pb.h"

namespace gridse::alarms {

using Kinds = std::bitset<Kind_ARRAYSIZE>;

constexpr std::optional<int> get_phase(Kind kind) {
  return kind >= UNDERVOLTAGE_A ? std::optional((kind - UNDERVOLTAGE_A) % 3) : std::nullopt;
}

// Returns the kind without its phase.
constexpr Kind get_base_kind(Kind kind) {
  if (kind < UNDERVOLTAGE_A) {
    return kind;
  }
  return kind < OVERVOLTAGE_A ? UNDERVOLTAGE : OVERVOLTAGE;
}

// `base_kind` is UNDERVOLTAGE or OVERVOLTAGE.
constexpr Kind add_phase(Kind base_kind, std::optional<int> phase) {
  return phase ? static_cast<Kind>((base_kind == UNDERVOLTAGE ? UNDERVOLTAGE_A : OVERVOLTAGE_A) + *phase) : base_kind;
}

// The elements of the other kinds are buses.
constexpr bool has_branch_elements(Kind kind) { return kind == OVERLOAD || kind == UNREPORTED_OPENING; }

}  // namespace gridse::alarms
