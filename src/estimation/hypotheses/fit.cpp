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

constexpr std::size_t get_row_start(std::size_t row) { return row * (row - 1) / 2; }

}  // namespace

Hypothesis& Hypothesis::add_error(Direction direction, double mean, double variance) {
  equations.push_back({std::move(direction), -1 / variance, -mean / variance});
  log_weight -= (compute_logarithm(variance) + (square(mean) / variance)) / 2;
  return *this;
}

Hypothesis& Hypothesis::add_common_error(const TreeModel& model, std::size_t index, double variance) {
  add_error({{model.get_sum_unknown(index), 1}}, 0, variance).equations.back().column = model.get_sum_column(index);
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

void Cut::append_equations(Hypothesis& hypothesis) const {
  for (Index component = 0; component < 2; ++component) {
    hypothesis.add_free_term({{get_unknown(node, multiplier, component), 1}}, range);
    hypothesis.add_observation({{get_unknown(node, kExport, component), 1}}, 0, variance);
  }
}

void solve_columns(const TreeModel& model, std::span<Equation* const> equations, std::span<const Index> path) {
  boost::container::small_vector<Column*, 8> columns;
  boost::container::small_vector<double*, 8> values;
  ScratchBuffer<std::uint8_t> has_values(path.empty() ? model.get_node_count() : 0, 0);
  for (Equation* const equation : equations) {
    if (equation->column) continue;
    auto column = std::make_shared<Column>(path.empty() ? Column::kNodes : Column::kPath, model.get_node_count());
    if (path.empty()) {
      std::ranges::fill(column->values, 0.0);
      for (const Coefficient& coefficient : equation->direction) has_values[coefficient.unknown / kUnknownsPerNode] = 1;
    }
    for (const Index node : path) Panel<2, kUnknownsPerNode>().store(&column->values[get_unknown(node, kPotential)]);
    add_direction(equation->direction, 1, column->values);
    columns.push_back(column.get());
    values.push_back(column->values.data());
    equation->column = std::move(column);
  }
  if (columns.empty()) return;
  if (!path.empty()) return model.solve_path({values.data(), values.size()}, path);
  model.solve_system({values.data(), values.size()}, has_values);
  for (Column* const column : columns) column->copy_potentials();
}

Member solve_columns(const TreeModel& model, Hypothesis hypothesis, std::span<const Index> path) {
  boost::container::small_vector<Equation*, 8> equations;
  for (Equation& equation : hypothesis.equations) equations.push_back(&equation);
  solve_columns(model, std::span(equations.data(), equations.size()), path);
  return std::make_shared<const Hypothesis>(std::move(hypothesis));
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

// One cut in each lane. `entries` has room for four per pivot.
template <typename Real>
void Fit::score_cuts(std::span<const Cut> cuts, Real* entries, double* gains) const {
  // Both are by equation, in the order of Cut::append_equations.
  using Values = std::array<Real, 4>;
  using Triangle = std::array<Values, 4>;
  const auto gather_cuts = [&](const auto& get_entries) {
    return gather_pairs<Real>(
        [&](std::size_t lane) -> const void* { return get_entries(cuts[std::min(lane, cuts.size() - 1)]); });
  };
  const auto gather_values = [&](const double* values) {
    const auto multiplier = gather_cuts([&](const Cut& cut) { return values + get_unknown(cut.node, cut.multiplier); });
    const auto power = gather_cuts([&](const Cut& cut) { return values + get_unknown(cut.node, kExport); });
    return Values{multiplier.first, power.first, multiplier.second, power.second};
  };
  Triangle covariance{};
  visit_unrolled<2>([&](Index part) {
    const auto multiplier = gather_cuts(
        [&](const Cut& cut) { return model_->get_covariances(cut.node, cut.multiplier, cut.multiplier + part); });
    const auto mixed =
        gather_cuts([&](const Cut& cut) { return model_->get_covariances(cut.node, kExport, cut.multiplier + part); });
    const auto power =
        gather_cuts([&](const Cut& cut) { return model_->get_covariances(cut.node, kExport, kExport + part); });
    covariance[2 * part] = {multiplier.first, mixed.first, multiplier.second, mixed.second};
    covariance[(2 * part) + 1][1] = power.first;
    covariance[(2 * part) + 1][3] = power.second;
  });
  covariance[1][2] = covariance[2][1];
  Values means = gather_values(model_->get_means().data());
  const auto subtract_pivot = [&](const Values& values, const Values& scaled, const auto& residual) {
    visit_unrolled<4>([&](std::size_t row) {
      means[row] += scaled[row] * residual;
      visit_unrolled<4>([&](std::size_t column) {
        if (column >= row) covariance[row][column] -= values[row] * scaled[column];
      });
    });
  };
  const double* lower = lower_.data();
  for (Real* end = entries; const Pivot& pivot : pivots_) {
    Values values = gather_values(pivot.equation->column->values.data());
    for (const Real* earlier = entries; earlier != end; earlier += values.size(), ++lower)
      visit_unrolled<4>([&](std::size_t row) { values[row] -= earlier[row] * *lower; });
    Values scaled{};
    visit_unrolled<4>([&](std::size_t row) { *end++ = scaled[row] = values[row] * pivot.inverse_diagonal; });
    subtract_pivot(values, scaled, pivot.residual);
  }
  const auto [range, variance] = gather_cuts([](const Cut& cut) { return &cut.range; });
  const std::array curvatures{-1 / (range * range), variance};
  BasicPivotScore<Real> score;
  visit_unrolled<4>([&](std::size_t pivot) {
    const Real diagonal = covariance[pivot][pivot] + curvatures[pivot % 2];
    const Real residual = -means[pivot];
    score.add_pivot(curvatures[pivot % 2], diagonal, residual);
    const Values values = covariance[pivot];
    Values scaled{};
    visit_unrolled<4>([&](std::size_t row) { scaled[row] = values[row] * (1 / diagonal); });
    subtract_pivot(values, scaled, residual);
  });
  for (std::size_t lane = 0; lane < std::min(kLanesIn<Real>, cuts.size()); ++lane)
    gains[lane] = score.get_lane(lane).compute_gain(0);
}

ScratchBuffer<double> Fit::compute_cut_gains(std::span<const Cut> cuts) const {
  constexpr std::size_t kLaneLimit = 4;
  ScratchBuffer<double> gains(cuts.size());
  ScratchBuffer<double> storage(4 * kLaneLimit * pivots_.size());
  void* const entries = storage.data();
  run_vectorized<kLaneLimit>([&]<std::size_t kLaneCount>() {
    for (std::size_t first = 0; first < cuts.size(); first += kLaneCount)
      score_cuts(cuts.subspan(first), static_cast<Lanes<kLaneCount>*>(entries), &gains[first]);
  });
  return gains;
}

double Fit::compute_gain(const Hypothesis& hypothesis) {
  const std::size_t count = pivots_.size();
  const double gain = append_pivots(hypothesis);
  truncate_pivots(count);
  return gain;
}

AugmentedMatrix Fit::predict_values(const Hypothesis& probe) const { return Forecast(*this, probe).take_posterior(); }

boost::container::small_vector<double, kUsualPivotCount> Fit::compute_amplitudes() const {
  boost::container::small_vector<double, kUsualPivotCount> amplitudes(pivots_.size());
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

ScratchBuffer<double> Fit::compute_potentials() const {
  ScratchBuffer<double> potentials(model_->get_node_count());
  std::ranges::copy(model_->get_potentials(), potentials.begin());
  const auto add_potentials = [&](double amplitude, const Column& column) {
    run_vectorized([&]<std::size_t kLaneCount>() {
      using Row = Panel<kLaneCount, kLaneCount>;
      std::size_t node = 0;
      for (; node + kLaneCount <= potentials.size(); node += kLaneCount)
        (Row::load(&potentials[node]) + Row::load(&column.potentials[node]) * amplitude).store(&potentials[node]);
      for (; node < potentials.size(); ++node) potentials[node] += amplitude * column.potentials[node];
    });
  };
  boost::container::small_vector<Coefficient, 8> unsolved;
  for (const Pivot* pivot = pivots_.data(); const double amplitude : compute_amplitudes()) {
    const Equation& equation = *pivot++->equation;
    if (equation.column && equation.column->extent != Column::kPath) {
      add_potentials(amplitude, *equation.column);
    } else {
      for (const auto& [unknown, value] : equation.direction) unsolved.push_back({unknown, amplitude * value});
    }
  }
  if (!unsolved.empty()) model_->add_potentials({unsolved.data(), unsolved.size()}, potentials);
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
      add_exports(amplitude,
                  solve_columns(*model_, {.equations = {{equation.direction}}})->equations[0].column->values);
    }
  }
  return exports;
}

Forecast::Forecast(const Fit& fit, std::span<const Equation* const> equations)
    : Forecast(fit, Equations(equations.begin(), equations.end())) {}

Forecast::Forecast(const Fit& fit, const Hypothesis& probe)
    : Forecast(fit, [&] {
        Equations equations;
        for (const Equation& equation : probe.equations) equations.push_back(&equation);
        return equations;
      }()) {}

Forecast::Forecast(const Fit& fit, Equations equations)
    : equations_(std::move(equations)),
      pivot_count_(fit.pivots_.size()),
      posterior_(equations_.size(), equations_.size()),
      upper_(pivot_count_, equations_.size()) {
  for (std::size_t row = 0; const Equation* const equation : equations_) {
    for (std::size_t column = 0; column <= row; ++column)
      posterior_[row][column] = posterior_[column][row] = fit.compute_covariance(*equation, *equations_[column]);
    posterior_[row++][equations_.size()] = project_values(equation->direction, fit.model_->get_means());
  }
  add_pivots(fit, 0);
}

Forecast::Forecast(const Fit& fit, const Forecast& start)
    : equations_(start.equations_),
      pivot_count_(fit.pivots_.size()),
      posterior_(start.posterior_),
      upper_(pivot_count_, equations_.size()) {
  std::copy(start.upper_[0], start.upper_[start.pivot_count_], upper_[0]);
  add_pivots(fit, start.pivot_count_);
}

Forecast Forecast::extend_fit(const Fit& fit) const { return {fit, *this}; }

void Forecast::add_pivots(const Fit& fit, std::size_t first_pivot) {
  const std::size_t count = equations_.size();
  const std::span pivots(fit.pivots_.data(), fit.pivots_.size());
  for (std::size_t row = first_pivot; row < pivots.size(); ++row) {
    for (std::size_t column = 0; column < count; ++column)
      upper_[row][column] = fit.compute_covariance(*pivots[row].equation, *equations_[column]);
  }
  run_vectorized([&]<std::size_t kLaneCount>() {
    using Row = Panel<kLaneCount, AugmentedMatrix::kPanelSize>;
    for (std::size_t first = 0; first < upper_.get_stride(); first += Row::kEntryCount) {
      const double* lower = fit.lower_.data() + get_row_start(first_pivot);
      for (std::size_t row = first_pivot; row < pivots.size(); ++row) {
        Row entries = Row::load(upper_[row] + first);
        for (std::size_t earlier = 0; earlier < row; ++earlier)
          entries = entries - Row::load(upper_[earlier] + first) * (*lower++ * pivots[earlier].inverse_diagonal);
        entries.store(upper_[row] + first);
      }
    }
    for (std::size_t row = first_pivot; row < pivots.size(); ++row) upper_[row][count] = -pivots[row].residual;
    for (std::size_t column = 0; column < count; ++column) {
      for (std::size_t first = 0; first < upper_.get_stride(); first += Row::kEntryCount) {
        Row entries = Row::load(posterior_[column] + first);
        for (std::size_t row = first_pivot; row < pivots.size(); ++row)
          entries = entries - Row::load(upper_[row] + first) * (upper_[row][column] * pivots[row].inverse_diagonal);
        entries.store(posterior_[column] + first);
      }
    }
  });
}

}  // namespace gridse::estimation
