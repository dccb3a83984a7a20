#include "storage/etcd/peer_urls.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "common/file_io.h"
#include "storage/etcd/checksum.h"
#include "storage/etcd/peer_urls.pb.h"
#include "storage/etcd/wal_file.h"
#include "storage/etcd/wal_writer.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kConfigurationChangeType = 1;

struct StoredMembers {
  // By member ID. An update of a member has no name.
  std::map<std::uint64_t, std::string> names;
  // Every one that an ID has had.
  std::multimap<std::uint64_t, std::string> urls;

  void add_attributes(std::uint64_t id, const nlohmann::json& attributes) {
    if (const std::string name = attributes.value("name", ""); !name.empty()) names[id] = name;
    for (const std::string& url : attributes.value("peerURLs", std::vector<std::string>())) urls.emplace(id, url);
  }
};

// Returns false if `json` has none of the URLs. A snapshot has them in nested, escaped strings.
bool replace_urls(std::string& json, const UrlReplacements& replacements) {
  const std::string original = json;
  for (const auto& [stored_url, url] : replacements) {
    for (const char end : {'"', '\\'}) boost::replace_all(json, stored_url + end, url + end);
  }
  return json != original;
}

// This and the next call edit_json(json) if there are members, and return the new bytes if that returns true.
std::optional<std::string> edit_record(const wal::Record& record, const auto& edit_json) {
  if (record.type() != wal::Record::ENTRY) {
    return std::nullopt;
  }
  auto entry = parse_record_data<peer_urls::Entry>(record);
  peer_urls::ConfigurationChange change;
  if (entry.type() != kConfigurationChangeType || !change.ParseFromString(entry.data()) ||
      change.member_json().empty() || !edit_json(*change.mutable_member_json())) {
    return std::nullopt;
  }
  entry.set_data(change.SerializeAsString());
  return entry.SerializeAsString();
}

// A corrupt file must not get a valid checksum.
std::optional<std::string> edit_snapshot(const fs::path& path, const auto& edit_json) {
  peer_urls::SnapshotFile file;
  peer_urls::Snapshot snapshot;
  if (!file.ParseFromString(read_file(path)) || file.checksum() != extend_checksum(0, file.data()) ||
      !snapshot.ParseFromString(file.data()) || !edit_json(*snapshot.mutable_store_json())) {
    return std::nullopt;
  }
  file.set_data(snapshot.SerializeAsString());
  file.set_checksum(extend_checksum(0, file.data()));
  return file.SerializeAsString();
}

std::vector<fs::path> list_snapshots(const fs::path& etcd_directory) {
  return list_files(etcd_directory / "member" / "snap", ".snap");
}

void visit_records(const fs::path& etcd_directory, const std::function<void(const wal::Record&)>& visit) {
  for (const fs::path& path : list_files(get_wal_directory(etcd_directory), ".wal")) read_wal_file(path, visit);
}

StoredMembers read_members(const fs::path& etcd_directory) {
  using nlohmann::json;
  constexpr int kIdBase = 16;
  StoredMembers members;
  const auto add_store = [&members](const std::string& text) {
    const json nodes =
        json::parse(text).value(json::json_pointer("/Root/Children/0/Children/members/Children"), json());
    for (const auto& [id, member] : nodes.items()) {
      for (const json& child : member.at("Children")) {
        members.add_attributes(std::stoull(id, nullptr, kIdBase), json::parse(child.at("Value").get<std::string>()));
      }
    }
    return false;
  };
  const auto add_change = [&members](const std::string& text) {
    const json member = json::parse(text);
    members.add_attributes(member.value("id", std::uint64_t{0}), member);
    return false;
  };
  for (const fs::path& path : list_snapshots(etcd_directory)) edit_snapshot(path, add_store);
  visit_records(etcd_directory, [&](const wal::Record& record) { edit_record(record, add_change); });
  return members;
}

}  // namespace

UrlReplacements find_outdated_peer_urls(const fs::path& etcd_directory,
                                        const std::map<std::string, std::string>& urls_by_name) try {
  std::set<std::string> current_urls;
  for (const auto& [name, url] : urls_by_name) current_urls.insert(url);
  StoredMembers members = read_members(etcd_directory);
  UrlReplacements replacements;
  for (const auto& [id, stored_url] : members.urls) {
    const std::string https_url = boost::replace_first_copy(stored_url, "http://", "https://");
    if (current_urls.contains(stored_url)) continue;
    // A member that release 0.1.0 added may have no name yet.
    if (current_urls.contains(https_url)) {
      replacements[stored_url] = https_url;
    } else if (const auto url = urls_by_name.find(members.names[id]); url != urls_by_name.end()) {
      replacements[stored_url] = url->second;
    }
  }
  return replacements;
} catch (const std::exception&) {
  return {};
}

void replace_peer_urls(const fs::path& etcd_directory, const UrlReplacements& replacements) {
  const auto edit_json = [&replacements](std::string& json) { return replace_urls(json, replacements); };
  for (const fs::path& path : list_snapshots(etcd_directory)) {
    if (const std::optional<std::string> bytes = edit_snapshot(path, edit_json)) {
      write_file_atomically(path, *bytes, {.is_private = true, .is_durable = true});
    }
  }
  bool has_outdated_record = false;
  visit_records(etcd_directory,
                [&](const wal::Record& record) { has_outdated_record |= edit_record(record, edit_json).has_value(); });
  if (has_outdated_record) {
    rewrite_log(etcd_directory,
                [&](const wal::Record& record) { return edit_record(record, edit_json).value_or(record.data()); });
  }
}

}  // namespace gridse::storage
