#pragma once

#include <initializer_list>

#include "cluster/environment.h"
#include "synthetic/numerics/random.h"

namespace gridse::simulation {

using protocol::Duration;

class Random : public synthetic::Random {
 public:
  explicit Random(std::uint64_t seed) : synthetic::Random(seed, {}) {}

  // Returns an independent stream, so that the draws of one component do not shift those of another.
  Random split_stream() { return Random(draw_bits()); }

  // Uniform on [minimum, maximum].
  int draw_integer(int minimum, int maximum) { return minimum + static_cast<int>(draw_index(maximum - minimum + 1)); }

  // Uniform on [0, maximum].
  Duration draw_duration(Duration maximum) { return Duration(draw_index(maximum.count() + 1)); }

  // On [0, maximum], with equal weight on each of the eight highest binary orders of magnitude.
  Duration draw_log_duration(Duration maximum) { return draw_duration(maximum / (1 << draw_index(8))); }

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return *(values.begin() + draw_index(values.size()));
  }
};

}  // namespace gridse::simulation
