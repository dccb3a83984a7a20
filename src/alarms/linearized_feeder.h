#pragma once

// The estimator's rows of one feeder, linearized at its published estimate, with the errors that those without a
// measured reading can have. exposure.cpp propagates these errors to the buses and branches.

#include <Eigen/Core>
#include <boost/container/small_vector.hpp>
#include <memory>

#include "alarms/deviations.h"
#include "estimation/result.h"
#include "estimation/rows/row.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::alarms {

// Each column of an error matrix is one right side of the linearized problem. The first ones are samples of the errors
// of the unmeasured loads and generators, at a load ratio of 1.
inline constexpr int kSampleCount = 32;
// The unknown powers of stale zones, and of sources and deviating appliances whose sensor has no measured reading.
inline constexpr int kUnknownFlowColumn = kSampleCount;
// The residuals of the pseudo voltages and flows.
inline constexpr int kSubstituteColumn = kSampleCount + 1;
// A common error of all voltage magnitudes.
inline constexpr int kVoltageLevelColumn = kSampleCount + 2;
// The deviations of branches and shunts that the estimate no longer has.
inline constexpr int kDeviationColumn = kSampleCount + 3;
// The last columns are no part of an exposure. They are samples of a flow as large as the capacity at each border to a
// feeder outside the problem, and show whether a value depends on such a feeder.
inline constexpr int kOutsideSampleCount = 4;
inline constexpr int kColumnCount = kDeviationColumn + 1 + kOutsideSampleCount;

// The errors of both components of a row or a variable.
using ErrorPair = Eigen::Matrix<double, 2, kColumnCount, Eigen::RowMajor>;

inline void add_product(const Eigen::Matrix2d& factor, const ErrorPair& source, ErrorPair& target) {
  for (int row = 0; row < 2; ++row) {
    target.row(row) += (factor(row, 0) * source.row(0)) + (factor(row, 1) * source.row(1));
  }
}

// The published value of a bus's voltage or of a current, per unit.
struct LinearizedVariable {
  estimation::Variable variable;
  Complex value;
};

struct LinearizedRow {
  struct Term {
    Index variable = 0;  // index into LinearizedFeeder::variables
    Eigen::Matrix2d derivative;
  };

  estimation::RowKind kind = estimation::RowKind::kVoltage;
  // A pseudo voltage or flow.
  bool is_substitute = false;
  // The first is a voltage. The last of a drop or a boundary is its branch's current.
  boost::container::small_vector<Term, 3> terms;
  Eigen::Matrix2d weight;
  // Null if the row has no error.
  std::unique_ptr<ErrorPair> errors;

  ErrorPair& get_or_create_errors() {
    if (!errors) {
      errors = std::make_unique<ErrorPair>(ErrorPair::Zero());
    }
    return *errors;
  }
};

struct LinearizedFeeder {
  // Of the zones that are not stale. Each zone has its own copy of a shared variable or drop.
  std::vector<LinearizedVariable> variables;
  std::vector<LinearizedRow> rows;
  double measured_voltage_weight = 0;  // of the readings that no violation has contradicted
  bool has_voltage_reading = false;    // also a contradicted one
  // See Exposure::load_ratio.
  double load_ratio = 0;
  // See NominalPowers. These include stale zones.
  double nominal_power = 0;
  double nominal_square_root_total = 0;
  std::uint32_t appliance_count = 0;
  Deviations deviations;  // of this estimate, without those of find_voltage_deviations
};

// `results` has one entry per zone of `plan`, and `readings` one per sensor.
LinearizedFeeder linearize_feeder(const std::shared_ptr<const grid::FeederPlan>& plan,
                                  std::span<const estimation::ZoneResult> results,
                                  std::span<const grid::Reading> readings, const grid::Tolerances& tolerances,
                                  const Deviations& earlier_deviations);

}  // namespace gridse::alarms
