#pragma once

// etcd always requires mutual TLS. A cluster without a [tls] table derives the certificates from its shared secret
// (journal/bug-unauthenticated-etcd.md).

#include <vector>

#include "node/config.h"

namespace gridse::node {

class EtcdCredentials {
 public:
  // Throws std::system_error.
  EtcdCredentials(const ClusterConfig& config, const NodeConfig& node);
  EtcdCredentials(const EtcdCredentials&) = delete;
  EtcdCredentials& operator=(const EtcdCredentials&) = delete;
  ~EtcdCredentials();

  // Derived files exist only in memory, for as long as this object. Only processes of the same user can open them.
  [[nodiscard]] const net::TlsFiles& get_files() const { return files_; }

 private:
  std::filesystem::path create_memory_file(const std::string& contents);

  std::vector<int> descriptors_;
  net::TlsFiles files_;
};

}  // namespace gridse::node
