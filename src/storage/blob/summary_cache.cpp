#include "storage/blob/summary_cache.h"

#include <utility>

#include "storage/message_file.h"

namespace gridse::storage {

SummaryCache::SummaryCache(const std::filesystem::path& directory) : path_(directory / "summaries") {
  load_message_file(path_, contents_);
}

std::optional<protocol::SegmentSummary> SummaryCache::find_summary(protocol::SegmentId id,
                                                                   const std::string& file_version) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = contents_.entries().find(id);
  return entry != contents_.entries().end() && entry->second.file_version() == file_version
             ? std::optional(entry->second.summary())
             : std::nullopt;
}

void SummaryCache::set_summary(const protocol::SegmentSummary& summary, const std::string& file_version) {
  const std::scoped_lock lock(mutex_);
  SummaryFile::Entry& entry = (*contents_.mutable_entries())[summary.segment_id()];
  entry.set_file_version(file_version);
  *entry.mutable_summary() = summary;
  has_changes_ = true;
}

void SummaryCache::erase_summary(protocol::SegmentId id) {
  const std::scoped_lock lock(mutex_);
  contents_.mutable_entries()->erase(id);
}

void SummaryCache::save_changes() {
  std::unique_lock lock(mutex_);
  if (std::exchange(has_changes_, false)) {
    const std::string message = contents_.SerializeAsString();
    lock.unlock();
    save_message_file(path_, message);
  }
}

}  // namespace gridse::storage
