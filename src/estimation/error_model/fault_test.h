#pragma once

// The test of one row (error_model/faults.h), or of one row of the same kind in each lane.

#include "estimation/error_model/constants.h"
#include "estimation/rows/row.h"

namespace gridse::estimation {

// Approximates exp(exponent) with the same bits on every CPU. The result is between 1e-45 and 1e45.
template <typename Real>
Real approximate_exponential(const Real& exponent) {
  const Real fraction = get_minimum<Real>(get_maximum<Real>(exponent, -exponent), Real{} + 128) / 64;
  Real power = 1 + (fraction * (1 + (fraction / 2)));
  for (int count = 0; count < 6; ++count) power *= power;
  return exponent < 0 ? 1 / power : power;
}

// What all other rows say about a row.
template <typename Block>
struct BasicPrediction {
  Block::Vector error;  // the row's target minus the predicted value
  Block covariance;     // of the predicted value
};

// `leverage` is the product of the statistics' covariance and the row's weight.
template <typename Statistics, typename Block>
BasicPrediction<Block> remove_leverage(const Statistics& statistics, const Block& leverage) {
  const auto one = typename Block::Scalar{} + (1 + kLeverageError);
  const Block inflation = (-leverage).add_diagonal(typename Block::Vector{one, one}).invert();
  return {inflation * statistics.residual, inflation * statistics.covariance};
}

// The first fields of a Row.
template <typename Real>
struct TestedRow {
  LanePair<Real> value;
  LanePair<Real> variance;
  LanePair<Real> fallback;
  LanePair<Real> fault_variance;
  Real prior_odds;
  Real fault_probability;
  LanePair<Real> total_variance;
  LanePair<Real> suspected_error_squares;
};

template <typename Real>
struct alignas(64) TestOutcome {
  Real fault_probability;
  Real predicted_variance;
  LanePair<Real> total_variance;
  LanePair<Real> suspected_error_squares;
  Real check_margin;  // positive if the other rows would reveal a fault
  Real prediction_error;
};

template <typename Real>
class FaultTest {
 public:
  using Pair = LanePair<Real>;
  using Block = LaneMatrix<Real>;

  // Returns the covariance of a good reading or balance. A drop has another.
  static Block compute_good_covariance(RowKind kind, const TestedRow<Real>& row) {
    const Real floor =
        square(kFaultResolution) * (kind == RowKind::kVoltage ? Real{} + 1 : row.value.compute_squared_magnitude());
    return Block::create_symmetric(row.variance.first + floor, Real{}, row.variance.second + floor);
  }

  FaultTest(RowKind kind, const TestedRow<Real>& row, const BasicPrediction<Block>& prediction,
            const Block& good_covariance)
      : row_(row),
        predicted_covariance_(prediction.covariance),
        good_covariance_(good_covariance),
        covariance_(prediction.covariance + good_covariance),
        error_(map_components([&](int part) {
          const Real distance = row.value[part] - row.fallback[part];
          const Real limit = row.fault_probability > 0.5 ? Real{} : Real{} + kInfinity;
          return prediction.error[part] + (row.variance[part] < limit ? Real{} : distance);
        })),
        kind_(kind) {}

  // Of the row's error under the hypothesis that it is good.
  [[nodiscard]] Real compute_chi_square() const { return compute_likelihood(error_, covariance_).chi_square; }

  // `sensor_odds` are the prior odds of a faulty observation.
  [[nodiscard]] Real compute_odds(double sensor_odds) const {
    const Likelihood good = compute_likelihood(error_, covariance_);
    const Likelihood faulty =
        compute_likelihood(error_ - get_distance(), covariance_.add_diagonal(row_.fault_variance));
    if (kind_ < RowKind::kInjection) {
      return row_.prior_odds * compute_square_roots(good.determinant / faulty.determinant) *
             approximate_exponential<Real>((good.chi_square - faulty.chi_square) / 2);
    }
    // The prediction for an injection or a tap may rest on one faulty observation, which can explain an error of any
    // size. So such a row is not rejected for an error that its own fault would not explain.
    const Real size = error_.compute_squared_magnitude();
    const Pair variance =
        kind_ == RowKind::kDrop
            ? Pair{size + square(kVoltageFaultSize), Real{}}
            : map_components([&](int part) { return size + (square(kVisibleSigmaCount) * covariance_(part, part)); });
    const Real alternative =
        sensor_odds / compute_square_roots(compute_likelihood(error_, covariance_.add_diagonal(variance)).determinant);
    return row_.prior_odds * (faulty.compute_density() + alternative) / (good.compute_density() + alternative);
  }

  [[nodiscard]] TestOutcome<Real> compute_outcome(double sensor_odds) const {
    const Real odds = compute_odds(sensor_odds);
    const Real probability = odds / (1 + odds);
    const Real check_margin = compute_check_margin();
    const Pair variance = map_components([&](int part) {
      return kind_ == RowKind::kInjection ? compute_injection_variance(row_, probability, part)
                                          : compute_inflated_variance(odds, probability, check_margin, part);
    });
    // Two rows that contradict each other are both weakened, and then neither contradicts anything. So a row stays in
    // doubt until the others could see the error that it was suspected of.
    const Pair& suspected = row_.suspected_error_squares;
    const Real visibility = (suspected.first / covariance_(0, 0)) + (suspected.second / covariance_(1, 1));
    const Real doubt = probability > 0.5 ? Real{} : approximate_exponential<Real>(-visibility / kVisibleSigmaCount);
    const Real suspicion = probability > (kind_ == RowKind::kDrop ? kNegligibleFaultOdds : 0.5) ? probability : Real{};
    return {probability,
            predicted_covariance_(0, 0),
            map_components([&](int part) { return get_maximum<Real>(variance[part], doubt * suspected[part]); }),
            map_components(
                [&](int part) { return get_maximum<Real>(suspected[part], suspicion * compute_fault_square(part)); }),
            check_margin,
            error_[0]};
  }

