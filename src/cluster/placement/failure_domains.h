#pragma once

// What the loss of each machine and each site would cost. `gridse init`, a drain and the status all use this check.

#include <set>
#include <string>
#include <vector>

#include "cluster/cluster.h"

namespace gridse::protocol {

struct LossCost {
  // Too few nodes of these roles would remain to publish.
  std::vector<NodeRole> stopped_roles;
  // The lost nodes could hold every copy of a new acknowledged estimate, or of its commit record.
  bool loses_data = false;
  // No majority of the consensus members would remain, so publication resumes unattended only if the lost ones return.
  bool needs_operator = false;

  [[nodiscard]] bool is_tolerated() const { return stopped_roles.empty() && !loses_data; }
};

// `unavailable_nodes` are down already, but keep their disks. A role without any node in `cluster` is ignored.
LossCost assess_loss(const ClusterDescription& cluster, const std::set<std::string>& lost_nodes,
                     const std::set<std::string>& unavailable_nodes = {});

struct DomainLoss {
  bool is_site = false;
  std::string name;
  LossCost cost;
};

// Returns one entry per site, if there are several, and then one per machine.
std::vector<DomainLoss> assess_losses(const ClusterDescription& cluster,
                                      const std::set<std::string>& unavailable_nodes = {});

// Returns one sentence for each role that does not survive `tolerated_failures` machines, and for each site whose loss
// is not tolerated. With the default `tolerated_failures`, a stateless role may have a single node, as in
// `gridse up --workers 1`.
std::vector<std::string> list_layout_problems(const ClusterDescription& cluster);
// Throws InputError unless that list is empty.
void check_failure_domains(const ClusterDescription& cluster);

// Returns the number of machines that the replicas of `role` need. Each consensus node needs its own.
std::size_t get_required_machine_count(const ClusterDescription& cluster, NodeRole role);

// Equal on all nodes whose configurations have the same `tolerated_failures` and give the same sites to the fixed
// roles. It is empty for the default without sites.
std::string compute_failure_domains_digest(const ClusterDescription& cluster);

}  // namespace gridse::protocol
