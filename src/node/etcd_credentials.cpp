#include "node/etcd_credentials.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "net/certificates.h"

namespace gridse::node {

EtcdCredentials::EtcdCredentials(const ClusterConfig& config, const NodeConfig& node) {
  if (config.tls) {
    files_ = *config.tls;
    return;
  }
  const auto [authority_pem, credentials] = net::derive_credentials(config.secret, node.host);
  files_ = {create_memory_file(authority_pem), create_memory_file(credentials.certificate_pem),
            create_memory_file(credentials.private_key_pem)};
}

EtcdCredentials::~EtcdCredentials() { std::ranges::for_each(descriptors_, ::close); }

std::filesystem::path EtcdCredentials::create_memory_file(const std::string& contents) {
  const int descriptor = descriptors_.emplace_back(::memfd_create("etcd-credentials", MFD_CLOEXEC));
  if (descriptor < 0 || std::cmp_not_equal(::write(descriptor, contents.data(), contents.size()), contents.size())) {
    throw std::system_error(errno, std::generic_category(), "cannot create etcd's credentials");
  }
  return std::filesystem::canonical("/proc/self/fd") / std::to_string(descriptor);
}

}  // namespace gridse::node
