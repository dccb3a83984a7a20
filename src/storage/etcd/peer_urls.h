#pragma once

// etcd dials the peer URLs that its log and snapshots hold. Without TLS, releases up to 0.2.0 stored them as http://.
// A replaced machine has another host, and only a quorum could tell etcd so.

#include <filesystem>
#include <map>
#include <string>

namespace gridse::storage {

// The new URL by the stored one.
using UrlReplacements = std::map<std::string, std::string>;

// Compares the stored URLs with `urls_by_name`. Returns none for corrupt files.
UrlReplacements find_outdated_peer_urls(const std::filesystem::path& etcd_directory,
                                        const std::map<std::string, std::string>& urls_by_name);

// Call it while etcd is stopped. Every member does so before it starts, so their entries stay equal. A repetition of
// both calls completes an interrupted one. Throws std::runtime_error.
void replace_peer_urls(const std::filesystem::path& etcd_directory, const UrlReplacements& replacements);

}  // namespace gridse::storage
