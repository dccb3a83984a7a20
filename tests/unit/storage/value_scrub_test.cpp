#include "storage/consensus/value_scrub.h"

#include <gtest/gtest.h>

#include "net/http_server.h"

namespace gridse::storage {
namespace {

TEST(ValueScrubTest, PageThatTimesOutIsReadAgainWithFewerKeys) {
  net::EventLoop loop;
  std::vector<std::shared_ptr<net::HttpResponder>> unanswered_requests;
  const auto handle_request = [&](const net::HttpRequest& request, std::shared_ptr<net::HttpResponder> responder) {
    if (Json::parse(*request.body).at("success").at(1).at("request_range").at("limit") > 100) {
      unanswered_requests.push_back(std::move(responder));
    } else {
      responder->send_response({.body = net::share_bytes(R"({"header": {}, "responses": [{"response_range": {}}]})")});
    }
  };
  const auto check_headers = [](const auto&) { return net::HttpAdmission{.max_body_bytes = 4096}; };
  const net::HttpServer server(loop, {.address = {"127.0.0.1", 0}, .check_headers = check_headers}, handle_request);
  const ConsensusOptions options{.name = "a",
                                 .members = {{.name = "a", .client_address = {"127.0.0.1", server.get_port()}}}};
  const ValueScrub scrub(loop, options, [&loop](bool) { loop.stop(); });
  loop.run();
  EXPECT_TRUE(scrub.is_conclusive());
}

TEST(ValueScrubTest, PageAfterLargeValuesHasFewKeys) {
  PageSize size(1024);
  EXPECT_FALSE(size.record_page({{{.value = std::string(std::size_t{1} << 20, 'x')}}}));
  EXPECT_EQ(size.get_key_count(), 8);
  EXPECT_TRUE(size.record_page(std::vector<protocol::KeyValue>(8)));
  EXPECT_EQ(size.get_key_count(), 1024);
}

}  // namespace
}  // namespace gridse::storage
