#include <openssl/ssl.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <thread>

#include "unit/net/loop_test_support.h"

namespace gridse::net {
namespace {

namespace asio = boost::asio;

using TlsRenegotiationTest = LoopTest;

// Serves one TLS 1.2 client, and returns what it has sent after a renegotiation. `is_renegotiating` is set once the
// client has answered the request, and the handshake continues when it is cleared.
std::string serve_client(asio::ip::tcp::acceptor& acceptor, const TlsFiles& files,
                         std::atomic<bool>& is_renegotiating) {
  TlsLoader loader(files, TlsSide::kServer);
  asio::ip::tcp::socket socket = acceptor.accept();
  const std::unique_ptr<SSL, decltype(&SSL_free)> session(SSL_new(loader.load_files().context->native_handle()),
                                                          SSL_free);
  SSL_set_max_proto_version(session.get(), TLS1_2_VERSION);
  SSL_set_fd(session.get(), socket.native_handle());
  if (SSL_accept(session.get()) != 1) return "no handshake";
  SSL_renegotiate(session.get());
  SSL_do_handshake(session.get());
  socket.wait(asio::socket_base::wait_read);
  is_renegotiating = true;
  is_renegotiating.wait(true);
  std::array<char, 64> buffer{};
  const int byte_count = SSL_read(session.get(), buffer.data(), buffer.size());
  if (byte_count <= 0 || SSL_renegotiate_pending(session.get()) != 0) return "no renegotiation";
  SSL_write(session.get(), buffer.data(), byte_count);
  return {buffer.data(), static_cast<std::size_t>(byte_count)};
}

TEST_F(TlsRenegotiationTest, ClientAnswersWithoutAWriteAndDefersTheWritesMeanwhile) {
  const TlsFiles files = create_tls_files("trusted");
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::make_address(kHost), 0});
  const auto client = std::make_shared<RawClient>(loop_);
  client->connect({kHost, acceptor.local_endpoint().port()}, make_client_tls_context(files), kTestTimeout);
  client->allow_tls_renegotiation();
  std::atomic<bool> is_renegotiating = false;
  std::string request;
  std::jthread server(
      [&] { request = serve_client(acceptor, {{}, files.certificate, files.private_key}, is_renegotiating); });
  run_until([&] { return is_renegotiating.load(); });
  client->write({share_bytes("probe")});
  is_renegotiating = false;
  is_renegotiating.notify_one();
  run_until([&] { return !client->received.empty() || client->is_closed(); });
  client->close();
  server.join();
  EXPECT_EQ(request, "probe");
  EXPECT_EQ(client->received, "probe");
}

}  // namespace
}  // namespace gridse::net
