#include "common/input_error.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/random_bytes.h"
#include "unit/net/loop_test_support.h"

namespace gridse::net {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::StartsWith;

// The parameter is HttpServerOptions::io_thread_count.
class HttpTest : public LoopTest, public testing::WithParamInterface<std::size_t> {
 protected:
  // The server echoes the body, except that it leaves requests for /hold to the test.
  void start_server(HttpServerOptions options = {}) {
    options.address = {kHost, port_};
    options.io_thread_count = GetParam();
    options.check_headers = [this](const HttpRequest&) { return admission_; };
    server_.emplace(loop_, options,
                    [this](const HttpRequest& request, const std::shared_ptr<HttpResponder>& responder) {
                      if (request.target == "/hold") {
                        held_responder_ = responder;
                      } else {
                        responder->send_response({.body = request.body});
                      }
                    });
    port_ = server_->get_port();
    if (!client_) {
      client_.emplace(loop_, "http://" + format_address({kHost, port_}));
    }
  }

  void use_https_client(const TlsFiles& tls) {
    client_.emplace(loop_, "https://" + format_address({kHost, port_}), HttpClientOptions{.tls = tls});
  }

  void start_request(const HttpRequest& request, Duration timeout = kTestTimeout) {
    result_.reset();
    client_->send_request(request, timeout, [this](HttpResult result) { result_ = std::move(result); });
  }

  HttpResult wait_for_result() {
    run_until([this] { return result_.has_value(); });
    return *result_;
  }

  HttpResult post_body(const std::string& body) {
    start_request({.method = "POST", .target = "/", .body = share_bytes(body)});
    return wait_for_result();
  }

  std::shared_ptr<HttpResponder> wait_for_responder() {
    run_until([this] { return held_responder_ != nullptr; });
    return std::exchange(held_responder_, nullptr);
  }

  std::string read_until_closed(const std::string& request_bytes) {
    const auto client = send_raw_bytes(port_, request_bytes);
    run_until([&] { return client->is_closed(); });
    return client->received;
  }

  // Returns a connection that is idle after one answered request.
  auto open_idle_connection() {
    auto client = send_raw_bytes(port_, "GET / HTTP/1.1\r\n\r\n");
    run_until([&] { return !client->received.empty(); });
    return client;
  }

