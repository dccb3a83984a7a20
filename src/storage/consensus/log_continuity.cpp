#include "storage/consensus/log_continuity.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>
#include <system_error>
#include <utility>

#include "common/file_io.h"
#include "storage/consensus/member_disk.h"
#include "storage/etcd/wal_file.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

// Every record has this size, so that one write replaces the previous one atomically.
constexpr std::size_t kRecordBytes = 256;

// Other users may create files in the directory, so a link or another user's file is never used.
class BootRecordFile {
 public:
  BootRecordFile(const fs::path& path, int flags)
      : descriptor_(::open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}
  ~BootRecordFile() { ::close(descriptor_); }
  BootRecordFile(const BootRecordFile&) = delete;
  BootRecordFile& operator=(const BootRecordFile&) = delete;

  // Returns an empty string on failure.
  [[nodiscard]] std::string read_record() const {
    std::string record(kRecordBytes, ' ');
    return is_owned() && std::cmp_equal(::read(descriptor_, record.data(), kRecordBytes), kRecordBytes) ? record : "";
  }

  void write_record(std::string record) const {
    record.resize(kRecordBytes, ' ');
    if (!is_owned() || std::cmp_not_equal(::write(descriptor_, record.data(), kRecordBytes), kRecordBytes)) {
      throw std::runtime_error("cannot write the boot record");
    }
  }

 private:
  [[nodiscard]] bool is_owned() const {
    struct stat status{};
    return ::fstat(descriptor_, &status) == 0 && status.st_uid == ::geteuid();
  }

  int descriptor_;
};

// Returns the inode number and a time that only the kernel can set. File systems reuse the number alone.
std::string identify_file(const fs::path& path, statx_timestamp statx::* time) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_CTIME | STATX_BTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot stat " + path.string());
  }
  return fmt::format("{}@{}.{:09}", status.stx_ino, (status.*time).tv_sec, (status.*time).tv_nsec);
}

}  // namespace

LogContinuity::LogContinuity(const ConsensusOptions& options)
    : options_(options), marker_path_(options.data_directory / "etcd.current") {}

bool LogContinuity::verify_log(const protocol::LogSummary& log) {
  identity_.clear();
  written_record_.clear();
  if (log.condition() != protocol::LogSummary::READABLE || log.has_doubtful_end() || !fs::exists(marker_path_)) {
    return false;
  }
  std::istringstream record(BootRecordFile(options_.boot_record_path, O_RDONLY).read_record());
  std::string identity;
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  const bool is_current = record >> identity >> term >> index
                              ? identity == read_identity() && log.term() >= term && log.last_index() >= index
                              : options_.are_disks_never_restored;
  if (is_current) {
    record_progress(log.term(), log.last_index());
  }
  return is_current;
}

void LogContinuity::check_files() const {
  if (read_identity() != identity_) {
    throw std::runtime_error("the files in " + options_.data_directory.string() + " have been replaced");
  }
}

void LogContinuity::record_progress(std::uint64_t term, std::uint64_t index) {
  try {
    if (identity_.empty()) {
      if (!fs::exists(marker_path_)) {
        write_file_atomically(marker_path_, "", {.is_durable = true});
      }
      identity_ = read_identity();
    }
    if (const std::string record = fmt::format("{} {} {}\n", identity_, term, index); record != written_record_) {
      BootRecordFile(options_.boot_record_path, O_WRONLY | O_CREAT).write_record(record);
      written_record_ = record;
    }
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot record that the etcd log is current: {}", error.what());
    written_record_.clear();
    std::error_code ignored_error;
    fs::remove(options_.boot_record_path, ignored_error);
  }
}

void LogContinuity::invalidate_log() {
  identity_.clear();
  create_durable_directory(options_.data_directory);
  fs::remove(marker_path_);
  sync_path(options_.data_directory);
}

std::string LogContinuity::read_identity() const {
  return identify_file(marker_path_, &statx::stx_ctime) + "," +
         identify_file(get_wal_directory(MemberDisk(options_.data_directory).get_etcd_directory()), &statx::stx_btime);
}

}  // namespace gridse::storage
