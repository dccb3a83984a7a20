#include "telemetry/mqtt/broker_endpoint.h"

#include <openssl/x509v3.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

namespace gridse::telemetry::mqtt {
namespace {

// libmosquitto has set the server name to the IP address.
void set_server_name(const SSL* const_session, int event, int /*result*/) {
  if (event != SSL_CB_HANDSHAKE_START) return;
  auto* session = const_cast<SSL*>(const_session);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  const char* host = X509_VERIFY_PARAM_get0_host(SSL_get0_param(session), 0);
  const char* name = net::is_ip_address(host) ? nullptr : host;
  SSL_set_tlsext_host_name(session, name);
}

// An IP address may be in the certificate as an address, or as a name.
int verify_certificate(X509_STORE_CTX* store, void* /*argument*/) {
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(store);
  if (X509_check_ip_asc(X509_STORE_CTX_get0_cert(store), X509_VERIFY_PARAM_get0_host(parameters, 0), 0) == 1) {
    X509_VERIFY_PARAM_set1_host(parameters, nullptr, 0);
  }
  return X509_verify_cert(store) == 1 ? 1 : 0;
}

}  // namespace

BrokerEndpoint::BrokerEndpoint(std::string host, const std::optional<net::TlsFiles>& tls) : host_(std::move(host)) {
  if (tls) tls_loader_.emplace(*tls, net::TlsSide::kClient);
}

std::string BrokerEndpoint::take_address() {
  if (addresses_.empty()) {
    boost::asio::io_context context;
    boost::system::error_code error;
    for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host_, "0", {}, error)) {
      addresses_.insert(addresses_.begin(), entry.endpoint().address().to_string());
    }
    if (addresses_.empty()) throw InputError("cannot resolve {}: {}", host_, error.message());
  }
  std::string address = std::move(addresses_.back());
  addresses_.pop_back();
  return address;
}

void* BrokerEndpoint::take_new_tls_context() {
  if (!tls_loader_) return nullptr;
  const std::shared_ptr<boost::asio::ssl::context> context = tls_loader_->load_files().context;
  if (std::exchange(tls_context_, context) == context) return nullptr;
  const std::string name = net::get_tls_name(host_);
  X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(context->native_handle()), name.data(), name.size());
  SSL_CTX_set_cert_verify_callback(context->native_handle(), verify_certificate, nullptr);
  SSL_CTX_set_info_callback(context->native_handle(), set_server_name);
  return context->native_handle();
}

}  // namespace gridse::telemetry::mqtt
