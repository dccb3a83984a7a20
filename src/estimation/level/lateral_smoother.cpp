#include "estimation/level/lateral_smoother.h"

#include <boost/container/static_vector.hpp>
#include <ranges>

namespace gridse::estimation {
namespace {

constexpr std::size_t kLargestSize = kUnknownsPerConductor * kLargestConductorCount;
// Of a conductor's multiplier in n, and of its current in b.
constexpr std::size_t kSecond = kUnknownsPerVariable;

// A matrix of any node, with kLargestSize as its stride. The entries beyond its size are arbitrary.
struct alignas(64) WideMatrix {
  std::array<double, get_state_size(kLargestConductorCount)> entries;

  double* operator[](std::size_t row) { return entries.data() + (row * kLargestSize); }
  const double* operator[](std::size_t row) const { return entries.data() + (row * kLargestSize); }
  [[nodiscard]] StridedMatrix get_view() const { return {entries.data(), kLargestSize}; }
};

// An observation of a flow at the node's end couples V and J. Substituting `shear` b for b removes that term.
struct Coupling {
  WideMatrix parent;  // F
  WideMatrix shear;
  bool is_sheared;
};

// A row's covariance, and its product with the transposed map from the row's error to that of the node's equation.
struct RowError {
  Matrix2 covariance;
  Matrix2 response;

  // The row's multiplier is -map' times the equation's, whose covariance is minus its `block` of the inverse matrix.
  [[nodiscard]] RowStatistics compute_statistics(const Matrix2& block, Vector2 multiplier) const {
    return {covariance + response.transform_covariance(block), -(response * multiplier)};
  }
};

struct Workspace {
  // Each has the layout of the states.
  Buffer<double> states;
  Buffer<double> branches;  // B and c
  Buffer<double> gains;     // N', and c - B k
  Buffer<double> messages;  // K N, and N' (k - K c)
  // By conductor. A line or a terminal has only the first.
  Buffer<RowError> balances;
  Buffer<RowError> drops;
  Buffer<Complex> current_factors;               // from J to the branch's variable
  Buffer<std::pair<Matrix2, Vector2>> voltages;  // by voltage row: its derivative and its residual
  Buffer<Coupling> couplings;
  Buffer<WideMatrix> temporaries;
};

[[gnu::noinline]] Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

// Unlike reserve_entries, it initializes all. A wide row may be read from any state.
template <typename Record>
Record* reserve_records(Buffer<Record>& buffer, std::size_t count) {
  if (buffer.size() < count) [[unlikely]] {
    [&]() __attribute__((noinline)) { buffer.resize(2 * count, Record()); }();
  }
  return buffer.data();
}

// The derivatives of a flow by the voltages at its end and by J, each with the offset of its unknowns.
struct FlowDerivatives {
  using Blocks = boost::container::static_vector<std::pair<std::size_t, Matrix2>, kLargestConductorCount>;
  Vector2 residual;
  bool is_at_node = false;
  Blocks voltages;
  Blocks currents;
};

// Returns the sum of the products left * block * right' over the blocks of `matrix`.
Matrix2 multiply_blocks(const FlowDerivatives::Blocks& left, const double* matrix, std::size_t stride,
                        const FlowDerivatives::Blocks& right) {
  Matrix2 sum{};
  for (const auto& [row, first] : left) {
    for (const auto& [column, second] : right)
      sum += first * load_block(matrix + (row * stride) + column, stride) * second.transpose();
  }
  return sum;
}

// Adds left' * weight * right to `matrix`.
void add_products(const FlowDerivatives::Blocks& left, const Matrix2& weight, const FlowDerivatives::Blocks& right,
                  double* matrix, std::size_t stride) {
  for (const auto& [row, first] : left) {
    for (const auto& [column, second] : right)
      add_block(first.transpose() * weight * second, matrix + (row * stride) + column, stride);
  }
}

void add_information(const FlowDerivatives::Blocks& blocks, const Matrix2& weight, Vector2 residual,
                     const LateralNode& node, double* state) {
  add_products(blocks, weight, blocks, state, node.get_stride());
  for (const auto& [row, derivative] : blocks)
    add_vector(derivative.transpose() * (weight * residual), state + (node.get_size() * node.get_stride()) + row);
}

template <std::size_t kLaneCount>
class Smoother {
 public:
  Smoother(const Problem& problem, const Partition& partition)
      : problem_(problem),
        partition_(partition),
        laterals_(partition.laterals),
        workspace_(get_workspace()),
        rows_(problem.rows.data()),
        terms_(problem.terms->data()),
        values_(problem.values.data()),
        conductors_(laterals_.conductors.data()),
        states_(reserve_records(workspace_.states, laterals_.state_size + kLargestSize)),
        branches_(reserve_records(workspace_.branches, laterals_.state_size + kLargestSize)),
        gains_(reserve_records(workspace_.gains, laterals_.state_size + kLargestSize)),
        messages_(reserve_records(workspace_.messages, laterals_.state_size + kLargestSize)),
        balances_(reserve_records(workspace_.balances, laterals_.conductors.size())),
        drops_(reserve_records(workspace_.drops, laterals_.conductors.size())),
        current_factors_(reserve_records(workspace_.current_factors, laterals_.conductors.size())),
        voltages_(reserve_records(workspace_.voltages, laterals_.voltage_rows.size())),
        couplings_(reserve_records(workspace_.couplings, laterals_.couplings.size())),
        temporaries_(reserve_records(workspace_.temporaries, kTemporaryCount)) {}

