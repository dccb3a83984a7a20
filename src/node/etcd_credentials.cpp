#include "node/etcd_credentials.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "common/file_io.h"
#include "net/certificates.h"
#include "net/tls_loader.h"

namespace gridse::node {
namespace {

constexpr std::chrono::milliseconds kCopyInterval{200};

[[noreturn]] void throw_system_error() {
  throw std::system_error(errno, std::generic_category(), "cannot create etcd's credentials");
}

}  // namespace

MemoryTlsFiles::MemoryTlsFiles() : files_{create_memory_file(), create_memory_file(), create_memory_file()} {}

MemoryTlsFiles::~MemoryTlsFiles() { std::ranges::for_each(descriptors_, ::close); }

void MemoryTlsFiles::write_contents(const PemContents& contents) {
  for (std::size_t index = 0; index < contents.size(); ++index) {
    const std::string& content = contents.at(index);
    if (::pwrite(descriptors_[index], content.data(), content.size(), 0) != std::ssize(content) ||
        ::ftruncate(descriptors_[index], std::ssize(content)) != 0) {
      throw_system_error();
    }
  }
}

std::filesystem::path MemoryTlsFiles::create_memory_file() {
  const int descriptor = descriptors_.emplace_back(::memfd_create("etcd-credentials", MFD_CLOEXEC));
  if (descriptor < 0) {
    throw_system_error();
  }
  return std::filesystem::path("/proc/self/fd") / std::to_string(descriptor);
}

EtcdCredentials::EtcdCredentials(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node)
    : timer_(loop) {
  if (config.tls) {
    const net::TlsLoader validation(*config.tls, net::TlsSide::kServer);  // Its error names the machine's files.
    copy_files(*config.tls);
    schedule_copy(*config.tls);
  } else {
    const auto [authority_pem, credentials] = net::derive_credentials(config.secret, node.host);
    files_.write_contents({authority_pem, credentials.certificate_pem, credentials.private_key_pem});
  }
}

void EtcdCredentials::copy_files(const net::TlsFiles& source) {
  PemContents contents{read_file(source.authority), read_file(source.certificate), read_file(source.private_key)};
  if (contents != contents_) {
    MemoryTlsFiles candidate;
    candidate.write_contents(contents);
    const net::TlsLoader validation(candidate.get_files(), net::TlsSide::kServer);
    files_.write_contents(contents);
    contents_ = std::move(contents);
  }
}

void EtcdCredentials::schedule_copy(const net::TlsFiles& source) {
  timer_.start(kCopyInterval, [this, source] {
    try {
      copy_files(source);
    } catch (const std::runtime_error& error) {
      spdlog::debug("etcd keeps the previous certificates: {}", error.what());
    }
    schedule_copy(source);
  });
}

}  // namespace gridse::node
