#pragma once

// Converts transactions to and from the JSON of etcd's gateway.
//
// etcd's database has no checksums, so each stored value ends with the CRC-32C of its key and content, as eight
// hexadecimal digits.

#include <optional>

#include "cluster/key_value.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {

inline constexpr const char* kTransactionPath = "/v3/kv/txn";
// Deleting this key sends a transaction through the log, and changes nothing.
inline constexpr const char* kUnusedKey = "gridse/quorum-probe";

struct DecodedResult {
  protocol::TransactionResult result;
  int corrupt_value_count = 0;
};

Json encode_transaction(const protocol::Transaction& transaction);

// Returns std::nullopt if the call failed or its body is not a transaction's result.
std::optional<DecodedResult> decode_transaction_result(const GatewayResult& response);

}  // namespace gridse::storage
