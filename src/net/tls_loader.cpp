#include "net/tls_loader.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>
#include <utility>

#include "common/file_io.h"
#include "net/certificates.h"

namespace gridse::net {

namespace ssl = boost::asio::ssl;

TlsLoader::TlsLoader(TlsFiles files, TlsSide side) : files_(std::move(files)), side_(side) { update_context(); }

const LoadedTlsFiles& TlsLoader::load_files() {
  try {
    update_context();
    last_error_.clear();
  } catch (const TlsFileError& error) {
    if (std::exchange(last_error_, error.what()) != error.what()) {
      spdlog::warn("keeping the previous certificates: {}", error.what());
    }
  }
  return loaded_;
}

// Compares contents, because a copy may preserve the modification time.
void TlsLoader::update_context() try {
  const bool is_client = side_ == TlsSide::kClient;
  const bool has_certificate = !is_client || !files_.certificate.empty();
  const std::string authority = has_authority() ? read_file(files_.authority) : "";
  const std::string certificate = has_certificate ? read_file(files_.certificate) : "";
  const Digest authority_digest = compute_digest(authority);
  const Digest certificate_digest = compute_digest(certificate);
  if (authority_digest == loaded_.authority_digest && certificate_digest == loaded_.certificate_digest) {
    return;
  }

  const auto context = std::make_shared<ssl::context>(is_client ? ssl::context::tls_client : ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  if (has_authority()) {
    context->add_certificate_authority(boost::asio::buffer(authority));
  } else if (is_client) {
    context->set_default_verify_paths();
  }
  context->set_verify_mode(is_client || has_authority() ? ssl::verify_peer | ssl::verify_fail_if_no_peer_cert
                                                        : ssl::verify_none);
  if (has_certificate) {
    // Without a callback, OpenSSL would ask the terminal for an encrypted key's password.
    SSL_CTX_set_default_passwd_cb(context->native_handle(), [](char*, int, int, void*) { return -1; });
    context->use_certificate_chain(boost::asio::buffer(certificate));
    context->use_private_key_file(files_.private_key, ssl::context::pem);
  }
  loaded_ = {context, authority_digest, certificate_digest, find_earliest_expiry(certificate + '\n' + authority)};
} catch (const std::runtime_error& error) {
  throw TlsFileError(R"(cannot load the TLS files (authority "{}", certificate "{}", private_key "{}"): {})",
                     files_.authority.string(), files_.certificate.string(), files_.private_key.string(), error.what());
}

}  // namespace gridse::net
