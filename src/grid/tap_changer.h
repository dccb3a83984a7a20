#pragma once

// What the balanced and the per-conductor models of transformers derive from a nameplate.

#include <algorithm>
#include <cmath>
#include <optional>

namespace gridse::grid {

class TapChanger {
 public:
  template <typename AnyTransformer>
  explicit TapChanger(const AnyTransformer& transformer)
      : side_(static_cast<std::size_t>(transformer.tap_side)),
        min_offset_(transformer.tap_min - transformer.tap_nom),
        max_offset_(transformer.tap_max - transformer.tap_nom),
        offset_(std::clamp(transformer.tap_pos.value_or(transformer.tap_nom) - transformer.tap_nom,
                           std::min(min_offset_, max_offset_), std::max(min_offset_, max_offset_))),
        step_voltage_(max_offset_ > min_offset_ ? transformer.tap_size : -transformer.tap_size) {}

  [[nodiscard]] double adjust_voltage(std::size_t side, double nominal_voltage) const {
    return side == side_ ? nominal_voltage + (offset_ * step_voltage_) : nominal_voltage;
  }

  // Interpolates linearly between tap_nom and the end of the tap range on the side of tap_pos.
  [[nodiscard]] double interpolate_value(double at_nominal, std::optional<double> at_min,
                                         std::optional<double> at_max) const {
    const bool is_toward_max = std::min(0, max_offset_) <= offset_ && offset_ <= std::max(0, max_offset_);
    const int end_offset = is_toward_max ? max_offset_ : min_offset_;
    const double at_end = (is_toward_max ? at_max : at_min).value_or(at_nominal);
    return end_offset == 0 ? at_nominal : at_nominal + (offset_ * (at_end - at_nominal) / end_offset);
  }

  // Returns BranchModel::tap_step of a branch whose u1 is that of `from_side` and whose u2 is that of `to_side`.
  [[nodiscard]] double compute_tap_step(double u1, double u2, std::size_t from_side,
                                        std::optional<std::size_t> to_side) const {
    if (min_offset_ == max_offset_) {
      return 0;
    }
    const double from_factor = from_side == side_ ? 1 + (step_voltage_ / u1) : 1;
    const double to_factor = to_side == side_ ? 1 + (step_voltage_ / u2) : 1;
    return (from_factor / to_factor) - 1;
  }

  [[nodiscard]] int count_steps_to_farthest_end() const {
    return std::max(std::abs(min_offset_ - offset_), std::abs(max_offset_ - offset_));
  }

 private:
  std::size_t side_;
  int min_offset_, max_offset_, offset_;  // tap_min, tap_max and the clamped tap_pos, each minus tap_nom
  double step_voltage_;
};

// Returns the magnitude of the imaginary part of a complex number, or 0 if `real_part` exceeds `magnitude`.
inline double compute_imaginary_part(double magnitude, double real_part) {
  return std::sqrt(std::max((magnitude * magnitude) - (real_part * real_part), 0.0));
}

}  // namespace gridse::grid
