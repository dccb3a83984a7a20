#pragma once

// An HTTP/1.1 server with keep-alive and optional TLS. No call blocks, whatever the client does.
// It answers malformed requests and requests over a limit itself, as application/problem+json.

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <variant>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/http_message.h"
#include "net/request_quota.h"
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
  // Queues `data`. Returns false if the connection is closed.
  virtual bool write_stream(SharedBytes data) = 0;
  // Returns the number of bytes that were passed to write_stream and are not yet written to the socket.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
  // `on_drain` is called each time that the queue becomes empty, so that a backlog can be sent at the client's rate.
  virtual void set_drain_handler(std::function<void()> on_drain) = 0;
};

using HttpHandler = std::function<void(HttpRequest, std::shared_ptr<HttpResponder>)>;

// The limits that apply to one request.
struct HttpAdmission {
  std::size_t max_body_bytes = 0;  // 413 above it, before or after decompression.
  RequestQuota* quota = nullptr;   // 429 above it. The request is in progress until its response is sent.
  // Its connection is among the last to be closed at `max_connections`, and shares no I/O thread with those without
  // priority.
  bool has_priority = false;
  // Passed to HttpServerOptions::run_task.
  bool has_deadline = false;
  // Counts the same requests while it can, but only until their handlers end, and admits one that `quota` refuses.
  RequestQuota* reserve = nullptr;
};
using HttpAdmissionOrRefusal = std::variant<HttpAdmission, HttpResponse>;

struct HttpServerOptions {
  Address address;  // Port 0 selects a free port.
  std::optional<TlsFiles> tls;
  // For socket operations and TLS. Half as many more serve the large requests with priority. Handlers always run on the
  // loop's thread.
  std::size_t io_thread_count = 0;
  std::size_t max_header_bytes = std::size_t{16} << 10;  // 431 above it.
  // Above it, the longest idle connection is closed, else one with an unsent response, else the new one.
  std::size_t max_connections = 8192;
  // Of the request bodies under each quota that are incomplete or await decompression. Above it, the largest of them
  // is refused with 429, unless its own limit is higher.
  std::size_t max_request_buffer_bytes = std::size_t{256} << 20;
  // Of all unsent response bodies, a shared one counted once. Above it, the connections with the oldest are closed.
  std::size_t max_response_buffer_bytes = std::size_t{512} << 20;
  // For a request's headers, and for any pause in its body. 408 after it.
  Duration request_timeout = std::chrono::seconds(5);
  // 408 once a body has fallen `request_timeout` behind this rate.
  double min_body_bytes_per_second = 4000;
  Duration idle_timeout = std::chrono::seconds(120);  // Between requests.
  Duration write_timeout = std::chrono::seconds(30);  // Without progress in sending.
  // The web pages of other origins that may read the responses (CORS), in the form of the header Origin.
  std::set<std::string, std::less<>> allowed_origins;
  // Called before the body is read, with an empty body, so that a refused request costs no buffer.
  std::function<HttpAdmissionOrRefusal(const HttpRequest&)> check_headers = [](const HttpRequest&) {
    return HttpAdmission();
  };
  // Runs `task`, which decompresses a request body, on another thread, and then `completion` on the loop's.
  using Callback = std::function<void()>;
  std::function<void(bool has_deadline, Callback task, Callback completion)> run_task = [](bool, const Callback& task,
                                                                                           const Callback& completion) {
    task();
    completion();
  };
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
