#include "estimation/factor_codec.h"

#include <bit>
#include <utility>

#include "common/input_error.h"
#include "estimation/factor.pb.h"

namespace gridse::estimation {
namespace {

using Doubles = google::protobuf::RepeatedField<double>;

void require_consistent(bool condition, std::string_view field) {
  if (!condition) throw InputError("encoded factor or correction: field {} has an inconsistent size or index", field);
}

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw InputError("{} bytes are not a valid {}", bytes.size(), message.GetTypeName());
  }
  return message;
}

void append_complex(Doubles* field, Complex value) {
  field->Add(value.real());
  field->Add(value.imag());
}

Complex get_complex(const Doubles& field, int index) {
  require_consistent((2 * index) + 1 < field.size(), "of complex numbers");
  return {field[2 * index], field[(2 * index) + 1]};
}

template <typename Scalar>
void encode_matrix(const std::vector<Scalar>& entries, std::size_t column_count, wire::Matrix& message) {
  const auto get_bits = [&](std::size_t index) { return std::bit_cast<std::uint64_t>(entries[index]); };
  for (std::size_t row_start = 0; row_start < entries.size(); row_start += column_count) {
    std::size_t first = row_start;
    std::size_t end = row_start + column_count;
    while (first < end && get_bits(first) == 0) ++first;
    while (first < end && get_bits(end - 1) == 0) --end;
    message.add_first_columns(first - row_start);
    message.add_entry_counts(end - first);
    for (; first < end; ++first) message.add_entries(get_bits(first));
  }
}

template <typename Scalar>
std::vector<Scalar> decode_matrix(const wire::Matrix& message, std::size_t column_count) {
  const int row_count = message.first_columns_size();
  require_consistent(message.entry_counts_size() == row_count && std::cmp_less_equal(row_count, column_count),
                     "entry_counts");
  std::vector<Scalar> entries(row_count * column_count);
  std::span source(message.entries().data(), message.entries_size());
  for (int row = 0; row < row_count; ++row) {
    const std::size_t count = message.entry_counts(row);
    require_consistent(message.first_columns(row) + count <= column_count && count <= source.size(), "entries");
    std::ranges::transform(source.first(count), entries.data() + (row * column_count) + message.first_columns(row),
                           [](std::uint64_t bits) { return std::bit_cast<Scalar>(bits); });
    source = source.subspan(count);
  }
  return entries;
}

void encode_part(const Part& part, wire::Part& message) {
  message.set_magnitude_count(part.magnitude_count);
  message.set_angle_count(part.angle_count);
  message.set_reading_count(part.reading_count);
}

Part decode_part(const wire::Part& message) {
  return {message.magnitude_count(), message.angle_count(), message.reading_count()};
}

void encode_measurement(const MeasurementSet& set, const Measurement& item, wire::Measurement& message) {
  message.set_kind(static_cast<std::uint32_t>(item.kind));
  message.set_path_impedance(item.path_impedance);
  message.set_is_outsized(item.is_outsized);
  message.set_is_at_open_branch(item.is_at_open_branch);
  append_complex(message.mutable_value(), item.value);
  message.mutable_weights()->Assign(item.weights.begin(), item.weights.end());
  for (const Term& term : set.get_terms(item)) {
    message.add_term_buses(term.bus);
    append_complex(message.mutable_term_admittances(), term.admittance);
    message.add_term_generic_admittances(term.generic_conductance.value);
    message.add_term_generic_admittances(term.generic_susceptance.value);
  }
  for (const Contribution& contribution : set.get_contributions(item)) {
    append_complex(message.mutable_contributions(), contribution.value);
  }
}

void decode_measurement(const wire::Measurement& message, BorderFactor& factor) {
  const auto& generic = message.term_generic_admittances();
  require_consistent(generic.size() == 2 * message.term_buses_size(), "term_generic_admittances");
  std::vector<Term> terms;
  for (int index = 0; index < message.term_buses_size(); ++index) {
    require_consistent(message.term_buses(index) < factor.bus_ids.size(), "term_buses");
    terms.push_back({message.term_buses(index), get_complex(message.term_admittances(), index),
                     Residue{generic[2 * index]}, Residue{generic[(2 * index) + 1]}});
  }
  std::vector<Contribution> contributions(message.contributions_size() / 2);
  for (int index = 0; index < std::ssize(contributions); ++index) {
    contributions[index].value = get_complex(message.contributions(), index);
  }
  const Complex weights = get_complex(message.weights(), 0);
  const Measurement item{.kind = static_cast<MeasurementKind>(message.kind()),
                         .is_outsized = message.is_outsized(),
                         .is_at_open_branch = message.is_at_open_branch(),
                         .value = get_complex(message.value(), 0),
                         .weights = {weights.real(), weights.imag()},
                         .path_impedance = message.path_impedance()};
  require_consistent(item.get_row_count() == 1 ? terms.size() == 1 : !terms.empty(), "term_buses");
  factor.deferred.append_measurement(item, terms, contributions);
}

