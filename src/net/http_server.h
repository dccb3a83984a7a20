#pragma once

// An HTTP/1.1 server with keep-alive and optional TLS. No call blocks, whatever the client does.
// It answers malformed requests and requests over a limit itself, as application/problem+json.

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/http_message.h"
#include "net/tls.h"

namespace gridse::net {

// The server's side of one request. Keep it for as long as the answer takes, then either call send_response once, or
// start_stream followed by any number of write_stream. Releasing the last reference ends a stream after its queued
// data, and answers an unanswered request with 500. Calls after the connection has closed have no effect.
class HttpResponder {
 public:
  virtual ~HttpResponder() = default;

  virtual void send_response(HttpResponse response) = 0;

  // `on_close` is called at most once: when the client disconnects or is disconnected for being slow.
  virtual void start_stream(int status, HttpHeaders headers, std::function<void()> on_close) = 0;
  // Queues `data`. If more than `max_stream_queue_bytes` are queued already, closes the connection instead.
  // Returns false if the connection is closed.
  virtual bool write_stream(SharedBytes data) = 0;
  // Returns the number of bytes that were passed to write_stream and are not yet written to the socket.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
  // `on_drain` is called each time that the queue becomes empty, so that a backlog can be sent at the client's rate.
  virtual void set_drain_handler(std::function<void()> on_drain) = 0;
};

using HttpHandler = std::function<void(HttpRequest, std::shared_ptr<HttpResponder>)>;

struct HttpServerOptions {
  Address address;  // Port 0 selects a free port.
  std::optional<TlsFiles> tls;
  std::size_t max_header_bytes = std::size_t{16} << 10;  // 431 above it.
  std::size_t max_body_bytes = std::size_t{64} << 20;    // 413 above it.
  std::size_t max_connections = 8192;                    // Above it, the longest idle connection or the new one closes.
  std::size_t max_stream_queue_bytes = std::size_t{32} << 20;
  Duration request_timeout = std::chrono::seconds(10);  // From a request's first byte to its last.
  Duration idle_timeout = std::chrono::seconds(120);    // Between requests.
  Duration write_timeout = std::chrono::seconds(30);    // Without progress in sending.
  // Called before the body is read, with an empty body. A returned response is sent instead of calling the handler,
  // so that an unauthenticated client cannot make the server buffer a body.
  std::function<std::optional<HttpResponse>(const HttpRequest&)> check_headers;
};

class HttpServer {
 public:
  // Listens at once. Throws InputError if the address is unavailable or a TLS file is invalid.
  HttpServer(EventLoop& loop, HttpServerOptions options, HttpHandler handler);
  // Closes every connection.
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
