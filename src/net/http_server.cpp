#include "net/http_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <limits>
#include <list>
#include <map>
#include <unordered_map>

#include "net/connection.h"
#include "net/gzip_decoder.h"
#include "net/http_codec.h"

namespace gridse::net {
namespace {

using boost::beast::iequals;
using Clock = std::chrono::steady_clock;

// The Retry-After of a 429. The connection's next request under the same quota waits that long, which bounds the cost
// of immediate retries.
constexpr std::chrono::seconds kRetryDelay{1};

// A smaller exchange takes less time than the four thread switches of an I/O thread.
constexpr std::size_t kBulkRequestBytes = std::size_t{32} << 10;

// Other values are ignored, because some clients put a character set into Content-Encoding.
constexpr std::array<std::string_view, 4> kUnsupportedEncodings = {"br", "compress", "deflate", "zstd"};

HttpResponse make_overload_response(const std::string& detail) {
  HttpResponse response = make_problem_response(429, detail);
  response.headers.emplace_back("Retry-After", std::to_string(kRetryDelay.count()));
  return response;
}

class Session;

struct ServerContext {
  EventLoop& loop;
  HttpServerOptions options;
  HttpHandler handler;
  // Ordered by the time at which each began to wait for a request, or for its client to read.
  std::list<std::shared_ptr<Session>> sessions;
  // Of the incomplete bodies, by the quota of their requests.
  std::map<const RequestQuota*, std::size_t> request_buffer_bytes;
  std::size_t response_buffer_bytes = 0;
  std::size_t bulk_session_count = 0;
  // The number of times that each unsent response body is queued.
  std::unordered_map<SharedBytes, int> unsent_body_counts;
};

// One client connection. It serves one request at a time; pipelined requests wait in the parser's input.
class Session : public Connection {
 public:
  static std::shared_ptr<Session> create(const std::shared_ptr<ServerContext>& server) {
    auto session = std::make_shared<Session>(server);
    session->position_ = server->sessions.insert(server->sessions.end(), session);
    session->wait_for_request();
    session->set_timeout(server->options.request_timeout, "TLS handshake timeout");
    return session;
  }

  explicit Session(const std::shared_ptr<ServerContext>& server)
      : Connection(server->loop),
        server_(server),
        options_(server->options),
        parser_(options_.max_header_bytes),
        request_timer_(server->loop) {}

  [[nodiscard]] bool is_evictable() const {
    return phase_ == Phase::kIdle || phase_ == Phase::kReadingHeaders || phase_ == Phase::kThrottled ||
           phase_ == Phase::kClosing;
  }

  // A response that an I/O thread has already sent can still count as flushing.
  [[nodiscard]] bool yields_to_priority() const { return !has_priority_ && phase_ == Phase::kFlushing; }
  [[nodiscard]] bool has_priority() const { return has_priority_; }

  void send_response(HttpResponse response) {
    const bool has_body = response.status != 204 && response.status != 304;
    if (has_body) {
      response.headers.emplace_back("Content-Length", std::to_string(response.body ? response.body->size() : 0));
    }
    add_unsent_body(response.body);
    write({format_head(response.status, std::move(response.headers)), has_body && !is_head_ ? response.body : nullptr});
    finish_response();
  }

  void start_stream(int status, HttpHeaders headers, std::function<void()> on_close) {
    if (parser_.is_version_1_1()) {
      headers.emplace_back("Transfer-Encoding", "chunked");
    }
    on_close_ = std::move(on_close);
    if (is_closed()) {
      notify_close();
    }
    write({format_head(status, std::move(headers))});
    phase_ = Phase::kStreaming;
  }

  void write_stream(const SharedBytes& data) {
    if (data && !data->empty() && !is_head_) {
      add_unsent_body(data);
      write_chunk(data);
    }
  }

  void set_drain_handler(std::function<void()> on_drain) { on_drain_ = std::move(on_drain); }

