#include "estimation/hypotheses/fit.h"

#include "estimation/linear/lanes.h"

namespace gridse::estimation {
namespace {

constexpr double kLogRootOfTwoPi = 0.9189385332046727;

double project_values(const Direction& direction, const auto& values) {
  double sum = 0;
  for (const auto& [unknown, coefficient] : direction) sum += coefficient * values[unknown];
  return sum;
}

void add_direction(const Direction& direction, double amplitude, auto& values) {
  for (const auto& [unknown, coefficient] : direction) values[unknown] += amplitude * coefficient;
}

template <typename Potentials>
Potentials extract_potentials(const TreeModel& model, std::span<const double> values) {
  Potentials potentials(model.get_node_count());
  for (Index node = 0; node < potentials.size(); ++node) potentials[node] = values[get_unknown(node, kPotential)];
  return potentials;
}

Column allocate_column(const TreeModel& model, Column::Extent extent) {
  Column column{extent};
  column.values.reserve((kUnknownsPerNode * model.get_node_count()) + kUsualSumCount);
  column.values.resize(kUnknownsPerNode * model.get_node_count());
  return column;
}

Column solve_column(const TreeModel& model, const Direction& direction) {
  Column column = allocate_column(model, Column::kNodes);
  std::ranges::fill(column.values, 0.0);
  add_direction(direction, 1, column.values);
  thread_local std::vector<std::uint8_t> has_values;
  has_values.assign(model.get_node_count(), 0);
  for (const Coefficient& coefficient : direction) has_values[coefficient.unknown / kUnknownsPerNode] = 1;
  model.solve_system(column.values, has_values);
  column.potentials = extract_potentials<ScratchBuffer<double>>(model, column.values);
  return column;
}

constexpr std::size_t get_row_start(std::size_t row) { return row * (row - 1) / 2; }

}  // namespace

Hypothesis& Hypothesis::add_error(Direction direction, double mean, double variance) {
  equations.push_back({std::move(direction), -1 / variance, -mean / variance});
  log_weight -= (compute_logarithm(variance) + (square(mean) / variance)) / 2;
  return *this;
}

Hypothesis& Hypothesis::add_free_term(Direction direction, double range) {
  equations.push_back({std::move(direction), -1 / square(range)});
  log_weight += kLogRootOfTwoPi;
  return *this;
}

Hypothesis& Hypothesis::add_observation(Direction direction, double value, double variance) {
  equations.push_back({std::move(direction), variance, value});
  log_weight -= kLogRootOfTwoPi;
  return *this;
}

Member solve_columns(const TreeModel& model, Hypothesis hypothesis, std::span<const Index> path) {
  boost::container::small_vector<double*, 8> path_columns;
  for (Equation& equation : hypothesis.equations) {
    if (equation.column) continue;
    const auto column = std::make_shared<Column>(path.empty() ? solve_column(model, equation.direction)
                                                              : allocate_column(model, Column::kPath));
    equation.column = column;
    if (path.empty()) continue;
    for (const Index node : path) Panel<2, kUnknownsPerNode>().store(&column->values[get_unknown(node, kPotential)]);
    add_direction(equation.direction, 1, column->values);
    path_columns.push_back(column->values.data());
  }
  if (!path.empty()) model.solve_path({path_columns.data(), path_columns.size()}, path);
  return std::make_shared<const Hypothesis>(std::move(hypothesis));
}

std::vector<Equation> add_sums(TreeModel& model, std::span<const Direction> directions) {
  std::vector<Equation> equations;
  for (const Direction& direction : directions) {
    Column column = solve_column(model, direction);
    column.extent = Column::kSums;
    for (const Direction& other : directions) column.values.push_back(project_values(other, column.values));
    equations.push_back({.direction = {{model.add_sum(project_values(direction, model.get_means())), 1}},
                         .column = std::make_shared<const Column>(std::move(column))});
  }
  return equations;
}

Fit::Fit(const TreeModel& model, std::span<const Member> members) : model_(&model) {
  for (const Member& member : members) add_member(member);
}

inline double Fit::compute_covariance(const Equation& first, const Equation& second) const {
  if (first.column && (!second.column || first.column->extent >= second.column->extent))
    return project_values(second.direction, first.column->values);
  if (second.column) return project_values(first.direction, second.column->values);
  double sum = 0;
  for (const Coefficient& row : first.direction) {
    for (const Coefficient& column : second.direction)
      sum += row.value * column.value * model_->get_covariance(row.unknown, column.unknown);
  }
  return sum;
}

double Fit::append_pivots(const Hypothesis& hypothesis) {
  PivotScore score;
  const std::size_t size = pivots_.size() + hypothesis.equations.size();
  // The new rows of L, for two equations at a time. The last one may be alone.
  boost::container::small_vector<Vector2, kUsualPivotCount> factors(size, boost::container::default_init);
  lower_.resize(get_row_start(size + 1), boost::container::default_init);
  const auto append_pivot = [&](const Equation& equation, double diagonal, double residual) {
    pivots_.push_back({&equation, 1 / diagonal, residual});
    score.add_pivot(equation.curvature, diagonal, residual);
  };
  for (const Equation* first = hypothesis.equations.data(); pivots_.size() < size;) {
    const std::size_t count = pivots_.size();
    const bool is_pair = count + 1 < size;
    const auto compute_pair = [&](const auto& compute) {
      return Vector2{compute(first[0]), is_pair ? compute(first[1]) : 0};
    };
    Vector2 diagonals = compute_pair(
        [&](const Equation& equation) { return compute_covariance(equation, equation) + equation.curvature; });
    Vector2 residuals = compute_pair([&](const Equation& equation) {
      return equation.target - project_values(equation.direction, model_->get_means());
    });
    double mixed = is_pair ? compute_covariance(first[0], first[1]) : 0;
    double* const entries = lower_.data() + get_row_start(count);
    const double* earlier = lower_.data();
    for (std::size_t row = 0; row < count; earlier += row++) {
      const Pivot& pivot = pivots_[row];
      Vector2 entry =
          compute_pair([&](const Equation& equation) { return compute_covariance(*pivot.equation, equation); });
      for (std::size_t column = 0; column < row; ++column) entry -= factors[column] * earlier[column];
      factors[row] = entry * pivot.inverse_diagonal;
      diagonals -= entry * factors[row];
      mixed -= entry[0] * factors[row][1];
      residuals -= factors[row] * pivot.residual;
      entries[row] = entry[0];
      entries[count + row] = entry[1];
    }
    append_pivot(*first++, diagonals[0], residuals[0]);
    if (!is_pair) break;
    entries[2 * count] = mixed;
    const double factor = mixed * pivots_.back().inverse_diagonal;
    append_pivot(*first++, diagonals[1] - (mixed * factor), residuals[1] - (residuals[0] * factor));
  }
  lower_.resize(get_row_start(size), boost::container::default_init);
  return score.compute_gain(hypothesis.log_weight);
}

void Fit::truncate_pivots(std::size_t count) {
  pivots_.resize(count, boost::container::default_init);
  lower_.resize(get_row_start(count), boost::container::default_init);
}

void Fit::add_member(Member member) { log_evidence_ += append_pivots(*members_.emplace_back(std::move(member))); }

double Fit::compute_branch_gain(const Hypothesis& hypothesis) const {
  // The position of each equation's unknown among those of the branch.
  static constexpr std::array<std::size_t, 4> kPositions{0, 2, 1, 3};
  const Index first = get_unknown(hypothesis.node, kDropMultiplier);
  // By unknown: its covariances. The last row has the means.
  std::array<std::array<double, 4>, 5> rows{};
  // The new columns of L.
  boost::container::small_vector<double, 8 * kUsualPivotCount> factors(4 * pivots_.size(),
                                                                       boost::container::default_init);
  PivotScore score;
  run_vectorized<4>([&]<std::size_t kLaneCount>() {
    using Quad = Panel<kLaneCount, 4>;
    std::array<Quad, 5> sums;
    const auto get_block = [&](Index row, Index column) {
      return model_->get_covariance(hypothesis.node, row, column);
    };
    const auto load_rows = [&](const Matrix2& left, const Matrix2& right, std::size_t row) {
      visit_unrolled<2>([&](std::size_t index) {
        const int part = static_cast<int>(index);
        rows[row + index] = {left(part, 0), left(part, 1), right(part, 0), right(part, 1)};
        sums[row + index] = Quad::load(rows[row + index].data());
      });
    };
    load_rows(get_block(kDropMultiplier, kDropMultiplier), get_block(kDropMultiplier, kExport), 0);
    load_rows(get_block(kDropMultiplier, kExport).transpose(), get_block(kExport, kExport), 2);
    sums[4] = Quad::load(&model_->get_means()[first]);
    const double* lower = lower_.data();
    for (std::size_t row = 0; const Pivot& pivot : pivots_) {
      Quad entries = Quad::load(&pivot.equation->column->values[first]);
      for (std::size_t column = 0; column < row; ++column)
        entries = entries - Quad::load(&factors[4 * column]) * *lower++;
      double* const scaled = &factors[4 * row++];
      (entries * pivot.inverse_diagonal).store(scaled);
      visit_unrolled<4>([&](std::size_t index) { sums[index] = sums[index] - entries * scaled[index]; });
      sums[4] = sums[4] + Quad::load(scaled) * pivot.residual;
    }
    visit_unrolled<4>([&](std::size_t index) {
      const Equation& equation = hypothesis.equations[index];
      const std::size_t position = kPositions[index];
      sums[position].store(rows[position].data());
      sums[4].store(rows[4].data());
      const double diagonal = rows[position][position] + equation.curvature;
      const double residual = equation.target - rows[4][position];
      score.add_pivot(equation.curvature, diagonal, residual);
      const Quad scaled = sums[position] * (1 / diagonal);
      visit_unrolled<4>([&](std::size_t other) { sums[other] = sums[other] - scaled * rows[position][other]; });
      sums[4] = sums[4] + scaled * residual;
    });
  });
  return score.compute_gain(hypothesis.log_weight);
}

double Fit::compute_gain(const Hypothesis& hypothesis) {
  if (hypothesis.spans_branch) return compute_branch_gain(hypothesis);
  const std::size_t count = pivots_.size();
  const double gain = append_pivots(hypothesis);
  truncate_pivots(count);
  return gain;
}

AugmentedMatrix Fit::predict_values(std::span<const Equation* const> equations) const {
  const std::size_t count = equations.size();
  AugmentedMatrix posterior(count, count);
  for (std::size_t row = 0; row < count; ++row) {
    for (std::size_t column = 0; column <= row; ++column)
      posterior[row][column] = posterior[column][row] = compute_covariance(*equations[row], *equations[column]);
    posterior[row][count] = project_values(equations[row]->direction, model_->get_means());
  }
  // The new columns of D L'.
  AugmentedMatrix upper(pivots_.size(), count);
  for (std::size_t row = 0; row < pivots_.size(); ++row) {
    for (std::size_t column = 0; column < count; ++column)
      upper[row][column] = compute_covariance(*pivots_[row].equation, *equations[column]);
  }
  run_vectorized([&]<std::size_t kLaneCount>() {
    const double* lower = lower_.data();
    for (std::size_t row = 0; row < pivots_.size(); ++row) {
      for (std::size_t earlier = 0; earlier < row; ++earlier)
        upper.subtract_row<kLaneCount>(upper[earlier], *lower++ * pivots_[earlier].inverse_diagonal, upper[row]);
      upper[row][count] = -pivots_[row].residual;
      for (std::size_t column = 0; column < count; ++column) {
        posterior.subtract_row<kLaneCount>(upper[row], upper[row][column] * pivots_[row].inverse_diagonal,
                                           posterior[column]);
      }
    }
  });
  return posterior;
}

AugmentedMatrix Fit::predict_values(const Hypothesis& probe) const {
  boost::container::small_vector<const Equation*, kUsualPivotCount> equations;
  for (const Equation& equation : probe.equations) equations.push_back(&equation);
  return predict_values({equations.data(), equations.size()});
}

std::vector<double> Fit::compute_amplitudes() const {
  std::vector<double> amplitudes(pivots_.size());
  for (std::size_t row = pivots_.size(); row-- > 0;) {
    amplitudes[row] = (amplitudes[row] + pivots_[row].residual) * pivots_[row].inverse_diagonal;
    for (std::size_t column = 0; column < row; ++column)
      amplitudes[column] -= lower_[get_row_start(row) + column] * amplitudes[row];
  }
  return amplitudes;
}

double Fit::compute_first_amplitude(std::size_t member_index) const {
  const auto pivot = std::ranges::find(pivots_, members_[member_index]->equations.data(), &Pivot::equation);
  return compute_amplitudes()[pivot - pivots_.begin()];
}

PivotColumns Fit::list_pivot_columns() const {
  PivotColumns columns;
  for (const double* entry = lower_.data(); const Pivot& pivot : pivots_) {
    for (const PivotColumns::Entry& earlier : columns.entries)
      columns.lower.push_back(*entry++ * earlier.inverse_diagonal);
    columns.entries.push_back(
        {pivot.equation->column->values.data(), pivot.inverse_diagonal, pivot.residual * pivot.inverse_diagonal});
  }
  return columns;
}

std::vector<double> Fit::compute_potentials() const {
  std::vector<double> potentials = extract_potentials<std::vector<double>>(*model_, model_->get_means());
  const auto add_potentials = [&](double amplitude, const Column& column) {
    run_vectorized([&]<std::size_t kLaneCount>() {
      using Row = Panel<kLaneCount, kLaneCount>;
      std::size_t node = 0;
      for (; node + kLaneCount <= potentials.size(); node += kLaneCount)
        (Row::load(&potentials[node]) + Row::load(&column.potentials[node]) * amplitude).store(&potentials[node]);
      for (; node < potentials.size(); ++node) potentials[node] += amplitude * column.potentials[node];
    });
  };
  Direction unsolved;
  for (const Pivot* pivot = pivots_.data(); const double amplitude : compute_amplitudes()) {
    const Equation& equation = *pivot++->equation;
    if (equation.column && equation.column->extent != Column::kPath) {
      add_potentials(amplitude, *equation.column);
    } else {
      for (const auto& [unknown, value] : equation.direction) unsolved.push_back({unknown, amplitude * value});
    }
  }
  if (!unsolved.empty()) add_potentials(1, solve_column(*model_, unsolved));
  return potentials;
}

std::vector<Complex> Fit::compute_exports() const {
  std::vector<Complex> exports(model_->get_node_count());
  const auto add_exports = [&](double amplitude, const auto& values) {
    for (Index node = 0; node < exports.size(); ++node)
      exports[node] += amplitude * Complex(values[get_unknown(node, kExport)], values[get_unknown(node, kExport, 1)]);
  };
  add_exports(1, model_->get_means());
  for (const Pivot* pivot = pivots_.data(); const double amplitude : compute_amplitudes()) {
    const Equation& equation = *pivot++->equation;
    if (equation.column && equation.column->extent != Column::kPath) {
      add_exports(amplitude, equation.column->values);
    } else {
      add_exports(amplitude, solve_column(*model_, equation.direction).values);
    }
  }
  return exports;
}

}  // namespace gridse::estimation
