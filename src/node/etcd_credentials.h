#pragma once

// etcd always requires mutual TLS. A cluster without a [tls] table derives the certificates from its shared secret
// (journal/bugs/unauthenticated-etcd.md). Any other gets the last valid copy of the machine's files, because etcd reads
// them for each connection, even between the copies of a certificate and its key.

#include <array>
#include <vector>

#include "net/event_loop.h"
#include "node/config.h"

namespace gridse::node {

// The authority, the certificate and the private key.
using PemContents = std::array<std::string, 3>;

// The files exist only in memory, for as long as this object. Their paths are valid in this process, and in a
// child that inherits the descriptors. Methods throw std::system_error.
class MemoryTlsFiles {
 public:
  MemoryTlsFiles();
  MemoryTlsFiles(const MemoryTlsFiles&) = delete;
  MemoryTlsFiles& operator=(const MemoryTlsFiles&) = delete;
  ~MemoryTlsFiles();

  void write_contents(const PemContents& contents);
  [[nodiscard]] const net::TlsFiles& get_files() const { return files_; }

 private:
  std::filesystem::path create_memory_file();

  std::vector<int> descriptors_;
  net::TlsFiles files_;
};

class EtcdCredentials {
 public:
  // Throws std::system_error or net::TlsFileError.
  EtcdCredentials(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node);

  [[nodiscard]] const net::TlsFiles& get_files() const { return files_.get_files(); }

 private:
  // Throws std::runtime_error, and changes nothing, unless `source` is valid.
  void copy_files(const net::TlsFiles& source);
  void schedule_copy(const net::TlsFiles& source);

  MemoryTlsFiles files_;
  PemContents contents_;
  net::Timer timer_;
};

}  // namespace gridse::node
