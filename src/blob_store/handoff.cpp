#include "blob_store/handoff.h"

#include <fmt/format.h>

#include "cluster/record_codec.h"
#include "common/compression.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

// etcd limits a range only by count, and the consensus nodes verify 1,024 values at a time.
constexpr std::size_t kPartBytes = std::size_t{16} << 10;

}  // namespace

std::string get_hint_prefix(std::string_view store) { return fmt::format("{}{}/", kHintKeyPrefix, store); }

std::string parse_hint_store(std::string_view key) {
  key.remove_prefix(std::string_view(kHintKeyPrefix).size());
  return std::string(key.substr(0, key.find('/')));
}

std::string parse_hint_prefix(std::string_view key) { return std::string(key.substr(0, key.rfind('/') + 1)); }

std::size_t count_hint_parts(const Blob& blob) { return (blob.content().size() / kPartBytes) + 1; }

PutOperation encode_hint_part(std::string_view store, const Blob& blob, std::size_t part_index) {
  HintPart part;
  *part.mutable_reference() = blob.reference();
  part.set_content(compress_content(std::string_view(blob.content()).substr(part_index * kPartBytes, kPartBytes)));
  return {fmt::format("{}{}/{:06}", get_hint_prefix(store), encode_hex(blob.reference().digest()), part_index),
          encode_record(std::move(part))};
}

Blob join_hint_parts(std::span<const KeyValue> parts) {
  Blob blob;
  for (const KeyValue& pair : parts) {
    const auto part = decode_record<HintPart>(pair.value);
    *blob.mutable_reference() = part.reference();
    blob.mutable_content()->append(decompress_content(part.content()));
  }
  return blob;
}

}  // namespace gridse::protocol