  void end_stream() {
    on_close_ = nullptr;
    on_drain_ = nullptr;
    if (!is_head_) {
      write_chunk(share_bytes(""));
    }
    finish_response();
  }

  // Closes the connection without calling any handler.
  void detach() {
    close();
    request_timer_.cancel();
    is_detached_ = true;
    std::exchange(on_close_, nullptr);
    std::exchange(on_drain_, nullptr);
  }

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kReadingHeaders,
    kThrottled,
    kReadingBody,
    kHandling,
    kStreaming,
    kFlushing,
    kClosing
  };

  void wait_for_request() {
    phase_ = Phase::kIdle;
    is_head_ = false;
    is_compressed_ = false;
    allowed_origin_.clear();
    server_->sessions.splice(server_->sessions.end(), server_->sessions, position_);
    parser_.start_message(std::numeric_limits<std::size_t>::max());  // admit_request sets the limit.
    set_timeout(options_.idle_timeout, "idle_timeout exceeded");
    set_reading_paused(false);
    if (parser_.get_unparsed_bytes() > 0) {
      defer([](Session& session) { session.handle_data({}); });
    }
  }

  void defer(void (*function)(Session&)) {
    server_->loop.post([self = std::static_pointer_cast<Session>(shared_from_this()), function] {
      if (!self->is_detached_) {
        function(*self);
      }
    });
  }

  void handle_open() override { set_timeout(options_.idle_timeout, "idle_timeout exceeded"); }

  void handle_data(std::string_view data) override {
    if (phase_ == Phase::kClosing) {
      return;
    }
    if (has_priority_ && !data.empty()) {
      move_to_thread(bulk_thread_index_);
    }
    parser_.append_input(data);
    if (phase_ == Phase::kIdle && parser_.get_unparsed_bytes() > 0) {
      phase_ = Phase::kReadingHeaders;
      cancel_timeout();
      request_timer_.start(options_.request_timeout, [this] { reject_slow_request(); });
    } else if (phase_ == Phase::kReadingBody) {
      extend_body_deadline(data.size());
    }
    while (!is_closed() && (phase_ == Phase::kReadingHeaders || phase_ == Phase::kReadingBody)) {
      switch (parser_.parse_input()) {
        case ParseStatus::kIncomplete:
          set_reading_paused(false);
          limit_request_buffers();
          return;
        case ParseStatus::kHeadersComplete:
          handle_headers();
          break;
        case ParseStatus::kMessageComplete:
          complete_request();
          break;
        case ParseStatus::kHeadersTooLarge:
          reject_request(make_problem_response(
              431, fmt::format("the request headers exceed {} bytes", options_.max_header_bytes)));
          break;
        case ParseStatus::kBodyTooLarge:
          reject_oversized_body();
          break;
        case ParseStatus::kMalformed:
          reject_request(make_problem_response(400, "the request is not valid HTTP/1.1"));
          break;
      }
    }
    update_reading();
  }

  // A read would report the client's disconnection, and so cancel the decompression of a request that is complete.
  void update_reading() {
    set_reading_paused(pending_body_ != nullptr || parser_.get_unparsed_bytes() > options_.max_header_bytes);
  }

  void extend_body_deadline(std::size_t received_bytes) {
    const std::chrono::duration<double> extension(static_cast<double>(received_bytes) /
                                                  options_.min_body_bytes_per_second);
    const Clock::time_point now = Clock::now();
    body_deadline_ = std::min(body_deadline_ + std::chrono::ceil<Duration>(extension), now + options_.request_timeout);
  }

  void check_body_deadline() {
    if (const auto remaining = std::chrono::ceil<Duration>(body_deadline_ - Clock::now()); remaining > Duration()) {
      request_timer_.start(remaining, [this] { check_body_deadline(); });
    } else {
      reject_slow_request();
    }
  }

