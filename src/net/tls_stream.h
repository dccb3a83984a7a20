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

  // Ciphertext is received behind this many bytes of the read buffer, and decrypted to its start. They suffice for the
  // record of which the session has read a part earlier, so the plaintext never reaches the unread ciphertext.
  static constexpr std::size_t kReadOffset = SSL3_RT_MAX_ENCRYPTED_LENGTH;

  // `read_buffer` must be longer than kReadOffset.
  TlsStream(boost::asio::ip::tcp::socket& socket, SSL_CTX* context, std::span<char> read_buffer);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  SSL* get_session() { return session_.get(); }

  // For a client. It needs a pending read at all times.
  void allow_renegotiation();
  void start_handshake(TlsSide side, Handler handler);
  // The plaintext is at the start of the read buffer.
  void start_read(Handler handler);
  void start_write(std::span<const boost::asio::const_buffer> buffers, Handler handler);

 private:
  // Returns the methods of a BIO that reads `input_` and appends to `output_`.
  static const BIO_METHOD* get_bio_method();
  void continue_handshake(Handler handler);
  // Sets `input_` to the next received bytes, and then calls `resume`.
  void receive_ciphertext(Handler handler, void (TlsStream::*resume)(Handler));
  // Leaves `output_` to a send that is in progress.
  void send_output(std::function<void(boost::system::error_code)> on_sent);
  // Returns false on an error.
  bool encrypt_deferred_plaintext();
  void finish_read(std::size_t byte_count, Handler handler);
  // Interprets the result of an OpenSSL call. A lack of input is no error.
  boost::system::error_code get_error(int result);

  boost::asio::ip::tcp::socket& socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  std::span<char> read_buffer_;
  // The ciphertext that the session has not read, and that which has not been passed to the socket.
  std::string_view input_;
  std::string output_;
  // Reported once the plaintext before it has been read.
  boost::system::error_code read_error_;
  bool allows_renegotiation_ = false;
  bool is_sending_ = false;
  // What was written during a renegotiation.
  std::string deferred_plaintext_;
};

}  // namespace gridse::net
