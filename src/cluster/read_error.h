#pragma once

#include <stdexcept>

namespace gridse::protocol {

// The requested snapshot, version or element does not exist, or is not decided yet.
class NotFoundError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// etcd or the stores did not answer, or the gateway is overloaded. The read may succeed later or on another gateway.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The gateway has more reads of this kind than it can serve.
class OverloadError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

}  // namespace gridse::protocol
