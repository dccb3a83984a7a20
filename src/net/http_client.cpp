#include "net/http_client.h"

#include <unordered_map>
#include <vector>

#include "common/input_error.h"
#include "net/connection.h"
#include "net/http_codec.h"

namespace gridse::net {
namespace {

constexpr std::size_t kMaxHeaderBytes = std::size_t{64} << 10;

struct ClientConnection;

// One request and its response.
struct Exchange {
  explicit Exchange(EventLoop& loop) : timer(loop) {}

  HttpClient::RequestId id = 0;
  HttpRequest request;
  HttpResponse response;
  Duration timeout{};
  Timer timer;
  std::function<void(HttpResult)> on_result;
  std::shared_ptr<ClientConnection> connection;  // Null once the exchange has ended.
};

struct ConnectionPool {
  explicit ConnectionPool(EventLoop& event_loop) : loop(event_loop) {}

  HttpClient::RequestId start_exchange(HttpRequest request, Duration timeout,
                                       std::function<void(HttpResult)> on_result);
  void write_request(const std::shared_ptr<Exchange>& exchange, bool allow_reuse);
  // Detaches `exchange` from the pool and from its connection.
  void remove_exchange(Exchange& exchange, bool is_connection_reusable);
  void fail_exchange(HttpClient::RequestId id, const std::string& reason);

  EventLoop& loop;
  Address address;
  TlsContext tls_context;
  HttpClientOptions options;
  std::vector<std::shared_ptr<ClientConnection>> idle_connections;
  std::unordered_map<HttpClient::RequestId, std::shared_ptr<Exchange>> exchanges;
  HttpClient::RequestId last_id = 0;
};

// A user's callback may destroy the client, which closes this connection: `pool` is valid only while it is not closed.
struct ClientConnection : Connection {
  explicit ClientConnection(ConnectionPool& owner) : Connection(owner.loop), pool(owner) {
    if (pool.options.acknowledgement_timeout) {
      set_acknowledgement_timeout(*pool.options.acknowledgement_timeout);
    }
  }

  void handle_data(std::string_view data) override {
    const auto exchange = current_exchange.lock();
    if (!exchange) {
      abort("data received without a request");
      return;
    }
    can_retry = false;
    parser.append_input(data);
    ParseStatus status = parser.parse_input();
    while (status == ParseStatus::kHeadersComplete && !is_closed()) {
      handle_headers(*exchange);
      status = parser.parse_input();
    }
    if (status == ParseStatus::kMessageComplete && !is_closed()) {
      complete_exchange(*exchange);
    } else if (status != ParseStatus::kIncomplete) {
      abort(status == ParseStatus::kMalformed ? "the response is not valid HTTP/1.1" : "the response is too large");
    }
  }

  void expect_response(const Exchange& exchange) {
    parser.start_message(pool.options.max_body_bytes, exchange.request.method == "HEAD");
  }

  void handle_headers(Exchange& exchange) {
    exchange.response = parser.get_head();
    if (exchange.response.status < 200) {  // An interim response.
      expect_response(exchange);
    }
  }

  void complete_exchange(Exchange& exchange) {
    exchange.response.body = share_bytes(parser.take_body());
    pool.remove_exchange(exchange,
                         parser.is_keep_alive() && parser.get_unparsed_bytes() == 0 && get_queued_bytes() == 0);
    exchange.on_result({.response = std::move(exchange.response)});
  }

  void handle_end_of_stream() override {
    if (const auto exchange = current_exchange.lock(); exchange && parser.is_delimited_by_close()) {
      complete_exchange(*exchange);
    }
  }

  void handle_close(const std::string& reason) override {
    const auto exchange = current_exchange.lock();
    if (!exchange) {
      std::erase(pool.idle_connections, shared_from_this());
    } else if (can_retry) {
      pool.write_request(exchange, /*allow_reuse=*/false);
    } else {
      pool.fail_exchange(exchange->id, reason);
    }
  }

