#include "blob_store/blob_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "blob_store/disk_access.h"
#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;
constexpr Duration kWriteDurationLifetime{10'000};
constexpr int kSlowWriteRank = 3;

}  // namespace

void BlobWriter::write_blobs(std::vector<Blob> blobs, WriteCallback callback) {
  if (queued_bytes_ > kMaxQueuedBytes) {
    environment_.set_timer(Duration(0), [callback = std::move(callback)] {
      callback(fmt::format("the write queue exceeds {} bytes", kMaxQueuedBytes));
    });
    return;
  }
  for (const Blob& blob : blobs) {
    queued_bytes_ += blob.content().size();
  }
  queue_.push_back({std::move(blobs), std::move(callback)});
  commit_queue();
}

Duration BlobWriter::get_idle_time() const {
  return is_writing_ ? Duration(0) : environment_.get_monotonic_time() - last_write_time_;
}

Duration BlobWriter::get_write_duration() const {
  const Duration time = environment_.get_monotonic_time();
  if (is_writing_ && time - write_start_time_ > kForegroundTransferTimeout) {
    return time - write_start_time_;
  }
  std::vector<Duration> durations(kSlowWriteRank);
  for (const auto& [end_time, duration] : recent_writes_) {
    if (time - end_time <= kWriteDurationLifetime) {
      durations.push_back(duration);
    }
  }
  const auto selected = durations.end() - kSlowWriteRank;
  std::ranges::nth_element(durations, selected);
  return *selected;
}

void BlobWriter::commit_queue() {
  if (is_writing_ || queue_.empty()) {
    return;
  }
  is_writing_ = true;
  write_start_time_ = environment_.get_monotonic_time();
  // On a full disk, the other writes would make those fail that may use its reserve.
  const auto may_use_reserve = [](const Write& write) {
    return !write.blobs.empty() && std::ranges::all_of(write.blobs, &Blob::may_use_reserve);
  };
  const bool uses_reserve = !last_disk_error_.empty() && std::ranges::any_of(queue_, may_use_reserve);
  const auto group = std::make_shared<std::vector<Write>>();
  for (Write& write : std::exchange(queue_, {})) {
    (uses_reserve && !may_use_reserve(write) ? queue_ : *group).push_back(std::move(write));
  }
  if (queue_.empty()) {
    queued_bytes_ = 0;
  }
  access_disk(
      environment_, [this, group] { return write_group(*group); },
      [this, group, uses_reserve](const DiskResult<std::vector<std::string>>& result) {
        if (result.error && last_disk_error_.empty()) {
          spdlog::error("the store cannot write: {}", *result.error);
        }
        if (!uses_reserve) {
          last_disk_error_ = result.error.value_or("");
        }
        last_write_time_ = environment_.get_monotonic_time();
        recent_writes_.emplace_back(last_write_time_, last_write_time_ - write_start_time_);
        while (last_write_time_ - recent_writes_.front().first > kWriteDurationLifetime) {
          recent_writes_.pop_front();
        }
        is_writing_ = false;
        commit_queue();
        for (std::size_t index = 0; index < group->size(); ++index) {
          finish_write((*group)[index], result.error ? "disk error: " + *result.error : result.value[index]);
        }
      });
}

void BlobWriter::finish_write(const Write& write, const std::string& error) {
  write.callback(error);
  if (error.empty()) {
    for (const Blob& blob : write.blobs) {
      on_durable_blob_(blob.reference());
    }
  }
}

std::vector<std::string> BlobWriter::write_group(const std::vector<Write>& group) {
  std::vector<std::string> errors;
  std::vector<const Blob*> intact_blobs;
  for (const Write& write : group) {
    std::string& error = errors.emplace_back();
    for (const Blob& blob : write.blobs) {
      if (compute_digest(blob.content()) == blob.reference().digest()) {
        intact_blobs.push_back(&blob);
      } else {
        error = fmt::format("the content of blob {} does not match its digest", encode_hex(blob.reference().digest()));
      }
    }
  }
  disk_.write_blobs(intact_blobs);
  return errors;
}

}  // namespace gridse::protocol
