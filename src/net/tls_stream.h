#pragma once

// TLS over a socket. Internal to connection.cpp.
//
// Unlike boost::asio::ssl::stream, which makes a system call for each record of 16 KB, it makes one for each operation.
// One read and one write may be pending at a time, and the stream must outlive them. No handler runs inside the call
// that registered it.

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "net/tls_loader.h"

namespace gridse::net {

class TlsStream {
 public:
  // Receives the number of plaintext bytes.
  using Handler = std::function<void(boost::system::error_code, std::size_t)>;

  TlsStream(boost::asio::ip::tcp::socket& socket, SSL_CTX* context);

  SSL* get_session() { return session_.get(); }

  // `buffer` is scratch space.
  void start_handshake(TlsSide side, std::span<char> buffer, Handler handler);
  void start_read(std::span<char> buffer, Handler handler);
  void start_write(std::span<const boost::asio::const_buffer> buffers, Handler handler);

 private:
  void continue_handshake(std::span<char> buffer, Handler handler);
  // Passes the next received bytes to the session, and then calls `resume`.
  void receive_ciphertext(std::span<char> buffer, Handler handler, void (TlsStream::*resume)(std::span<char>, Handler));
  // Sends `ciphertext` and all further output of the session.
  void send_ciphertext(std::string ciphertext, std::function<void(boost::system::error_code)> on_sent);
  void append_output(std::string& ciphertext);
  // Interprets the result of an OpenSSL call. A lack of input is no error.
  boost::system::error_code get_error(int result);

  boost::asio::ip::tcp::socket& socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  // Reported once the plaintext before it has been read.
  boost::system::error_code read_error_;
};

}  // namespace gridse::net
