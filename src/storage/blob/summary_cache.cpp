#include "storage/blob/summary_cache.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/digest.h"
#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::storage {
namespace {

constexpr std::size_t kDigestBytes = 32;

SummaryFile load_summaries(const std::filesystem::path& path) try {
  SummaryFile contents;
  if (std::filesystem::exists(path)) {
    const std::string bytes = read_file(path);
    const std::string message = bytes.substr(std::min(kDigestBytes, bytes.size()));
    if (!bytes.starts_with(compute_digest(message)) || !contents.ParseFromString(message)) {
      throw InputError("{} does not match its digest", path.string());
    }
  }
  return contents;
} catch (const InputError& error) {
  spdlog::warn("summarizing all segments again: {}", error.what());
  return {};
}

}  // namespace

SummaryCache::SummaryCache(const std::filesystem::path& directory)
    : path_(directory / "summaries"), contents_(load_summaries(path_)) {}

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

void SummaryCache::save_changes() try {
  std::unique_lock lock(mutex_);
  if (std::exchange(has_changes_, false)) {
    const std::string message = contents_.SerializeAsString();
    lock.unlock();
    write_file_atomically(path_, compute_digest(message) + message, {.is_private = true, .is_durable = true});
  }
} catch (const std::system_error& error) {
  spdlog::warn("the next start will summarize the newest segments again: {}", error.what());
}

}  // namespace gridse::storage
