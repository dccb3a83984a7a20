#include "storage/blob/segment_pool.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <utility>

#include "storage/directory.h"

namespace gridse::storage {
namespace {

// Each has a page cache of 2 MB.
constexpr std::size_t kMaxIdleConnections = 8;
// Of a log that belongs to no segment. The next deletion or replacement removes what a crash has left.
constexpr const char* kTemporaryLogName = "expired";

bool indicates_lost_segment(const SQLite::Exception& error) {
  // The statements are constant, so SQLITE_ERROR means a corrupt schema, and SQLITE_CONSTRAINT a corrupt key.
  const int code = error.getErrorCode();
  const int extended_code = error.getExtendedErrorCode();
  return code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR || code == SQLITE_CONSTRAINT ||
         extended_code == SQLITE_IOERR_READ || extended_code == SQLITE_IOERR_SHORT_READ;
}

void remove_segment_files(const std::string& path) {
  for (const char* suffix : kSegmentFileSuffixes) {
    std::filesystem::remove(path + suffix);
  }
}

}  // namespace

std::filesystem::path get_segment_path(const std::filesystem::path& directory, SegmentId id) {
  return directory / fmt::format("{}.blobs", id);
}

SegmentPool::SegmentPool(std::filesystem::path directory, CorruptionPolicy policy, std::function<void()> on_index_loss)
    : directory_(std::move(directory)), policy_(policy), on_index_loss_(std::move(on_index_loss)) {
  create_durable_directory(directory_);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string name = entry.path().filename();
    SegmentId id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (entry.path() == get_path(id)) {
      segment_ids_.insert(id);
    } else if (const std::string path = get_path(id);
               entry.path() == path + "-index" && !std::filesystem::exists(path)) {
      spdlog::error("segment {} was deleted; its blobs must be copied again", path);
      std::error_code error;  // The disk may be read-only.
      std::filesystem::remove(entry.path(), error);
      ++lost_segment_count_;
    }
  }
  sync_path(directory_);
}

void SegmentPool::use_segment(SegmentId id, const Action& action) {
  if (const std::scoped_lock lock(mutex_); !segment_ids_.contains(id)) {
    return;
  }
  create_and_use_segment(id, action);
}

void SegmentPool::create_and_use_segment(SegmentId id, const Action& action) {
  const std::uint64_t observed_loss_count = lost_segment_count_;
  try {
    run_action(id, action);
  } catch (const SQLite::Exception& error) {
    // A corrupt header can make an index read-only. So can the disk, which must not cost a store its segment.
    const bool is_read_only = policy_ == CorruptionPolicy::kRebuildIndex && error.getErrorCode() == SQLITE_READONLY;
    if (!indicates_lost_segment(error) && !is_read_only) {
      throw;
    }
    if (policy_ == CorruptionPolicy::kQuarantineSegment) {
      quarantine_segment(id, observed_loss_count, error.what());
      throw;
    }
    delete_index(id, error.what());
    run_action(id, action);
  }
}

void SegmentPool::run_action(SegmentId id, const Action& action) {
  const std::shared_lock lock(removal_mutex_);
  Connections connection = acquire_connection(id);
  action(connection.front().segment);
  release_connection(std::move(connection));
}

void SegmentPool::delete_segment(SegmentId id) {
  // Unlinking a large file is slow, so only the rename blocks other threads.
  const std::string expired_path = directory_ / kTemporaryLogName;
  {
    const std::scoped_lock lock(removal_mutex_, mutex_);
    move_segment_files(id, expired_path);
  }
  remove_segment_files(expired_path);
}

void SegmentPool::replace_log(SegmentId id, const std::function<void(BlobLog&)>& write_log) {
  const std::string temporary_path = directory_ / kTemporaryLogName;
  remove_segment_files(temporary_path);
  try {
    BlobLog log(temporary_path);
    write_log(log);
    // Either log is complete without an index, but the old index must never describe the new log.
    const std::scoped_lock lock(removal_mutex_, mutex_);
    remove_index_files(id);
    sync_path(directory_);
    std::filesystem::rename(temporary_path, get_path(id));
    sync_path(directory_);
    Segment(get_path(id)).run_maintenance();
  } catch (const std::exception&) {
    remove_segment_files(temporary_path);
    throw;
  }
}

