#include "grid/planning/branch_model.h"

#include <algorithm>
#include <cmath>

#include "grid/tap_changer.h"

namespace gridse::grid {
namespace {

// Below this magnitude of the shunt admittance, a branch with an open end draws no current.
constexpr double kMinChargingAdmittance = 1e-8;

// The nameplate of a two-winding transformer, or of one leg, at a given tap position.
struct Nameplate {
  double u1 = 0, u2 = 0, sn = 0, uk = 0, pk = 0, i0 = 0, p0 = 0;
  int clock = 0;
};

// Returns exp(j * clock * pi / 6). A table keeps the plan's bytes independent of the C library's sin and cos.
Complex get_clock_phasor(int clock) {
  constexpr double kCos30 = std::numbers::sqrt3 / 2;
  constexpr std::array<double, 12> kCosines{1, kCos30, 0.5, 0, -0.5, -kCos30, -1, -kCos30, -0.5, 0, 0.5, kCos30};
  const int hour = ((clock % 12) + 12) % 12;
  return {kCosines.at(hour), kCosines.at((hour + 9) % 12)};
}

BranchModel convert_nameplate(const Nameplate& nameplate, const TapChanger& tap, double tap_step, double u_rated_from,
                              double u_rated_to) {
  const auto& [u1, u2, sn, uk, pk, i0, p0, clock] = nameplate;
  // The admittance, in network per unit, that is 1 on the transformer's own base.
  const double own_base = compute_base_impedance(u_rated_to) * sn / (u2 * u2);
  const Complex impedance(pk / sn, std::copysign(compute_imaginary_part(uk, pk / sn), uk));
  // A leg of a three-winding transformer has zero impedance when uk and pk of two pairs add up to those of the third.
  const bool is_ideal = std::norm(impedance * kLinkModel.series_admittance) < own_base * own_base;
  return {.series_admittance = is_ideal ? kLinkModel.series_admittance : own_base / impedance,
          .shunt_admittance = own_base * Complex(p0 / sn, -compute_imaginary_part(i0, p0 / sn)),
          .ratio = (u1 / u2) / (u_rated_from / u_rated_to) * get_clock_phasor(clock),
          .tap_step = tap_step,
          .rating = sn,
          .tap_range =
              tap_step == 0 ? std::nullopt : std::optional(std::abs(tap_step) * tap.count_steps_to_farthest_end())};
}

}  // namespace

BranchModel compute_line_model(const Line& line, double u_rated, double frequency_hz) {
  const double base_impedance = compute_base_impedance(u_rated);
  const double susceptance = 2 * std::numbers::pi * frequency_hz * line.c1;
  return {.series_admittance = base_impedance / Complex(line.r1, line.x1),
          .shunt_admittance = base_impedance * susceptance * Complex(line.tan1, 1),
          .rating = line.i_n};
}

BranchModel compute_generic_branch_model(const GenericBranch& branch, double u_rated_to) {
  const double base_impedance = compute_base_impedance(u_rated_to);
  return {.series_admittance = base_impedance / Complex(branch.r1, branch.x1),
          .shunt_admittance = base_impedance * Complex(branch.g1, branch.b1),
          .ratio = branch.k * std::polar(1.0, branch.theta),
          .rating = branch.sn};
}

BranchModel compute_transformer_model(const Transformer& transformer, double u_rated_from, double u_rated_to) {
  const TapChanger tap(transformer);
  const Nameplate nameplate{.u1 = tap.adjust_voltage(0, transformer.u1),
                            .u2 = tap.adjust_voltage(1, transformer.u2),
                            .sn = transformer.sn,
                            .uk = tap.interpolate_value(transformer.uk, transformer.uk_min, transformer.uk_max),
                            .pk = tap.interpolate_value(transformer.pk, transformer.pk_min, transformer.pk_max),
                            .i0 = transformer.i0,
                            .p0 = transformer.p0,
                            .clock = transformer.clock};
  return convert_nameplate(nameplate, tap, tap.compute_tap_step(nameplate.u1, nameplate.u2, 0, 1), u_rated_from,
                           u_rated_to);
}

BranchModel compute_leg_model(const ThreeWindingTransformer& transformer, std::size_t side, double u_rated_side,
                              double u_rated_star) {
  const TapChanger tap(transformer);
  const auto& sides = transformer.sides;
  Nameplate nameplate{.u1 = tap.adjust_voltage(side, sides.at(side).u),
                      .u2 = tap.adjust_voltage(0, sides[0].u),
                      .sn = sides[side].sn,
                      .i0 = side == 0 ? transformer.i0 : 0,
                      .p0 = side == 0 ? transformer.p0 : 0,
                      .clock = std::array{0, -transformer.clock_12, -transformer.clock_13}[side]};

  // Delta-to-star conversion: half the sum of the two pairs that include `side`, minus half of the third pair.
  constexpr std::array<std::array<std::size_t, 2>, 3> kPairSides{{{0, 1}, {0, 2}, {1, 2}}};
  for (std::size_t index = 0; index < kPairSides.size(); ++index) {
    const auto [first, second] = kPairSides[index];
    const WindingPair& pair = transformer.pairs[index];
    const double weight = side == first || side == second ? 0.5 : -0.5;
    const double power_ratio = nameplate.sn / std::min(sides[first].sn, sides[second].sn);
    nameplate.uk += weight * power_ratio * tap.interpolate_value(pair.uk, pair.uk_min, pair.uk_max);
    nameplate.pk += weight * power_ratio * power_ratio * tap.interpolate_value(pair.pk, pair.pk_min, pair.pk_max);
  }
  // A tap on side 1 scales the star point, which is arbitrary. So a step is one error, that of its own leg's ratio.
  return convert_nameplate(nameplate, tap, tap.compute_tap_step(nameplate.u1, nameplate.u2, side, std::nullopt),
                           u_rated_side, u_rated_star);
}

AdmittanceMatrix compute_admittance_matrix(const BranchModel& model, bool is_from_closed, bool is_to_closed) {
  const Complex series = model.series_admittance;
  const Complex half_shunt = 0.5 * model.shunt_admittance;
  AdmittanceMatrix matrix{};
  if (is_from_closed && is_to_closed) {
    matrix[0] = {(series + half_shunt) / std::norm(model.ratio), -series / std::conj(model.ratio)};
    matrix[1] = {-series / model.ratio, series + half_shunt};
  } else if (std::abs(model.shunt_admittance) >= kMinChargingAdmittance) {
    const Complex charging = half_shunt + 1.0 / (1.0 / series + 1.0 / half_shunt);
    matrix[0][0] = is_from_closed ? charging / std::norm(model.ratio) : Complex{};
    matrix[1][1] = is_to_closed ? charging : Complex{};
  }
  return matrix;
}

Complex compute_shunt_admittance(const Shunt& shunt, double u_rated) {
  return compute_base_impedance(u_rated) * Complex(shunt.g1, shunt.b1);
}

}  // namespace gridse::grid