  void reject_slow_request() {
    const auto timeout_ms = options_.request_timeout / std::chrono::milliseconds(1);
    reject_request(make_problem_response(
        408, phase_ == Phase::kReadingHeaders
                 ? fmt::format("the request headers were not complete within {} ms", timeout_ms)
                 : fmt::format("the request body paused for {} ms, or was slower than {} bytes per second", timeout_ms,
                               options_.min_body_bytes_per_second)));
  }

  void handle_headers() {
    phase_ = Phase::kReadingBody;
    body_deadline_ = Clock::now() + options_.request_timeout;
    check_body_deadline();
    request_ = parser_.get_head();
    is_head_ = request_.method == "HEAD";
    is_keep_alive_ = parser_.is_keep_alive();
    if (const auto origin = find_header(request_.headers, "Origin");
        origin && options_.allowed_origins.contains(*origin)) {
      allowed_origin_ = *origin;
    }
    HttpAdmissionOrRefusal result = options_.check_headers(request_);
    if (auto* refusal = std::get_if<HttpResponse>(&result)) {
      reject_request(std::move(*refusal));
    } else if (const auto& admission = std::get<HttpAdmission>(result);
               const auto retry_time = retry_times_.extract(admission.quota)) {
      delay_admission(retry_time.mapped());
    } else {
      admit_request(admission);
    }
  }

  void delay_admission(Clock::time_point time) {
    phase_ = Phase::kThrottled;
    request_timer_.start(std::chrono::ceil<Duration>(time - Clock::now()), [this] {
      defer([](Session& session) {
        if (!session.is_closed()) {
          session.handle_headers();
          session.handle_data({});
        }
      });
    });
  }

  void admit_request(const HttpAdmission& admission) {
    max_body_bytes_ = admission.max_body_bytes;
    quota_ = admission.quota;
    has_priority_ |= admission.has_priority;
    has_deadline_ = admission.has_deadline;
    auto lease = admission.quota != nullptr ? admission.quota->acquire_lease(Clock::now()) : RequestQuota::Lease();
    if (auto reserved = admission.reserve != nullptr ? admission.reserve->acquire_lease(Clock::now()) : std::string();
        std::holds_alternative<RequestQuota::Lease>(reserved)) {
      reserve_lease_ = std::get<RequestQuota::Lease>(reserved);
      if (std::holds_alternative<std::string>(lease)) {
        lease = RequestQuota::Lease();
      }
    }
    if (const auto* reached_limit = std::get_if<std::string>(&lease)) {
      retry_times_[admission.quota] = Clock::now() + kRetryDelay;
      is_keep_alive_ &= parser_.is_message_complete();
      finish_request();
      send_response(make_overload_response(*reached_limit));
    } else if (!parser_.limit_body(max_body_bytes_)) {
      reject_oversized_body();
    } else {
      quota_lease_ = std::move(std::get<RequestQuota::Lease>(lease));
      if (!parser_.is_message_complete()) {
        start_body();
      }
    }
  }

  void start_body() {
    const std::string_view encoding = find_header(request_.headers, "Content-Encoding").value_or("");
    const auto is_encoding = [encoding](std::string_view name) { return iequals(encoding, name); };
    if (std::ranges::any_of(kUnsupportedEncodings, is_encoding)) {
      HttpResponse refusal =
          make_problem_response(415, fmt::format("Content-Encoding: expected gzip, got {}", encoding));
      refusal.headers.emplace_back("Accept-Encoding", "gzip");
      reject_request(std::move(refusal));
      return;
    }
    is_compressed_ = is_encoding("gzip") || is_encoding("x-gzip");
    if (parser_.is_version_1_1() && iequals(find_header(request_.headers, "Expect").value_or(""), "100-continue")) {
      write({format_response_head(100, {})});
    }
  }