  ConnectionPool& pool;
  HttpParser<HttpResponse> parser{kMaxHeaderBytes};
  std::weak_ptr<Exchange> current_exchange;
  bool can_retry = false;  // The connection came from the pool, and no byte of the response has arrived.
};

HttpClient::RequestId ConnectionPool::start_exchange(HttpRequest request, Duration timeout,
                                                     std::function<void(HttpResult)> on_result) {
  request.headers.emplace_back("Host", format_address(address));
  if (request.body || request.method == "POST" || request.method == "PUT") {
    request.headers.emplace_back("Content-Length", std::to_string(request.body ? request.body->size() : 0));
  }
  const auto exchange = std::make_shared<Exchange>(loop);
  exchange->id = ++last_id;
  exchange->request = std::move(request);
  exchange->timeout = timeout;
  exchange->on_result = std::move(on_result);
  exchanges.emplace(exchange->id, exchange);
  exchange->timer.start(timeout, [this, id = exchange->id, timeout] {
    fail_exchange(id, fmt::format("timeout of {} ms exceeded", timeout / std::chrono::milliseconds(1)));
  });
  write_request(exchange, /*allow_reuse=*/true);
  return exchange->id;
}

void ConnectionPool::write_request(const std::shared_ptr<Exchange>& exchange, bool allow_reuse) {
  auto& connection = exchange->connection;
  if (allow_reuse && !idle_connections.empty()) {
    connection = std::move(idle_connections.back());
    idle_connections.pop_back();
    connection->can_retry = true;
  } else {
    connection = std::make_shared<ClientConnection>(*this);
    connection->connect(address, tls_context, options.acknowledgement_timeout.value_or(exchange->timeout));
  }
  connection->current_exchange = exchange;
  connection->expect_response(*exchange);
  connection->write({format_request_head(exchange->request), exchange->request.body});
}

void ConnectionPool::remove_exchange(Exchange& exchange, bool is_connection_reusable) {
  const auto connection = std::exchange(exchange.connection, nullptr);
  connection->current_exchange.reset();
  if (is_connection_reusable && idle_connections.size() < options.max_idle_connections) {
    idle_connections.push_back(connection);
  } else {
    connection->close();
  }
  exchanges.erase(exchanges.find(exchange.id));
}

void ConnectionPool::fail_exchange(HttpClient::RequestId id, const std::string& reason) {
  const auto exchange = exchanges.at(id);
  remove_exchange(*exchange, /*is_connection_reusable=*/false);
  exchange->on_result({.error = fmt::format("{}: {}", format_address(address), reason)});
}

}  // namespace

struct HttpClient::State : ConnectionPool {
  using ConnectionPool::ConnectionPool;
};

HttpClient::HttpClient(EventLoop& loop, std::string_view url, const HttpClientOptions& options)
    : state_(std::make_shared<State>(loop)) {
  if (url.starts_with("https://")) {
    state_->tls_context = make_client_tls_context(options.tls);
  } else if (!url.starts_with("http://")) {
    throw InputError("URL \"{}\" does not start with http:// or https://", url);
  }
  url.remove_prefix(url.find("//") + 2);
  url.remove_suffix(url.ends_with('/') ? 1 : 0);
  state_->address = parse_address(url);
  state_->options = options;
}

HttpClient::~HttpClient() {
  for (const auto& [id, exchange] : state_->exchanges) {
    exchange->connection->close();
  }
  for (const auto& connection : state_->idle_connections) {
    connection->close();
  }
}

HttpClient::RequestId HttpClient::send_request(HttpRequest request, Duration timeout,
                                               std::function<void(HttpResult)> on_result) {
  return state_->start_exchange(std::move(request), timeout, std::move(on_result));
}

void HttpClient::cancel_request(RequestId id) {
  if (const auto entry = state_->exchanges.find(id); entry != state_->exchanges.end()) {
    state_->remove_exchange(*entry->second, /*is_connection_reusable=*/false);
  }
}

}  // namespace gridse::net
