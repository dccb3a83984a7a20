#include "node/saved_membership.h"

#include <spdlog/spdlog.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/record_file.h"

namespace gridse::node {
namespace {

constexpr std::string_view kFileName = "membership";

void write_membership_file(const std::filesystem::path& path, const std::string& content) try {
  write_file_atomically(path, content, {.is_durable = true});
} catch (const std::system_error& error) {
  spdlog::warn("{}", error.what());
}

}  // namespace

protocol::MembershipRecord load_saved_membership(const std::filesystem::path& data_directory) try {
  const std::optional<std::string> bytes = storage::extract_intact_record(read_file(data_directory / kFileName));
  protocol::MembershipRecord record;
  return bytes && record.ParseFromString(*bytes) ? record : protocol::MembershipRecord();
} catch (const InputError&) {
  return {};
}

void save_membership_updates(protocol::Environment& environment, const std::filesystem::path& data_directory) {
  const storage::RecordWriter writer(environment, load_saved_membership(data_directory).SerializeAsString(),
                                     std::bind_front(write_membership_file, data_directory / kFileName));
  environment.get_membership().add_observer([&environment, writer] {
    writer.save_record(environment.get_membership().get_record().value().SerializeAsString());
  });
}

}  // namespace gridse::node
