#include "storage/etcd/database_file.h"

#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <fstream>
#include <stdexcept>
#include <string>

namespace gridse::storage {
namespace {

// The structures of bbolt's file format 2, which uses the machine's byte order.
struct PageHeader {
  std::uint64_t id;
  std::uint16_t flags;
  std::uint16_t element_count;
  std::uint32_t overflow_page_count;
};

// A bucket whose root page is 0 has its only page directly after this.
struct Bucket {
  std::uint64_t root_page_id;
  std::uint64_t sequence;
};

struct Meta {
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t page_bytes;
  std::uint32_t flags;
  Bucket root;
  std::uint64_t freelist_page_id;
  std::uint64_t page_count;
  std::uint64_t transaction_id;
  std::uint64_t checksum;  // FNV-1a of the fields above.
};

// `key_offset` counts from the element. A leaf's value follows its key.
struct BranchElement {
  std::uint32_t key_offset;
  std::uint32_t key_bytes;
  std::uint64_t child_page_id;
};

struct LeafElement {
  std::uint32_t flags;
  std::uint32_t key_offset;
  std::uint32_t key_bytes;
  std::uint32_t value_bytes;
};

constexpr std::uint16_t kBranchPageFlag = 1;
// These two end the search in a corrupt file. The names of etcd's buckets and of the keys in `meta` are shorter.
constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxKeyBytes = 256;

std::uint64_t compute_checksum(const Meta& meta) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : std::string_view(reinterpret_cast<const char*>(&meta), offsetof(Meta, checksum))) {
    hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001b3;
  }
  return hash;
}

// Methods throw std::runtime_error.
class DatabaseFile {
 public:
  // The first two pages each hold a Meta, and the valid one with the later transaction applies.
  explicit DatabaseFile(const std::filesystem::path& path)
      : file_(path, std::ios::binary), meta_(read_struct<Meta>(sizeof(PageHeader))) {
    const bool is_valid = meta_.checksum == compute_checksum(meta_);
    const Meta other = read_struct<Meta>((is_valid ? meta_.page_bytes : ::getpagesize()) + sizeof(PageHeader));
    if (other.checksum == compute_checksum(other) && (!is_valid || other.transaction_id > meta_.transaction_id)) {
      meta_ = other;
    } else if (!is_valid) {
      throw std::runtime_error("no meta page is valid");
    }
  }

  template <typename Struct>
  Struct read_struct(std::uint64_t offset) {
    Struct value{};
    read_bytes(offset, reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }

  // Returns the offset of the value.
  std::uint64_t find_value(std::string_view bucket_name, std::string_view key) {
    const std::uint64_t offset = search_tree(meta_.root.root_page_id * meta_.page_bytes, bucket_name, kMaxDepth);
    const std::uint64_t page_id = read_struct<Bucket>(offset).root_page_id;
    return search_tree(page_id == 0 ? offset + sizeof(Bucket) : page_id * meta_.page_bytes, key, kMaxDepth);
  }

 private:
  void read_bytes(std::uint64_t offset, char* output, std::size_t byte_count) {
    if (!file_.seekg(static_cast<std::streamoff>(offset)).read(output, static_cast<std::streamsize>(byte_count))) {
      throw std::runtime_error("the file ends early");
    }
  }

  std::string read_key(std::uint64_t element_offset, const auto& element) {
    std::string key(std::min<std::size_t>(element.key_bytes, kMaxKeyBytes), '\0');
    read_bytes(element_offset + element.key_offset, key.data(), key.size());
    return key;
  }

  std::uint64_t search_tree(std::uint64_t page_offset, std::string_view key, int depth_limit) {
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    const auto page = read_struct<PageHeader>(page_offset);
    for (std::size_t index = page.element_count; depth_limit > 0 && index-- > 0;) {
      const std::uint64_t offset = page_offset + sizeof(page) + (index * sizeof(LeafElement));
      if (page.flags == kBranchPageFlag) {
        if (const auto element = read_struct<BranchElement>(offset); read_key(offset, element) <= key) {
          return search_tree(element.child_page_id * meta_.page_bytes, key, depth_limit - 1);
        }
      } else if (const auto element = read_struct<LeafElement>(offset); read_key(offset, element) == key) {
        return offset + element.key_offset + element.key_bytes;
      }
    }
    throw std::runtime_error("the key is absent");
  }

  std::ifstream file_;
  Meta meta_;
};

}  // namespace

std::optional<std::uint64_t> read_applied_index(const std::filesystem::path& etcd_directory) try {
  DatabaseFile database(etcd_directory / "member" / "snap" / "db");
  return boost::endian::big_to_native(
      database.read_struct<std::uint64_t>(database.find_value("meta", "consistent_index")));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace gridse::storage
