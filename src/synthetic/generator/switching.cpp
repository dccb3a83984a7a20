#include "synthetic/generator/switching.h"

#include <algorithm>
#include <set>

#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

constexpr Index kMaxTransferredNodeCount = 60;
constexpr std::uint64_t kMaxActiveOperationCount = 8;

struct OperationsByKind {
  std::vector<SwitchingOperation> tie_toggles, load_transfers, tap_steps, outages;
};

std::vector<Index> count_subtree_nodes(const std::vector<Site>& sites) {
  std::vector<Index> counts(sites.size(), 1);
  for (std::size_t node = sites.size(); node-- > 0;) {
    if (sites[node].feeder) counts[sites[node].parent] += counts[node];
  }
  return counts;
}

// Returns the line above the largest transferable subtree that contains `node`. The feeder head is never transferred.
std::optional<Index> find_sectionalizer(const std::vector<Site>& sites, const std::vector<Index>& subtree_node_counts,
                                        Index node) {
  std::optional<Index> line;
  while (sites[sites[node].parent].feeder && subtree_node_counts[node] <= kMaxTransferredNodeCount) {
    line = sites[node].parent_line;
    node = sites[node].parent;
  }
  return line;
}

void add_tie_operations(std::span<const Tie> ties, GridBuilder& builder, OperationsByKind& operations) {
  const std::vector<grid::Line>& lines = builder.get_network().lines;
  const std::vector<Site>& sites = builder.get_sites();
  const std::vector<Index> subtree_node_counts = count_subtree_nodes(sites);
  // A feeder takes part in one transfer at most, so that two transfers cannot form an island.
  std::set<std::pair<Index, std::optional<Index>>> transfer_feeders;
  for (const Tie& tie : ties) {
    const grid::Line& line = lines[tie.line];
    const bool is_closed = line.from_status && line.to_status;
    const std::pair donor(sites[tie.from_node].substation, sites[tie.from_node].feeder);
    const std::pair receiver(sites[tie.to_node].substation, sites[tie.to_node].feeder);
    const std::optional<Index> sectionalizer = find_sectionalizer(sites, subtree_node_counts, tie.from_node);
    if (is_closed || !sectionalizer || transfer_feeders.contains(donor) || transfer_feeders.contains(receiver)) {
      operations.tie_toggles.push_back({make_line_change(line, !is_closed)});
      continue;
    }
    transfer_feeders.insert({donor, receiver});
    operations.load_transfers.push_back({make_line_change(line, true), make_line_change(lines[*sectionalizer], false)});
  }
}

void add_transformer_operations(const grid::Network& network, Random& random, OperationsByKind& operations) {
  for (const grid::Transformer& transformer : network.transformers) {
    grid::ElementChange change{.id = transformer.id, .component = grid::Component::kTransformer};
    if (transformer.u1 == kHighVoltage) {
      change.tap_pos = transformer.tap_pos.value_or(0) + static_cast<int>(random.draw_sign());
      operations.tap_steps.push_back({change});
    } else if (transformer.u1 == kMediumVoltage && random.draw_bernoulli(0.05)) {
      change.statuses[0] = !transformer.from_status;
      operations.outages.push_back({change});
    }
  }
}

}  // namespace

grid::ElementChange make_line_change(const grid::Line& line, bool is_closed) {
  return {.id = line.id, .component = grid::Component::kLine, .statuses = {true, is_closed}};
}

std::vector<SwitchingOperation> plan_switching_operations(std::uint64_t seed, std::vector<Tie> ties,
                                                          GridBuilder& builder) {
  Random random(seed, RandomPurpose::kSwitching);
  OperationsByKind operations;
  random.shuffle_elements(ties);
  add_tie_operations(ties, builder, operations);
  add_transformer_operations(builder.get_network(), random, operations);
  random.shuffle_elements(operations.tap_steps);
  random.shuffle_elements(operations.outages);

  std::vector<SwitchingOperation> sequence;
  for (std::size_t round = 0; round < ties.size(); ++round) {
    for (const auto* kind :
         {&operations.tie_toggles, &operations.load_transfers, &operations.tap_steps, &operations.outages}) {
      if (round < kind->size()) sequence.push_back((*kind)[round]);
    }
  }
  return sequence;
}

grid::TopologyChange get_switching_state(std::span<const SwitchingOperation> operations, std::uint64_t event_count) {
  const std::uint64_t window = std::min<std::uint64_t>(kMaxActiveOperationCount, operations.size() / 2);
  const std::uint64_t reverted_count = event_count > window ? (event_count - window + 1) / 2 : 0;
  grid::TopologyChange state;
  for (std::uint64_t index = reverted_count; index < event_count - reverted_count; ++index) {
    const SwitchingOperation& operation = operations[index % operations.size()];
    state.insert(state.end(), operation.begin(), operation.end());
  }
  return state;
}

void apply_overrides(const grid::TopologyChange& overrides, grid::TopologyChange& deviation) {
  for (const grid::ElementChange& state : overrides) {
    std::erase_if(deviation, [&state](const grid::ElementChange& change) { return change.id == state.id; });
    deviation.push_back(state);
  }
}

}  // namespace gridse::synthetic
