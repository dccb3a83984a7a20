#pragma once

#include <map>
#include <random>

#include "estimation/level/problem.h"

namespace gridse::estimation {

// A random tree with transformers and one loop. Flows are measured at either end of some branches. A node with several
// conductors has mutual impedances and admittances, and some coils are between two conductors of the parent.
// With `has_sensor_terminals`, the voltage of each flow is that of a terminal between the conductors at its end.
class RandomProblem {
 public:
  RandomProblem(unsigned seed, std::size_t largest_count, bool has_sensor_terminals = false) : random_(seed) {
    problem_.settings.tolerances.values[static_cast<std::size_t>(grid::Tolerance::kResistance)] = 0.2;
    add_node(largest_count, largest_count > 1);
    for (Index node = 1; node < kNodeCount; ++node) {
      const Index parent = random_() % node;
      const std::size_t count = nodes_[parent].size();
      add_node(random_() % 4 == 0 ? 1 + (random_() % count) : count, largest_count > 1);
      add_branch(node, parent);
    }
    add_branch(kNodeCount - 1, 0);
    for (Index row = 0, row_count = problem_.rows.size(); has_sensor_terminals && row < row_count; ++row) {
      if (problem_.rows[row].is_flow()) add_sensor_terminal(problem_.rows[row].first_term);
    }
    for (Index node = 0; node < kNodeCount; node += 4) add_terminal(nodes_[node].back());
    for (const auto& [voltage, balance] : balances_) {
      add_row(RowKind::kInjection, balance, draw_admittances(voltage), draw_complex(0.2), Vector2{1e-2, 3e-3});
    }
  }

  [[nodiscard]] Problem get_problem() const { return problem_; }

 private:
  static constexpr Index kNodeCount = 30;
  using Terms = std::vector<Term>;

  Complex draw_complex(double size) {
    std::uniform_real_distribution distribution(-size, size);
    return {distribution(random_), distribution(random_)};
  }

  Terms draw_admittances(Index voltage) {
    Terms terms;
    for (const Index other : nodes_[problem_.variables[voltage].id]) {
      if (other != voltage) terms.push_back({other, {}, draw_complex(0.1)});
    }
    return terms;
  }

  Index add_variable(const Variable& variable, Complex value) {
    problem_.variables.push_back(variable);
    problem_.values.push_back(value);
    return problem_.values.size() - 1;
  }

  Row& add_row(RowKind kind, const Terms& terms, const Terms& couplings, Complex value, Vector2 variance) {
    problem_.rows.push_back({.value = to_vector(value),
                             .variance = variance,
                             .total_variance = variance,
                             .error_sizes = {1, 0},
                             .kind = kind,
                             .capacity = 1,
                             .first_term = static_cast<Index>(terms_->size()),
                             .term_count = static_cast<Index>(terms.size()),
                             .coupling_count = static_cast<std::uint16_t>(couplings.size())});
    for (const Terms& part : {terms, couplings}) terms_->insert(terms_->end(), part.begin(), part.end());
    return problem_.rows.back();
  }

  void add_node(std::size_t count, bool is_per_phase) {
    const auto id = static_cast<Id>(nodes_.size());
    nodes_.emplace_back();
    for (std::size_t number = 1; number <= count; ++number) {
      const Index voltage = add_variable({.id = id, .conductor = static_cast<std::uint8_t>(is_per_phase ? number : 0)},
                                         std::polar(1.0, 0.7) + draw_complex(0.05));
      nodes_.back().push_back(voltage);
      balances_[voltage] = {{voltage, {}, draw_complex(0.1)}};
      if (id % 3 != 1)
        add_row(RowKind::kVoltage, {{voltage}}, {}, {1, 0.7}, Vector2{1e-4, id % 5 == 0 ? 1e-4 : kInfinity});
    }
  }

  void add_to_balances(const Row& drop) {
    for (const Term& term : problem_.get_all_terms(drop)) {
      if (balances_.contains(term.variable))
        balances_[term.variable].push_back({problem_.get_terms(drop)[2].variable, {}, -std::conj(term.coefficient)});
    }
  }

