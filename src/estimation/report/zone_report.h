#pragma once

#include "estimation/level/problem.h"
#include "estimation/linear/scratch.h"
#include "estimation/result.h"
#include "estimation/rows/feeder_model.h"
#include "grid/reading.h"

namespace gridse::estimation {

// The final state of one zone's circuit.
struct ZoneSolution {
  Index zone = 0;
  const grid::ZonePlan* plan = nullptr;
  const Circuit* circuit = nullptr;
  std::span<const grid::Reading> readings;
  ScratchVector<VariableSolution> variables;
  ScratchVector<Verdict> verdicts;
  double border_chi_square = 0;
  // The RMS relative change of the border voltages from the zone's linearization point.
  double linearization_distance = 0;
  std::span<const Row> rows;
  // The rows of its load factors (rows/load_prior.h), which the circuit lacks, and their verdicts.
  std::span<const Row> factor_rows;
  std::vector<Verdict> factor_verdicts;
  // The buses whose error bars cover an outage, which withholds no value. Ascending.
  std::vector<Index> idle_buses;
};

using BorderEntry = std::pair<const FeederBorder*, BorderEvidence>;

// Returns each border of the feeder whose zone is among `zones`, with the evidence of its current.
std::vector<BorderEntry> list_border_evidence(const FeederModel& model, std::span<const ZoneSolution> zones);

// Everything but the suspicion and the rejected states.
ZoneResult build_zone_result(const ZoneSolution& solution, const PassSettings& settings);

// For a zone whose rows have no finite solution.
ZoneResult build_diverged_result(const grid::ZonePlan& plan);

// The contradictions of a suspect zone raise a tolerance beyond its starting value only if most feeders are suspect.
void add_evidence(const ZoneSolution& solution, const PassSettings& settings, bool is_suspect, Evidence& evidence);

// Counts each load factor of the feeder once.
void add_factor_evidence(std::span<const ZoneSolution> zones, Evidence& evidence);

}  // namespace gridse::estimation