  void eliminate_nodes() const {
    visit_nodes(laterals_.nodes, [&]<std::size_t kCount>(const LateralNode& node) { linearize_bus<kCount>(node); });
    visit_nodes(laterals_.get_inner_nodes(), [&]<std::size_t kCount>(const LateralNode& node) {
      if (is_line<kCount>(node)) {
        linearize_line(node);
      } else if (!is_terminal<kCount>(node)) {
        linearize_branch<kCount>(node);
      }
    });
    add_voltage_rows();
    for (std::size_t index = 0; index < laterals_.couplings.size(); ++index)
      couple_branch(laterals_.couplings[index], couplings_[index]);
    visit_nodes(laterals_.get_inner_nodes(), [&]<std::size_t kCount>(const LateralNode& node) {
      is_terminal<kCount>(node) ? eliminate_terminal(node) : eliminate_node<kCount>(node);
    });
  }

  void solve_nodes(Detail detail, Posterior& posterior) const {
    visit_nodes(std::views::reverse(laterals_.get_inner_nodes()), [&]<std::size_t kCount>(const LateralNode& node) {
      is_terminal<kCount>(node) ? solve_terminal(node, detail, posterior) : solve_node<kCount>(node, detail, posterior);
    });
    visit_nodes(laterals_.nodes,
                [&]<std::size_t kCount>(const LateralNode& node) { report_bus<kCount>(node, posterior); });
    for (const auto* input = voltages_; const VoltageEntry& entry : laterals_.voltage_rows) {
      const auto& [derivative, residual] = *input++;
      posterior.rows[entry.index] = {
          derivative.transform_covariance(load_block(states_ + entry.block_offset, entry.stride)),
          residual - (derivative * load_vector(states_ + entry.vector_offset))};
    }
  }

 private:
  template <std::size_t kCount>
  using Kernel = BlockKernel<kLaneCount, kUnknownsPerConductor * kCount>;
  using Wide = Kernel<kLargestConductorCount>;
  using Quad = typename Kernel<1>::Row;

  enum Temporary : std::uint8_t { kProduct, kTransposed, kTransformed, kInput, kRemainder, kBranch, kTemporaryCount };

  template <typename Nodes, typename Visitor>
  static void visit_nodes(const Nodes& nodes, const Visitor& visit) {
    for (const LateralNode& node : nodes) {
      if (node.conductor_count == 1) {
        visit.template operator()<1>(node);
      } else if (node.conductor_count == 3) {
        visit.template operator()<3>(node);
      } else if (node.conductor_count == 2) {
        visit.template operator()<2>(node);
      } else {
        visit.template operator()<kLargestConductorCount>(node);
      }
    }
  }

  template <std::size_t kCount>
  static bool is_terminal(const LateralNode& node) {
    return kCount == 1 && node.is_terminal;
  }

  template <std::size_t kCount>
  static bool is_line(const LateralNode& node) {
    return kCount == 1 && node.is_line;
  }

  [[nodiscard]] Vector2 load_value(Index variable) const { return std::bit_cast<Vector2>(values_[variable]); }

  static void add_entries(double* target, const Quad& entries) { (Quad::load(target) + entries).store(target); }

  template <std::size_t kCount>
  static void clear_state(double* state) {
    using Row = typename Kernel<kCount>::Row;
    // Unlike a loop, this cannot become a call of memset.
    visit_unrolled<(kUnknownsPerConductor * kCount) + 1>(
        [&](std::size_t row) { Row().store(state + (row * Kernel<kCount>::kStride)); });
  }

  // Stores a block, and its transpose across the diagonal.
  template <std::size_t kStride>
  static void store_blocks(const Matrix2& block, double* state, std::size_t row, std::size_t column) {
    store_block(block, state + (row * kStride) + column, kStride);
    store_block(block.transpose(), state + (column * kStride) + row, kStride);
  }

  // Writes the state of one conductor, whose diagonal blocks are symmetric.
  static void store_state(const Matrix2& first, const Matrix2& lower, const Matrix2& second,
                          const Matrix2::Entries& vector, double* state) {
    const auto store_row = [&](std::size_t row, const Matrix2::Entries& entries) {
      Panel<4, 4>{entries}.store(state + (kUnknownsPerConductor * row));
    };
    const Matrix2::Entries upper = lower.transpose().entries;
    store_row(0, __builtin_shufflevector(first.entries, lower.entries, 0, 1, 4, 5));
    store_row(1, __builtin_shufflevector(first.entries, lower.entries, 2, 3, 6, 7));
    store_row(2, __builtin_shufflevector(upper, second.entries, 0, 1, 4, 5));
    store_row(3, __builtin_shufflevector(upper, second.entries, 2, 3, 6, 7));
    store_row(4, vector);
  }

