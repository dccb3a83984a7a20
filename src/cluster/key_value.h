#pragma once

// The subset of etcd's transaction API that the protocol uses. Keys and values are raw bytes.

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace gridse::protocol {

// Holds if `key` was last modified at `mod_revision`. An absent key has revision 0.
struct Comparison {
  std::string key;
  std::int64_t mod_revision = 0;
};

// Reads the keys in [key, range_end) in ascending order, or only `key` if `range_end` is empty.
struct RangeOperation {
  std::string key;
  std::string range_end;
  std::int64_t limit = 0;  // 0 is unlimited, as in etcd
};

struct PutOperation {
  std::string key;
  std::string value;
};

// Deletes the keys in [key, range_end), or only `key` if `range_end` is empty.
struct DeleteOperation {
  std::string key;
  std::string range_end;
};

using Operation = std::variant<RangeOperation, PutOperation, DeleteOperation>;

// Atomically applies `on_success` if all comparisons hold, else `on_failure`. Only a transaction that writes passes
// through etcd's log; the result of any other may be out of date.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<Operation> on_success;
  std::vector<Operation> on_failure;
};

struct KeyValue {
  std::string key;
  std::string value;
  std::int64_t mod_revision = 0;
};

struct TransactionResult {
  bool succeeded = false;
  // The revision after the transaction, which is the mod_revision of every key that it wrote.
  std::int64_t revision = 0;
  // One entry per RangeOperation of the applied branch, in order. Other operations have no entry.
  std::vector<std::vector<KeyValue>> ranges;
};

}  // namespace gridse::protocol
