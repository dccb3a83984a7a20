#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {

FrameAlignment::FrameAlignment(const BorderFactor& factor, std::span<const Index> buses,
                               std::span<const Complex> voltages, Linearization linearization)
    : factor_(&factor), linearization_(linearization), ratios_(buses.size()) {
  std::vector<Complex> sums(factor.parts.size());
  std::vector<double> bus_counts(sums.size());
  std::vector<Complex> fragment_sums(factor.fragments.size());
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    ratios_[bus] = voltages[buses[bus]] / factor.voltages[bus];
    sums[factor.bus_parts[bus]] += ratios_[bus];
    ++bus_counts[factor.bus_parts[bus]];
    fragment_sums[factor.bus_fragments[bus]] += ratios_[bus];
  }
  angles_.resize(sums.size());
  ratio_sums_.resize(sums.size());
  scales_.resize(sums.size());
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    const Index part = factor.bus_parts[bus];
    if (ratio_sums_[part] == 0) {
      // Damped rows compare the angles of a fragment's parts, so these must not lie on both sides of the branch cut.
      const Complex center = fragment_sums[factor.bus_fragments[bus]];
      angles_[part] = std::arg(center) + std::arg(sums[part] * std::conj(center));
      ratio_sums_[part] = compute_magnitude(sums[part]);
      scales_[part] = ratio_sums_[part] / bus_counts[part];
    }
    ratios_[bus] *= std::conj(sums[part]) / ratio_sums_[part];
  }
}

Complex FrameAlignment::get_offset(std::size_t bus) const {
  return ratios_[bus] + Complex(-1, angles_[factor_->bus_parts[bus]]);
}

// For a change x of the receiver's unknowns: d step = w x - j (w - 1) d alpha, and d alpha = Im(sum of w x) / sum of w.
void FrameAlignment::transform_direction(std::span<double> values) const {
  if (linearization_ == Linearization::kPolarFactors) {
    for (std::size_t bus = 0; bus < ratios_.size(); ++bus)
      values[kUnknownsPerBus * bus] *= scales_[factor_->bus_parts[bus]];
    return;
  }
  std::vector<double> rotations(angles_.size());
  const auto get_change = [&](std::size_t bus) { return ratios_[bus] * get_bus_step(values, bus); };
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) rotations[factor_->bus_parts[bus]] += get_change(bus).imag();
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
    const Index part = factor_->bus_parts[bus];
    const Complex change = get_change(bus) - (ratios_[bus] - 1.0) * Complex(0, rotations[part] / ratio_sums_[part]);
    values[kUnknownsPerBus * bus] = change.real();
    values[(kUnknownsPerBus * bus) + 1] = change.imag();
  }
}

void FrameAlignment::transform_step(std::span<double> values) const {
  transform_direction(values);
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
    values[kUnknownsPerBus * bus] += get_offset(bus).real();
    values[(kUnknownsPerBus * bus) + 1] += get_offset(bus).imag();
  }
}

// The transpose of transform_direction. A row's entries (p, q) for a bus act on its step as Re((p - j q) step).
void FrameAlignment::linearize_factor(MatrixView<const double> source, MatrixView<double> rows) const {
  std::vector<double> rotation_gradients(angles_.size());
  for (std::size_t row = 0; row < source.row_count; ++row) {
    const auto get_coefficient = [&](std::size_t bus) {
      return Complex(source[row][kUnknownsPerBus * bus], -source[row][(kUnknownsPerBus * bus) + 1]);
    };
    std::ranges::fill(rotation_gradients, 0.0);
    double residual = source[row][source.column_count - 1];
    for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
      residual -= (get_coefficient(bus) * get_offset(bus)).real();
      if (linearization_ != Linearization::kExact) continue;
      rotation_gradients[factor_->bus_parts[bus]] += (get_coefficient(bus) * (ratios_[bus] - 1.0)).imag();
    }
    for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
      const Index part = factor_->bus_parts[bus];
      const Complex entry =
          linearization_ == Linearization::kPolarFactors
              ? Complex(scales_[part] * get_coefficient(bus).real(), get_coefficient(bus).imag())
              : (get_coefficient(bus) - Complex(0, rotation_gradients[part] / ratio_sums_[part])) * ratios_[bus];
      rows[row][kUnknownsPerBus * bus] = entry.real();
      rows[row][(kUnknownsPerBus * bus) + 1] = -entry.imag();
    }
    rows[row][source.column_count - 1] = residual;
  }
}

}  // namespace gridse::estimation