  // A source sends similar requests in each snapshot, so the first large one decides.
  void select_bulk_thread() {
    const std::size_t thread_count = options_.io_thread_count / 2;
    if (has_priority_ && !bulk_thread_index_ && thread_count > 0 && parser_.get_body_bytes() >= kBulkRequestBytes) {
      bulk_thread_index_ = options_.io_thread_count + (server_->bulk_session_count++ % thread_count);
    }
  }

  void complete_request() {
    phase_ = Phase::kHandling;
    cancel_timeout();
    select_bulk_thread();
    if (!is_compressed_) {
      dispatch_request(finish_request());
      return;
    }
    request_timer_.cancel();
    // The body counts as incomplete while its task is queued. The limit may reject this request.
    limit_request_buffers();
    if (phase_ == Phase::kHandling) {
      decompress_body();
    }
  }

  // A kilobyte can expand to a megabyte, so a client could otherwise occupy the loop's thread at almost no cost.
  void decompress_body() {
    pending_body_ = std::make_shared<std::optional<std::string>>(parser_.take_body());
    const std::weak_ptr weak_body = pending_body_;
    auto task = [weak_body, limit = max_body_bytes_] {
      if (const auto body = weak_body.lock()) {
        *body = decompress_gzip(std::move(body->value()), limit);
      }
    };
    options_.run_task(has_deadline_, std::move(task), [this, weak_body] {
      // Once the task has returned, only this session can own the body.
      if (const auto body = weak_body.lock(); body && !is_closed()) {
        const auto self = shared_from_this();
        finish_request();
        update_reading();
        handle_decompressed_body(std::move(*body));
      }
    });
  }

  void handle_decompressed_body(std::optional<std::string> body) {
    if (!body) {
      reject_request(make_problem_response(400, "Content-Encoding is gzip, but the body is invalid or truncated"));
    } else if (body->size() > max_body_bytes_) {
      reject_oversized_body();
    } else {
      dispatch_request(std::move(*body));
    }
  }

  void dispatch_request(std::string body);

  // Ends the reading of a request, and returns as much of its body as has arrived.
  std::string finish_request() {
    request_timer_.cancel();
    pending_body_.reset();
    server_->request_buffer_bytes[quota_] -= std::exchange(request_buffer_bytes_, 0);
    return parser_.take_body();
  }

  void reject_request(HttpResponse response) {
    is_keep_alive_ = false;
    finish_request();
    send_response(std::move(response));
  }

  void reject_oversized_body() {
    reject_request(make_problem_response(413, fmt::format("the request body exceeds {} bytes", max_body_bytes_)));
  }

  void limit_request_buffers() {
    std::size_t& total_bytes = server_->request_buffer_bytes[quota_];
    total_bytes -= std::exchange(request_buffer_bytes_, parser_.get_body_bytes());
    total_bytes += request_buffer_bytes_;
    if (total_bytes <= options_.max_request_buffer_bytes) {
      return;
    }
    const auto largest = std::ranges::max(server_->sessions, {}, [this](const auto& session) {
      return session->quota_ == quota_ ? session->request_buffer_bytes_ : 0;
    });
    if (total_bytes > largest->max_body_bytes_) {
      largest->reject_request(make_overload_response(
          fmt::format("the incomplete request bodies exceed {} bytes", options_.max_request_buffer_bytes)));
    }
  }

  // May close any connection, including this one.
  void add_unsent_body(const SharedBytes& body) {
    if (!body || is_closed()) {
      return;
    }
    if (unsent_bodies_.empty()) {
      server_->sessions.splice(server_->sessions.end(), server_->sessions, position_);
    }
    unsent_bodies_.push_back(body);
    if (++server_->unsent_body_counts[body] > 1) {
      return;
    }
    server_->response_buffer_bytes += body->size();
    while (server_->response_buffer_bytes > options_.max_response_buffer_bytes + body->size()) {
      const auto has_unsent_body = [](const auto& session) { return !session->unsent_bodies_.empty(); };
      (*std::ranges::find_if(server_->sessions, has_unsent_body))->abort("max_response_buffer_bytes exceeded");
    }
  }

