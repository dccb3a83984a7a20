#pragma once

// The ways in which the simulated grid and its sensors differ from the network file (docs/simulation.md).

#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>

namespace gridse::synthetic {

inline constexpr double kMaxSeverity = 5;

enum class Effect : std::uint8_t {
  kLines,
  kTransformers,
  kTaps,
  kBias,
  kFaulty,
  kDropout,
  kOutages,
  kResolution,
  kForecast,
  kHeld,
  kCapacitors,
};

// Has one bit per Effect.
using EffectMask = std::uint32_t;

constexpr EffectMask make_effect_mask(std::initializer_list<Effect> effects) {
  EffectMask mask = 0;
  for (const Effect effect : effects) mask |= 1U << static_cast<unsigned>(effect);
  return mask;
}

inline constexpr EffectMask kFieldEffects =
    make_effect_mask({Effect::kLines, Effect::kTransformers, Effect::kTaps, Effect::kBias, Effect::kFaulty,
                      Effect::kDropout, Effect::kOutages, Effect::kResolution});
inline constexpr EffectMask kHarshEffects =
    kFieldEffects | make_effect_mask({Effect::kForecast, Effect::kHeld, Effect::kCapacitors});

struct Conditions {
  EffectMask effects = 0;
  double severity = 1;  // multiplies every tolerance and rate; in [0, kMaxSeverity]

  [[nodiscard]] bool has_effect(Effect effect) const { return (effects & make_effect_mask({effect})) != 0; }
  // Returns 0 for an effect that is not selected.
  [[nodiscard]] double get_severity(Effect effect) const { return has_effect(effect) ? severity : 0; }
};

// Returns the masks of the conditions and of the single effects, by name.
inline std::map<std::string, EffectMask> list_named_effects() {
  return {{"clean", 0},
          {"field", kFieldEffects},
          {"harsh", kHarshEffects},
          {"lines", make_effect_mask({Effect::kLines})},
          {"transformers", make_effect_mask({Effect::kTransformers})},
          {"taps", make_effect_mask({Effect::kTaps})},
          {"bias", make_effect_mask({Effect::kBias})},
          {"faulty", make_effect_mask({Effect::kFaulty})},
          {"dropout", make_effect_mask({Effect::kDropout})},
          {"outages", make_effect_mask({Effect::kOutages})},
          {"resolution", make_effect_mask({Effect::kResolution})},
          {"forecast", make_effect_mask({Effect::kForecast})},
          {"held", make_effect_mask({Effect::kHeld})},
          {"capacitors", make_effect_mask({Effect::kCapacitors})}};
}

}  // namespace gridse::synthetic
