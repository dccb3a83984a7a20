#include "coordinator/placement/load_balancer.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <numeric>
#include <ranges>

namespace gridse::protocol {
namespace {

// Each round accepts the moves that save this fraction of the time, so the best moves come first.
constexpr std::array kRequiredGains{0.5, 0.3, 0.15, 0.07, 0.03};
constexpr double kRequiredPeakGain = 0.05;
// A worker that has no feeder of an area is rated as if it had this fraction of an area's cost in addition.
constexpr double kForeignAreaPenalty = 0.3;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Worker indices; the primary is first.
using Twins = boost::container::static_vector<Index, kMaxQuorums.twin_count>;

// A placement under construction, with its sums of costs.
class LoadTable {
 public:
  LoadTable(const PlacementProblem& problem, const Placement& placement)
      : problem_(problem), twins_(problem.feeders.size()), loads_(problem.workers.size()), primary_loads_(loads_) {
    boost::unordered_flat_map<std::string, Index> worker_indices;
    for (const PlacementProblem::Worker& worker : problem.workers) {
      worker_indices.emplace(worker.node.name, worker_indices.size());
    }
    for (Index feeder = 0; feeder < twins_.size(); ++feeder) {
      while (area_feeder_counts_.size() <= problem.feeders[feeder].area) {
        area_feeder_counts_.emplace_back(loads_.size());
      }
      Twins survivors;
      for (const std::string& name : find_placed_workers(placement, problem.feeders[feeder].id)) {
        if (const auto entry = worker_indices.find(name);
            entry != worker_indices.end() && survivors.size() < problem.twin_count) {
          survivors.push_back(entry->second);
        }
      }
      set_twins(feeder, survivors);
    }
  }

  [[nodiscard]] Twins get_twins(Index feeder) const { return twins_[feeder]; }
  void set_twins(Index feeder, const Twins& twins) {
    add_load(feeder, -1);
    twins_[feeder] = twins;
    add_load(feeder, 1);
  }
  [[nodiscard]] bool has_area(Index worker, Index area) const { return area_feeder_counts_[area][worker] > 0; }

  [[nodiscard]] double get_time(Index worker, double extra_load = 0) const {
    return (loads_[worker] + extra_load) / problem_.workers[worker].capacity;
  }
  [[nodiscard]] double get_primary_time(Index worker, double extra_load = 0) const {
    return (primary_loads_[worker] + extra_load) / problem_.workers[worker].capacity;
  }
  // The time that the failure of `primary` adds to the primary time of `backup`.
  [[nodiscard]] double get_takeover_time(Index primary, Index backup, double extra_load = 0) const {
    return (get_pair_load(primary, backup) + extra_load) / problem_.workers[backup].capacity;
  }
  [[nodiscard]] double get_pair_load(Index primary, Index backup) const {
    const auto entry = pair_loads_.find({primary, backup});
    return entry == pair_loads_.end() ? 0 : entry->second;
  }

 private:
  void add_load(Index feeder, int sign) {
    const Twins& twins = twins_[feeder];
    const double cost = sign * problem_.feeders[feeder].get_cost();
    for (const Index worker : twins) {
      area_feeder_counts_[problem_.feeders[feeder].area][worker] += sign;
      loads_[worker] += cost;
      (worker == twins.front() ? primary_loads_[worker] : pair_loads_[{twins.front(), worker}]) += cost;
    }
  }

  const PlacementProblem& problem_;
  std::vector<Twins> twins_;
  std::vector<double> loads_;
  std::vector<double> primary_loads_;
  // By primary and backup.
  boost::unordered_flat_map<std::pair<Index, Index>, double> pair_loads_;
  // By area and worker.
  std::vector<std::vector<int>> area_feeder_counts_;
};

class LoadBalancer {
 public:
  LoadBalancer(const PlacementProblem& problem, const Placement& previous)
      : problem_(problem), table_(problem, previous), feeders_(problem.feeders.size()), has_moved_(feeders_.size()) {
    std::iota(feeders_.begin(), feeders_.end(), 0U);
    std::ranges::stable_sort(feeders_, {},
                             [this](Index feeder) { return std::pair(get_area(feeder), -get_cost(feeder)); });
    if (!feeders_.empty() && get_area(feeders_.back()) > 0) {
      for (const Index feeder : feeders_) {
        foreign_area_load_ += kForeignAreaPenalty * get_cost(feeder) / (get_area(feeders_.back()) + 1);
      }
    }
    for (Index worker = 0; worker < problem.workers.size(); ++worker) {
      if (!is_draining(worker)) {
        targets_.push_back(worker);
        has_several_machines_ |= get_machine(worker) != get_machine(targets_.front());
        has_several_sites_ |= get_site(worker) != get_site(targets_.front());
      }
    }
  }