  [[nodiscard]] std::size_t get_offset(const Term& term) const {
    return kUnknownsPerConductor * laterals_.slots[term.variable];
  }

  // Writes K and k without the observations.
  template <std::size_t kCount>
  void linearize_bus(const LateralNode& node) const {
    constexpr std::size_t kStride = Kernel<kCount>::kStride;
    double* const state = states_ + node.offset;
    if constexpr (kCount > 1) clear_state<kCount>(state);
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const LateralConductor& conductor = conductors_[node.first_conductor + slot];
      const Row& row = rows_[conductor.balance_row];
      const std::span terms(terms_ + row.first_term, row.term_count + row.coupling_count);
      const Vector2 target = problem_.compute_balance_target(row);
      const Vector2 current = sum_products(terms, values_);
      const Vector2 inverse = row.is_neutral ? Vector2{1, 0} : invert_conjugate(load_value(conductor.voltage));
      const Matrix2 map = Matrix2::create_conjugate_product(inverse);
      const Matrix2 response = map.scale_rows(row.total_variance);
      balances_[node.first_conductor + slot] = {Matrix2::create_diagonal(row.total_variance), response};
      Matrix2 derivative = Matrix2::create_product(std::bit_cast<Vector2>(terms[0].coefficient));
      if (!row.is_neutral) derivative += Matrix2::create_conjugate_product(multiply_complex(inverse, current));
      const Vector2 residual = multiply_complex(inverse, conjugate_vector(target)) - current;
      if constexpr (kCount == 1) {
        return store_state(Matrix2{}, derivative, -(map * response),
                           Matrix2::create_from_columns(Vector2{}, residual).entries, state);
      }
      const std::size_t own = kUnknownsPerConductor * slot;
      store_blocks<kStride>(derivative, state, own + kSecond, own);
      store_block(-(map * response), state + ((own + kSecond) * (kStride + 1)), kStride);
      store_vector(residual, state + (kUnknownsPerConductor * kCount * kStride) + own + kSecond);
      for (const Term& term : terms.subspan(row.term_count)) {
        store_blocks<kStride>(Matrix2::create_product(to_vector(term.coefficient)), state, own + kSecond,
                              get_offset(term));
      }
    }
  }