std::optional<SegmentId> SegmentPool::find_previous_segment(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  const auto next = segment_ids_.lower_bound(id);
  return next == segment_ids_.begin() ? std::nullopt : std::optional(*std::prev(next));
}

std::vector<SegmentId> SegmentPool::list_segments() const {
  const std::scoped_lock lock(mutex_);
  return {segment_ids_.begin(), segment_ids_.end()};
}

std::string SegmentPool::read_file_version(SegmentId id) const {
  const std::string log_path = get_path(id);
  std::string version;
  for (const std::string& path : {log_path, log_path + "-index"}) {
    struct stat status{};
    std::ignore = ::stat(path.c_str(), &status);  // An absent file has zeros.
    version += fmt::format("{}@{}.{};", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  }
  return version;
}

std::set<SegmentId> SegmentPool::get_open_segments() const {
  const std::scoped_lock lock(mutex_);
  std::set<SegmentId> ids;
  for (const Connection& connection : idle_connections_) {
    ids.insert(connection.id);
  }
  return ids;
}

std::filesystem::path SegmentPool::get_path(SegmentId id) const { return get_segment_path(directory_, id); }

SegmentPool::Connections SegmentPool::acquire_connection(SegmentId id) {
  Connections connection;
  std::unique_lock lock(mutex_);
  if (const auto idle = std::ranges::find(idle_connections_, id, &Connection::id); idle != idle_connections_.end()) {
    connection.splice(connection.begin(), idle_connections_, idle);
    return connection;
  }
  const bool is_expected_to_exist = segment_ids_.contains(id);
  lock.unlock();

  const std::scoped_lock open_lock(open_mutex_);
  create_durable_directory(directory_);
  if (is_expected_to_exist && !std::filesystem::exists(get_path(id))) {
    throw SQLite::Exception("the file was deleted", SQLITE_CORRUPT);
  }
  if (!std::filesystem::exists(get_path(id))) {
    remove_segment_files(get_path(id));  // The index of a log that was deleted while the store was stopped.
  } else if (const std::string index_path = get_path(id).concat("-index");
             !std::filesystem::exists(index_path) || std::filesystem::is_empty(index_path)) {
    on_index_loss_();
  }
  connection.emplace_back(id, get_path(id));
  lock.lock();
  segment_ids_.insert(id);
  return connection;
}

void SegmentPool::release_connection(Connections connection) {
  Connections evicted;
  const std::scoped_lock lock(mutex_);
  idle_connections_.splice(idle_connections_.begin(), connection);
  if (idle_connections_.size() > kMaxIdleConnections) {
    evicted.splice(evicted.begin(), idle_connections_, std::prev(idle_connections_.end()));
  }
}

void SegmentPool::quarantine_segment(SegmentId id, std::uint64_t observed_loss_count, const char* reason) {
  const std::scoped_lock lock(removal_mutex_, mutex_);
  if (observed_loss_count != lost_segment_count_) {
    return;  // Another thread may have replaced this segment already. If not, the error recurs.
  }
  const std::string path = get_path(id);
  spdlog::error("segment {} is unusable ({}); its blobs will be restored from other stores", path, reason);
  move_segment_files(id,
                     fmt::format("{}.{}.corrupt", path, std::chrono::system_clock::now().time_since_epoch().count()));
  ++lost_segment_count_;
}

void SegmentPool::delete_index(SegmentId id, const char* reason) {
  const std::scoped_lock lock(removal_mutex_, mutex_);
  spdlog::warn("indexing segment {} again: {}", get_path(id).string(), reason);
  remove_index_files(id);
}

void SegmentPool::remove_index_files(SegmentId id) {
  const std::string path = get_path(id);
  idle_connections_.remove_if([id](const Connection& connection) { return connection.id == id; });
  for (const std::string suffix : kSegmentFileSuffixes) {
    if (!suffix.empty()) {
      std::filesystem::remove(path + suffix);
    }
  }
}

void SegmentPool::move_segment_files(SegmentId id, const std::string& new_path) {
  idle_connections_.remove_if([id](const Connection& connection) { return connection.id == id; });
  const std::string path = get_path(id);
  for (const char* suffix : kSegmentFileSuffixes) {
    if (std::filesystem::exists(path + suffix)) {
      std::filesystem::rename(path + suffix, new_path + suffix);
    }
  }
  segment_ids_.erase(id);
}

}  // namespace gridse::storage