  LoadTable balance_load() && {
    std::ranges::for_each(feeders_, std::bind_front(&LoadBalancer::complete_twins, this));
    const double time_floor = compute_time_floor();
    for (const double required_gain : kRequiredGains) {
      const auto get_time = [this](Index worker) { return table_.get_time(worker); };
      const double lowest_time = get_time(std::ranges::min(targets_, {}, get_time));
      for (const Index feeder : feeders_) {
        move_twin(feeder, std::max(time_floor, lowest_time / (1 - required_gain)), required_gain);
      }
    }
    for (const double required_gain : kRequiredGains) {
      for (const Index feeder : feeders_) {
        choose_primary(feeder, required_gain);
      }
    }
    return std::move(table_);
  }

 private:
  [[nodiscard]] double get_cost(Index feeder) const { return problem_.feeders[feeder].get_cost(); }
  [[nodiscard]] Index get_area(Index feeder) const { return problem_.feeders[feeder].area; }
  [[nodiscard]] const std::string& get_machine(Index worker) const { return problem_.workers[worker].node.machine; }
  [[nodiscard]] const std::string& get_site(Index worker) const { return problem_.workers[worker].node.site; }
  [[nodiscard]] bool is_draining(Index worker) const { return problem_.workers[worker].node.is_draining(); }

  [[nodiscard]] double get_area_penalty(Index worker, Index area) const {
    return table_.has_area(worker, area) ? 0 : foreign_area_load_;
  }

  // Relieving a worker below the mean time, or below the time of the largest feeder, cannot lower the peak.
  [[nodiscard]] double compute_time_floor() const {
    double load = 0;
    double capacity = 0;
    double highest_capacity = 0;
    for (const Index worker : targets_) {
      load += table_.get_time(worker) * problem_.workers[worker].capacity;
      capacity += problem_.workers[worker].capacity;
      highest_capacity = std::max(highest_capacity, problem_.workers[worker].capacity);
    }
    return std::max(load / capacity, feeders_.empty() ? 0 : get_cost(feeders_.front()) / highest_capacity);
  }

  // Returns the time of `worker` with one more feeder. The load that it shares with that feeder's other twin counts
  // twice, so that a failed worker's feeders are spread over many survivors. It is infinite if the twins would share a
  // machine, or would all be in one site.
  [[nodiscard]] double rate_worker(Index worker, const Twins& other_twins, Index area, double cost) const {
    if (has_several_sites_ && !other_twins.empty() &&
        std::ranges::all_of(other_twins, [&](Index twin) { return get_site(twin) == get_site(worker); })) {
      return kInfinity;
    }
    double extra_load = cost + get_area_penalty(worker, area);
    for (const Index twin : other_twins) {
      if (has_several_machines_ ? get_machine(twin) == get_machine(worker) : twin == worker) {
        return kInfinity;
      }
      extra_load += cost + table_.get_pair_load(twin, worker) + table_.get_pair_load(worker, twin);
    }
    return table_.get_time(worker, extra_load);
  }

  // Returns the lowest rating and its worker, or `rating_limit` if none is lower.
  [[nodiscard]] std::pair<double, Index> find_best_worker(const Twins& other_twins, Index feeder,
                                                          double rating_limit = kInfinity) const {
    const double cost = get_cost(feeder);
    std::pair<double, Index> best{rating_limit, 0};
    for (const Index worker : targets_) {
      if (table_.get_time(worker, cost + get_area_penalty(worker, get_area(feeder))) < best.first) {
        best = std::min(best, {rate_worker(worker, other_twins, get_area(feeder), cost), worker});
      }
    }
    return best;
  }

  void complete_twins(Index feeder) {
    Twins twins = table_.get_twins(feeder);
    const bool has_survivor = !twins.empty();
    if (const auto draining = std::ranges::find_if(twins, std::bind_front(&LoadBalancer::is_draining, this));
        draining != twins.end() && twins.size() > 1) {
      twins.erase(draining);
    }
    while (twins.size() < problem_.twin_count) {
      const auto [rating, worker] = find_best_worker(twins, feeder);
      if (rating == kInfinity) {
        break;
      }
      twins.push_back(worker);
      has_moved_[feeder] = has_survivor;
    }
    table_.set_twins(feeder, twins);
    if (!has_survivor) {
      choose_primary(feeder, 0);
    }
  }

