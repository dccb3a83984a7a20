// Members whose logs have http:// peer URLs continue with TLS, on real etcd processes.

#include "storage/etcd/peer_urls.h"

#include <gtest/gtest.h>

#include "common/file_io.h"
#include "net/certificates.h"
#include "storage/consensus/member_disk.h"
#include "storage/etcd/wal_file.h"
#include "unit/storage/etcd_cluster.h"

namespace gridse::storage {
namespace {

// etcd's --snapshot-count.
constexpr int kEntriesPerSnapshot = 2000;

// Finds the URLs by the members' names, in the log or in a snapshot.
bool has_http_peer_urls(const std::filesystem::path& etcd_directory, const std::string& name) {
  const UrlReplacements replacements = find_outdated_peer_urls(etcd_directory, {{name, "https://other:1"}});
  EXPECT_EQ(replacements.size(), 1);
  return !replacements.empty() && replacements.begin()->first.starts_with("http://");
}

class PeerUrlsTest : public testing::TestWithParam<int> {
 protected:
  bool start_members(const std::vector<int>& members) {
    std::ranges::for_each(members, [this](int index) { cluster_.start_member(index); });
    return cluster_.run_until(
        [&] { return std::ranges::all_of(members, [this](int index) { return cluster_.is_voting(index); }); });
  }

  // Returns the value that the key "first" had.
  std::string write_key(EtcdClient& client, const std::string& key) {
    std::optional<protocol::TransactionResult> result;
    for (int attempt = 0; attempt < 90 && !result; ++attempt) {
      bool is_finished = false;
      client.run_transaction({.on_success = {protocol::RangeOperation{"first"}, protocol::PutOperation{key, key}}},
                             [&](std::optional<protocol::TransactionResult> received) {
                               result = std::move(received);
                               is_finished = true;
                             });
      cluster_.run_until([&] { return is_finished; });
    }
    const auto& entries = result.value().ranges.at(0);
    return entries.empty() ? "" : entries.front().value;
  }

  void enable_tls() {
    const std::string url = cluster_.get_client_options().urls.front();
    const std::size_t host_offset = std::string_view("http://").size();
    const auto [authority, credentials] =
        net::derive_credentials("secret", url.substr(host_offset, url.rfind(':') - host_offset));
    const net::TlsFiles files{directory_.get_path() / "ca", directory_.get_path() / "crt",
                              directory_.get_path() / "key"};
    write_file_atomically(files.authority, authority);
    write_file_atomically(files.certificate, credentials.certificate_pem);
    write_file_atomically(files.private_key, credentials.private_key_pem);
    cluster_.set_tls(files);
  }

  TemporaryDirectory directory_;
  EtcdCluster cluster_{3};
};

TEST_P(PeerUrlsTest, QuorumResumesWithTlsAndAnEmptyMemberJoins) {
  const std::filesystem::path etcd_directory = MemberDisk(cluster_.get_data_directory(0)).get_etcd_directory();
  ASSERT_TRUE(start_members({0, 1, 2}));
  EtcdClient plain_client(cluster_.get_loop(), cluster_.get_client_options());
  for (int index = 0; index < GetParam(); ++index) {
    write_key(plain_client, "first");
  }
  ASSERT_TRUE(cluster_.run_until([&] {
    return GetParam() < kEntriesPerSnapshot || !list_files(etcd_directory / "member" / "snap", ".snap").empty();
  }));
  for (const int index : {0, 1, 2}) {
    cluster_.kill_process(index);
  }
  std::filesystem::remove_all(cluster_.get_data_directory(2));
  ASSERT_TRUE(has_http_peer_urls(etcd_directory, "1"));

  enable_tls();
  ASSERT_TRUE(start_members({0, 1}));
  ASSERT_TRUE(start_members({2}));
  cluster_.kill_member(0);
  EtcdClient client(cluster_.get_loop(), cluster_.get_client_options());
  EXPECT_EQ(write_key(client, "second"), "first");
  EXPECT_FALSE(has_http_peer_urls(etcd_directory, "1"));
}

INSTANTIATE_TEST_SUITE_P(WithoutAndWithSnapshot, PeerUrlsTest, testing::Values(1, kEntriesPerSnapshot + 1));

}  // namespace
}  // namespace gridse::storage