  void release_unsent_bodies() {
    for (const SharedBytes& body : std::exchange(unsent_bodies_, {})) {
      if (--server_->unsent_body_counts.at(body) == 0) {
        server_->unsent_body_counts.erase(body);
        server_->response_buffer_bytes -= body->size();
      }
    }
  }

  [[nodiscard]] SharedBytes format_head(int status, HttpHeaders headers) const {
    if (!is_keep_alive_) {
      headers.emplace_back("Connection", "close");
    }
    if (!allowed_origin_.empty()) {
      headers.emplace_back("Access-Control-Allow-Origin", allowed_origin_);
    }
    return format_response_head(status, headers);
  }

  void write_chunk(const SharedBytes& data) {
    if (get_queued_bytes() == 0) {
      restart_write_timeout();
    }
    if (parser_.is_version_1_1()) {
      write({share_bytes(fmt::format("{:x}\r\n", data->size())), data, share_bytes("\r\n")});
    } else {
      write({data});
    }
  }

  void restart_write_timeout() { set_send_timeout(options_.write_timeout, "write_timeout exceeded"); }

  void finish_response() {
    phase_ = Phase::kFlushing;
    // A busy I/O thread reports a finished write long after the client has received it and sent its next request.
    reserve_lease_.reset();
    if (!is_closed()) {
      handle_write_progress();
    }
  }

  void handle_write_progress() override {
    if (phase_ != Phase::kStreaming && phase_ != Phase::kFlushing) {
      return;
    }
    if (get_queued_bytes() > 0) {
      restart_write_timeout();
      return;
    }
    release_unsent_bodies();
    if (phase_ == Phase::kStreaming) {
      handle_drain();
      return;
    }
    quota_lease_.reset();
    if (is_keep_alive_) {
      wait_for_request();
    } else {
      // Closing with unread input would reset the connection, and the client could lose the response.
      phase_ = Phase::kClosing;
      shut_down_sending();
      set_reading_paused(false);
      set_timeout(options_.request_timeout, "the client did not close the connection");
    }
  }

  void handle_drain() {
    cancel_timeout();
    if (is_head_) {
      abort("the response to HEAD has no body to stream");
    } else if (const auto on_drain = on_drain_) {  // A copy, because the handler may end the stream.
      on_drain();
    }
  }

  void handle_close(const std::string& /*reason*/) override {
    finish_request();
    release_unsent_bodies();
    server_->sessions.erase(position_);
    notify_close();
  }

  void notify_close() {
    defer([](Session& session) {
      const auto on_drain = std::exchange(session.on_drain_, nullptr);  // It may own the responder.
      if (const auto on_close = std::exchange(session.on_close_, nullptr)) {
        on_close();
      }
    });
  }

  std::shared_ptr<ServerContext> server_;
  const HttpServerOptions& options_;
  std::list<std::shared_ptr<Session>>::iterator position_;
  HttpParser<HttpRequest> parser_;
  Timer request_timer_;
  Clock::time_point body_deadline_;
  HttpRequest request_;
  std::string allowed_origin_;  // Empty unless the request has one of `allowed_origins`.
  const RequestQuota* quota_ = nullptr;
  // It outlives a disconnection for as long as the handler keeps its responder.
  RequestQuota::Lease quota_lease_;
  RequestQuota::Lease reserve_lease_;
  // Of the quotas that have refused this connection's last request to them.
  std::map<const RequestQuota*, Clock::time_point> retry_times_;
  std::size_t max_body_bytes_ = 0;
  std::size_t request_buffer_bytes_ = 0;
  // The input of the decompression task, and then its result. Resetting it cancels the task.
  std::shared_ptr<std::optional<std::string>> pending_body_;
  std::vector<SharedBytes> unsent_bodies_;
  Phase phase_ = Phase::kIdle;
  std::optional<std::size_t> bulk_thread_index_;
  bool has_priority_ = false;
  bool has_deadline_ = false;
  bool is_head_ = false;
  bool is_compressed_ = false;
  bool is_keep_alive_ = false;
  bool is_detached_ = false;
  std::function<void()> on_close_;
  std::function<void()> on_drain_;
};

// Limits a handler to its own request: once that is answered, the session may be serving the next one.
class SessionResponder : public HttpResponder {
 public:
  explicit SessionResponder(std::shared_ptr<Session> session) : session_(std::move(session)) {}