  // Replaces a twin whose time exceeds `time_floor`, or that is not separate from the others.
  void move_twin(Index feeder, double time_floor, double required_gain) {
    const Twins twins = table_.get_twins(feeder);
    if (has_moved_[feeder] || twins.size() <= 1) {
      return;
    }
    Twins best_twins = twins;
    for (const Index source : std::views::reverse(twins)) {
      Twins kept = twins;
      kept.erase(std::ranges::find(kept, source));
      const double source_rating = rate_worker(source, kept, get_area(feeder), 0);
      if (table_.get_time(source) > time_floor || source_rating == kInfinity) {
        const auto [rating, target] = find_best_worker(kept, feeder, source_rating);
        if (const double gain = 1 - (rating / source_rating); gain > required_gain) {
          required_gain = gain;
          best_twins = kept;
          best_twins.push_back(target);
        }
      }
    }
    has_moved_[feeder] = best_twins != twins;
    table_.set_twins(feeder, best_twins);
  }

  [[nodiscard]] double rate_primary(Index primary, Index backup, double cost) const {
    return table_.get_primary_time(primary, cost) + table_.get_takeover_time(primary, backup, cost);
  }

  void choose_primary(Index feeder, double required_gain) {
    Twins twins = table_.get_twins(feeder);
    for (std::size_t backup = 1; backup < twins.size() && !has_moved_[feeder]; ++backup) {
      if (rate_primary(twins[backup], twins[0], get_cost(feeder)) <
          (1 - required_gain) * rate_primary(twins[0], twins[backup], 0)) {
        std::swap(twins[0], twins[backup]);
        table_.set_twins(feeder, twins);
      }
    }
  }

  const PlacementProblem& problem_;
  LoadTable table_;
  std::vector<Index> feeders_;   // by area, then descending by cost
  std::vector<bool> has_moved_;  // by feeder
  std::vector<Index> targets_;   // the workers that are not draining
  double foreign_area_load_ = 0;
  bool has_several_machines_ = false;
  bool has_several_sites_ = false;
};

double compute_peak_time(const PlacementProblem& problem, const Placement& placement) {
  const LoadTable table(problem, placement);
  double total_time = 0;
  double primary_time = 0;
  double failover_time = 0;
  for (Index feeder = 0; feeder < problem.feeders.size(); ++feeder) {
    for (const Twins twins = table.get_twins(feeder); const Index worker : twins) {
      total_time = std::max(total_time, table.get_time(worker));
      primary_time = std::max(primary_time, table.get_primary_time(worker));
      failover_time =
          std::max(failover_time, table.get_primary_time(worker) + table.get_takeover_time(twins.front(), worker));
    }
  }
  return total_time + primary_time + failover_time;
}

}  // namespace

Placement compute_placement(const PlacementProblem& problem, const Placement& previous) {
  const LoadTable table = LoadBalancer(problem, previous).balance_load();
  Placement placement;
  std::vector<std::optional<Index>> listed_indices(problem.workers.size());
  const auto list_worker = [&](Index worker) {
    if (!listed_indices[worker]) {
      listed_indices[worker] = placement.workers_size();
      const auto& [node, capacity, is_capacity_measured] = problem.workers[worker];
      if (is_capacity_measured) {
        (*placement.mutable_capacities())[placement.workers_size()] = static_cast<float>(capacity);
      }
      placement.add_workers(node.name);
    }
    return listed_indices[worker].value();
  };
  for (Index worker = 0; worker < problem.workers.size(); ++worker) {
    if (!problem.workers[worker].node.is_draining()) {
      list_worker(worker);
    }
  }
  for (Index feeder = 0; feeder < problem.feeders.size(); ++feeder) {
    FeederPlacement& entry = *placement.add_feeders();
    entry.set_feeder_id(problem.feeders[feeder].id);
    entry.set_cost_factor(static_cast<float>(problem.feeders[feeder].cost_factor));
    for (const Index worker : table.get_twins(feeder)) {
      entry.add_workers(list_worker(worker));
    }
  }
  return placement;
}

bool is_worth_moving(const PlacementProblem& problem, const Placement& current, const Placement& proposal) {
  return compute_peak_time(problem, proposal) < (1 - kRequiredPeakGain) * compute_peak_time(problem, current);
}

}  // namespace gridse::protocol
