#pragma once

// What goes up and what comes down between two levels.

#include <optional>

#include "estimation/measurement.h"
#include "estimation/result.h"

namespace gridse::estimation {

// Counts of the active measurements in a part: a set of buses that measurements connect.
struct Part {
  Index magnitude_count = 0;
  Index angle_count = 0;
  Index reading_count = 0;

  void add_counts(const Part& other) {
    magnitude_count += other.magnitude_count;
    angle_count += other.angle_count;
    reading_count += other.reading_count;
  }
};

// The buses of one island inside one feeder that closed branches connect.
struct IslandFragment {
  std::vector<Id> owned_border_buses;
  std::vector<Id> overlap_buses;
  std::optional<Id> reference_bus;
  bool has_phasor = false;
};

// All that a zone's or a feeder's measurements say about its border buses.
struct BorderFactor {
  std::vector<Id> bus_ids;
  std::vector<Complex> voltages;  // the linearization point, in the sender's own angle frames
  // The flat start, whose scale and angle are consistent only within a fragment.
  std::vector<Complex> start_voltages;
  std::vector<Index> bus_fragments;
  std::vector<Index> bus_parts;
  std::vector<Part> parts;
  std::vector<Part> fragments;  // the same counts for each whole fragment
  std::vector<double> rows;     // [R_bb | d_b], row-major
  // If injections are unmeasured, the same with their steps damped; else empty. Voltages follow from these, so that
  // noise cannot drive an impossible flow between two such injections. Statuses, sigmas and tests follow from `rows`.
  std::vector<double> damped_rows;
  // If a group has missing flows, the same under Linearization::kPolarFactors, for standard deviations; else empty.
  std::vector<double> polar_rows;
  std::vector<Residue> generic_rows;  // the same for the observability model
  bool has_full_rank = false;         // it determines all of its buses, and generic_rows is empty
  // Measurements on the border buses that are not in the rows, so that the receiver can test them.
  MeasurementSet deferred;
  std::vector<IslandFragment> islands;  // in a feeder's factor only
  bool has_model_error = false;         // its rejections point to a wrong switch state
  bool has_missing_flows = false;       // a flow sensor or an injection, also of a source, is absent or rejected
  // In the factor of a group of feeders, which has no model error as a whole: whether each bus is suspect. Else empty.
  std::vector<bool> is_bus_suspect;
  // Also only there: the positions of the buses whose `voltages` the group's own readings confirm.
  std::vector<Index> precise_buses;

  [[nodiscard]] bool is_group() const { return !is_bus_suspect.empty(); }
  // Whether its rows are mostly zero injections, as a substation's are.
  [[nodiscard]] bool is_mostly_constraints() const {
    return std::ranges::all_of(parts, [&](const Part& part) { return part.reading_count < bus_ids.size(); });
  }
  [[nodiscard]] std::size_t get_unknown_count() const { return kUnknownsPerBus * bus_ids.size(); }
  // Returns `variant`, which is damped_rows or polar_rows, unless it is empty.
  [[nodiscard]] MatrixView<const double> get_rows(std::span<const double> variant = {}) const {
    const std::span<const double> entries = variant.empty() ? rows : variant;
    return {entries.data(), entries.size() / (get_unknown_count() + 1), get_unknown_count() + 1};
  }
};

// The final state of a bus. The level that eliminates the bus computes it, and lower levels copy it.
struct BusSolution {
  Complex voltage;
  double magnitude_sigma = 0;
  double angle_sigma = 0;
  // The bus's entries in a random null vector of the observability model: zero where determined.
  Residue null_magnitude;
  Residue null_angle;
  StatusReason reason_if_undetermined = StatusReason::kUnderdetermined;
  // A feeder that holds the bus contradicts the rest of the network, or its own switch states.
  bool is_suspect = false;
};

inline std::vector<Complex> extract_voltages(std::span<const BusSolution> buses) {
  std::vector<Complex> voltages(buses.size());
  std::ranges::transform(buses, voltages.begin(), &BusSolution::voltage);
  return voltages;
}

// The final state of a measurement, from the level that used or rejected it.
struct Verdict {
  MeasurementState state = MeasurementState::kActive;
  FaultCause cause = FaultCause::kSensor;
  // The variance of each weighted residual. For an active measurement it is 0 if nothing checks it, and at most 1.
  std::array<double, 2> residual_variances{};
  // The sum of squared weighted residuals that the linearized model predicts.
  double linear_cost = 0;
  // The decrease of the whole network's cost if the measurement were left out.
  double chi_square = 0;

  [[nodiscard]] double sum_residual_variances(const Measurement& item) const {
    return (item.weights[0] > 0 ? residual_variances[0] : 0) + (item.weights[1] > 0 ? residual_variances[1] : 0);
  }
};

// The solution of the linearized problem on some buses.
struct LinearSolution {
  std::vector<double> steps;
  std::vector<double> covariance_root;  // square and row-major; covariance = L L'

  bool operator==(const LinearSolution&) const = default;
};

// The answer to one BorderFactor.
struct Correction {
  std::vector<BusSolution> buses;
  // In the factor's unknowns.
  LinearSolution exact;           // for residual tests
  LinearSolution polar;           // under Linearization::kPolarFactors, for standard deviations
  std::vector<Verdict> verdicts;  // one per deferred measurement
  // A feeder that shares a bus with this one contradicts the rest of the network, or its own switch states.
  bool has_suspect_neighbor = false;

  [[nodiscard]] bool matches_factor(const BorderFactor& factor) const {
    return buses.size() == factor.bus_ids.size() && verdicts.size() == factor.deferred.items.size();
  }
};

}  // namespace gridse::estimation
