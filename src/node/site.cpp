#include "node/site.h"

#include "common/file_io.h"
#include "net/random_bytes.h"
#include "node/config_file.h"
#include "storage/directory.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kAuthorityIdBytes = 8;

}  // namespace

fs::path get_machine_directory(const fs::path& site, const std::string& host) { return site / "machines" / host; }

bool is_site(const fs::path& directory) { return fs::exists(directory / "machines"); }

std::set<std::string> list_hosts(const ClusterConfig& config) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : config.nodes) {
    hosts.insert(node.host);
  }
  return hosts;
}

std::set<std::string> list_site_hosts(const fs::path& site, const ClusterConfig& config) {
  std::set<std::string> hosts = list_hosts(config);
  std::erase_if(hosts, [&](const std::string& host) { return !fs::exists(get_machine_directory(site, host)); });
  return hosts;
}

void create_machine_directories(const fs::path& site, const std::set<std::string>& hosts) {
  for (const std::string& host : hosts) {
    fs::create_directories(get_machine_directory(site, host));
    write_file_atomically(get_machine_directory(site, host) / kMachineFileName, host + '\n');
  }
}

void link_or_copy_file(const fs::path& source, const fs::path& target) {
  fs::path temporary_path = target;
  fs::remove(temporary_path += ".tmp");
  std::error_code error;
  fs::create_hard_link(source, temporary_path, error);
  if (error) {
    fs::copy_file(source, temporary_path);
    storage::sync_path(temporary_path);
  }
  fs::rename(temporary_path, target);
}

std::vector<fs::path> delete_unlisted_machines(const fs::path& site, const ClusterConfig& config) {
  const std::set<std::string> hosts = list_hosts(config);
  std::vector<fs::path> directories;
  for (const fs::path& directory : fs::directory_iterator(site / "machines")) {
    // If `gridse start` has run in `directory`, it may contain the only copy of the nodes' data.
    const bool has_node_data = config.data_directory.is_relative() && fs::exists(directory / config.data_directory);
    if (!hosts.contains(directory.filename()) && fs::exists(directory / kMachineFileName) && !has_node_data) {
      directories.push_back(directory);
    }
  }
  for (const fs::path& directory : directories) fs::remove_all(directory);
  return directories;
}

void save_site_config(const fs::path& site, const ClusterConfig& config) {
  save_config(site / kConfigFileName, config);
  save_client_file(site / kClientFileName, config, {});
  for (const std::string& host : list_site_hosts(site, config)) {
    const fs::path directory = get_machine_directory(site, host);
    // The file lists every node, so the size of separate copies would be quadratic in the number of hosts.
    link_or_copy_file(site / kConfigFileName, directory / kConfigFileName);
    for (const fs::path& changed : {directory, directory.parent_path(), site}) {
      storage::sync_path(changed);
    }
  }
}

std::string create_authority_file(const fs::path& path) {
  const net::Credentials authority =
      net::create_certificate_authority("gridse authority " + net::generate_random_hex(kAuthorityIdBytes));
  write_file_atomically(path, authority.certificate_pem + authority.private_key_pem,
                        {.is_private = true, .is_durable = true});
  return authority.certificate_pem;
}

void save_trusted_authorities(const fs::path& site, const std::set<std::string>& hosts,
                              const std::string& authorities_pem) {
  for (const std::string& host : hosts) {
    write_file_atomically(get_machine_directory(site, host) / kAuthorityFileName, authorities_pem,
                          {.is_durable = true});
  }
  write_file_atomically(site / kAuthorityFileName, authorities_pem, {.is_durable = true});
}

void write_machine_certificates(const fs::path& site, const std::set<std::string>& hosts, int validity_days) {
  const std::string signer_pem = read_file(site / kSigningAuthorityFileName);
  for (const std::string& host : hosts) {
    const net::Credentials credentials = net::issue_certificate({signer_pem, signer_pem}, host, validity_days);
    const fs::path directory = get_machine_directory(site, host);
    write_file_atomically(directory / kPrivateKeyFileName, credentials.private_key_pem,
                          {.is_private = true, .is_durable = true});
    write_file_atomically(directory / kCertificateFileName, credentials.certificate_pem, {.is_durable = true});
  }
  save_trusted_authorities(site, hosts, read_file(site / kAuthorityFileName));
}

}  // namespace gridse::node
