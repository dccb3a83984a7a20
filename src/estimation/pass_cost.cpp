#include "estimation/pass_cost.h"

#include "common/parallel_for.h"
#include "estimation/dense_mesh_error.h"
#include "estimation/level/level.h"
#include "estimation/rows/start_point.h"
#include "estimation/rows/zone_problems.h"

namespace gridse::estimation {
namespace {

auto run_analysis(std::string_view location, const auto& analyze) {
  try {
    return analyze();
  } catch (const DenseMeshError& error) {
    throw InputError("{}", error.describe_location(location));
  }
}

// Returns the factor of `problem` without its matrices.
BorderFactor reduce_structure(Problem problem, PartitionCache& cache, std::string_view location) {
  // Which doubtful rows a level defers depends on the readings.
  for (Row& row : problem.rows) row.is_checked = true;
  const auto partition = run_analysis(location, [&] {
    defer_rows(problem, cache);
    return cache.get_partition(problem, Scope::kFactor);
  });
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
                                       fmt::format("in zone {}", plan->zones[zone].id)));
  }
  return reduce_structure(stack_structures(factors), model->feeder_partitions, fmt::format("in feeder {}", plan->id));
}

}  // namespace

void check_pass_cost(std::span<const std::shared_ptr<const grid::FeederPlan>> plans, unsigned thread_count) {
  std::vector<BorderFactor> factors(plans.size());
  visit_in_parallel(plans.size(), thread_count,
                    [&](std::size_t feeder) { factors[feeder] = reduce_feeder_structure(plans[feeder]); });
  run_analysis("between the feeders", [&] { return Partition(stack_structures(factors), Scope::kLocal); });
}

}  // namespace gridse::estimation
