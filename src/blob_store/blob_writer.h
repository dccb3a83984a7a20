#pragma once

// Group commit: all blobs that arrive during one disk write share the next write and its fsync.

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "blob_store/blob_disk.h"
#include "cluster/environment.h"

namespace gridse::protocol {

class BlobWriter {
 public:
  // `error` is empty if the blobs are durable.
  using WriteCallback = std::function<void(const std::string& error)>;
  using DurableBlobHandler = std::function<void(const BlobReference&)>;

  BlobWriter(Environment& environment, BlobDisk& disk, DurableBlobHandler on_durable_blob)
      : environment_(environment), disk_(disk), on_durable_blob_(std::move(on_durable_blob)) {}

  // Fails if a blob does not match its digest, if the queue is full, or if the disk fails.
  void write_blobs(std::vector<Blob> blobs, WriteCallback callback);

  // The time since the last write ended; zero during a write.
  [[nodiscard]] Duration get_idle_time() const;
  // The third longest of the recent writes, so that neither a large or unlucky one counts nor those that need no sync,
  // or the time for which a write has been hanging.
  [[nodiscard]] Duration get_write_duration() const;
  [[nodiscard]] const std::string& get_last_disk_error() const { return last_disk_error_; }

 private:
  struct Write {
    std::vector<Blob> blobs;
    WriteCallback callback;
  };

  void commit_queue();
  void finish_write(const Write& write, const std::string& error);
  // Runs on a disk thread. Returns one error per write.
  std::vector<std::string> write_group(const std::vector<Write>& group);

  Environment& environment_;
  BlobDisk& disk_;
  DurableBlobHandler on_durable_blob_;
  std::vector<Write> queue_;
  std::size_t queued_bytes_ = 0;
  bool is_writing_ = false;
  Duration write_start_time_{0};
  Duration last_write_time_{0};
  // The end and the duration of each recent write; the newest last.
  std::deque<std::pair<Duration, Duration>> recent_writes_;
  std::string last_disk_error_;
};

}  // namespace gridse::protocol
