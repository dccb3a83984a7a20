#pragma once

// Keeps etcd small by moving the oldest records of a log into a blob. One transaction deletes the records and adds the
// key that refers to the durable blob, so a reader always finds a record in exactly one of the two. Those keys are
// archived in the same way, so the archives form a tree and etcd holds a logarithmic number of them.

#include "cluster/log_keys.h"
#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

class LogArchiver {
 public:
  // An archive has `record_count` records, or fewer that reach kLogPageBytes.
  LogArchiver(CoordinatorContext& context, const LogKeys& keys, std::size_t record_count)
      : context_(context), keys_(keys), record_count_(record_count) {}

  // Writes archives while etcd holds enough records for two, and stops at the first failure. Does nothing while an
  // earlier call is at work.
  void archive_old_records();

 private:
  void archive_next_records(const std::vector<KeyValue>& archives);
  void merge_archives(std::span<const KeyValue> archives);
  void replace_records(std::span<const KeyValue> records, std::uint32_t level);

  CoordinatorContext& context_;
  LogKeys keys_;
  std::size_t record_count_;
  bool is_running_ = false;
};

}  // namespace gridse::protocol