  // For the wire that the balance of `end` has last.
  void add_flow(Index end, const Terms& mutuals) {
    Terms others = draw_admittances(end);
    others.insert(others.begin(), mutuals.begin(), mutuals.end());
    add_row(RowKind::kPower, {{end, {}, draw_complex(0.1)}, balances_[end].back()}, others, draw_complex(0.5),
            Vector2{1e-2, 2e-2});
  }

  void add_terminal(Index parent) {
    const Index voltage = add_variable({.id = static_cast<Id>(nodes_.size()), .kind = VariableKind::kTerminalVoltage},
                                       problem_.values[parent] + draw_complex(0.01));
    nodes_.push_back({voltage});
    const Index current = add_variable({.kind = VariableKind::kTerminalCurrent}, draw_complex(0.5));
    add_row(RowKind::kDrop, {{voltage, {}, 1}, {parent, {}, -1}, {current}}, {}, 0, Vector2{1e-10, 1e-10}).capacity = 0;
    balances_[voltage] = {{voltage, {}, draw_complex(0.1)}, {current, {}, -1}};
    balances_[parent].push_back({current, {}, 1});
  }

  // Replaces the voltage of `term` by that of a new terminal.
  void add_sensor_terminal(Index term) {
    const Index end = (*terms_)[term].variable;
    const Index voltage = add_variable({.id = static_cast<Id>(nodes_.size()), .kind = VariableKind::kTerminalVoltage},
                                       problem_.values[end] + draw_complex(0.01));
    nodes_.push_back({voltage});
    const Index current = add_variable({.kind = VariableKind::kTerminalCurrent}, draw_complex(0.5));
    balances_[voltage] = {{voltage}};
    Row& drop = add_row(RowKind::kDrop, {{voltage, {}, 1}, {end, {}, draw_complex(0.05) - 1.0}, {current}},
                        draw_admittances(end), 0, Vector2{1e-10, 1e-10});
    drop.capacity = 0;
    add_to_balances(drop);
    (*terms_)[term].variable = voltage;
  }

  void add_branch(Index node, Index parent) {
    std::vector<Index> parent_voltages = nodes_[parent];
    std::ranges::shuffle(parent_voltages, random_);
    const bool is_transformer = random_() % 4 == 0;
    const bool is_reversed = random_() % 2 == 0;
    std::vector<Index> currents(nodes_[node].size());
    for (Index& current : currents) current = add_variable({.kind = VariableKind::kBranchCurrent}, draw_complex(0.5));
    for (std::size_t wire = 0; wire < currents.size(); ++wire) {
      std::array ends{nodes_[node][wire], parent_voltages[wire]};
      if (is_reversed) std::swap(ends[0], ends[1]);
      const Terms terms{{ends[0], {}, 1},
                        {ends[1], {}, is_transformer ? draw_complex(0.05) - 1.0 : -1},
                        {currents[wire], {}, draw_complex(0.05)}};
      Terms mutuals;
      for (const Index other : currents) {
        if (other != currents[wire]) mutuals.push_back({other, {}, draw_complex(0.02)});
      }
      Terms couplings = mutuals;
      if (is_transformer && parent_voltages.size() > 1)
        couplings.push_back({parent_voltages[(wire + 1) % parent_voltages.size()], {}, draw_complex(0.3)});
      Row& drop = add_row(RowKind::kDrop, terms, couplings, 0, Vector2{1e-6, 1e-6});
      drop.mutual_count = mutuals.size();
      drop.error_sizes[1] = is_transformer ? 1 : 0;
      add_to_balances(drop);
      for (const Index end : ends) {
        if (random_() % 5 == 0) add_flow(end, mutuals);
      }
    }
  }

  std::mt19937 random_;
  std::shared_ptr<Terms> terms_ = std::make_shared<Terms>();
  Problem problem_{.fragments = {{true, true}}, .level_sigmas = {1e3}, .terms = terms_};
  std::vector<std::vector<Index>> nodes_;  // their voltages
  std::map<Index, Terms> balances_;        // by voltage
};

}  // namespace gridse::estimation
