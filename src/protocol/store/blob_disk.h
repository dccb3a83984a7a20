#pragma once

// One store's local copies. Methods block, are thread-safe, and throw std::exception if the disk fails. A read may
// return corrupt content, so its caller checks the digest.
//
// References that differ only in `stores` share one content: a write under any of them repairs it for all.

#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/environment.h"
#include "protocol/store/store.pb.h"

namespace gridse::protocol {

struct DiskHealth {
  std::uint64_t available_bytes = 0;
  // Increases whenever an unknown set of blobs is lost, because a file is corrupt or has disappeared.
  std::uint64_t lost_file_count = 0;
  std::uint64_t capacity_bytes = 0;
};

class BlobDisk {
 public:
  virtual ~BlobDisk() = default;

  // Returns once all `blobs` are durable. After an exception any of them may be stored; earlier blobs are unaffected.
  virtual void write_blobs(const std::vector<const Blob*>& blobs) = 0;
  // Ignores BlobReference.stores.
  virtual std::optional<std::string> read_blob(const BlobReference& reference) = 0;
  // Deletes the content and all its references unless it matches the digest. Atomic with respect to write_blobs.
  virtual void delete_blob_if_corrupt(const BlobReference& reference) = 0;
  // True if the blob was written with exactly this reference.
  virtual bool contains_blob(const BlobReference& reference) = 0;
  // Returns the next blobs after `position`, fewer than `limit` only at the end. Permanent blobs come first, then the
  // snapshots from newest to oldest: the order of urgency for repair.
  virtual std::vector<BlobReference> list_blobs(const std::optional<BlobReference>& position, std::size_t limit) = 0;
  // Deletes the blobs of snapshots before `snapshot_id`, except permanent ones. The newest of them may remain.
  virtual void delete_snapshots_before(std::int64_t snapshot_id) = 0;
  // Does work that write_blobs has deferred. Called between bursts of writes, and at least every few seconds.
  virtual DiskHealth run_maintenance() = 0;
};

template <typename Value>
struct DiskResult {
  Value value{};
  std::optional<std::string> error;  // The message of the task's exception.
};

// Runs `task` as a disk task, then passes a DiskResult with its return value or its exception to `completion`.
template <typename Task, typename Completion>
void access_disk(Environment& environment, Task task, Completion completion) {
  const auto result = std::make_shared<DiskResult<std::invoke_result_t<Task>>>();
  environment.run_disk_task(
      [result, task = std::move(task)]() mutable {
        try {
          result->value = task();
        } catch (const std::exception& error) {
          result->error = error.what();
        }
      },
      [result, completion = std::move(completion)] { completion(std::move(*result)); });
}

}  // namespace gridse::protocol
