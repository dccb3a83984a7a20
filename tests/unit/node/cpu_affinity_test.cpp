#include "node/cpu_affinity.h"

#include <gmock/gmock.h>

namespace gridse::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(CpuAffinityTest, PinsMainThreadsOnlyOnRequestAndWithTwoCpusPerNode) {
  ClusterConfig config;
  for (const auto& [name, role, host] : {std::tuple("a", NodeRole::kWorker, "first"),
                                         {"b", NodeRole::kConsensus, "first"},
                                         {"c", NodeRole::kWorker, "first"},
                                         {"d", NodeRole::kStore, "second"}}) {
    NodeConfig& node = config.nodes.emplace_back();
    std::tie(node.name, node.role, node.host) = std::tie(name, role, host);
  }
  const std::vector cpu_ids{1, 3, 5, 7, 9, 11};
  EXPECT_THAT(assign_cpus(config, config.nodes[0], cpu_ids).main_cpu_ids, IsEmpty());
  config.should_pin_threads = true;
  EXPECT_THAT(assign_cpus(config, config.nodes[0], cpu_ids).main_cpu_ids, ElementsAre(3));
  EXPECT_THAT(assign_cpus(config, config.nodes[1], cpu_ids).main_cpu_ids, IsEmpty());
  EXPECT_THAT(assign_cpus(config, config.nodes[2], cpu_ids).main_cpu_ids, ElementsAre(5));
  EXPECT_THAT(assign_cpus(config, config.nodes[2], cpu_ids).compute_cpu_ids, testing::UnorderedElementsAre(7, 9, 11));
  EXPECT_THAT(assign_cpus(config, config.nodes[0], std::span(cpu_ids).first(5)).main_cpu_ids, IsEmpty());
}

}  // namespace
}  // namespace gridse::node
