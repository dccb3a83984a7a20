#pragma once

// The names of the node roles in cluster.toml and in the HTTP API.

#include <algorithm>
#include <array>
#include <string_view>

#include "cluster/cluster.h"

namespace gridse::protocol {

struct RoleName {
  NodeRole role;
  std::string_view name;
};

inline constexpr std::array<RoleName, 6> kRoleNames = {{{NodeRole::kGateway, "gateway"},
                                                        {NodeRole::kWorker, "worker"},
                                                        {NodeRole::kCoordinator, "coordinator"},
                                                        {NodeRole::kArea, "area"},
                                                        {NodeRole::kStore, "store"},
                                                        {NodeRole::kConsensus, "consensus"}}};

constexpr std::string_view get_role_name(NodeRole role) {
  return std::ranges::find(kRoleNames, role, &RoleName::role)->name;
}

}  // namespace gridse::protocol
