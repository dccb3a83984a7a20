#pragma once

// A linearizable in-memory substitute for etcd. It throws for a transaction that etcd always refuses.

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <stdexcept>
#include <string>

#include "cluster/key_value.h"

namespace gridse::protocol {

class MemoryKeyValueStore {
 public:
  TransactionResult apply_transaction(const Transaction& transaction) {
    check_limits(transaction);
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
  // The defaults of etcd's --max-txn-ops and --max-request-bytes.
  static constexpr std::size_t kOperationLimit = 128;
  static constexpr std::size_t kRequestByteLimit = std::size_t{3} << 19;

  static void check_limits(const Transaction& transaction) {
    if (std::max({transaction.comparisons.size(), transaction.on_success.size(), transaction.on_failure.size()}) >
        kOperationLimit) {
      throw std::logic_error("etcd refuses a transaction with more than 128 operations");
    }
    if (check_puts(transaction.on_success) + check_puts(transaction.on_failure) > kRequestByteLimit) {
      throw std::logic_error("etcd refuses a transaction above 1.5 MiB");
    }
  }

  // Returns the size of the keys and values.
  static std::size_t check_puts(const std::vector<Operation>& operations) {
    std::set<std::string_view> keys;
    std::size_t byte_count = 0;
    for (const Operation& operation : operations) {
      if (const auto* put = std::get_if<PutOperation>(&operation)) {
        const auto deletes_key = [put](const Operation& other) {
          const auto* range = std::get_if<DeleteOperation>(&other);
          return range != nullptr && (put->key == range->key || (put->key > range->key && put->key < range->range_end));
        };
        if (!keys.insert(put->key).second || std::ranges::any_of(operations, deletes_key)) {
          throw std::logic_error("etcd refuses a transaction that writes this key twice: " + put->key);
        }
        byte_count += put->key.size() + put->value.size();
      }
    }
    return byte_count;
  }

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
