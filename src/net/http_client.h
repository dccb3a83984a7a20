#pragma once

// An asynchronous HTTP/1.1 client for one origin, with a pool of keep-alive connections.
//
// Concurrent requests use separate connections, so none waits for another. If a pooled connection turns out to be
// closed before any byte of the response arrives, the request is sent once more on a new connection: requests must
// be idempotent.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/event_loop.h"
#include "net/http_message.h"
#include "net/tls.h"

namespace gridse::net {

struct HttpResult {
  std::optional<HttpResponse> response;  // Set if a complete response arrived, whatever its status.
  std::string error;                     // Otherwise the reason.
};

struct HttpClientOptions {
  TlsFiles tls;  // Used for an https URL.
  std::size_t max_idle_connections = 64;
  std::size_t max_body_bytes = std::size_t{1} << 30;
  // Closes a connection whose peer's kernel does not answer within this time, however long its request may take.
  std::optional<Duration> acknowledgement_timeout;
};

class HttpClient {
 public:
  using RequestId = std::uint64_t;

  // `url` is "http://HOST:PORT" or "https://HOST:PORT". Throws InputError if it or a TLS file is invalid.
  HttpClient(EventLoop& loop, std::string_view url, const HttpClientOptions& options = {});
  // Cancels every request.
  ~HttpClient();
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  // `timeout` covers connecting, sending and receiving.
  RequestId send_request(HttpRequest request, Duration timeout, std::function<void(HttpResult)> on_result);
  // Closes the request's connection; its callback is not called afterwards. Ignores a finished request.
  void cancel_request(RequestId id);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
