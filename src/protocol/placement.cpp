#include "protocol/placement.h"

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <set>

namespace gridse::protocol {
namespace {

// A worker keeps its feeders up to this multiple of the mean load.
constexpr double kLoadTolerance = 1.05;

class PlacementBuilder {
 public:
  PlacementBuilder(const Layout& layout, std::span<const NodeDescription> workers)
      : layout_(layout),
        workers_(workers),
        twin_count_(std::min(kTwinCount, workers.size())),
        loads_(workers.size()),
        primary_loads_(workers.size()) {
    for (Index worker = 0; worker < workers.size(); ++worker) {
      placement_.add_workers(workers[worker].name);
      worker_indices_[workers[worker].name] = worker;
      workers_by_load_.emplace(0, worker);
      has_several_machines_ |= workers[worker].machine != workers.front().machine;
    }
    for (const FeederLayout& feeder : layout.feeders()) {
      placement_.add_feeders()->set_feeder_id(feeder.feeder_id());
      load_limit_ +=
          kLoadTolerance * static_cast<double>(feeder.cost() * twin_count_) / static_cast<double>(workers.size());
    }
  }

  void keep_previous_workers(int feeder, const Placement& previous) {
    std::vector<Index> survivors;
    for (const std::string& name : find_placed_workers(previous, layout_.feeders(feeder).feeder_id())) {
      if (const auto entry = worker_indices_.find(name); entry != worker_indices_.end()) {
        survivors.push_back(entry->second);
      }
    }
    std::ranges::sort(survivors, {}, [this](Index worker) { return std::pair(loads_[worker], worker); });
    for (const Index worker : survivors) {
      const bool has_capacity =
          loads_[worker] == 0 || static_cast<double>(loads_[worker] + layout_.feeders(feeder).cost()) <= load_limit_;
      if (worker == survivors.front() || (has_capacity && is_eligible(feeder, worker))) {
        assign_worker(feeder, worker);
      }
    }
  }

  void add_missing_workers(int feeder) {
    while (std::cmp_less(placement_.feeders(feeder).workers_size(), twin_count_)) {
      assign_worker(feeder, choose_worker(feeder));
    }
  }

  void choose_primary_worker(int feeder) {
    auto& twins = *placement_.mutable_feeders(feeder)->mutable_workers();
    const auto get_rank = [this](Index primary, Index backup) {
      return std::pair(primary_loads_[primary] + backup_loads_[{primary, backup}], primary);
    };
    Index& primary = *twins.begin();
    Index& backup = *twins.rbegin();
    if (get_rank(backup, primary) < get_rank(primary, backup)) {
      std::swap(primary, backup);
    }
    primary_loads_[primary] += layout_.feeders(feeder).cost();
    backup_loads_[{primary, backup}] += layout_.feeders(feeder).cost();
  }

  [[nodiscard]] const Placement& get_placement() const { return placement_; }

 private:
  [[nodiscard]] bool is_eligible(int feeder, Index worker) const {
    return std::ranges::none_of(placement_.feeders(feeder).workers(), [&](Index twin) {
      return has_several_machines_ ? workers_[twin].machine == workers_[worker].machine : twin == worker;
    });
  }

  // The load that a worker shares with the feeder's other twin counts twice, so a failed worker's feeders are spread
  // over many survivors.
  [[nodiscard]] Index choose_worker(int feeder) const {
    std::pair<std::uint64_t, Index> best{std::numeric_limits<std::uint64_t>::max(), 0};
    for (auto [load, worker] : workers_by_load_) {
      if (load >= best.first) {
        break;
      }
      for (const Index twin : placement_.feeders(feeder).workers()) {
        const auto shared_load = shared_loads_.find(std::minmax(twin, worker));
        load += shared_load == shared_loads_.end() ? 0 : shared_load->second;
      }
      if (is_eligible(feeder, worker)) {
        best = std::min(best, {load, worker});
      }
    }
    return best.second;
  }

  void assign_worker(int feeder, Index worker) {
    for (const Index twin : placement_.feeders(feeder).workers()) {
      shared_loads_[std::minmax(twin, worker)] += layout_.feeders(feeder).cost();
    }
    placement_.mutable_feeders(feeder)->add_workers(worker);
    workers_by_load_.erase({loads_[worker], worker});
    loads_[worker] += layout_.feeders(feeder).cost();
    workers_by_load_.emplace(loads_[worker], worker);
  }

  const Layout& layout_;
  std::span<const NodeDescription> workers_;
  std::size_t twin_count_;
  std::vector<std::uint64_t> loads_;
  std::vector<std::uint64_t> primary_loads_;
  // By pair of twins in ascending order, and by primary and backup.
  std::map<std::pair<Index, Index>, std::uint64_t> shared_loads_;
  std::map<std::pair<Index, Index>, std::uint64_t> backup_loads_;
  std::set<std::pair<std::uint64_t, Index>> workers_by_load_;
  std::map<std::string, Index> worker_indices_;
  bool has_several_machines_ = false;
  double load_limit_ = 0;
  Placement placement_;
};

}  // namespace

std::uint64_t hash_key(std::int64_t key) {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return (static_cast<std::uint64_t>(key) * kFibonacciMultiplier) >> 32U;
}

std::vector<std::string> select_nodes(std::span<const NodeDescription> nodes, std::int64_t key, std::size_t count) {
  const std::uint64_t start = hash_key(key);
  std::vector<std::string> names;
  std::map<std::string_view, std::size_t> machine_counts;
  count = std::min(count, nodes.size());
  for (std::size_t step = 0; names.size() < count; ++step) {
    // Each cycle through the nodes admits one more node per machine.
    const NodeDescription& node = nodes[(start + step) % nodes.size()];
    if (machine_counts[node.machine] <= step / nodes.size() && std::ranges::find(names, node.name) == names.end()) {
      ++machine_counts[node.machine];
      names.push_back(node.name);
    }
  }
  return names;
}

Placement compute_placement(const Layout& layout, std::span<const NodeDescription> workers, const Placement& previous) {
  std::vector<int> feeders(layout.feeders().size());
  std::iota(feeders.begin(), feeders.end(), 0);
  std::ranges::sort(feeders, std::greater(),
                    [&](int feeder) { return std::pair(layout.feeders(feeder).cost(), feeder); });
  PlacementBuilder builder(layout, workers);
  for (const int feeder : feeders) {
    builder.keep_previous_workers(feeder, previous);
  }
  for (const int feeder : feeders) {
    builder.add_missing_workers(feeder);
    builder.choose_primary_worker(feeder);
  }
  return builder.get_placement();
}

std::uint64_t compute_peak_load(const Layout& layout, const Placement& placement) {
  std::map<std::string, std::uint64_t> loads;
  std::uint64_t peak_load = 0;
  for (const FeederLayout& feeder : layout.feeders()) {
    for (const std::string& worker : find_placed_workers(placement, feeder.feeder_id())) {
      peak_load = std::max(peak_load, loads[worker] += feeder.cost());
    }
  }
  return peak_load;
}

std::vector<std::string> find_placed_workers(const Placement& placement, Id feeder_id) {
  const auto& feeders = placement.feeders();
  const auto feeder = std::partition_point(feeders.begin(), feeders.end(), [feeder_id](const FeederPlacement& entry) {
    return entry.feeder_id() < feeder_id;
  });
  std::vector<std::string> names;
  if (feeder != feeders.end() && feeder->feeder_id() == feeder_id) {
    for (const Index worker : feeder->workers()) {
      names.push_back(placement.workers(static_cast<int>(worker)));
    }
  }
  return names;
}

}  // namespace gridse::protocol
