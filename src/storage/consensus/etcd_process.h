#pragma once

// One run of the etcd executable. The destructor kills it.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "net/child_process.h"
#include "storage/consensus_role.h"

namespace gridse::storage {

// etcd uses this only if it starts without a data directory.
struct InitialCluster {
  std::vector<ConsensusMember> members;
  bool is_new = false;
};

enum class ExitCause : std::uint8_t {
  kRemoved,      // The cluster has committed the removal of this member's ID.
  kEnvironment,  // A signal, or the lack of a resource such as disk space or a port.
  kData,         // Anything else, which suggests corrupt files.
};

class EtcdProcess {
 public:
  // `options.etcd_path` must be set. `on_exit` may destroy this object. Throws std::system_error.
  EtcdProcess(net::EventLoop& loop, const ConsensusOptions& options, const InitialCluster& initial_cluster,
              std::function<void(ExitCause)> on_exit);

  // Empties the output file if it has grown large.
  void limit_output_size();

 private:
  std::filesystem::path output_path_;
  net::ChildProcess process_;
};

}  // namespace gridse::storage