void encode_linear_solution(const LinearSolution& solution, wire::LinearSolution& message) {
  message.mutable_steps()->Assign(solution.steps.begin(), solution.steps.end());
  encode_matrix(solution.covariance_root, solution.steps.size(), *message.mutable_covariance_root());
}

LinearSolution decode_linear_solution(const wire::LinearSolution& message, std::size_t unknown_count) {
  LinearSolution solution{{message.steps().begin(), message.steps().end()},
                          decode_matrix<double>(message.covariance_root(), unknown_count)};
  require_consistent(solution.steps.size() == unknown_count, "steps");
  require_consistent(solution.covariance_root.size() == unknown_count * unknown_count, "covariance_root");
  return solution;
}

}  // namespace

std::string encode_factor(const BorderFactor& factor) {
  wire::BorderFactor message;
  message.set_has_full_rank(factor.has_full_rank);
  message.set_has_model_error(factor.has_model_error);
  message.set_has_missing_flows(factor.has_missing_flows);
  message.mutable_is_bus_suspect()->Assign(factor.is_bus_suspect.begin(), factor.is_bus_suspect.end());
  message.mutable_precise_buses()->Assign(factor.precise_buses.begin(), factor.precise_buses.end());
  message.mutable_bus_ids()->Assign(factor.bus_ids.begin(), factor.bus_ids.end());
  for (const Complex voltage : factor.voltages) append_complex(message.mutable_voltages(), voltage);
  for (const Complex voltage : factor.start_voltages) append_complex(message.mutable_start_voltages(), voltage);
  message.mutable_bus_fragments()->Assign(factor.bus_fragments.begin(), factor.bus_fragments.end());
  message.mutable_bus_parts()->Assign(factor.bus_parts.begin(), factor.bus_parts.end());
  for (const Part& part : factor.parts) encode_part(part, *message.add_parts());
  for (const Part& part : factor.fragments) encode_part(part, *message.add_fragments());
  const std::size_t size = factor.get_unknown_count();
  encode_matrix(factor.rows, size + 1, *message.mutable_rows());
  encode_matrix(factor.damped_rows, size + 1, *message.mutable_damped_rows());
  encode_matrix(factor.polar_rows, size + 1, *message.mutable_polar_rows());
  encode_matrix(factor.generic_rows, size, *message.mutable_generic_rows());
  for (const Measurement& item : factor.deferred.items) {
    encode_measurement(factor.deferred, item, *message.add_deferred());
  }
  for (const IslandFragment& fragment : factor.islands) {
    wire::IslandFragment& entry = *message.add_islands();
    entry.mutable_owned_border_buses()->Assign(fragment.owned_border_buses.begin(), fragment.owned_border_buses.end());
    entry.mutable_overlap_buses()->Assign(fragment.overlap_buses.begin(), fragment.overlap_buses.end());
    if (fragment.reference_bus) entry.set_reference_bus(*fragment.reference_bus);
    entry.set_has_phasor(fragment.has_phasor);
  }
  return message.SerializeAsString();
}

