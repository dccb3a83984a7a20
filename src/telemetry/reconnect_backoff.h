#pragma once

#include "telemetry/source.h"

namespace gridse::telemetry {

class ReconnectBackoff {
 public:
  // Returns the delay of the next connection attempt.
  Milliseconds take_delay(bool was_connected) {
    delay_ = was_connected ? kMinDelay : std::clamp(2 * delay_, kMinDelay, kMaxDelay);
    return delay_;
  }

 private:
  static constexpr Milliseconds kMinDelay{100};
  // Bounds the time in which a gateway takes over a device that accepts a single client.
  static constexpr Milliseconds kMaxDelay{1000};

  Milliseconds delay_{0};
};

}  // namespace gridse::telemetry