  // Writes B and c without the observations.
  template <std::size_t kCount>
  void linearize_branch(const LateralNode& node) const {
    constexpr std::size_t kStride = Kernel<kCount>::kStride;
    double* const branch = branches_ + node.offset;
    const LateralConductor* const conductors = &laterals_.conductors[node.first_conductor];
    Complex* const factors = current_factors_ + node.first_conductor;
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const Complex own = problem_.get_terms(rows_[conductors[slot].drop_row])[conductors[slot].own_term].coefficient;
      factors[slot] = node.coupling == kNoIndex ? -own : -own / compute_squared_magnitude(own);
    }
    clear_state<kCount>(branch);
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const Row& row = rows_[conductors[slot].drop_row];
      const auto terms = problem_.get_all_terms(row);
      const Complex inverse = -std::conj(factors[slot]);
      const Complex voltage = get_row_voltage(row, terms, problem_.values);
      const double resistance_error =
          row.is_transformer() ? 0 : problem_.settings.tolerances[grid::Tolerance::kResistance];
      const std::size_t own = kUnknownsPerConductor * slot;
      Complex sum = node.coupling == kNoIndex ? values_[terms[0].variable] - values_[terms[1].variable]
                                              : sum_terms(terms.first(2), problem_.values) +
                                                    sum_terms(terms.subspan(3 + row.mutual_count), problem_.values);
      for (const Term& term : terms.subspan(2, kCount == 1 ? 1 : 1 + row.mutual_count)) {
        const Complex impedance = term.coefficient + (term.coefficient.real() * resistance_error);
        const std::size_t other = kCount == 1 ? 0 : laterals_.slots[term.variable];
        sum += impedance * values_[term.variable];
        store_blocks<kStride>(Matrix2::create_product(to_vector(inverse * impedance * factors[other])), branch, own,
                              (kUnknownsPerConductor * other) + kSecond);
      }
      const Matrix2 map =
          Matrix2::create_product(to_vector(inverse * voltage * (1 / compute_squared_magnitude(voltage))));
      const Matrix2 covariance = problem_.compute_covariance(row);
      const RowError& error = drops_[node.first_conductor + slot] = {covariance, covariance * map.transpose()};
      store_block(-(map * error.response), branch + (own * (kStride + 1)), kStride);
      store_vector((map * row.get_target()) - to_vector(inverse * sum),
                   branch + (kUnknownsPerConductor * kCount * kStride) + own);
    }
  }

  // The coefficient of the node's own voltage in its drop row. J is minus that times the branch's variable.
  static double get_line_sign(const LateralConductor& conductor) { return conductor.own_term == 0 ? 1 : -1; }

  // The same for a line. The map from its row's error is a rotation, so the covariance is formed after it.
  void linearize_line(const LateralNode& node) const {
    const LateralConductor& conductor = conductors_[node.first_conductor];
    const Row& row = rows_[conductor.drop_row];
    const Term* const terms = terms_ + row.first_term;
    const grid::Tolerances& tolerances = problem_.settings.tolerances;
    const Vector2 voltage = load_value(terms[0].variable);
    const Vector2 current = load_value(conductor.current);
    const auto impedance = std::bit_cast<Vector2>(terms[2].coefficient);
    const double resistance_error = impedance[0] * tolerances[grid::Tolerance::kResistance];
    const Vector2 drop = multiply_complex(current, impedance);
    const Matrix2 map = Matrix2::create_product(invert_conjugate(voltage));
    const Matrix2 covariance =
        (map.scale_columns(row.total_variance) * map.transpose()) +
        compute_impedance_shape(drop, row.error_sizes[0] * square(tolerances[row.error_classes[0]]));
    const Vector2 sum = (voltage - load_value(terms[1].variable)) + (drop + (current * resistance_error));
    const Vector2 residual = ((map * row.get_target()) - sum) * get_line_sign(conductor);
    store_state(-covariance, Matrix2::create_product(-impedance - Vector2{resistance_error, 0}).transpose(), Matrix2{},
                Matrix2::create_from_columns(residual, Vector2{}).entries, branches_ + node.offset);
  }

  void add_voltage_rows() const {
    for (auto* input = voltages_; const VoltageEntry& entry : laterals_.voltage_rows) {
      const Row& row = rows_[entry.index];
      const Linearization voltage = linearize_voltage(row, values_[terms_[row.first_term].variable]);
      const Matrix2 weighted = voltage.by_voltage.transpose().scale_columns(1 / row.total_variance);
      add_block(weighted * voltage.by_voltage, states_ + entry.block_offset, entry.stride);
      add_vector(weighted * voltage.residual, states_ + entry.vector_offset);
      *input++ = {voltage.by_voltage, voltage.residual};
    }
    for (const VoltageEntry& entry : partition_.lateral_priors) {
      add_block(Matrix2::create_identity() * square(1 / partition_.get_step_sigma(problem_, entry.index)),
                states_ + entry.block_offset, entry.stride);
    }
  }

  // Returns left * right. `shape` has the numbers of the rows and columns of `left`, and of the columns of `right`.
  WideMatrix& multiply_wide(StridedMatrix left, const double* right, std::size_t right_stride,
                            std::array<std::size_t, 3> shape, Temporary target) const {
    WideMatrix& product = temporaries_[target];
    const auto store_row = [&](std::size_t index, const auto& row) { row.store(product[index]); };
    if (shape[0] + shape[1] + shape[2] == 3 * kUnknownsPerConductor) {
      Kernel<1>::multiply_matrices(left, right, store_row, kUnknownsPerConductor, kUnknownsPerConductor, right_stride);
    } else if (shape[2] == kUnknownsPerConductor) {
      Kernel<1>::multiply_matrices(left, right, store_row, shape[0], shape[1], right_stride);
    } else {
      Wide::multiply_matrices(left, right, store_row, shape[0], shape[1], right_stride);
    }
    return product;
  }

  // Returns the state map' * matrix * map and map' * vector. `map` has `size` rows and `new_size` columns.
  WideMatrix& transform_state(const double* state, std::size_t stride, std::size_t size, const WideMatrix& map,
                              std::size_t new_size) const {
    const WideMatrix& product = multiply_wide({state, stride}, map[0], kLargestSize, {size, size, new_size}, kProduct);
    WideMatrix& result =
        multiply_wide(map.get_view().transpose(), product[0], kLargestSize, {new_size, size, new_size}, kTransformed);
    for (std::size_t column = 0; column < new_size; column += kUnknownsPerConductor)
      Kernel<1>::multiply_vector(state + (size * stride), map[0] + column, size, kLargestSize)
          .store(result[new_size] + column);
    return result;
  }

  const WideMatrix& transpose_map(const WideMatrix& map, std::size_t row_count, std::size_t column_count) const {
    WideMatrix& result = temporaries_[kTransposed];
    for (std::size_t row = 0; row < row_count; row += 2) {
      for (std::size_t column = 0; column < column_count; column += 2)
        store_block(load_block(map[row] + column, kLargestSize).transpose(), result[column] + row, kLargestSize);
    }
    return result;
  }

  // Calls visit(row of the state, row of `wide`) for each four columns of the state of `node`.
  template <typename Visitor>
  static void visit_quads(const LateralNode& node, double* state, const WideMatrix& wide, const Visitor& visit) {
    for (std::size_t row = 0; row <= node.get_size(); ++row) {
      for (std::size_t column = 0; column < node.get_size(); column += kUnknownsPerConductor)
        visit(state + (row * node.get_stride()) + column, Quad::load(wide[row] + column));
    }
  }

  static void copy_state(const WideMatrix& source, const LateralNode& node, double* state) {
    visit_quads(node, state, source, [](double* target, const Quad& entries) { entries.store(target); });
  }

  [[nodiscard]] FlowDerivatives differentiate_flow(const LateralNode& node, const LateralFlow& source) const {
    const Row& row = rows_[source.row];
    const auto terms = problem_.get_all_terms(row);
    const Linearization flow = problem_.linearize(row);
    FlowDerivatives result{flow.residual};
    const auto add_derivative = [&](const Term& term, const Matrix2& derivative) {
      const std::size_t slot = laterals_.slots[term.variable];
      const LateralConductor* const conductor =
          slot < node.conductor_count ? conductors_ + node.first_conductor + slot : nullptr;
      if (conductor != nullptr && conductor->current == term.variable) {
        result.currents.emplace_back(
            get_offset(term) + kSecond,
            derivative * Matrix2::create_product(to_vector(current_factors_[node.first_conductor + slot])));
        return;
      }
      result.is_at_node = conductor != nullptr && conductor->voltage == term.variable;
      for (auto& [offset, block] : result.voltages) {
        if (offset == get_offset(term)) return block += derivative;
      }
      result.voltages.emplace_back(get_offset(term), derivative);
    };
    for (std::size_t index = source.terminal_drop == kNoIndex ? 0 : 1; index < terms.size(); ++index)
      add_derivative(terms[index], flow.differentiate(terms, index));
    if (source.terminal_drop == kNoIndex) return result;
    // The terms of the drop row add up to 0, and the terminal's has the coefficient 1.
    const auto drop_terms = problem_.get_all_terms(rows_[source.terminal_drop]);
    const Matrix2 by_terminal = flow.differentiate(terms, 0);
    result.residual += by_terminal * sum_products(drop_terms, values_);
    for (const Term& term : drop_terms.subspan(1)) {
      if (&term != &drop_terms[2])
        add_derivative(term, by_terminal * Matrix2::create_product(-to_vector(term.coefficient)));
    }
    return result;
  }

  // Sets F, and adds the observations of the branch.
  void couple_branch(const LateralCoupling& source, Coupling& coupling) const {
    const LateralNode& node = laterals_.nodes[source.node];
    const LateralNode& parent = laterals_.nodes[node.parent];
    const std::size_t size = node.get_size();
    for (std::size_t row = 0; row < parent.get_size(); row += kUnknownsPerConductor) {
      visit_unrolled<kUnknownsPerConductor>(
          [&](std::size_t offset) { typename Wide::Row().store(coupling.parent[row + offset]); });
    }
    for (std::size_t slot = 0; const LateralConductor& conductor : laterals_.get_conductors(node)) {
      const Row& row = rows_[conductor.drop_row];
      const auto terms = problem_.get_all_terms(row);
      const auto add_ratio = [&](const Term& term) {
        const Matrix2 ratio = Matrix2::create_product(
            to_vector(current_factors_[node.first_conductor + slot] * std::conj(term.coefficient)));
        double* const block = coupling.parent[get_offset(term)] + (kUnknownsPerConductor * slot);
        store_block(ratio, block, kLargestSize);
        store_block(ratio, block + (kSecond * (kLargestSize + 1)), kLargestSize);
      };
      add_ratio(terms[1 - conductor.own_term]);
      std::ranges::for_each(terms.subspan(row.term_count + row.mutual_count), add_ratio);
      ++slot;
    }
    coupling.is_sheared = false;
    double* const branch = branches_ + node.offset;
    for (const LateralFlow& entry : laterals_.get_flow_rows(source)) {
      if (rows_[entry.row].is_weightless()) continue;
      const FlowDerivatives flow = differentiate_flow(node, entry);
      const Matrix2 weight = problem_.compute_weight(rows_[entry.row]);
      const LateralNode& end = flow.is_at_node ? node : parent;
      add_information(flow.voltages, weight, flow.residual, end, states_ + end.offset);
      add_information(flow.currents, weight, flow.residual, node, branch);
      if (flow.is_at_node && !std::exchange(coupling.is_sheared, true)) {
        for (std::size_t row = 0; row < size; ++row) Wide::load_unit_row(row).store(coupling.shear[row]);
      }
      add_products(flow.voltages, -weight, flow.currents, (flow.is_at_node ? coupling.shear : coupling.parent)[0],
                   kLargestSize);
    }
    if (!coupling.is_sheared) return;
    copy_state(transform_state(branch, node.get_stride(), size, coupling.shear, size), node, branch);
    const WideMatrix& product = multiply_wide(coupling.parent.get_view(), coupling.shear[0], kLargestSize,
                                              {parent.get_size(), size, size}, kProduct);
    for (std::size_t row = 0; row < parent.get_size(); ++row) Wide::Row::load(product[row]).store(coupling.parent[row]);
  }

  // Calls visit(offset in the state of `node`, that in the parent's) for each four entries of an uncoupled node.
  template <std::size_t kCount, typename Visitor>
  void visit_parent_entries(const LateralNode& node, const Visitor& visit) const {
    constexpr std::size_t kStride = Kernel<kCount>::kStride;
    const LateralNode& parent = laterals_.nodes[node.parent];
    if (kCount == 1 && parent.conductor_count == 1) {
      const std::size_t offset = parent.offset;
      return visit_unrolled<kUnknownsPerConductor + 1>(
          [&](std::size_t row) { visit(row * kStride, offset + (row * kStride)); });
    }
    const std::size_t stride = parent.get_stride();
    std::array<std::size_t, kCount> offsets{};
    for (std::size_t slot = 0; slot < kCount; ++slot)
      offsets[slot] = kUnknownsPerConductor * laterals_.conductors[node.first_conductor + slot].parent_slot;
    const auto visit_row = [&](std::size_t row, std::size_t parent_row) {
      visit_unrolled<kCount>([&](std::size_t slot) {
        visit((row * kStride) + (kUnknownsPerConductor * slot), parent.offset + (parent_row * stride) + offsets[slot]);
      });
    };
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      visit_unrolled<kUnknownsPerConductor>(
          [&](std::size_t row) { visit_row((kUnknownsPerConductor * slot) + row, offsets[slot] + row); });
    }
    visit_row(kUnknownsPerConductor * kCount, parent.get_size());
  }

  // N is 1, and c only has the difference of the two voltages. The state becomes K and k - K c.
  void eliminate_terminal(const LateralNode& node) const {
    constexpr std::size_t kVector = kUnknownsPerConductor * kUnknownsPerConductor;
    double* const bus = states_ + node.offset;
    const Vector2 offset = compute_terminal_offset(node);
    (Quad::load(bus + kVector) - (Quad::load(bus) * offset[0] + Quad::load(bus + kUnknownsPerConductor) * offset[1]))
        .store(bus + kVector);
    visit_parent_entries<1>(
        node, [&](std::size_t own, std::size_t other) { add_entries(states_ + other, Quad::load(bus + own)); });
  }

  [[nodiscard]] Vector2 compute_terminal_offset(const LateralNode& node) const {
    const LateralConductor& conductor = laterals_.conductors[node.first_conductor];
    const Index parent = laterals_.nodes[node.parent].first_conductor + conductor.parent_slot;
    return to_vector(values_[laterals_.conductors[parent].voltage] - values_[conductor.voltage]);
  }

  // Its drop row gets no statistics.
  void solve_terminal(const LateralNode& node, Detail detail, Posterior& posterior) const {
    constexpr std::size_t kStride = kUnknownsPerConductor;
    double* const bus = states_ + node.offset;
    const LateralConductor& conductor = laterals_.conductors[node.first_conductor];
    const Matrix2 admittance = load_block(bus + (kSecond * kStride), kStride);
    const Matrix2 spread = load_block(bus + (kSecond * (kStride + 1)), kStride);
    const Vector2 current = load_vector(bus + (kStride * kStride) + kSecond);
    visit_parent_entries<1>(node,
                            [&](std::size_t own, std::size_t other) { Quad::load(states_ + other).store(bus + own); });
    double* const solution = bus + (kStride * kStride);
    // The drop's coefficient of the terminal's own voltage is 1.
    posterior.steps[conductor.current] =
        (admittance * load_vector(solution)) + (spread * load_vector(solution + kSecond)) - current;
    add_vector(compute_terminal_offset(node), solution);
    if (detail == Detail::kFaultTests) return;
    const Matrix2 mixed = admittance * load_block(bus + kSecond, kStride) * spread;
    posterior.covariances[conductor.current] =
        admittance.transform_covariance(load_block(bus, kStride)) + mixed + mixed.transpose() +
        spread.transform_covariance(load_block(bus + (kSecond * (kStride + 1)), kStride)) - spread;
  }

  template <std::size_t kCount>
  void eliminate_node(const LateralNode& node) const {
    using Own = Kernel<kCount>;
    using Row = typename Own::Row;
    constexpr std::size_t kStride = Own::kStride;
    constexpr std::size_t kVector = kUnknownsPerConductor * kCount * kStride;
    const double* const bus = states_ + node.offset;
    const double* const branch = branches_ + node.offset;
    double* const gain = gains_ + node.offset;
    double* const message = messages_ + node.offset;
    Own::multiply_matrices({bus, kStride}, branch, [&](std::size_t index, const Row& row) {
      (Own::load_unit_row(index) - row).store(gain + (index * kStride));
    });
    (Row::load(branch + kVector) - Own::multiply_vector(bus + kVector, branch)).store(gain + kVector);
    double* const difference = temporaries_[kInput][0];
    (Row::load(bus + kVector) - Own::multiply_vector(branch + kVector, bus)).store(difference);
    for (std::size_t slot = 0; slot < kCount; ++slot) prefetch_queue.request_lines();
    Own::invert_matrix(gain);
    Own::multiply_matrices({gain, kStride}, bus,
                           [&](std::size_t index, const Row& row) { row.store(message + (index * kStride)); });
    Own::multiply_column(gain, difference, message + kVector);
    if (node.coupling == kNoIndex) {
      return visit_parent_entries<kCount>(
          node, [&](std::size_t own, std::size_t other) { add_entries(states_ + other, Quad::load(message + own)); });
    }
    const LateralNode& parent = laterals_.nodes[node.parent];
    const WideMatrix& map = transpose_map(couplings_[node.coupling].parent, parent.get_size(), node.get_size());
    visit_quads(parent, states_ + parent.offset,
                transform_state(message, kStride, node.get_size(), map, parent.get_size()), add_entries);
  }

  // With P and p for the parent's state as the node's equations see it:
  //   node:    N (P N' - B)           N (p + c - B k)
  //   branch:  -K N (1 - P K N)       N' (k - K c) - K N p
  template <std::size_t kCount>
  void solve_node(const LateralNode& node, Detail detail, Posterior& posterior) const {
    using Own = Kernel<kCount>;
    using Row = typename Own::Row;
    constexpr std::size_t kStride = Own::kStride;
    constexpr std::size_t kVector = kUnknownsPerConductor * kCount * kStride;
    double* const bus = states_ + node.offset;
    const double* const gain = gains_ + node.offset;
    const double* const message = messages_ + node.offset;
    for (std::size_t slot = 0; slot < kCount; ++slot) prefetch_queue.request_lines();
    double* const input = temporaries_[kInput][0];
    double* const product = temporaries_[kRemainder][0];
    double* const branch = temporaries_[kBranch][0];
    if (node.coupling == kNoIndex) {
      visit_parent_entries<kCount>(
          node, [&](std::size_t own, std::size_t other) { Quad::load(states_ + other).store(input + own); });
    } else {
      const LateralNode& parent = laterals_.nodes[node.parent];
      copy_state(transform_state(states_ + parent.offset, parent.get_stride(), parent.get_size(),
                                 couplings_[node.coupling].parent, node.get_size()),
                 node, input);
    }
    Own::multiply_matrices({input, kStride}, gain, [&](std::size_t index, const Row& row) {
      (row - Row::load(branches_ + node.offset + (index * kStride))).store(product + (index * kStride));
    });
    Own::multiply_matrices({gain, 1, kStride}, product,
                           [&](std::size_t index, const Row& row) { row.store(bus + (index * kStride)); });
    (Row::load(input + kVector) + Row::load(gain + kVector)).store(product + kVector);
    Own::multiply_vector(product + kVector, gain).store(bus + kVector);
    (Row::load(message + kVector) - Own::multiply_vector(input + kVector, message)).store(branch + kVector);
    const LateralConductor* const conductors = conductors_ + node.first_conductor;
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const Vector2 step = load_vector(branch + kVector + (kUnknownsPerConductor * slot) + kSecond);
      posterior.steps[conductors[slot].current] =
          is_line<kCount>(node) ? step * -get_line_sign(conductors[slot])
                                : multiply_complex(step, to_vector(current_factors_[node.first_conductor + slot]));
    }
    if (detail == Detail::kFaultTests && node.coupling == kNoIndex) return;
    Own::multiply_matrices({input, kStride}, message, [&](std::size_t index, const Row& row) {
      (row - Own::load_unit_row(index)).store(product + (index * kStride));
    });
    Own::multiply_matrices({message, kStride}, product,
                           [&](std::size_t index, const Row& row) { row.store(branch + (index * kStride)); });
    if (is_line<kCount>(node)) return report_line(node, branch, posterior);
    if (node.coupling != kNoIndex) solve_flows(node, posterior);
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const double* const block = branch + (kUnknownsPerConductor * slot * (kStride + 1));
      posterior.rows[conductors[slot].drop_row] = drops_[node.first_conductor + slot].compute_statistics(
          load_block(block, kStride), load_vector(branch + kVector + (kUnknownsPerConductor * slot)));
      posterior.covariances[conductors[slot].current] =
          Matrix2::create_product(to_vector(current_factors_[node.first_conductor + slot]))
              .transform_covariance(load_block(block + (kSecond * (kStride + 1)), kStride));
    }
  }

  void report_line(const LateralNode& node, const double* branch, Posterior& posterior) const {
    constexpr std::size_t kStride = kUnknownsPerConductor;
    const LateralConductor& conductor = conductors_[node.first_conductor];
    const Vector2 voltage = load_value(terms_[rows_[conductor.drop_row].first_term].variable);
    const Matrix2 inverse_map = Matrix2::create_product(conjugate_vector(voltage) * get_line_sign(conductor));
    const Matrix2 response = inverse_map * -load_block(branches_ + node.offset, kStride);
    posterior.rows[conductor.drop_row] = RowError{response * inverse_map.transpose(), response}.compute_statistics(
        load_block(branch, kStride), load_vector(branch + (kStride * kStride)));
    posterior.covariances[conductor.current] = load_block(branch + (kSecond * (kStride + 1)), kStride);
  }

  // Requires P K N - 1 in kRemainder, and the branch's state in kBranch, from which it removes the shear.
  void solve_flows(const LateralNode& node, Posterior& posterior) const {
    const Coupling& coupling = couplings_[node.coupling];
    const LateralNode& parent = laterals_.nodes[node.parent];
    const std::size_t size = node.get_size();
    const std::size_t stride = node.get_stride();
    double* const branch = temporaries_[kBranch][0];
    // Minus the block of the inverse matrix for n at one end and b.
    const WideMatrix* cross = nullptr;
    bool is_at_node = false;
    for (const LateralFlow& entry : laterals_.get_flow_rows(laterals_.couplings[node.coupling])) {
      const FlowDerivatives flow = differentiate_flow(node, entry);
      const LateralNode& end = flow.is_at_node ? node : parent;
      const double* const state = states_ + end.offset;
      if (std::exchange(is_at_node, flow.is_at_node) != flow.is_at_node || cross == nullptr) {
        if (is_at_node) {
          cross = &multiply_wide({gains_ + node.offset, 1, stride}, temporaries_[kRemainder][0], stride,
                                 {size, size, size}, kTransformed);
        } else {
          const WideMatrix& product = multiply_wide({state, end.get_stride()}, coupling.parent[0], kLargestSize,
                                                    {end.get_size(), end.get_size(), size}, kProduct);
          cross = &multiply_wide(product.get_view(), messages_ + node.offset, stride, {end.get_size(), size, size},
                                 kTransformed);
        }
      }
      const Matrix2 mixed = multiply_blocks(flow.voltages, (*cross)[0], kLargestSize, flow.currents);
      RowStatistics& statistics = posterior.rows[entry.row] = {
          multiply_blocks(flow.voltages, state, end.get_stride(), flow.voltages) +
              multiply_blocks(flow.currents, branch, stride, flow.currents) - mixed - mixed.transpose(),
          flow.residual};
      for (const auto& [offset, derivative] : flow.voltages)
        statistics.residual -= derivative * load_vector(state + (end.get_size() * end.get_stride()) + offset);
      for (const auto& [offset, derivative] : flow.currents)
        statistics.residual -= derivative * load_vector(branch + (size * stride) + offset);
    }
    if (coupling.is_sheared)
      copy_state(transform_state(branch, stride, size, transpose_map(coupling.shear, size, size), size), node, branch);
  }

  template <std::size_t kCount>
  void report_bus(const LateralNode& node, Posterior& posterior) const {
    constexpr std::size_t kStride = Kernel<kCount>::kStride;
    for (std::size_t slot = 0; slot < kCount; ++slot) {
      const LateralConductor& conductor = conductors_[node.first_conductor + slot];
      const double* const block = states_ + node.offset + (kUnknownsPerConductor * slot * (kStride + 1));
      const double* const vector = states_ + node.offset + (kUnknownsPerConductor * ((kCount * kStride) + slot));
      posterior.steps[conductor.voltage] = load_vector(vector);
      posterior.covariances[conductor.voltage] = load_block(block, kStride);
      posterior.rows[conductor.balance_row] = balances_[node.first_conductor + slot].compute_statistics(
          load_block(block + (kSecond * (kStride + 1)), kStride), load_vector(vector + kSecond));
    }
  }

  const Problem& problem_;
  const Partition& partition_;
  const Laterals& laterals_;
  Workspace& workspace_;
  const Row* rows_;
  const Term* terms_;
  const Complex* values_;
  const LateralConductor* conductors_;
  double* states_;
  double* branches_;
  double* gains_;
  double* messages_;
  RowError* balances_;
  RowError* drops_;
  Complex* current_factors_;
  std::pair<Matrix2, Vector2>* voltages_;
  Coupling* couplings_;
  WideMatrix* temporaries_;
};

}  // namespace

double* eliminate_laterals(const Problem& problem, const Partition& partition) {
  if (partition.laterals.nodes.empty()) return nullptr;
  run_vectorized([&]<std::size_t kLaneCount>() { Smoother<kLaneCount>(problem, partition).eliminate_nodes(); });
  return get_workspace().states.data();
}

void solve_laterals(const Problem& problem, const Partition& partition, Detail detail, Posterior& posterior) {
  if (partition.laterals.nodes.empty()) return;
  run_vectorized(
      [&]<std::size_t kLaneCount>() { Smoother<kLaneCount>(problem, partition).solve_nodes(detail, posterior); });
}

}  // namespace gridse::estimation
