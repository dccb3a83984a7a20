#include "estimation/hypotheses/anomaly.h"

#include <bit>
#include <numbers>

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

// One anomaly in each lane.
template <typename Real>
class AnomalyLanes {
 public:
  using Pair = LanePair<Real>;
  using Block = LaneMatrix<Real>;
  struct Projection {
    Block covariance;
    Pair mean;
  };

  // Takes get_anomaly(index) from `first` on. The lanes from `end` on repeat the last one.
  template <typename Getter>
  AnomalyLanes(const Getter& get_anomaly, std::size_t first, std::size_t end) {  // NOLINT(*-member-init)
    for (std::size_t lane = 0; lane < kLanesIn<Real>; ++lane)
      anomalies_[lane] = get_anomaly(std::min(first + lane, end - 1));
  }

  // `entries` has room for one row of L D for each pivot.
  [[nodiscard]] Projection project_fit(const TreeModel& model, const PivotColumns& pivots, Pair* entries) const {
    const Block rows = Block{
        gather_field([](const Anomaly& anomaly) { return &anomaly.directions_[0]; }),
        gather_field([](const Anomaly& anomaly) {
          return &anomaly.directions_[1];
        })}.transpose();
    const Real injection = gather_field([](const Anomaly& anomaly) { return &anomaly.injection_; }).first;
    const bool has_injection =
        std::ranges::any_of(anomalies_, [](const Anomaly* anomaly) { return anomaly->injection_ != 0; });
    const auto project = [&](const double* values) {
      Pair sum = rows * gather_field([&](const Anomaly& anomaly) {
                   return values + get_unknown(anomaly.node_, anomaly.quantity_);
                 });
      if (!has_injection) return sum;
      sum.first += injection * gather_field([&](const Anomaly& anomaly) {
                                 return values + get_unknown(anomaly.node_, kBalanceMultiplier);
                               }).first;
      return sum;
    };
    const auto gather_own = [&](Index column) {
      return gather_field([&](const Anomaly& anomaly) {
        return model.get_covariances(anomaly.node_, anomaly.quantity_, anomaly.quantity_ + column);
      });
    };
    // Only a joint has an injection.
    const auto gather_balance = [&](Index row) {
      return gather_field(
          [&](const Anomaly& anomaly) { return model.get_covariances(anomaly.node_, row, kBalanceMultiplier); });
    };
    Projection projection{rows.transform_covariance({gather_own(0), gather_own(1)}), project(model.get_means().data())};
    if (has_injection) {
      const Real cross = (rows * gather_balance(kDropMultiplier)).first;
      projection.covariance.left.first +=
          injection * ((2 * cross) + (injection * gather_balance(kBalanceMultiplier).first));
    }
    const double* factor = pivots.lower.data();
    for (std::size_t row = 0; const PivotColumns::Entry& pivot : pivots.entries) {
      Pair entry = project(pivot.column);
      for (std::size_t column = 0; column < row; ++column) entry = entry - (entries[column] * (Real{} + *factor++));
      entries[row++] = entry;
      const Pair scaled = entry * (Real{} + pivot.inverse_diagonal);
      projection.covariance =
          (projection.covariance - Block{entry * scaled.first, entry * scaled.second}).mirror_triangle();
      projection.mean = projection.mean + (entry * (Real{} + pivot.amplitude));
    }
    return projection;
  }

  [[nodiscard]] Real bound_gain(const Projection& projection) const {
    const Block system = projection.covariance.add_diagonal(
        gather_field([](const Anomaly& anomaly) { return anomaly.curvatures_.data(); }));
    const Pair residual =
        gather_field([](const Anomaly& anomaly) { return anomaly.targets_.data(); }) - projection.mean;
    const Pair weight = gather_field([](const Anomaly& anomaly) { return anomaly.weight_.data(); });
    const Pair weighted = system.invert() * residual;
    const Real determinant = (system(0, 0) * system(1, 1)) - (system(0, 1) * system(1, 0));
    return (bound_logarithm(weight.first * determinant) + weight.second + (residual.first * weighted.first) +
            (residual.second * weighted.second)) *
           -0.5;
  }

  [[nodiscard]] BasicPivotScore<Real> score_pivots(const Projection& projection) const {
    const Pair curvature = gather_field([](const Anomaly& anomaly) { return anomaly.curvatures_.data(); });
    const Block system = projection.covariance.add_diagonal(curvature);
    const Pair residual =
        gather_field([](const Anomaly& anomaly) { return anomaly.targets_.data(); }) - projection.mean;
    const Real factor = system(0, 1) * (1 / system(0, 0));
    BasicPivotScore<Real> score;
    score.add_pivot(curvature.first, system(0, 0), residual.first);
    score.add_pivot(curvature.second, system(1, 1) - (system(0, 1) * factor),
                    residual.second - (residual.first * factor));
    return score;
  }

 private:
  // Returns at most log(abs(value)), and at most 0.06 less: the bits of a double interpolate it between powers of 2.
  static Real bound_logarithm(const Real& value) {
    auto lanes = std::bit_cast<std::array<double, kLanesIn<Real>>>(value);
    for (double& lane : lanes)
      lane = static_cast<double>(std::bit_cast<std::int64_t>(std::abs(lane)) - std::bit_cast<std::int64_t>(1.0));
    return std::bit_cast<Real>(lanes) * (std::numbers::ln2 * std::numeric_limits<double>::epsilon());
  }