BorderFactor decode_factor(std::string_view bytes) {
  const auto message = parse_message<wire::BorderFactor>(bytes);
  const std::size_t size = kUnknownsPerBus * message.bus_ids_size();
  BorderFactor factor{.bus_ids = {message.bus_ids().begin(), message.bus_ids().end()},
                      .bus_fragments = {message.bus_fragments().begin(), message.bus_fragments().end()},
                      .bus_parts = {message.bus_parts().begin(), message.bus_parts().end()},
                      .rows = decode_matrix<double>(message.rows(), size + 1),
                      .damped_rows = decode_matrix<double>(message.damped_rows(), size + 1),
                      .polar_rows = decode_matrix<double>(message.polar_rows(), size + 1),
                      .generic_rows = decode_matrix<Residue>(message.generic_rows(), size),
                      .has_full_rank = message.has_full_rank(),
                      .has_model_error = message.has_model_error(),
                      .has_missing_flows = message.has_missing_flows(),
                      .is_bus_suspect = {message.is_bus_suspect().begin(), message.is_bus_suspect().end()}};
  std::ranges::transform(message.parts(), std::back_inserter(factor.parts), decode_part);
  std::ranges::transform(message.fragments(), std::back_inserter(factor.fragments), decode_part);
  require_consistent(!factor.is_group() || factor.is_bus_suspect.size() == factor.bus_ids.size(), "is_bus_suspect");
  require_consistent(factor.bus_parts.size() == factor.bus_ids.size(), "bus_parts");
  require_consistent(factor.bus_fragments.size() == factor.bus_ids.size(), "bus_fragments");
  for (int bus = 0; bus < message.bus_ids_size(); ++bus) {
    require_consistent(factor.bus_parts[bus] < factor.parts.size(), "bus_parts");
    require_consistent(factor.bus_fragments[bus] < factor.fragments.size(), "bus_fragments");
    factor.voltages.push_back(get_complex(message.voltages(), bus));
    factor.start_voltages.push_back(get_complex(message.start_voltages(), bus));
  }
  for (const Index position : message.precise_buses()) {
    require_consistent(position < factor.bus_ids.size(), "precise_buses");
    factor.precise_buses.push_back(position);
  }
  for (const wire::Measurement& item : message.deferred()) decode_measurement(item, factor);
  for (const wire::IslandFragment& entry : message.islands()) {
    factor.islands.push_back({{entry.owned_border_buses().begin(), entry.owned_border_buses().end()},
                              {entry.overlap_buses().begin(), entry.overlap_buses().end()},
                              entry.has_reference_bus() ? std::optional(entry.reference_bus()) : std::nullopt,
                              entry.has_phasor()});
  }
  return factor;
}

std::string encode_correction(const Correction& correction) {
  wire::Correction message;
  message.set_has_suspect_neighbor(correction.has_suspect_neighbor);
  for (const BusSolution& bus : correction.buses) {
    wire::BusSolution& entry = *message.add_buses();
    entry.set_voltage_real(bus.voltage.real());
    entry.set_voltage_imaginary(bus.voltage.imag());
    entry.set_magnitude_sigma(bus.magnitude_sigma);
    entry.set_angle_sigma(bus.angle_sigma);
    entry.set_null_magnitude(bus.null_magnitude.value);
    entry.set_null_angle(bus.null_angle.value);
    entry.set_is_suspect(bus.is_suspect);
    entry.set_reason_if_undetermined(static_cast<std::uint32_t>(bus.reason_if_undetermined));
  }
  encode_linear_solution(correction.exact, *message.mutable_exact());
  if (correction.polar != correction.exact) encode_linear_solution(correction.polar, *message.mutable_polar());
  for (const Verdict& verdict : correction.verdicts) {
    wire::Verdict& entry = *message.add_verdicts();
    entry.set_state(static_cast<std::uint32_t>(verdict.state));
    entry.set_cause(static_cast<std::uint32_t>(verdict.cause));
    entry.set_first_residual_variance(verdict.residual_variances[0]);
    entry.set_second_residual_variance(verdict.residual_variances[1]);
    entry.set_linear_cost(verdict.linear_cost);
    entry.set_chi_square(verdict.chi_square);
  }
  return message.SerializeAsString();
}

Correction decode_correction(std::string_view bytes) {
  const auto message = parse_message<wire::Correction>(bytes);
  Correction correction{.has_suspect_neighbor = message.has_suspect_neighbor()};
  for (const wire::BusSolution& entry : message.buses()) {
    correction.buses.push_back({Complex(entry.voltage_real(), entry.voltage_imaginary()), entry.magnitude_sigma(),
                                entry.angle_sigma(), Residue{entry.null_magnitude()}, Residue{entry.null_angle()},
                                static_cast<StatusReason>(entry.reason_if_undetermined()), entry.is_suspect()});
  }
  const std::size_t size = kUnknownsPerBus * correction.buses.size();
  correction.exact = decode_linear_solution(message.exact(), size);
  correction.polar = message.has_polar() ? decode_linear_solution(message.polar(), size) : correction.exact;
  for (const wire::Verdict& entry : message.verdicts()) {
    correction.verdicts.push_back({static_cast<MeasurementState>(entry.state()), static_cast<FaultCause>(entry.cause()),
                                   std::array{entry.first_residual_variance(), entry.second_residual_variance()},
                                   entry.linear_cost(), entry.chi_square()});
  }
  return correction;
}

}  // namespace gridse::estimation
