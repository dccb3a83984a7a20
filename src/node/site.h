#pragma once

// The site directory, which `gridse init` creates: cluster.toml, cluster.json, the certificate authority, and one
// directory per machine. The functions change only local files; the operator copies those to the machines.

#include <filesystem>
#include <set>

#include "net/certificates.h"
#include "node/config.h"

namespace gridse::node {

// The certificate and key of the authority that signs new certificates.
inline constexpr std::string_view kSigningAuthorityFileName = "ca.key";
// The certificates of the trusted authorities: two during a rotation, else one.
inline constexpr std::string_view kAuthorityFileName = "ca.crt";
inline constexpr std::string_view kCertificateFileName = "machine.crt";
inline constexpr std::string_view kPrivateKeyFileName = "machine.key";
inline constexpr std::string_view kMachineFileName = "machine_name";

std::filesystem::path get_machine_directory(const std::filesystem::path& site, const std::string& host);
// False for the directory of `gridse up` or of a machine.
bool is_site(const std::filesystem::path& directory);
std::set<std::string> list_hosts(const ClusterConfig& config);
// Omits the hosts without a directory in `site`, which get no new files.
std::set<std::string> list_site_hosts(const std::filesystem::path& site, const ClusterConfig& config);
void create_machine_directories(const std::filesystem::path& site, const std::set<std::string>& hosts);
// Deletes the directories of the machines that `config` no longer has, so that no copy reaches them. Returns their
// paths.
std::vector<std::filesystem::path> delete_unlisted_machines(const std::filesystem::path& site,
                                                            const ClusterConfig& config);

// Atomically replaces `target` by a hard link to `source`, or by a copy where the file system has none, as on FAT.
void link_or_copy_file(const std::filesystem::path& source, const std::filesystem::path& target);

// Writes cluster.json, and cluster.toml for the site and every machine. The paths in `config` must be relative.
void save_site_config(const std::filesystem::path& site, const ClusterConfig& config);

// Creates a certificate authority, writes its certificate and key to `path`, and returns the certificate.
std::string create_authority_file(const std::filesystem::path& path);
// Makes the clients and `hosts` trust exactly the certificates in `authorities_pem`.
void save_trusted_authorities(const std::filesystem::path& site, const std::set<std::string>& hosts,
                              const std::string& authorities_pem);
// Gives each host a new key, a certificate from the signing authority, and the site's trusted authorities.
void write_machine_certificates(const std::filesystem::path& site, const std::set<std::string>& hosts,
                                int validity_days = net::kDefaultValidityDays);

}  // namespace gridse::node
