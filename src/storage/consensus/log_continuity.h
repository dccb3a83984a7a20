#pragma once

// Tells a restart of the process from a disk that may be an old copy.
//
// Nothing on the disk can show that, because it would be restored too. So the proof is a boot record, a file in memory
// that ends with the machine's next boot. It names the instances of two files in the data directory, which no copy has,
// and how far the log has reached, which exposes a rollback in place.

#include <cstdint>
#include <filesystem>
#include <string>

#include "cluster/schema/consensus.pb.h"
#include "storage/consensus_role.h"

namespace gridse::storage {

class LogContinuity {
 public:
  explicit LogContinuity(const ConsensusOptions& options);

  // Returns whether `log` is current. If so, its exact end becomes the least that a later call accepts. Call only while
  // etcd is stopped.
  bool verify_log(const protocol::LogSummary& log);
  // Throws std::runtime_error if the files have been replaced since verify_log accepted them.
  void check_files() const;
  // Declares the log current, as long as it reaches `term` and `index`. On an I/O error it is not current.
  void record_progress(std::uint64_t term, std::uint64_t index);
  // The log is not current until the next record_progress, even after a power loss. Throws std::system_error.
  void invalidate_log();

 private:
  // Throws std::system_error.
  [[nodiscard]] std::string read_identity() const;

  const ConsensusOptions& options_;
  std::filesystem::path marker_path_;
  // Read once per run of etcd, so that files that replace those of a running etcd never become current.
  std::string identity_;
  std::string written_record_;
};

}  // namespace gridse::storage
