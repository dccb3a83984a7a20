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

TlsStream::TlsStream(asio::ip::tcp::socket& socket, SSL_CTX* context, std::span<char> read_buffer)
    : socket_(socket), session_(SSL_new(context), SSL_free), read_buffer_(read_buffer) {
  BIO* const bio = session_ ? BIO_new(get_bio_method()) : nullptr;
  if (bio == nullptr) {
    throw std::bad_alloc();
  }
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
  // Without renegotiation, a write never needs input, and the output of a read can wait for the next write.
  SSL_set_options(session_.get(), SSL_OP_NO_RENEGOTIATION);
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsStream");
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      std::string_view& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t byte_count = input.copy(data, size);
      input.remove_prefix(byte_count);
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(data, size);
      return size;
    });
    // NOLINTNEXTLINE(google-runtime-int)
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return shared_method;
}

void TlsStream::allow_renegotiation() {
  allows_renegotiation_ = true;
  SSL_clear_options(session_.get(), SSL_OP_NO_RENEGOTIATION);
}

void TlsStream::start_handshake(TlsSide side, Handler handler) {
  (side == TlsSide::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  continue_handshake(std::move(handler));
}

// After a failure, the output is the alert that tells the peer why.
void TlsStream::continue_handshake(Handler handler) {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  send_output([this, result, error = get_error(result), handler = std::move(handler)](error_code send_error) mutable {
    if (error || send_error || result == 1) {
      handler(error ? error : send_error, 0);
    } else {
      receive_ciphertext(std::move(handler), &TlsStream::continue_handshake);
    }
  });
}

// Reads until the session has consumed `input_`.
void TlsStream::start_read(Handler handler) {
  std::size_t byte_count = 0;
  ERR_clear_error();
  while (!read_error_ && !input_.empty()) {
    const int result =
        SSL_read(session_.get(), &read_buffer_[byte_count], static_cast<int>(read_buffer_.size() - byte_count));
    if (result <= 0) {
      read_error_ = get_error(result);
      break;
    }
    byte_count += result;
  }
  if (allows_renegotiation_ && !read_error_ && !encrypt_deferred_plaintext()) {
    read_error_ = asio::error::broken_pipe;
  }
  if (!allows_renegotiation_ || output_.empty()) {
    finish_read(byte_count, std::move(handler));
    return;
  }
  send_output([this, byte_count, handler = std::move(handler)](error_code error) mutable {
    read_error_ = read_error_ ? read_error_ : error;
    finish_read(byte_count, std::move(handler));
  });
}

bool TlsStream::encrypt_deferred_plaintext() {
  if (deferred_plaintext_.empty() || SSL_in_init(session_.get()) != 0) {
    return true;
  }
  const std::string plaintext = std::exchange(deferred_plaintext_, {});
  return SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0;
}

void TlsStream::finish_read(std::size_t byte_count, Handler handler) {
  if (byte_count == 0 && !read_error_) {
    receive_ciphertext(std::move(handler), &TlsStream::start_read);
  } else {
    asio::post(socket_.get_executor(),
               std::bind_front(std::move(handler), byte_count == 0 ? read_error_ : error_code(), byte_count));
  }
}

void TlsStream::start_write(std::span<const asio::const_buffer> buffers, Handler handler) {
  const std::size_t byte_count = asio::buffer_size(buffers);
  output_.reserve(output_.size() + byte_count + ((byte_count / kRecordBytes + 1) * kRecordOverheadBytes));
  boost::beast::buffers_suffix remaining_buffers(buffers);
  std::array<char, kRecordBytes> gathered;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  ERR_clear_error();
  for (std::size_t offset = 0; offset < byte_count; offset += kRecordBytes) {
    const std::size_t record_size = std::min(byte_count - offset, kRecordBytes);
    asio::const_buffer record = *remaining_buffers.begin();
    if (record.size() < record_size) {
      record = asio::buffer(gathered, asio::buffer_copy(asio::buffer(gathered), remaining_buffers));
    }
    if (allows_renegotiation_ && SSL_in_init(session_.get()) != 0) {
      deferred_plaintext_.append(static_cast<const char*>(record.data()), record_size);
    } else if (SSL_write(session_.get(), record.data(), static_cast<int>(record_size)) <= 0) {
      asio::post(socket_.get_executor(), std::bind_front(std::move(handler), error_code(asio::error::broken_pipe), 0));
      return;
    }
    remaining_buffers.consume(record_size);
  }
  send_output([byte_count, handler = std::move(handler)](error_code error) { handler(error, byte_count); });
}

void TlsStream::receive_ciphertext(Handler handler, void (TlsStream::*resume)(Handler)) {
  const std::span<char> buffer = read_buffer_.subspan(kReadOffset);
  auto on_received = [this, buffer, resume, handler = std::move(handler)](error_code error,
                                                                          std::size_t byte_count) mutable {
    if (error) {
      // Only a close_notify alert is an orderly end.
      handler(error == asio::error::eof ? asio::ssl::error::stream_truncated : error, 0);
      return;
    }
    input_ = {buffer.data(), byte_count};
    std::invoke(resume, this, std::move(handler));
  };
  socket_.async_read_some(asio::buffer(buffer.data(), buffer.size()), std::move(on_received));
}

void TlsStream::send_output(std::function<void(error_code)> on_sent) {
  if (std::exchange(is_sending_, true)) {
    asio::post(socket_.get_executor(), std::bind_front(std::move(on_sent), error_code()));
    return;
  }
  auto bytes = std::make_unique<std::string>(std::exchange(output_, {}));
  const asio::const_buffer buffer = asio::buffer(*bytes);
  // The default would send 64 KB at a time.
  const auto get_next_size = [buffer](error_code error, std::size_t /*sent_bytes*/) {
    return error ? 0 : buffer.size();
  };
  auto on_written = [this, bytes = std::move(bytes), on_sent = std::move(on_sent)](error_code error,
                                                                                   std::size_t) mutable {
    is_sending_ = false;
    error || output_.empty() ? on_sent(error) : send_output(std::move(on_sent));
  };
  asio::async_write(socket_, buffer, get_next_size, std::move(on_written));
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
