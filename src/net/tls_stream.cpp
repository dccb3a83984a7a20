#include "net/tls_stream.h"

#include <openssl/err.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_suffix.hpp>

namespace gridse::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Of the AEAD ciphers.
constexpr std::size_t kRecordOverheadBytes = 32;

}  // namespace

TlsStream::TlsStream(asio::ip::tcp::socket& socket, SSL_CTX* context)
    : socket_(socket), session_(SSL_new(context), SSL_free) {
  if (!session_) {
    throw std::bad_alloc();
  }
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
  // Without renegotiation, a write never needs input, and the output of a read can wait for the next write.
  SSL_set_options(session_.get(), SSL_OP_NO_RENEGOTIATION);
}

void TlsStream::start_handshake(TlsSide side, std::span<char> buffer, Handler handler) {
  (side == TlsSide::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  continue_handshake(buffer, std::move(handler));
}

// After a failure, the output is the alert that tells the peer why.
void TlsStream::continue_handshake(std::span<char> buffer, Handler handler) {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  send_ciphertext({}, [this, buffer, result, error = get_error(result),
                       handler = std::move(handler)](error_code send_error) mutable {
    if (error || send_error || result == 1) {
      handler(error ? error : send_error, 0);
    } else {
      receive_ciphertext(buffer, std::move(handler), &TlsStream::continue_handshake);
    }
  });
}

void TlsStream::start_read(std::span<char> buffer, Handler handler) {
  std::size_t byte_count = 0;
  ERR_clear_error();
  while (!read_error_ && byte_count < buffer.size()) {
    const int result = SSL_read(session_.get(), &buffer[byte_count], static_cast<int>(buffer.size() - byte_count));
    if (result <= 0) {
      read_error_ = get_error(result);
      break;
    }
    byte_count += result;
  }
  if (byte_count == 0 && !read_error_) {
    receive_ciphertext(buffer, std::move(handler), &TlsStream::start_read);
  } else {
    asio::post(socket_.get_executor(),
               std::bind_front(std::move(handler), byte_count == 0 ? read_error_ : error_code(), byte_count));
  }
}

void TlsStream::start_write(std::span<const asio::const_buffer> buffers, Handler handler) {
  const std::size_t byte_count = asio::buffer_size(buffers);
  std::string ciphertext;
  ciphertext.reserve(byte_count + ((byte_count / kRecordBytes + 1) * kRecordOverheadBytes));
  boost::beast::buffers_suffix remaining_buffers(buffers);
  std::array<char, kRecordBytes> record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  ERR_clear_error();
  while (const std::size_t record_size = asio::buffer_copy(asio::buffer(record), remaining_buffers)) {
    if (SSL_write(session_.get(), record.data(), static_cast<int>(record_size)) <= 0) {
      asio::post(socket_.get_executor(), std::bind_front(std::move(handler), error_code(asio::error::broken_pipe), 0));
      return;
    }
    remaining_buffers.consume(record_size);
    append_output(ciphertext);
  }
  send_ciphertext(std::move(ciphertext),
                  [byte_count, handler = std::move(handler)](error_code error) { handler(error, byte_count); });
}

void TlsStream::receive_ciphertext(std::span<char> buffer, Handler handler,
                                   void (TlsStream::*resume)(std::span<char>, Handler)) {
  auto on_received = [this, buffer, resume, handler = std::move(handler)](error_code error,
                                                                          std::size_t byte_count) mutable {
    if (error) {
      // Only a close_notify alert is an orderly end.
      handler(error == asio::error::eof ? asio::ssl::error::stream_truncated : error, 0);
      return;
    }
    BIO_write(SSL_get_rbio(session_.get()), buffer.data(), static_cast<int>(byte_count));
    std::invoke(resume, this, buffer, std::move(handler));
  };
  socket_.async_read_some(asio::buffer(buffer.data(), buffer.size()), std::move(on_received));
}

void TlsStream::send_ciphertext(std::string ciphertext, std::function<void(error_code)> on_sent) {
  append_output(ciphertext);
  auto bytes = std::make_unique<std::string>(std::move(ciphertext));
  const asio::const_buffer buffer = asio::buffer(*bytes);
  // The default would send 64 KB at a time.
  const auto get_next_size = [buffer](error_code error, std::size_t /*sent_bytes*/) {
    return error ? 0 : buffer.size();
  };
  asio::async_write(
      socket_, buffer, get_next_size,
      [bytes = std::move(bytes), on_sent = std::move(on_sent)](error_code error, std::size_t) { on_sent(error); });
}

void TlsStream::append_output(std::string& ciphertext) {
  BIO* const output = SSL_get_wbio(session_.get());
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output, &data));
  ciphertext.append(data, size);
  std::ignore = BIO_reset(output);
}

error_code TlsStream::get_error(int result) {
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_NONE:
    case SSL_ERROR_WANT_READ:
      return {};
    case SSL_ERROR_ZERO_RETURN:
      return asio::error::eof;
    case SSL_ERROR_SSL:
      return {static_cast<int>(ERR_get_error()), asio::error::get_ssl_category()};
    default:
      return asio::ssl::error::unexpected_result;
  }
}

}  // namespace gridse::net
