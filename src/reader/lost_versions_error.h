#pragma once

#include <fmt/format.h>

#include <cstdint>

#include "cluster/future.h"
#include "cluster/read_error.h"

namespace gridse::protocol {

// The stores did not return a topology version whose archive the restored backup lacked.
class LostVersionsError : public UnavailableError {
 public:
  LostVersionsError(std::int64_t first_version, std::int64_t last_version)
      : UnavailableError(fmt::format("topology versions {} to {} are unreadable, and the restored backup lacked them",
                                     first_version, last_version)),
        last_version_(last_version) {}

  [[nodiscard]] std::int64_t get_last_version() const { return last_version_; }

 private:
  std::int64_t last_version_;
};

// Returns `future`, or the result of `handler` if it fails with `Error`.
template <typename Error, typename Value, typename Handler>
Future<Value> catch_error(const Future<Value>& future, const Handler& handler) {
  Future<Value> result;
  future.on_ready([result, handler](const Future<Value>& ready) {
    if (!ready.get_error()) {
      result.set_result(ready);
      return;
    }
    try {
      std::rethrow_exception(ready.get_error());
    } catch (const Error& error) {
      result.set_result(Future(error).then(handler));
    } catch (const std::exception&) {
      result.set_error(std::current_exception());
    }
  });
  return result;
}

template <typename Value, typename Handler>
Future<Value> catch_lost_versions(const Future<Value>& future, const Handler& handler) {
  return catch_error<LostVersionsError>(future, handler);
}

}  // namespace gridse::protocol
