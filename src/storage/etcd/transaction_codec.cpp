#include "storage/etcd/transaction_codec.h"

#include <fmt/format.h>

#include <boost/beast/core/detail/base64.hpp>
#include <utility>

#include "storage/etcd/checksum.h"

namespace gridse::storage {
namespace {

namespace base64 = boost::beast::detail::base64;

constexpr std::size_t kChecksumLength = 8;

std::string encode_base64(const std::string& bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return bytes;
}

std::string append_checksum(const std::string& key, const std::string& value) {
  return fmt::format("{}{:0{}x}", value, extend_checksum(extend_checksum(0, key), value), kChecksumLength);
}

Json encode_operation(const protocol::RangeOperation& range) {
  return {{"request_range",
           {{"key", encode_base64(range.key)}, {"range_end", encode_base64(range.range_end)}, {"limit", range.limit}}}};
}

Json encode_operation(const protocol::PutOperation& put) {
  return {{"request_put",
           {{"key", encode_base64(put.key)}, {"value", encode_base64(append_checksum(put.key, put.value))}}}};
}

Json encode_operation(const protocol::DeleteOperation& deletion) {
  return {{"request_delete_range",
           {{"key", encode_base64(deletion.key)}, {"range_end", encode_base64(deletion.range_end)}}}};
}

Json encode_operations(const std::vector<protocol::Operation>& operations) {
  Json array = Json::array();
  for (const protocol::Operation& operation : operations) {
    array.push_back(std::visit([](const auto& alternative) { return encode_operation(alternative); }, operation));
  }
  return array;
}

void decode_range(const Json& range, DecodedResult& decoded) {
  std::vector<protocol::KeyValue>& entries = decoded.result.ranges.emplace_back();
  for (const Json& element : get_array(range, "kvs")) {
    const std::string stored_value = decode_base64(element.value("value", ""));
    protocol::KeyValue& entry = entries.emplace_back();
    entry.key = decode_base64(element.value("key", ""));
    entry.value = stored_value.substr(0, std::max(stored_value.size(), kChecksumLength) - kChecksumLength);
    entry.mod_revision = get_integer(element, "mod_revision");
    if (append_checksum(entry.key, entry.value) != stored_value) {
      ++decoded.corrupt_value_count;
    }
  }
}

}  // namespace

Json encode_transaction(const protocol::Transaction& transaction) {
  Json comparisons = Json::array();
  for (const protocol::Comparison& comparison : transaction.comparisons) {
    comparisons.push_back({{"key", encode_base64(comparison.key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", comparison.mod_revision}});
  }
  return {{"compare", std::move(comparisons)},
          {"success", encode_operations(transaction.on_success)},
          {"failure", encode_operations(transaction.on_failure)}};
}

std::optional<DecodedResult> decode_transaction_result(const GatewayResult& response) {
  if (!response.body) {
    return std::nullopt;
  }
  try {
    DecodedResult decoded;
    decoded.result.succeeded = response.body->value("succeeded", false);
    decoded.result.revision = get_integer(response.body->at("header"), "revision");
    for (const Json& element : get_array(*response.body, "responses")) {
      if (element.contains("response_range")) {
        decode_range(element.at("response_range"), decoded);
      }
    }
    return decoded;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace gridse::storage
