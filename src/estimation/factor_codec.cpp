#include "estimation/factor_codec.h"

#include <bit>
#include <boost/endian/conversion.hpp>
#include <numeric>
#include <utility>

#include "common/input_error.h"
#include "estimation/factor.pb.h"

namespace gridse::estimation {
namespace {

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

// Which entries of a matrix share an exponent (level/border_rounding.h).
enum class Scaling : std::uint8_t { kByColumn, kByRow };

constexpr int kLargestExponent = 500;

std::uint64_t get_bits(auto entry) { return std::bit_cast<std::uint64_t>(entry); }

// Calls visit(entry, index of its exponent) for the entries that `message` has of each row.
template <typename Scalar>
void visit_entries(MatrixView<Scalar> matrix, const wire::Matrix& message, Scaling scaling, const auto& visit) {
  for (int row = 0; row < message.first_columns_size(); ++row) {
    const std::size_t first = message.first_columns(row);
    for (std::size_t column = first, end = first + message.entry_counts(row); column < end; ++column)
      visit(matrix[row][column], scaling == Scaling::kByRow ? row : column);
  }
}

std::size_t count_entries(const wire::Matrix& message) {
  return std::reduce(message.entry_counts().begin(), message.entry_counts().end(), std::size_t{0});
}

// Returns 2 to the power of each exponent.
std::vector<double> compute_units(const wire::Matrix& message) {
  std::vector<double> units;
  for (const int exponent : message.exponents()) {
    require_consistent(-kLargestExponent <= exponent && exponent <= kLargestExponent, "exponents");
    units.push_back(std::ldexp(1.0, exponent));
  }
  return units;
}

// Returns the exponent of the lowest set bit of a normal number.
int find_lowest_bit(double entry) {
  constexpr unsigned kFractionBitCount = std::numeric_limits<double>::digits - 1;
  constexpr int kExponentBias = std::numeric_limits<double>::max_exponent - 1;
  const auto bits = std::bit_cast<std::uint64_t>(std::abs(entry));
  return static_cast<int>((bits >> kFractionBitCount) - kFractionBitCount) - kExponentBias +
         std::countr_zero(bits | (std::uint64_t{1} << kFractionBitCount));
}

void encode_entries(MatrixView<const double> matrix, Scaling scaling, wire::Matrix& message) {
  // A longer code would exceed the size of a double.
  constexpr double kMultipleLimit = 0x1p54;
  message.mutable_exponents()->Resize(static_cast<int>(matrix.column_count), kLargestExponent);
  visit_entries(matrix, message, scaling,
                [exponents = message.mutable_exponents()->mutable_data()](double entry, std::size_t index) {
                  const int exponent = find_lowest_bit(entry);
                  exponents[index] =
                      exponent < -kLargestExponent ? exponents[index] : std::min(exponents[index], exponent);
                });
  const std::vector<double> units = compute_units(message);
  std::int64_t* code = message.mutable_codes()->mutable_data();
  visit_entries(matrix, message, scaling, [&](double entry, std::size_t index) {
    const double ratio = entry / units[index];
    const auto multiple = static_cast<std::int64_t>(std::abs(ratio) < kMultipleLimit ? ratio : 0);
    const bool is_exact = get_bits(static_cast<double>(multiple) * units[index]) == get_bits(entry);
    *code++ = is_exact ? 2 * multiple : 1;
    if (!is_exact) message.add_other_entries(entry);
  });
}

void encode_entries(MatrixView<const Residue> matrix, Scaling scaling, wire::Matrix& message) {
  std::int64_t* code = message.mutable_codes()->mutable_data();
  visit_entries(matrix, message, scaling,
                [&](Residue entry, std::size_t /*index*/) { *code++ = std::bit_cast<std::int64_t>(entry); });
}

void decode_entries(const wire::Matrix& message, Scaling scaling, MatrixView<double> matrix) {
  const std::vector<double> units = compute_units(message);
  require_consistent(units.size() == matrix.column_count, "exponents");
  const std::int64_t* code = message.codes().data();
  int other_count = 0;
  visit_entries(matrix, message, scaling, [&](double& entry, std::size_t index) {
    const std::int64_t multiple = *code / 2;
    if (*code++ == 1) {
      require_consistent(other_count < message.other_entries_size(), "other_entries");
      entry = message.other_entries(other_count++);
    } else {
      entry = static_cast<double>(multiple) * units[index];
    }
  });
}

void decode_entries(const wire::Matrix& message, Scaling scaling, MatrixView<Residue> matrix) {
  const std::int64_t* code = message.codes().data();
  visit_entries(matrix, message, scaling,
                [&](Residue& entry, std::size_t /*index*/) { entry = std::bit_cast<Residue>(*code++); });
}

template <typename Scalar>
void encode_matrix(const std::vector<Scalar>& entries, std::size_t column_count, Scaling scaling,
                   wire::Matrix& message) {
  if (entries.empty()) return;
  const MatrixView<const Scalar> matrix{entries.data(), entries.size() / column_count, column_count};
  for (std::size_t row = 0; row < matrix.row_count; ++row) {
    std::size_t first = 0;
    std::size_t end = column_count;
    while (first < end && get_bits(matrix[row][first]) == 0) ++first;
    while (first < end && get_bits(matrix[row][end - 1]) == 0) --end;
    message.add_first_columns(first);
    message.add_entry_counts(end - first);
  }
  message.mutable_codes()->Resize(static_cast<int>(count_entries(message)), 0);
  encode_entries(matrix, scaling, message);
}

template <typename Scalar>
std::vector<Scalar> decode_matrix(const wire::Matrix& message, std::size_t column_count, Scaling scaling) {
  const int row_count = message.first_columns_size();
  require_consistent(message.entry_counts_size() == row_count && std::cmp_less_equal(row_count, column_count) &&
                         std::cmp_equal(message.codes_size(), count_entries(message)),
                     "entry_counts");
  for (int row = 0; row < row_count; ++row) {
    require_consistent(std::size_t{message.first_columns(row)} + message.entry_counts(row) <= column_count,
                       "first_columns");
  }
  std::vector<Scalar> entries(row_count * column_count);
  if (row_count > 0)
    decode_entries(message, scaling,
                   MatrixView<Scalar>{entries.data(), static_cast<std::size_t>(row_count), column_count});
  return entries;
}

// The lists inside a record are short, and one byte bounds what a decoder allocates for them.
void visit_size(auto& list, const auto& visit) {
  if constexpr (requires { list.resize(0); }) {
    auto size = static_cast<std::uint8_t>(list.size());
    visit(size);
    list.resize(size);
  }
}

// Calls visit(member) for each scalar member of `record`, at any depth, and visit(span) for the moments of a tie's
// mode.
template <typename Record, typename Visitor>
void visit_members(Record& record, const Visitor& visit) {
  const auto visit_all = [&](auto&... members) { (visit_members(members, visit), ...); };
  if constexpr (std::is_scalar_v<Record>) {
    visit(record);
  } else if constexpr (std::is_same_v<Record, Vector2> || std::is_same_v<Record, Complex>) {
    auto parts = std::bit_cast<std::array<double, 2>>(record);
    visit_all(parts);
    record = Record{parts[0], parts[1]};
  } else if constexpr (std::is_same_v<Record, std::complex<float>>) {
    std::array parts{record.real(), record.imag()};
    visit_all(parts);
    record = {parts[0], parts[1]};
  } else if constexpr (std::is_same_v<Record, Residue>) {
    visit_all(record.value);
  } else if constexpr (std::is_same_v<Record, PassSettings>) {
    visit_all(record.tolerances.values, record.is_plain, record.is_repetition);
  } else if constexpr (std::is_same_v<Record, Variable>) {
    visit_all(record.id, record.kind, record.branch_kind, record.is_angle_reference, record.has_live_owner,
              record.tie_side_count, record.fragment, record.systematic_sigma, record.evidence, record.conductor,
              record.phase);
  } else if constexpr (std::is_same_v<Record, SideEvidence>) {
    visit_all(record.outage_odds, record.outage_log_ratio, record.is_dependent, record.has_voltage_reading);
  } else if constexpr (std::is_same_v<Record, BorderEvidence>) {
    visit_all(record.sides, record.has_contradicted_side, record.contradiction_count, record.has_confirmed_voltage,
              record.rejected_voltage, record.metered_power.sigma, record.metered_power.magnitude,
              record.current_shift);
  } else if constexpr (std::is_same_v<Record, Fragment>) {
    visit_all(record.has_voltage_reading, record.has_phasor, record.has_frame, record.has_level, record.source_count,
              record.is_nonlinear, record.voltage_reading_count);
  } else if constexpr (std::is_same_v<Record, Term>) {
    visit_all(record.variable, record.share.real, record.share.imaginary, record.coefficient);
  } else if constexpr (std::is_same_v<Record, Row>) {
    // The receiver resets the rest of the sweeps' state.
    visit_all(record.value, record.variance, record.fallback, record.fault_variance, record.prior_odds,
              record.fault_probability, record.total_variance, record.error_sizes, record.error_classes,
              record.fault_class, record.kind, record.capacity, record.tap_range, record.first_term, record.term_count,
              record.coupling_count, record.mutual_count, record.is_neutral, record.load_factor, record.base_power,
              record.has_soft_prior);
  } else if constexpr (std::is_same_v<Record, VariableSolution>) {
    visit_all(record.value, record.magnitude_sigma, record.null_entries, record.fragment, record.has_live_owner,
              record.contradiction_count, record.evidence);
  } else if constexpr (std::is_same_v<Record, Score>) {
    visit_all(record.observed, record.expected, record.information);
  } else if constexpr (std::is_same_v<Record, Verdict>) {
    visit_all(record.estimate, record.is_used, record.is_rejected, record.is_checked, record.is_overruled, record.cost,
              record.redundancy, record.chi_square, record.remaining_chi_square, record.error, record.error_variance,
              record.scores, record.fault_probability);
  } else if constexpr (std::is_same_v<Record, TieSide>) {
    visit_all(record.branch_id, record.end, record.wire, record.is_closed, record.feeder_id, record.path_impedance,
              record.has_head, record.head_id, record.anchor_id, record.head_conductor, record.anchor_conductor,
              record.head_magnitude, record.head_angle, record.has_joint, record.modes);
  } else if constexpr (std::is_same_v<Record, TieMode>) {
    visit_all(record.state, record.open_branch_id, record.log_evidence);
    visit(std::span<float>(record.port.mean));
    visit(std::span<float>(record.port.covariance));
  } else if constexpr (std::is_same_v<Record, TieFinding>) {
    visit_all(record.branch_id, record.end, record.wire, record.outcomes, record.other_side.mean,
              record.other_side.covariance, record.is_consistent);
  } else if constexpr (std::is_same_v<Record, TieOutcome>) {
    visit_all(record.log_odds, record.has_open_branch, record.open_branch_id, record.port_shift, record.head_shift);
  } else if constexpr (std::is_same_v<Record, IslandFactor>) {
    visit_all(record.bus_id, record.conductor, record.phase, record.has_frame, record.has_level, record.value,
              record.matrix, record.generic_matrix);
  } else if constexpr (std::is_same_v<Record, IslandSolution>) {
    visit_all(record.steps, record.covariance_root);
  } else if constexpr (std::is_same_v<Record, BusShift>) {
    visit_all(record.bus_id, record.shift, record.probability);
  } else {
    visit_size(record, visit);
    for (auto& element : record) visit_all(element);
  }
}

template <typename Number>
using Bits = std::conditional_t<sizeof(Number) == sizeof(std::uint64_t), std::uint64_t, std::uint32_t>;

template <typename Record>
void encode_records(const std::vector<Record>& records, wire::Records& message) {
  for (Record record : records) {
    visit_members(record, [&]<typename Member>(Member member) {
      if constexpr (std::is_same_v<Member, std::span<float>>) {
        message.mutable_moments()->Add(member.begin(), member.end());
      } else if constexpr (std::is_floating_point_v<Member>) {
        message.add_members(boost::endian::endian_reverse(std::bit_cast<Bits<Member>>(member)));
      } else {
        message.add_members(static_cast<Bits<Member>>(member));
      }
    });
  }
}

template <typename Record>
std::vector<Record> decode_records(const wire::Records& message) {
  std::vector<Record> records;
  std::span moments(message.moments().data(), message.moments_size());
  for (int index = 0; index < message.members_size();) {
    visit_members(records.emplace_back(), [&](auto&& member) {
      using Member = std::remove_reference_t<decltype(member)>;
      if constexpr (std::is_same_v<Member, std::span<float>>) {
        require_consistent(member.size() <= moments.size(), "moments");
        std::ranges::copy(moments.first(member.size()), member.begin());
        moments = moments.subspan(member.size());
      } else {
        require_consistent(index < message.members_size(), "members");
        const auto bits = static_cast<Bits<Member>>(message.members(index++));
        if constexpr (std::is_floating_point_v<Member>) {
          member = std::bit_cast<Member>(boost::endian::endian_reverse(bits));
        } else {
          member = static_cast<Member>(bits);
        }
      }
    });
  }
  return records;
}

// A row has one voltage, or two if it is a drop or an unbalance, then its currents, and then its couplings. A neutral
// stands for the voltage of its rows. All are in one fragment, and distinct in a balanced plan. The row of a load
// factor has only its variable.
void validate_row(const BorderFactor& factor, const Row& row) {
  const auto is_load_factor = [&](Index variable) {
    return variable < factor.variables.size() && factor.variables[variable].kind == VariableKind::kLoadFactor;
  };
  const bool is_factor_row = row.kind == RowKind::kLoadFactor;
  const bool is_unbalance = row.kind == RowKind::kUnbalance;
  const std::size_t voltage_count =
      is_factor_row ? 0 : 1 + static_cast<int>(row.kind == RowKind::kDrop || is_unbalance);
  require_consistent(
      row.kind <= RowKind::kUnbalance && row.term_count >= 1 && row.mutual_count <= row.coupling_count &&
          std::size_t{row.first_term} + row.term_count + row.coupling_count <= factor.terms.size() &&
          (row.kind < RowKind::kBoundary || row.term_count == voltage_count + (is_unbalance ? 0 : 1)) &&
          (!row.is_observation() || row.term_count <= 2) &&
          (row.load_factor == kNoIndex || (row.kind == RowKind::kInjection && is_load_factor(row.load_factor))),
      "rows");
  const auto terms = std::span(factor.terms).subspan(row.first_term, row.term_count);
  for (std::size_t index = 0; const Term& term : add_couplings(row, terms)) {
    require_consistent(term.variable < factor.variables.size(), "terms");
    const Variable& variable = factor.variables[term.variable];
    const bool is_voltage = variable.is_voltage() || variable.kind == VariableKind::kNeutralVoltage;
    const bool is_coupling = index >= terms.size();
    require_consistent((is_coupling || is_voltage == (index < voltage_count)) &&
                           (variable.conductor > 0 ||
                            (!is_coupling && std::ranges::count(terms, term.variable, &Term::variable) == 1)) &&
                           is_load_factor(term.variable) == is_factor_row &&
                           variable.fragment == factor.variables[terms[0].variable].fragment,
                       "terms");
    ++index;
  }
}

void validate_factor(const BorderFactor& factor) {
  require_consistent(factor.values.size() == factor.variables.size() && factor.column_count <= factor.variables.size(),
                     "variables");
  std::vector<bool> has_voltage(factor.fragments.size());
  for (const Variable& variable : factor.variables) {
    require_consistent(variable.fragment < factor.fragments.size() && variable.kind <= VariableKind::kNeutralVoltage,
                       "variables");
    if (variable.is_voltage()) has_voltage[variable.fragment] = true;
  }
  require_consistent(std::ranges::count(has_voltage, false) == 0, "fragments");
  for (const Row& row : factor.rows) validate_row(factor, row);
}

}  // namespace

std::string encode_factor(const BorderFactor& factor) {
  wire::BorderFactor message;
  encode_records(std::vector{factor.settings}, *message.mutable_settings());
  encode_records(factor.variables, *message.mutable_variables());
  encode_records(factor.values, *message.mutable_values());
  encode_records(factor.fragments, *message.mutable_fragments());
  encode_records(factor.rows, *message.mutable_rows());
  encode_records(factor.terms, *message.mutable_terms());
  encode_records(factor.tie_sides, *message.mutable_tie_sides());
  encode_records(factor.islands, *message.mutable_islands());
  message.set_column_count(factor.column_count);
  message.set_contradiction_count(factor.contradiction_count);
  message.set_has_many_feeders(factor.has_many_feeders);
  message.mutable_loaded_open_branch_ids()->Assign(factor.loaded_open_branch_ids.begin(),
                                                   factor.loaded_open_branch_ids.end());
  encode_matrix(factor.matrix, factor.get_unknown_count() + 1, Scaling::kByColumn, *message.mutable_matrix());
  encode_matrix(factor.generic_matrix, factor.get_unknown_count(), Scaling::kByColumn,
                *message.mutable_generic_matrix());
  return message.SerializeAsString();
}

BorderFactor decode_factor(std::string_view bytes) {
  const auto message = parse_message<wire::BorderFactor>(bytes);
  const auto settings = decode_records<PassSettings>(message.settings());
  require_consistent(settings.size() == 1, "settings");
  BorderFactor factor{.settings = settings[0],
                      .variables = decode_records<Variable>(message.variables()),
                      .values = decode_records<Complex>(message.values()),
                      .fragments = decode_records<Fragment>(message.fragments()),
                      .column_count = message.column_count(),
                      .rows = decode_records<Row>(message.rows()),
                      .terms = decode_records<Term>(message.terms()),
                      .contradiction_count = message.contradiction_count(),
                      .has_many_feeders = message.has_many_feeders()};
  factor.loaded_open_branch_ids.assign(message.loaded_open_branch_ids().begin(),
                                       message.loaded_open_branch_ids().end());
  factor.tie_sides = decode_records<TieSide>(message.tie_sides());
  factor.islands = decode_records<IslandFactor>(message.islands());
  validate_factor(factor);
  factor.matrix = decode_matrix<double>(message.matrix(), factor.get_unknown_count() + 1, Scaling::kByColumn);
  factor.generic_matrix =
      decode_matrix<Residue>(message.generic_matrix(), factor.get_unknown_count(), Scaling::kByColumn);
  return factor;
}

std::string encode_correction(const Correction& correction) {
  wire::Correction message;
  encode_records(correction.variables, *message.mutable_variables());
  encode_records(correction.verdicts, *message.mutable_verdicts());
  encode_records(correction.tie_findings, *message.mutable_tie_findings());
  encode_records(correction.bus_shifts, *message.mutable_bus_shifts());
  encode_records(correction.islands, *message.mutable_islands());
  message.mutable_loaded_open_branch_ids()->Assign(correction.loaded_open_branch_ids.begin(),
                                                   correction.loaded_open_branch_ids.end());
  message.mutable_steps()->Assign(correction.columns.steps.begin(), correction.columns.steps.end());
  encode_matrix(correction.columns.covariance_root, correction.columns.steps.size(), Scaling::kByRow,
                *message.mutable_covariance_root());
  return message.SerializeAsString();
}

std::vector<std::string> encode_corrections(std::span<const Correction> corrections) {
  std::vector<std::string> encoded(corrections.size());
  std::ranges::transform(corrections, encoded.begin(), encode_correction);
  return encoded;
}

Correction decode_correction(std::string_view bytes) {
  const auto message = parse_message<wire::Correction>(bytes);
  const std::size_t size = message.steps_size();
  Correction correction{decode_records<VariableSolution>(message.variables()),
                        {{message.steps().begin(), message.steps().end()},
                         decode_matrix<double>(message.covariance_root(), size, Scaling::kByRow)},
                        decode_records<Verdict>(message.verdicts()),
                        {message.loaded_open_branch_ids().begin(), message.loaded_open_branch_ids().end()},
                        decode_records<TieFinding>(message.tie_findings()),
                        decode_records<BusShift>(message.bus_shifts()),
                        decode_records<IslandSolution>(message.islands())};
  require_consistent(correction.columns.covariance_root.size() == size * size, "covariance_root");
  return correction;
}

}  // namespace gridse::estimation