  HttpAdmissionOrRefusal admission_ = HttpAdmission{.max_body_bytes = 10'000'000};
  std::uint16_t port_ = 0;
  std::optional<HttpServer> server_;
  std::optional<HttpClient> client_;
  std::optional<HttpResult> result_;
  std::shared_ptr<HttpResponder> held_responder_;
};

INSTANTIATE_TEST_SUITE_P(IoThreads, HttpTest, testing::Values(0, 2));

TEST_P(HttpTest, EchoesBodiesOfAnySize) {
  start_server();
  for (const std::size_t size : {0, 1, 65536, 10'000'000, 3}) {
    const std::string body = generate_random_bytes(size);
    EXPECT_TRUE(*post_body(body).response.value().body == body) << size;
  }
}

TEST_P(HttpTest, ConnectionWithPriorityServesSmallAndLargeRequestsInTurn) {
  admission_ = HttpAdmission{.max_body_bytes = 10'000'000, .has_priority = true};
  start_server();
  for (const std::size_t size : {1, 2, 100'000, 3, 5'000'000, 0, 100'000}) {
    const std::string body = generate_random_bytes(size);
    EXPECT_TRUE(*post_body(body).response.value().body == body) << size;
  }
}

TEST_P(HttpTest, DecompressesABodyInATaskWhileItServesOtherRequests) {
  std::vector<HttpServerOptions::Callback> steps;
  start_server({.run_task = [&steps](bool, const auto& task, const auto& completion) { steps = {task, completion}; }});
  const std::string body("\x1f\x8b\x08\0\0\0\0\0\x02\x03\x4b\x4c\x4a\x06\0\xc2\x41\x24\x35\x03\0\0\0", 23);
  const std::string request = "POST / HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 23\r\n\r\n" + body;
  const auto client = send_raw_bytes(port_, request + "POST / HTTP/1.0\r\nContent-Length: 5\r\n\r\nplain");
  run_until([&] { return !steps.empty(); });
  EXPECT_EQ(*post_body("other").response.value().body, "other");
  EXPECT_EQ(client->received, "");

  for (const HttpServerOptions::Callback& step : std::exchange(steps, {})) step();
  run_until([&] { return client->is_closed(); });
  EXPECT_THAT(client->received, ContainsRegex("^HTTP/1.1 200.*abcHTTP/1.1 200.*plain$"));

  const auto abandoned = send_raw_bytes(port_, request);
  run_until([&] { return !steps.empty(); });
  server_.reset();
  for (const HttpServerOptions::Callback& step : steps) step();
  run_until([&] { return abandoned->is_closed(); });
  EXPECT_EQ(abandoned->received, "");
}

TEST_P(HttpTest, RetriesOnPooledConnectionThatServerClosed) {
  start_server();
  ASSERT_TRUE(post_body("a").response);
  start_server();
  EXPECT_EQ(*post_body("b").response.value().body, "b");
}

TEST_P(HttpTest, ReportsTimeoutAndRefusedConnection) {
  start_server();
  start_request({.target = "/hold"}, milliseconds(20));
  EXPECT_THAT(wait_for_result().error, HasSubstr("timeout of 20 ms"));
  server_.reset();
  EXPECT_THAT(post_body("").error, HasSubstr("refused"));
}

TEST_P(HttpTest, AnswersDroppedRequestWith500) {
  start_server();
  start_request({.target = "/hold"});
  wait_for_responder();
  EXPECT_EQ(wait_for_result().response.value().status, 500);
}

TEST_P(HttpTest, HeaderValueCannotInjectHeader) {
  start_server();
  start_request({.target = "/hold"});
  wait_for_responder()->send_response({.headers = {{"Name", "a\r\nInjected: b"}}});
  const HttpHeaders headers = wait_for_result().response.value().headers;
  EXPECT_EQ(find_header(headers, "name"), "a  Injected: b");
}

TEST_P(HttpTest, RejectsInvalidRequests) {
  admission_ = HttpAdmission{.max_body_bytes = 10};
  start_server({.max_header_bytes = 200});
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_EQ(post_body(std::string(10, 'x')).response.value().status, 200);
  EXPECT_EQ(post_body(generate_random_bytes(10'000'000)).response.value().status, 413);
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n0123456789a\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(read_until_closed("GET /" + std::string(300, 'x')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(read_until_closed("\x01\x02\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_P(HttpTest, ChecksHeadersBeforeBodyArrives) {
  admission_ = HttpResponse{.status = 401};
  start_server();
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n"), StartsWith("HTTP/1.1 401"));
}

TEST_P(HttpTest, ClosesConnectionOfSlowRequest) {
  start_server({.request_timeout = milliseconds(20)});
  EXPECT_THAT(read_until_closed("GET / HTTP/1.1\r\n"), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\na"), StartsWith("HTTP/1.1 408"));
}

TEST_P(HttpTest, RefusesBodyBelowMinimumRate) {
  start_server({.request_timeout = milliseconds(100), .min_body_bytes_per_second = 1e5});
  const auto client = send_raw_bytes(port_, "POST / HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n");
  run_until([&] {
    client->write({share_bytes("x")});
    return client->received.starts_with("HTTP/1.1 408");
  });
}

TEST_P(HttpTest, FastStartDoesNotPermitLongPauseInBody) {
  start_server({.request_timeout = milliseconds(100), .min_body_bytes_per_second = 1});
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nContent-Length: 1000001\r\n\r\n" + std::string(1'000'000, 'x')),
              StartsWith("HTTP/1.1 408"));
}

TEST_P(HttpTest, RefusesLargestIncompleteBodyAtBufferLimit) {
  admission_ = HttpAdmission{.max_body_bytes = 100};
  start_server({.max_request_buffer_bytes = 100});
  const std::string head = "POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\n";
  const auto small_client = send_raw_bytes(port_, head + std::string(40, 'x'));
  EXPECT_THAT(read_until_closed(head + std::string(70, 'x')), StartsWith("HTTP/1.1 429"));
  small_client->write({share_bytes(std::string(60, 'x'))});
  run_until([&] { return small_client->received.starts_with("HTTP/1.1 200"); });
}

TEST_P(HttpTest, BodyCountsAgainstBufferLimitUntilItIsDecompressed) {
  admission_ = HttpAdmission{.max_body_bytes = 60, .has_deadline = true};
  std::vector<HttpServerOptions::Callback> steps;
  start_server({.max_request_buffer_bytes = 60,
                .run_task = [&steps](bool has_deadline, const auto& task, const auto& completion) {
                  EXPECT_TRUE(has_deadline);
                  steps.insert(steps.end(), {task, completion});
                }});
  const std::string member("\x1f\x8b\x08\0\0\0\0\0\x02\x03\x4b\x4c\x4a\x06\0\xc2\x41\x24\x35\x03\0\0\0", 23);
  const auto send_body = [&](const std::string& body) {
    const std::size_t step_count = steps.size();
    auto client = send_raw_bytes(
        port_,
        fmt::format("POST / HTTP/1.0\r\nContent-Encoding: gzip\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
    run_until([&] { return steps.size() > step_count || client->is_closed(); });
    return client;
  };
  // The second iteration shows that the first has released all its bytes.
  for (int iteration = 0; iteration < 2; ++iteration) {
    const auto queued_large_client = send_body(member + member);
    const auto small_client = send_body(member);
    const auto late_large_client = send_body(member + member);
    for (const HttpServerOptions::Callback& step : std::exchange(steps, {})) step();
    run_until([&] {
      return queued_large_client->is_closed() && small_client->is_closed() && late_large_client->is_closed();
    });
    EXPECT_THAT(queued_large_client->received,
                testing::AllOf(StartsWith("HTTP/1.1 429"), testing::Not(HasSubstr("abcabc"))));
    EXPECT_THAT(small_client->received, ContainsRegex("^HTTP/1.1 200.*abc$"));
    EXPECT_THAT(late_large_client->received, StartsWith("HTTP/1.1 429"));
  }
}

TEST_P(HttpTest, HandlesACompressedBodyWhoseClientHasDisconnected) {
  std::vector<HttpServerOptions::Callback> steps;
  start_server({.run_task = [&steps](bool /*has_deadline*/, const auto& task, const auto& completion) {
    steps.insert(steps.end(), {task, completion});
  }});
  const std::string body("\x1f\x8b\x08\0\0\0\0\0\x02\x03\x4b\x4c\x4a\x06\0\xc2\x41\x24\x35\x03\0\0\0", 23);
  const auto client = send_raw_bytes(
      port_,
      fmt::format("POST /hold HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
  run_until([&] { return !steps.empty(); });
  client->abort("");
  // Each I/O thread serves a later connection first.
  for (int count = 0; count < 2; ++count) open_idle_connection();
  for (const HttpServerOptions::Callback& step : steps) step();
  EXPECT_NE(held_responder_, nullptr);
}

TEST_P(HttpTest, IncompleteBodiesCountOnlyAgainstThoseOfTheirQuota) {
  RequestQuota first_quota(1000, 10);
  RequestQuota second_quota(1000, 10);
  admission_ = HttpAdmission{.max_body_bytes = 100, .quota = &first_quota};
  start_server({.max_request_buffer_bytes = 100});
  const auto start_upload = [this](std::size_t byte_count) {
    auto client = send_raw_bytes(
        port_, "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 100\r\n\r\n" + std::string(byte_count, 'x'));
    run_until([&] { return !client->received.empty(); });
    return client;
  };
  const auto first_client = start_upload(40);
  admission_ = HttpAdmission{.max_body_bytes = 100, .quota = &second_quota};
  const auto second_client = start_upload(70);
  second_client->write({share_bytes(std::string(30, 'x'))});
  run_until([&] { return second_client->is_closed() || second_client->received.ends_with('x'); });
  EXPECT_THAT(second_client->received, HasSubstr("HTTP/1.1 200"));
}

TEST_P(HttpTest, AbandonedRequestCountsAgainstQuotaUntilItsHandlerEnds) {
  RequestQuota quota(1000, 1);
  admission_ = HttpAdmission{.quota = &quota};
  start_server();
  const auto client = send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n");
  auto responder = wait_for_responder();
  client->close();
  EXPECT_EQ(post_body("").response.value().status, 429);
  responder.reset();
  EXPECT_EQ(post_body("").response.value().status, 200);
  EXPECT_EQ(post_body("").response.value().status, 200);
}

TEST_P(HttpTest, DelaysNextRequestOfConnectionOverRateLimit) {
  RequestQuota quota(1, 1);
  admission_ = HttpAdmission{.quota = &quota};
  start_server();
  EXPECT_THAT(read_until_closed("GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\nGET / HTTP/1.0\r\n\r\n"),
              ContainsRegex("^HTTP/1.1 200.*HTTP/1.1 429.*Retry-After: 1.*HTTP/1.1 200"));
}

TEST_P(HttpTest, ReadsLargeBodyAfterThrottle) {
  RequestQuota quota(1000, 1);
  admission_ = HttpAdmission{.max_body_bytes = 1'000'000, .quota = &quota};
  start_server();
  auto lease = std::optional(quota.acquire_lease(std::chrono::steady_clock::now()));
  const auto client = open_idle_connection();
  ASSERT_THAT(client->received, StartsWith("HTTP/1.1 429"));
  lease.reset();
  client->write({share_bytes("POST / HTTP/1.0\r\nContent-Length: 1000000\r\n\r\n" + std::string(1'000'000, 'x'))});
  run_until([&] { return client->is_closed(); });
  EXPECT_THAT(client->received.substr(0, 1000), HasSubstr("HTTP/1.1 200"));
}

TEST_P(HttpTest, ThrottleDoesNotDelayRequestOfAnotherQuota) {
  RequestQuota exhausted_quota(1000, 0);
  RequestQuota other_quota(1000, 10);
  admission_ = HttpAdmission{.quota = &exhausted_quota};
  start_server();
  const auto client = open_idle_connection();
  admission_ = HttpAdmission{.quota = &other_quota};
  client->write({share_bytes("GET /hold HTTP/1.1\r\n\r\n")});
  // Requests on another connection serve as the clock, so that a busy machine cannot fail the test.
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(post_body("").response);
  }
  EXPECT_NE(std::exchange(held_responder_, nullptr), nullptr);
}

TEST_P(HttpTest, ReserveAdmitsOnlyAClientWithFewRequests) {
  RequestQuota quota(1000, 1);
  RequestQuota busy_reserve(1000, 1);
  RequestQuota idle_reserve(1000, 1);
  admission_ = HttpAdmission{.quota = &quota, .reserve = &busy_reserve};
  start_server();
  const auto client = send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n");
  const auto responder = wait_for_responder();
  EXPECT_THAT(read_until_closed("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 429"));
  admission_ = HttpAdmission{.quota = &quota, .reserve = &idle_reserve};
  EXPECT_EQ(post_body("").response.value().status, 200);
}

TEST_P(HttpTest, UnsentResponseHoldsNeitherTheReserveNorTheLastConnection) {
  RequestQuota quota(1000, 0);
  RequestQuota reserve(1000, 1);
  admission_ = HttpAdmission{.quota = &quota, .reserve = &reserve};
  start_server({.max_connections = 2});
  // NOLINTNEXTLINE(bugprone-string-constructor): the body must exceed the socket buffers.
  const SharedBytes body = share_bytes(std::string(20'000'000, 'x'));
  std::vector<decltype(send_raw_bytes(port_, ""))> readers;
  for (int index = 0; index < 2; ++index) {
    readers.emplace_back(send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n"))->set_reading_paused(true);
    wait_for_responder()->send_response({.body = body});
  }
  EXPECT_EQ(post_body("").response.value().status, 200);
}

TEST_P(HttpTest, AnswersPipelinedRequestsInOrder) {
  start_server();
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"
                                "POST / HTTP/1.1\r\nContent-Length: 6\r\nConnection: close\r\n\r\nsecond"),
              ContainsRegex("firstHTTP/1.1 200.*second$"));
}

TEST_P(HttpTest, KeepsConnectionOfSteadySlowReader) {
  constexpr std::size_t kBodyBytes = 20'000'000;
  start_server({.write_timeout = std::chrono::seconds(3)});
  const auto client = send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n");
  client->set_reading_paused(true);
  wait_for_responder()->send_response({.body = share_bytes(std::string(kBodyBytes, 'x'))});
  // Each step reads 64 KiB, so that a third of a 4 MiB send buffer takes longer than write_timeout.
  for (int step = 0; step < 25; ++step) {
    client->set_reading_paused(false);
    client->set_reading_paused(true);
    run_for(milliseconds(200));
  }
  client->set_reading_paused(false);
  run_until([&] { return client->is_closed() || client->received.size() > kBodyBytes; });
  EXPECT_GT(client->received.size(), kBodyBytes);
}

TEST_P(HttpTest, EvictsIdleConnectionWithoutPriorityAtLimit) {
  start_server({.max_connections = 2});
  admission_ = HttpAdmission{.has_priority = true};
  const auto priority_client = open_idle_connection();
  admission_ = HttpAdmission();
  const auto idle_client = open_idle_connection();
  EXPECT_TRUE(post_body("").response);
  run_until([&] { return idle_client->is_closed(); });
  EXPECT_FALSE(priority_client->is_closed());
}

TEST_P(HttpTest, StreamsDataBeforeResponseEnds) {
  start_server();
  const auto client = send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n");
  auto responder = wait_for_responder();
  responder->start_stream(200, {}, nullptr);
  responder->write_stream(share_bytes(" a"));
  run_until([&] { return client->received.ends_with("\r\n\r\n2\r\n a\r\n"); });
  EXPECT_THAT(client->received, ContainsRegex("^HTTP/1.1 200.*Transfer-Encoding: chunked"));
  responder->write_stream(share_bytes(" b"));
  responder.reset();
  run_until([&] { return client->received.ends_with(" a\r\n2\r\n b\r\n0\r\n\r\n"); });
  client->write({share_bytes("POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\nc")});
  run_until([&] { return client->received.ends_with("\r\n\r\nc"); });
}

TEST_P(HttpTest, DisconnectsStalledStreamReader) {
  start_server({.max_response_buffer_bytes = 1'000'000});
  const auto reader = send_raw_bytes(port_, "GET /hold HTTP/1.1\r\n\r\n");
  reader->set_reading_paused(true);
  bool is_closed = false;
  const auto responder = wait_for_responder();
  responder->start_stream(200, {}, [&] { is_closed = true; });
  run_until([&] { return !responder->write_stream(share_bytes(std::string(100'000, 'x'))) && is_closed; });
  EXPECT_LT(responder->get_queued_bytes(), 1'200'000);
}

TEST_P(HttpTest, SharedResponseBodyCountsOnceAgainstBufferLimit) {
  start_server({.max_response_buffer_bytes = 30'000'000});
  // NOLINTNEXTLINE(bugprone-string-constructor): the body must exceed the socket buffers.
  const SharedBytes body = share_bytes(std::string(20'000'000, 'x'));
  const std::string request = "GET /hold HTTP/1.0\r\n\r\n";
  std::vector<decltype(send_raw_bytes(port_, request))> readers;
  for (int index = 0; index < 3; ++index) {
    readers.emplace_back(send_raw_bytes(port_, request))->set_reading_paused(true);
    wait_for_responder()->send_response({.body = body});
  }
  readers.front()->set_reading_paused(false);
  run_until([&] { return readers.front()->is_closed(); });
  EXPECT_TRUE(readers.front()->received.ends_with(*body));
}

TEST_P(HttpTest, ClientMayBeDestroyedInItsCallback) {
  start_server();
  int callback_count = 0;
  for (int index = 0; index < 3; ++index) {
    client_->send_request({.target = "/"}, kTestTimeout, [&](const HttpResult&) {
      ++callback_count;
      client_.reset();
    });
  }
  run_until([&] { return !client_; });
  run_for(milliseconds(20));
  EXPECT_EQ(callback_count, 1);
}

TEST_P(HttpTest, MutualTlsVerifiesBothEnds) {
  const TlsFiles tls = create_tls_files("trusted");
  const TlsFiles other = create_tls_files("other");
  start_server({.tls = tls});
  use_https_client(tls);
  EXPECT_EQ(post_body(std::string(1'000'000, 'x')).response.value().body->size(), 1'000'000);
  for (const TlsFiles& invalid :
       {TlsFiles{tls.authority}, TlsFiles{tls.authority, other.certificate, other.private_key},
        TlsFiles{other.authority, tls.certificate, tls.private_key}}) {
    use_https_client(invalid);
    EXPECT_FALSE(post_body("a").response);
  }
}

TEST_P(HttpTest, PriorityConnectionKeepsItsTlsSessionWhenItChangesThreads) {
  const TlsFiles tls = create_tls_files("trusted");
  start_server({.tls = tls});
  use_https_client(tls);
  admission_ = HttpAdmission{.max_body_bytes = 1'000'000, .has_priority = true};
  std::string body(1'000'000, '\0');
  std::ranges::generate(body, [index = 0]() mutable { return static_cast<char>(++index % 251); });
  for (const std::size_t size : {body.size(), std::size_t{1}, std::size_t{16'384}}) {
    EXPECT_EQ(*post_body(body.substr(0, size)).response.value().body, body.substr(0, size));
  }
}

TEST_P(HttpTest, ClientVerifiesHostName) {
  const TlsFiles tls = create_tls_files("trusted", "127.0.0.2");
  start_server({.tls = tls});
  use_https_client(tls);
  EXPECT_THAT(post_body("a").error, HasSubstr("certificate verify failed"));
}

TEST_P(HttpTest, ReportsBusyPort) {
  start_server();
  EXPECT_THROW(check_address_available({kHost, port_}), InputError);
}

}  // namespace
}  // namespace gridse::net
