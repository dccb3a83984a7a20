#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {

using boost::container::small_vector;

FrameAlignment::FrameAlignment(const BorderFactor& factor, std::span<const Index> buses,
                               std::span<const Complex> voltages, Linearization linearization)
    : factor_(&factor), linearization_(linearization), ratios_(buses.size()), frames_(factor.parts.size()) {
  small_vector<Complex, 4> fragment_sums(factor.fragments.size());
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    ratios_[bus] = voltages[buses[bus]] / factor.voltages[bus];
    frames_[factor.bus_parts[bus]].sum += ratios_[bus];
    ++frames_[factor.bus_parts[bus]].bus_count;
    fragment_sums[factor.bus_fragments[bus]] += ratios_[bus];
  }
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    Frame& frame = frames_[factor.bus_parts[bus]];
    if (frame.ratio_sum == 0) {
      // Damped rows compare the angles of a fragment's parts, so these must not lie on both sides of the branch cut.
      const Complex center = fragment_sums[factor.bus_fragments[bus]];
      frame.angle = compute_angle(center) + (center == frame.sum ? 0 : compute_angle(frame.sum * std::conj(center)));
      frame.ratio_sum = compute_magnitude(frame.sum);
    }
    ratios_[bus] *= std::conj(frame.sum) / frame.ratio_sum;
  }
}

Complex FrameAlignment::get_offset(std::size_t bus) const {
  return ratios_[bus] + Complex(-1, frames_[factor_->bus_parts[bus]].angle);
}

double FrameAlignment::compute_distance() const {
  double square = 0;
  for (const Complex ratio : ratios_) square = std::max(square, compute_squared_magnitude(ratio - 1.0));
  return std::sqrt(square);
}

// For a change x of the receiver's unknowns: d step = w x - j (w - 1) d alpha, and d alpha = Im(sum of w x) / sum of w.
void FrameAlignment::transform_directions(MatrixView<double> directions) const {
  const std::size_t count = directions.column_count;
  if (linearization_ == Linearization::kPolarFactors) {
    for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
      const double scale = frames_[factor_->bus_parts[bus]].get_scale();
      for (double& entry : std::span(directions[kUnknownsPerBus * bus], count)) entry *= scale;
    }
    return;
  }
  small_vector<double, 64> rotations(frames_.size() * count);
  const auto visit_entries = [&](const auto& visit) {
    for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
      const Index part = factor_->bus_parts[bus];
      const Complex ratio = ratios_[bus];
      const Complex rotation_factor = (ratio - 1.0) / frames_[part].ratio_sum;
      double* const magnitudes = directions[kUnknownsPerBus * bus];
      double* const part_rotations = &rotations[part * count];
      for (std::size_t column = 0; column < count; ++column) {
        visit(ratio, rotation_factor, magnitudes[column], magnitudes[count + column], part_rotations[column]);
      }
    }
  };
  visit_entries([](Complex ratio, Complex, double& magnitude, double& angle, double& rotation) {
    const Complex change = ratio * Complex(magnitude, angle);
    magnitude = change.real();
    angle = change.imag();
    rotation += change.imag();
  });
  visit_entries([](Complex, Complex rotation_factor, double& magnitude, double& angle, double rotation) {
    magnitude += rotation_factor.imag() * rotation;
    angle -= rotation_factor.real() * rotation;
  });
}

void FrameAlignment::transform_step(std::span<double> values) const {
  transform_directions({values.data(), values.size(), 1});
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
    values[kUnknownsPerBus * bus] += get_offset(bus).real();
    values[(kUnknownsPerBus * bus) + 1] += get_offset(bus).imag();
  }
}

// The transpose of transform_directions. A row's entries (p, q) for a bus act on its step as Re((p - j q) step).
void FrameAlignment::linearize_factor(MatrixView<const double> source, MatrixView<double> rows) const {
  small_vector<double, 64> rotation_gradients(frames_.size() * source.row_count);
  const std::size_t right_side = source.column_count - 1;
  for (std::size_t row = 0; row < source.row_count; ++row) rows[row][right_side] = source[row][right_side];
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
    const Complex offset = get_offset(bus);
    const Complex change = linearization_ == Linearization::kExact ? ratios_[bus] - 1.0 : Complex();
    double* const gradients = rotation_gradients.data() + (factor_->bus_parts[bus] * source.row_count);
    for (std::size_t row = 0; row < source.row_count; ++row) {
      const Complex coefficient = std::conj(get_bus_step({source[row], right_side}, bus));
      rows[row][right_side] -= (coefficient * offset).real();
      gradients[row] += (coefficient * change).imag();
    }
  }
  for (std::size_t bus = 0; bus < ratios_.size(); ++bus) {
    const Frame& frame = frames_[factor_->bus_parts[bus]];
    const double scale = frame.get_scale();
    const double gradient_scale = 1 / frame.ratio_sum;
    const Complex ratio = std::conj(ratios_[bus]);
    const double* const gradients = rotation_gradients.data() + (factor_->bus_parts[bus] * source.row_count);
    for (std::size_t row = 0; row < source.row_count; ++row) {
      Complex entries = get_bus_step({source[row], right_side}, bus);
      entries = linearization_ == Linearization::kPolarFactors
                    ? Complex(scale * entries.real(), entries.imag())
                    : (entries + Complex(0, gradients[row] * gradient_scale)) * ratio;
      rows[row][kUnknownsPerBus * bus] = entries.real();
      rows[row][(kUnknownsPerBus * bus) + 1] = entries.imag();
    }
  }
}

}  // namespace gridse::estimation
