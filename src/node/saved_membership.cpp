#include "node/saved_membership.h"

#include <spdlog/spdlog.h>

#include "common/digest.h"
#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::node {
namespace {

// Has the digest of the record, and then the record.
constexpr std::string_view kFileName = "membership";

class MembershipWriter : public std::enable_shared_from_this<MembershipWriter> {
 public:
  MembershipWriter(protocol::Environment& environment, const std::filesystem::path& data_directory)
      : environment_(environment),
        path_(data_directory / kFileName),
        saved_bytes_(load_saved_membership(data_directory).SerializeAsString()) {}

  void save_record() {
    const std::string bytes = environment_.get_membership().get_record().value().SerializeAsString();
    if (is_write_in_flight_ || std::exchange(saved_bytes_, bytes) == bytes) {
      return;
    }
    is_write_in_flight_ = true;
    const auto write_record = [path = path_, bytes] {
      try {
        write_file_atomically(path, compute_digest(bytes) + bytes, {.is_durable = true});
      } catch (const std::system_error& error) {
        spdlog::warn("{}", error.what());
      }
    };
    environment_.run_disk_task(write_record, [self = shared_from_this()] {
      self->is_write_in_flight_ = false;
      self->save_record();
    });
  }

 private:
  protocol::Environment& environment_;
  std::filesystem::path path_;
  std::string saved_bytes_;
  bool is_write_in_flight_ = false;
};

}  // namespace

protocol::MembershipRecord load_saved_membership(const std::filesystem::path& data_directory) try {
  const std::string content = read_file(data_directory / kFileName);
  const std::string bytes = content.substr(std::min(compute_digest("").size(), content.size()));
  protocol::MembershipRecord record;
  return content.starts_with(compute_digest(bytes)) && record.ParseFromString(bytes) ? record
                                                                                     : protocol::MembershipRecord();
} catch (const InputError&) {
  return {};
}

void save_membership_updates(protocol::Environment& environment, const std::filesystem::path& data_directory) {
  environment.get_membership().add_observer(
      [writer = std::make_shared<MembershipWriter>(environment, data_directory)] { writer->save_record(); });
}

}  // namespace gridse::node
