#pragma once

// A linearizable in-memory substitute for etcd.

#include <algorithm>
#include <map>
#include <ranges>
#include <string>

#include "protocol/key_value.h"

namespace gridse::protocol {

class MemoryKeyValueStore {
 public:
  TransactionResult apply_transaction(const Transaction& transaction) {
    TransactionResult result{.revision = revision_};
    result.succeeded = std::ranges::all_of(transaction.comparisons, [this](const Comparison& comparison) {
      const auto entry = entries_.find(comparison.key);
      return comparison.mod_revision == (entry == entries_.end() ? 0 : entry->second.mod_revision);
    });
    for (const Operation& operation : result.succeeded ? transaction.on_success : transaction.on_failure) {
      std::visit([this, &result](const auto& alternative) { this->apply_operation(alternative, result); }, operation);
    }
    revision_ = result.revision;
    return result;
  }

  [[nodiscard]] const std::map<std::string, KeyValue>& get_entries() const { return entries_; }
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }

 private:
  auto find_range(const std::string& key, const std::string& range_end) {
    return std::pair(entries_.lower_bound(key),
                     range_end.empty() ? entries_.upper_bound(key) : entries_.lower_bound(std::max(key, range_end)));
  }

  void apply_operation(const RangeOperation& range, TransactionResult& result) {
    std::vector<KeyValue>& pairs = result.ranges.emplace_back();
    auto [entry, end] = find_range(range.key, range.range_end);
    for (; entry != end && (range.limit == 0 || std::ssize(pairs) < range.limit); ++entry) {
      pairs.push_back(entry->second);
    }
  }

  void apply_operation(const PutOperation& put, TransactionResult& result) {
    result.revision = revision_ + 1;
    entries_[put.key] = {put.key, put.value, result.revision};
  }

  void apply_operation(const DeleteOperation& range, TransactionResult& result) {
    const auto [begin, end] = find_range(range.key, range.range_end);
    if (begin != end) {
      result.revision = revision_ + 1;
      entries_.erase(begin, end);
    }
  }

  std::map<std::string, KeyValue> entries_;
  std::int64_t revision_ = 1;
};

}  // namespace gridse::protocol
