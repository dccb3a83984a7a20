#include "net/http_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <nlohmann/json.hpp>
#include <type_traits>

namespace gridse::net {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kTypicalHeadBytes = 256;

std::string get_reason_phrase(int status) { return http::obsolete_reason(http::int_to_status(status)); }

SharedBytes format_head(const std::string& start_line, const HttpHeaders& headers) {
  std::string head;
  head.reserve(kTypicalHeadBytes);
  const auto append_line = [&head](const auto&... parts) {
    const auto is_forbidden = [](char character) { return character == '\r' || character == '\n' || character == 0; };
    const std::ptrdiff_t line_offset = std::ssize(head);
    (head.append(parts), ...);
    std::replace_if(head.begin() + line_offset, head.end(), is_forbidden, ' ');
    head += "\r\n";
  };
  append_line(start_line);
  for (const auto& [name, value] : headers) {
    append_line(name, ": ", value);
  }
  append_line();
  return share_bytes(std::move(head));
}

}  // namespace

template <typename Message>
struct HttpParser<Message>::State {
  using Parser = http::parser<std::is_same_v<Message, HttpRequest>, http::string_body>;

  [[nodiscard]] std::string& get_body() {
    auto& message = parser->get();
    return message.body();
  }

  std::unique_ptr<Parser> parser;
  std::string input;
  std::size_t max_header_bytes = 0;
  std::size_t header_bytes = 0;  // Beast applies its own limit to each call, not to the message.
};

template <typename Message>
HttpParser<Message>::HttpParser(std::size_t max_header_bytes) : state_(std::make_unique<State>()) {
  state_->max_header_bytes = max_header_bytes;
}

template <typename Message>
HttpParser<Message>::~HttpParser() = default;

template <typename Message>
void HttpParser<Message>::start_message(std::size_t max_body_bytes, bool skip_body) {
  state_->parser = std::make_unique<typename State::Parser>();
  state_->parser->header_limit(static_cast<std::uint32_t>(state_->max_header_bytes));
  state_->parser->body_limit(max_body_bytes);
  state_->parser->skip(skip_body);
  state_->header_bytes = 0;
}

template <typename Message>
void HttpParser<Message>::append_input(std::string_view data) {
  state_->input += data;
}

template <typename Message>
ParseStatus HttpParser<Message>::parse_input() {
  auto& [parser, input, max_header_bytes, header_bytes] = *state_;
  const bool is_in_body = parser->is_header_done();
  boost::system::error_code error;
  if (!parser->is_done() && !input.empty()) {
    parser->eager(is_in_body);
    const std::size_t parsed_bytes = parser->put(boost::asio::buffer(input), error);
    input.erase(0, parsed_bytes);
    header_bytes += is_in_body ? 0 : parsed_bytes;
  }
  // Input that Beast leaves for later is an unfinished header, chunk header or trailer.
  const std::size_t pending_bytes = error == http::error::need_more ? input.size() : 0;
  if (error == http::error::header_limit || header_bytes + pending_bytes > max_header_bytes) {
    return ParseStatus::kHeadersTooLarge;
  }
  if (error && error != http::error::need_more) {
    return error == http::error::body_limit ? ParseStatus::kBodyTooLarge : ParseStatus::kMalformed;
  }
  if (!is_in_body && parser->is_header_done()) {
    return ParseStatus::kHeadersComplete;
  }
  return parser->is_done() ? ParseStatus::kMessageComplete : ParseStatus::kIncomplete;
}

template <typename Message>
Message HttpParser<Message>::get_head() const {
  const auto& parsed = state_->parser->get();
  Message message{.body = share_bytes("")};
  if constexpr (std::is_same_v<Message, HttpRequest>) {
    message.method = parsed.method_string();
    message.target = parsed.target();
  } else {
    message.status = static_cast<int>(parsed.result_int());
  }
  for (const auto& field : parsed) {
    message.headers.emplace_back(field.name_string(), field.value());
  }
  return message;
}

template <typename Message>
bool HttpParser<Message>::limit_body(std::size_t max_body_bytes) {
  state_->parser->body_limit(max_body_bytes);
  return state_->parser->content_length().value_or(0) <= max_body_bytes;
}

template <typename Message>
std::string HttpParser<Message>::take_body() {
  return std::exchange(state_->get_body(), {});
}

template <typename Message>
std::size_t HttpParser<Message>::get_body_bytes() const {
  return state_->get_body().size();
}

template <typename Message>
bool HttpParser<Message>::is_message_complete() const {
  return state_->parser->is_done();
}

template <typename Message>
bool HttpParser<Message>::is_keep_alive() const {
  return is_version_1_1() && state_->parser->keep_alive();
}

template <typename Message>
bool HttpParser<Message>::is_version_1_1() const {
  return state_->parser->get().version() == 11;
}

template <typename Message>
std::size_t HttpParser<Message>::get_unparsed_bytes() const {
  return state_->input.size();
}

template <typename Message>
bool HttpParser<Message>::is_delimited_by_close() const {
  return state_->parser->is_header_done() && state_->parser->need_eof();
}

template class HttpParser<HttpRequest>;
template class HttpParser<HttpResponse>;

SharedBytes format_request_head(const HttpRequest& request) {
  return format_head(fmt::format("{} {} HTTP/1.1", request.method, request.target), request.headers);
}

SharedBytes format_response_head(int status, const HttpHeaders& headers) {
  return format_head(fmt::format("HTTP/1.1 {} {}", status, get_reason_phrase(status)), headers);
}

HttpResponse make_problem_response(int status, const std::string& detail) {
  const nlohmann::json problem = {{"title", get_reason_phrase(status)}, {"status", status}, {"detail", detail}};
  return {
      .status = status, .headers = {{"Content-Type", "application/problem+json"}}, .body = share_bytes(problem.dump())};
}

}  // namespace gridse::net
