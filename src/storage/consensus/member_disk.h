#pragma once

// The data directory of a consensus node. Methods throw std::system_error.
//
//   etcd-v2/           etcd's data directory
//   etcd.redundant     present while etcd-v2/ belongs to a learner or to a removed member
//   etcd.discarded     present from the discarding of a redundant log until the member votes again
//   etcd.corrupt/      the last etcd-v2/ that was discarded as corrupt
//   etcd.log           etcd's output; etcd.log.1 is that of the previous run
//   continue-without   an operator's request, which the node accepts by adding the suffix .accepted

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "protocol/store/consensus.pb.h"
#include "storage/directory.h"

namespace gridse::storage {

class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path data_directory) : directory_(std::move(data_directory)) {}

  [[nodiscard]] std::filesystem::path get_etcd_directory() const { return directory_ / kEtcdDirectoryName; }
  [[nodiscard]] std::filesystem::path get_output_path() const { return directory_ / "etcd.log"; }

  // Call only while etcd is stopped.
  [[nodiscard]] protocol::LogSummary summarize_log() const;
  void set_redundant(bool is_redundant);
  // Prepares for a start without a log, whose present condition is `condition`. Call only while etcd is stopped.
  void discard_log(protocol::LogSummary::Condition condition, bool is_learner);
  // From now on, an empty log is a lost one.
  void record_voting();

  void write_exclusion_request(const std::string& member_name);
  [[nodiscard]] std::optional<std::string> read_exclusion_request() const;
  void remove_exclusion_request();
  // Returns false if the request was removed meanwhile.
  bool accept_exclusion_request();
  [[nodiscard]] bool has_exclusion_acceptance() const;
  void remove_exclusion_acceptance();

 private:
  std::filesystem::path directory_;
};

}  // namespace gridse::storage
