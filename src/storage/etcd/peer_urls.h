#pragma once

// etcd dials the peer URLs that its log and snapshots hold. Without TLS, releases up to 0.2.0 stored them as http://.

#include <filesystem>

namespace gridse::storage {

// Returns false for corrupt files too.
bool has_http_peer_urls(const std::filesystem::path& etcd_directory);

// Changes the scheme to https:// while etcd is stopped. Every member does so before it starts, so their entries stay
// equal. The next call completes an interrupted one. Throws std::runtime_error.
void upgrade_peer_urls(const std::filesystem::path& etcd_directory);

}  // namespace gridse::storage
