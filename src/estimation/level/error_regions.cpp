#include "estimation/level/error_regions.h"

#include <utility>

namespace gridse::estimation {
namespace {

// A local maximum is the largest score within this many hops, and at least this fraction of the largest of all.
constexpr int kSeparationHopCount = 3;
constexpr double kSmallestScoreFraction = 0.01;

// Returns for each child the largest of its own and its neighbors' `values`.
template <typename Value>
std::vector<Value> propagate_maxima(const Problem& problem, std::vector<Value> values) {
  std::vector<Value> bus_maxima(problem.bus_ids.size());
  for (std::size_t child = 0; child < values.size(); ++child) {
    for (const Index bus : problem.children[child].buses) bus_maxima[bus] = std::max(bus_maxima[bus], values[child]);
  }
  for (std::size_t child = 0; child < values.size(); ++child) {
    for (const Index bus : problem.children[child].buses) values[child] = std::max(bus_maxima[bus], values[child]);
  }
  return values;
}

}  // namespace

std::vector<std::vector<Index>> find_error_regions(const Problem& problem, std::span<const double> scores) {
  std::vector<double> maxima(scores.begin(), scores.end());
  for (int hop = 0; hop < kSeparationHopCount; ++hop) maxima = propagate_maxima(problem, std::move(maxima));
  const double smallest_score = kSmallestScoreFraction * std::ranges::max(scores);
  std::vector<std::optional<Index>> labels(scores.size());
  Index region_count = 0;
  for (std::size_t child = 0; child < scores.size(); ++child) {
    if (scores[child] > smallest_score && scores[child] == maxima[child]) labels[child] = region_count++;
  }
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    const auto neighbor_labels = propagate_maxima(problem, labels);
    for (std::size_t child = 0; child < scores.size(); ++child) {
      if (labels[child] || !neighbor_labels[child]) continue;
      labels[child] = neighbor_labels[child];
      has_grown = true;
    }
  }
  std::vector<std::vector<Index>> regions(region_count);
  for (Index child = 0; const std::optional<Index> label : labels) {
    if (label) regions[*label].push_back(child);
    ++child;
  }
  return regions;
}

}  // namespace gridse::estimation
