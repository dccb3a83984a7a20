#include "estimation/pass_cost.h"

#include "common/input_error.h"
#include "common/parallel_for.h"
#include "estimation/level/level.h"
#include "estimation/rows/start_point.h"
#include "estimation/rows/zone_problems.h"

namespace gridse::estimation {
namespace {

void check_tree_cost(const EliminationTree& tree, std::string_view level_name) {
  double operation_count = 0;
  std::size_t largest_size = 0;
  for (const Front& front : tree.fronts) {
    const std::size_t size = kUnknownsPerVariable * front.member_count;
    operation_count += std::pow(size, 3);
    largest_size = std::max(largest_size, size);
  }
  if (operation_count <= kEliminationOperationLimit) return;
  throw InputError(
      "the network is too densely meshed: the closed branches {} join {} unknowns in one dense matrix, and one "
      "elimination takes {:.1e} operations, but the limit is {:.1e}",
      level_name, largest_size, operation_count, kEliminationOperationLimit);
}

// Returns the factor of `problem` without its matrices.
BorderFactor reduce_structure(Problem problem, PartitionCache& cache, std::string_view level_name) {
  // Which doubtful rows a level defers depends on the readings.
  for (Row& row : problem.rows) row.is_checked = true;
  defer_rows(problem, cache);
  const auto partition = cache.get_partition(problem, Scope::kFactor);
  check_tree_cost(*partition->tree, level_name);
  BorderFactor factor = extract_border(problem, partition->border);
  factor.column_count = partition->get_columns().size();
  return factor;
}

Problem stack_structures(std::span<const BorderFactor> factors) {
  std::vector<const BorderFactor*> pointers;
  pointers.reserve(factors.size());
  for (const BorderFactor& factor : factors) pointers.push_back(&factor);
  return stack_factors(pointers);
}

BorderFactor reduce_feeder_structure(const std::shared_ptr<const grid::FeederPlan>& plan) {
  const auto model = std::make_shared<const FeederModel>(plan);
  std::vector<Problem> problems =
      build_zone_problems(model, std::vector<grid::Reading>(model->first_sensors.back()), {});
  set_start_point(*model, problems);
  std::vector<BorderFactor> factors;
  factors.reserve(problems.size());
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    factors.push_back(reduce_structure(std::move(problems[zone]), model->zone_partitions[zone],
                                       fmt::format("of zone {}", plan->zones[zone].id)));
  }
  return reduce_structure(stack_structures(factors), model->feeder_partitions, fmt::format("of feeder {}", plan->id));
}

}  // namespace

void check_pass_cost(std::span<const std::shared_ptr<const grid::FeederPlan>> plans, unsigned thread_count) {
  std::vector<BorderFactor> factors(plans.size());
  visit_in_parallel(plans.size(), thread_count,
                    [&](std::size_t feeder) { factors[feeder] = reduce_feeder_structure(plans[feeder]); });
  check_tree_cost(*Partition(stack_structures(factors), Scope::kLocal).tree, "between the feeders");
}

}  // namespace gridse::estimation
