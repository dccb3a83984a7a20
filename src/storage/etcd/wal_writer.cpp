#include "storage/etcd/wal_writer.h"

#include <fstream>

#include "common/file_io.h"
#include "storage/directory.h"
#include "storage/etcd/wal_file.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

// etcd's own preallocation, which spares each fsync an update of the file's metadata.
constexpr std::size_t kFileBytes = 64'000'000;
constexpr const char* kFirstFileName = "0000000000000000-0000000000000000.wal";

fs::path get_previous_directory(const fs::path& etcd_directory) { return get_wal_directory(etcd_directory) += ".old"; }

std::string encode_metadata(const protocol::LogHistory& history, std::uint64_t member_id) {
  wal::Metadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(history.cluster_id());
  metadata.set_history(history.SerializeAsString());
  return metadata.SerializeAsString();
}

void overwrite_durably(const fs::path& path, std::size_t file_offset, const std::string& bytes) {
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  if (!(file.seekp(static_cast<std::streamoff>(file_offset)) << bytes << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
  sync_path(path);
}

// `write_files` fills a new directory, which then replaces the log.
void replace_log(const fs::path& etcd_directory, const std::function<void(const fs::path&)>& write_files) {
  const fs::path directory = get_wal_directory(etcd_directory);
  const fs::path new_directory = fs::path(directory) += ".new";
  fs::remove_all(new_directory);
  fs::remove_all(get_previous_directory(etcd_directory));
  create_durable_directory(new_directory);
  write_files(new_directory);
  preallocate_file(list_files(new_directory, ".wal").back(), kFileBytes);
  if (fs::exists(directory)) {
    fs::rename(directory, get_previous_directory(etcd_directory));
  }
  fs::rename(new_directory, directory);
  sync_path(directory.parent_path());
  fs::remove_all(get_previous_directory(etcd_directory));
}

}  // namespace

void raise_log_term(const fs::path& etcd_directory, const protocol::LogSummary& log, std::uint64_t minimum_term) {
  const std::vector<fs::path> paths = list_files(get_wal_directory(etcd_directory), ".wal");
  if (paths.empty()) {
    throw std::runtime_error("the log in " + etcd_directory.string() + " has been deleted");
  }
  if (log.term() >= minimum_term) {
    return;
  }
  wal::State state;
  state.set_term(minimum_term);
  // Each file starts with the state.
  WalEnd end = read_wal_file(paths.back(), [&state](const wal::Record& record) {
    if (record.type() == wal::Record::STATE) {
      state.set_commit_index(parse_record_data<wal::State>(record).commit_index());
    }
  });
  const std::string bytes = encode_wal_record(wal::Record::STATE, state.SerializeAsString(), end.checksum);
  // The rest of a torn record may follow. Zeros mark the end of the log, and let a torn write be recognized.
  overwrite_durably(paths.back(), end.file_offset, std::string(bytes.size() + sizeof(std::uint64_t), '\0'));
  overwrite_durably(paths.back(), end.file_offset, bytes);
}

void create_empty_log(const fs::path& etcd_directory, const protocol::LogHistory& history, std::uint64_t member_id,
                      std::uint64_t term) {
  wal::State state;
  state.set_term(term);
  std::uint32_t checksum = 0;
  std::string bytes = encode_wal_record(wal::Record::CHECKSUM, "", checksum);
  bytes += encode_wal_record(wal::Record::METADATA, encode_metadata(history, member_id), checksum);
  bytes += encode_wal_record(wal::Record::SNAPSHOT, wal::Snapshot().SerializeAsString(), checksum);
  bytes += encode_wal_record(wal::Record::STATE, state.SerializeAsString(), checksum);
  replace_log(etcd_directory, [&](const fs::path& directory) {
    write_file_atomically(directory / kFirstFileName, bytes, {.is_private = true, .is_durable = true});
  });
}

void change_log_history(const fs::path& etcd_directory, const protocol::LogHistory& history, std::uint64_t member_id) {
  rewrite_log(etcd_directory, [metadata = encode_metadata(history, member_id)](const wal::Record& record) {
    return record.type() == wal::Record::METADATA ? metadata : record.data();
  });
}

void rewrite_log(const fs::path& etcd_directory, const std::function<std::string(const wal::Record&)>& get_new_data) {
  std::uint32_t checksum = 0;
  replace_log(etcd_directory, [&](const fs::path& directory) {
    for (const fs::path& path : list_files(get_wal_directory(etcd_directory), ".wal")) {
      const auto copy_records = [&](const ByteSink& sink) {
        read_wal_file(path, [&](const wal::Record& record) {
          sink(encode_wal_record(record.type(), get_new_data(record), checksum));
        });
      };
      write_file_atomically(directory / path.filename(), copy_records, {.is_private = true, .is_durable = true});
    }
  });
}

void undo_interrupted_history_change(const fs::path& etcd_directory) {
  if (fs::exists(get_previous_directory(etcd_directory)) && !fs::exists(get_wal_directory(etcd_directory))) {
    fs::rename(get_previous_directory(etcd_directory), get_wal_directory(etcd_directory));
  }
}

}  // namespace gridse::storage
