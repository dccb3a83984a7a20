#pragma once

// One run of the etcd executable. The destructor kills it.

#include <filesystem>
#include <functional>

#include "net/child_process.h"
#include "storage/consensus/member_supervisor.h"
#include "storage/consensus_role.h"

namespace gridse::storage {

class EtcdProcess {
 public:
  // etcd creates a log only with a `bootstrap_id`, from which it derives the IDs of the cluster and its members.
  // `options.etcd_path` must be set. `on_exit` may destroy this object. Throws std::system_error.
  EtcdProcess(net::EventLoop& loop, const ConsensusOptions& options, std::optional<std::uint64_t> bootstrap_id,
              std::function<void(ExitCause)> on_exit);

  // Empties the output file if it has grown large.
  void limit_output_size();

 private:
  std::filesystem::path output_path_;
  net::ChildProcess process_;
};

}  // namespace gridse::storage
