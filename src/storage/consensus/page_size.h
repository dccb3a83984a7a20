#pragma once

// The number of keys in the next page of a scan of etcd. A range's limit counts keys, but the time of a read depends on
// their values, which have up to 1.5 MiB.

#include <algorithm>
#include <span>

#include "cluster/key_value.h"

namespace gridse::storage {

class PageSize {
 public:
  explicit PageSize(std::int64_t max_key_count) : max_key_count_(max_key_count), key_count_(max_key_count) {}

  [[nodiscard]] std::int64_t get_key_count() const { return key_count_; }

  // Returns whether the page is full, so that another may follow.
  bool record_page(std::span<const protocol::KeyValue> entries) {
    const bool is_full = std::ssize(entries) == key_count_;
    std::int64_t largest_size = 1;
    for (const protocol::KeyValue& entry : entries) {
      largest_size = std::max(largest_size, std::ssize(entry.value));
    }
    key_count_ = std::clamp<std::int64_t>(kPageBytes / largest_size, 1, max_key_count_);
    return is_full;
  }

  // Returns whether the page should be read again, with fewer keys.
  bool record_error(std::string_view error) {
    if (error.find("timeout") == std::string_view::npos || key_count_ < kReductionFactor) {
      return false;
    }
    key_count_ /= kReductionFactor;
    return true;
  }

 private:
  static constexpr std::int64_t kPageBytes = std::int64_t{8} << 20;
  static constexpr std::int64_t kReductionFactor = 32;

  std::int64_t max_key_count_;
  std::int64_t key_count_;
};

}  // namespace gridse::storage