  template <typename Getter>
  [[nodiscard]] Pair gather_field(const Getter& get_entries) const {
    return gather_pairs<Real>([&](std::size_t lane) -> const void* { return get_entries(*anomalies_[lane]); });
  }

  std::array<const Anomaly*, kLanesIn<Real>> anomalies_;
};

namespace {

// Calls visit(lanes, their projection, first index, number of lanes) for the anomalies get_anomaly(index).
template <typename Getter, typename Visitor>
void visit_projections(const Fit& fit, std::size_t count, const Getter& get_anomaly, const Visitor& visit) {
  const PivotColumns pivots = fit.list_pivot_columns();
  thread_local Buffer<double> storage;
  void* const entries = reserve_entries(storage, pivots.entries.size() * sizeof(LanePair<Lanes<8>>) / sizeof(double));
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      const AnomalyLanes<Lanes<kLaneCount>> lanes(get_anomaly, first, count);
      visit(lanes, lanes.project_fit(fit.get_model(), pivots, static_cast<LanePair<Lanes<kLaneCount>>*>(entries)),
            first, std::min(kLaneCount, count - first));
    }
  });
}

}  // namespace

Hypothesis Anomaly::create_hypothesis() const {
  Hypothesis hypothesis{cause_, node_, -(compute_logarithm(weight_[0]) + weight_[1]) / 2, {}, this};
  for (std::size_t index = 0; index < equation_count_; ++index) {
    Direction& direction =
        hypothesis.equations.emplace_back(Equation{{}, curvatures_[index], targets_[index]}).direction;
    for (Index component = 0; component < 2; ++component) {
      if (const double weight = directions_[index][component]; weight != 0)
        direction.push_back({get_unknown(node_, quantity_, component), weight});
    }
    if (index == 0 && injection_ != 0) direction.push_back({get_unknown(node_, kBalanceMultiplier), injection_});
  }
  return hypothesis;
}

double Anomaly::bound_gain(const Projection& projection) const {
  return AnomalyLanes<double>([this](std::size_t) { return this; }, 0, 1)
      .bound_gain({to_lane_matrix(projection.covariance), to_pair(projection.mean)});
}

std::vector<Anomaly::Projection> project_anomalies(const Fit& fit, std::span<const Anomaly* const> anomalies) {
  std::vector<Anomaly::Projection> projections(anomalies.size());
  visit_projections(
      fit, anomalies.size(), [&](std::size_t index) { return anomalies[index]; },
      [&](const auto&, const auto& projection, std::size_t first, std::size_t lane_count) {
        const auto& [covariance, mean] = projection;
        for (std::size_t lane = 0; lane < lane_count; ++lane) {
          projections[first + lane] = {
              Matrix2::create_symmetric(covariance(0, 0)[lane], covariance(0, 1)[lane], covariance(1, 1)[lane]),
              Vector2{mean.first[lane], mean.second[lane]}};
        }
      });
  return projections;
}

ScratchBuffer<double> compute_gains(Fit& fit, std::span<const Hypothesis> candidates, double min_gain) {
  ScratchBuffer<double> gains(candidates.size());
  ScratchBuffer<Index> compact(candidates.size());
  std::size_t count = 0;
  for (Index index = 0; const Hypothesis& candidate : candidates) {
    if (candidate.compact_form == nullptr) {
      gains[index++] = fit.compute_gain(candidate);
    } else {
      compact[count++] = index++;
    }
  }
  if (count == 0) return gains;
  visit_projections(
      fit, count, [&](std::size_t index) { return candidates[compact[index]].compact_form; },
      [&](const auto& lanes, const auto& projection, std::size_t first, std::size_t lane_count) {
        const auto bounds = lanes.bound_gain(projection);
        const auto scores = lanes.score_pivots(projection);
        for (std::size_t lane = 0; lane < lane_count; ++lane) {
          const Index index = compact[first + lane];
          gains[index] =
              bounds[lane] > min_gain ? scores.get_lane(lane).compute_gain(candidates[index].log_weight) : -kInfinity;
        }
      });
  return gains;
}

void screen_anomalies(const Fit& fit, std::span<const Anomaly> anomalies, double min_gain,
                      std::vector<const Anomaly*>& supported) {
  if (anomalies.empty()) return;
  ScratchBuffer<Index> selected(anomalies.size() + 1);
  Index* end = selected.data();
  visit_projections(
      fit, anomalies.size(), [&](std::size_t index) { return &anomalies[index]; },
      [&](const auto& lanes, const auto& projection, std::size_t first, std::size_t lane_count) {
        const auto gains = lanes.bound_gain(projection);
        for (std::size_t lane = 0; lane < lane_count; ++lane) {
          *end = first + lane;
          end += gains[lane] > min_gain ? 1 : 0;
        }
      });
  supported.reserve(supported.size() + (end - selected.data()));
  for (const Index index : std::span(selected.data(), end)) supported.push_back(&anomalies[index]);
}

}  // namespace gridse::estimation
