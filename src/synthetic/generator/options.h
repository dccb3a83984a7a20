#pragma once

#include <cstdint>

#include "synthetic/generator/conditions.h"

namespace gridse::grid {
struct Network;
}

namespace gridse::synthetic {

inline constexpr double kMinScale = 0.005;
inline constexpr double kMaxScale = 1000;

enum class Metering : std::uint8_t { kDense, kSparse };
enum class Meshing : std::uint8_t { kNormal, kDense, kUrban };
enum class Loading : std::uint8_t { kNormal, kExtreme };

// Everything that the generator produces is a pure function of these options (docs/simulation.md).
struct GeneratorOptions {
  // These determine the network.
  std::uint64_t seed = 1;
  double scale = 1;  // relative to Cuvara's 40,000 buses; in [kMinScale, kMaxScale]
  Metering metering = Metering::kDense;
  Meshing meshing = Meshing::kNormal;
  Loading loading = Loading::kNormal;

  // Affects the network only through Effect::kCapacitors.
  Conditions conditions;

  // These affect only the snapshots. Each fraction is a probability per snapshot.
  double load_factor = 1;  // of the power of every load
  double gross_error_fraction = 0;
  double sensor_dropout_fraction = 0;
  double stream_dropout_fraction = 0;
  // Snapshots from one switching event to the next; 0 disables switching.
  std::uint32_t switching_interval = 0;
  // The events of the whole network in each interval. Its regions take turns.
  std::uint32_t switching_event_count = 1;
  // The snapshot with this index has `burst_event_count` more events.
  std::uint32_t burst_snapshot_index = 0;
  std::uint32_t burst_event_count = 0;
  // Snapshots from one wrongly reported switch state to the next; 0 disables them.
  std::uint32_t unreported_switching_interval = 0;

  // A network that replaces the preset, and must outlive the options. `scale`, `meshing` and `loading` then have no
  // effect.
  const grid::Network* network = nullptr;
  // Makes the preset unbalanced, or simulates `network` per phase although it does not ask for that.
  bool is_three_phase = false;
};

// One of `count` sets of whole substations, of equal size, into which a network is divided.
struct Part {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

}  // namespace gridse::synthetic