  ~SessionResponder() override {
    if (phase_ == Phase::kStreaming) {
      session_->end_stream();
    } else if (phase_ == Phase::kUnanswered) {
      session_->send_response(make_problem_response(500, "the request handler sent no response"));
    }
  }

  void send_response(HttpResponse response) override {
    if (phase_ == Phase::kUnanswered) {
      phase_ = Phase::kAnswered;
      session_->send_response(std::move(response));
    }
  }

  void start_stream(int status, HttpHeaders headers, std::function<void()> on_close) override {
    if (phase_ == Phase::kUnanswered) {
      phase_ = Phase::kStreaming;
      session_->start_stream(status, std::move(headers), std::move(on_close));
    }
  }

  bool write_stream(SharedBytes data) override {
    if (phase_ == Phase::kStreaming) {
      session_->write_stream(data);
    }
    return !session_->is_closed();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return session_->get_queued_bytes(); }

  void set_drain_handler(std::function<void()> on_drain) override {
    if (phase_ != Phase::kAnswered && !session_->is_closed()) {
      session_->set_drain_handler(std::move(on_drain));
    }
  }

 private:
  enum class Phase : std::uint8_t { kUnanswered, kStreaming, kAnswered };

  std::shared_ptr<Session> session_;
  Phase phase_ = Phase::kUnanswered;
};

void Session::dispatch_request(std::string body) {
  request_.body = share_bytes(std::move(body));
  if (has_gzip_signature(*request_.body)) {
    send_response(
        make_problem_response(400, "the body is gzip data, which requires the header Content-Encoding: gzip"));
    return;
  }
  server_->handler(std::move(request_),
                   std::make_shared<SessionResponder>(std::static_pointer_cast<Session>(shared_from_this())));
}

std::shared_ptr<Connection> admit_connection(const std::shared_ptr<ServerContext>& server) {
  if (server->sessions.size() >= server->options.max_connections) {
    auto evicted = std::ranges::find_if(
        server->sessions, [](const auto& session) { return session->is_evictable() && !session->has_priority(); });
    if (evicted == server->sessions.end()) {
      evicted = std::ranges::find_if(server->sessions, &Session::is_evictable);
    }
    if (const auto flushing = std::ranges::find_if(server->sessions, &Session::yields_to_priority);
        (evicted == server->sessions.end() || (*evicted)->has_priority()) && flushing != server->sessions.end()) {
      evicted = flushing;
    }
    if (evicted == server->sessions.end()) {
      return nullptr;
    }
    (*evicted)->abort("max_connections reached");
  }
  return Session::create(server);
}

}  // namespace

struct HttpServer::State {
  std::shared_ptr<ServerContext> context;
  Listener listener;

  explicit State(ServerContext server)
      : context(std::make_shared<ServerContext>(std::move(server))),
        listener(
            context->loop, context->options.address, context->options.tls, [this] { return admit_connection(context); },
            context->options.io_thread_count) {}
};

HttpServer::HttpServer(EventLoop& loop, HttpServerOptions options, HttpHandler handler)
    : state_(std::make_shared<State>(
          ServerContext{.loop = loop, .options = std::move(options), .handler = std::move(handler)})) {}

HttpServer::~HttpServer() {
  for (const auto& session : std::exchange(state_->context->sessions, {})) {
    session->detach();
  }
}

std::uint16_t HttpServer::get_port() const { return state_->listener.get_port(); }

}  // namespace gridse::net