  // The second moment, about its target, of an injection that is its reading if that is good and else its fallback.
  static Real compute_injection_variance(const TestedRow<Real>& row, const Real& probability, int part) {
    const Real distance = row.value[part] - row.fallback[part];
    const Real variance = probability > 0.5
                              ? row.fault_variance[part] + ((1 - probability) * distance * distance)
                              : row.variance[part] + (probability * ((distance * distance) + row.fault_variance[part]));
    return row.variance[part] < kInfinity ? variance : row.fault_variance[part];
  }

 private:
  // At these odds a rejected observation has lost all influence.
  static constexpr double kCertainOdds = 1e4;

  // A normal density in the delivered components of a row's error.
  struct Likelihood {
    Real determinant;
    Real chi_square;

    [[nodiscard]] Real compute_density() const {
      return approximate_exponential<Real>(-chi_square / 2) / compute_square_roots(determinant);
    }
  };

  template <typename Function>
  static Pair map_components(const Function& compute) {
    return {compute(0), compute(1)};
  }

  [[nodiscard]] Pair get_distance() const { return row_.value - row_.fallback; }
  [[nodiscard]] Real select_delivered(int part, const Real& value, double otherwise = 0) const {
    return row_.variance[part] < kInfinity ? value : Real{} + otherwise;
  }

  [[nodiscard]] Likelihood compute_likelihood(const Pair& error, const Block& covariance) const {
    const auto [first, second] = map_components([&](int part) { return select_delivered(part, error[part]); });
    const Pair diagonal = map_components([&](int part) { return select_delivered(part, covariance(part, part), 1); });
    const Real mixed =
        row_.variance.first + row_.variance.second < kInfinity ? (covariance(0, 1) + covariance(1, 0)) / 2 : Real{};
    const Real product = diagonal.first * diagonal.second;
    const Real determinant = get_maximum<Real>(product - (mixed * mixed), kLeverageError * product);
    return {determinant,
            ((diagonal.second * first * first) + (diagonal.first * second * second) - (2 * mixed * first * second)) /
                determinant};
  }

  [[nodiscard]] Real compute_check_margin() const {
    constexpr double kLimit = square(kVisibleSigmaCount);
    if (kind_ == RowKind::kInjection) return compute_likelihood(get_distance(), covariance_).chi_square - kLimit;
    if (kind_ == RowKind::kDrop) return row_.fault_variance.first - (kLimit * predicted_covariance_(0, 0));
    const Pair margins = map_components([&](int part) {
      return select_delivered(part, (kLimit * good_covariance_(part, part)) - predicted_covariance_(part, part), 1);
    });
    return get_minimum(margins.first, margins.second);
  }

  // The share of the row's error that a fault would account for.
  [[nodiscard]] Real compute_gain(int part) const {
    return row_.fault_variance[part] / (row_.fault_variance[part] + covariance_(part, part));
  }

  // Of an observation or a tap.
  [[nodiscard]] Real compute_inflated_variance(const Real& odds, const Real& probability, const Real& check_margin,
                                               int part) const {
    const Real& fault_variance = row_.fault_variance[part];
    const Real& variance = covariance_(part, part);
    const Real gain = compute_gain(part);
    // A tap that nothing measures keeps the whole variance of its fault.
    const Real remainder = kind_ == RowKind::kDrop ? variance : get_minimum(fault_variance, variance);
    const Real share = kind_ == RowKind::kDrop ? (check_margin > 0 ? probability - kNegligibleFaultOdds : probability)
                                               : get_minimum<Real>(odds - kNegligibleFaultOdds, Real{} + kCertainOdds);
    const Real extra = share > 0 ? share * gain * ((gain * error_[part] * error_[part]) + remainder) : Real{};
    if (kind_ == RowKind::kDrop || kind_ == RowKind::kVoltage) return row_.variance[part] + extra;
    // A disputed flow has a fallback, which must go on bounding it.
    return row_.variance[part] + (get_minimum<Real>(2 * probability, row_.prior_odds) > 1 ? fault_variance / 9 : extra);
  }

  // The squared error that the row has if it is faulty.
  [[nodiscard]] Real compute_fault_square(int part) const {
    if (kind_ == RowKind::kInjection) return (get_distance()[part] * get_distance()[part]) + row_.fault_variance[part];
    const Real limit = row_.fault_variance[part] > 0 ? covariance_(part, part) : Real{} + kInfinity;
    // The error of an uncertain prediction can exceed any tap range.
    const Real error = kind_ == RowKind::kDrop ? compute_gain(part) * error_[part] : error_[part];
    return error_[part] * error_[part] > limit ? error * error : Real{};
  }

  TestedRow<Real> row_;
  Block predicted_covariance_;
  Block good_covariance_;
  // Of the row's value minus the predicted one, if it is good.
  Block covariance_;
  Pair error_;
  RowKind kind_;
};

}  // namespace gridse::estimation
