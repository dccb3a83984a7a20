#pragma once

// The HTTP/1.1 wire format, without I/O. Internal to gridse::net.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "net/http_message.h"

namespace gridse::net {

enum class ParseStatus : std::uint8_t {
  kIncomplete,
  kHeadersComplete,  // Reported once per message, before any of the body is parsed.
  kMessageComplete,
  kHeadersTooLarge,
  kBodyTooLarge,
  kMalformed,
};

// An incremental parser for a sequence of messages. `Message` is HttpRequest or HttpResponse.
template <typename Message>
class HttpParser {
 public:
  explicit HttpParser(std::size_t max_header_bytes);
  ~HttpParser();

  // Must be called before each message. The response to a HEAD request needs `skip_body`.
  void start_message(std::size_t max_body_bytes, bool skip_body = false);
  void append_input(std::string_view data);
  ParseStatus parse_input();

  // Returns the current message with an empty body. Valid from kHeadersComplete on, like the functions below.
  [[nodiscard]] Message get_head() const;
  // Replaces the limit of start_message. Returns false if the declared Content-Length exceeds it.
  [[nodiscard]] bool limit_body(std::size_t max_body_bytes);
  // Returns the part of the body that was parsed since the previous call.
  std::string take_body();
  [[nodiscard]] std::size_t get_body_bytes() const;
  [[nodiscard]] bool is_message_complete() const;
  [[nodiscard]] bool is_keep_alive() const;
  [[nodiscard]] bool is_version_1_1() const;

  // Returns whether the headers are complete and say that the body extends to the end of the stream.
  [[nodiscard]] bool is_delimited_by_close() const;
  [[nodiscard]] std::size_t get_unparsed_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Both replace line breaks and NUL in every field by spaces, so that no value can inject a header.
SharedBytes format_request_head(const HttpRequest& request);
SharedBytes format_response_head(int status, const HttpHeaders& headers);

// Returns an RFC 9457 problem document.
HttpResponse make_problem_response(int status, const std::string& detail);

}  // namespace gridse::net
