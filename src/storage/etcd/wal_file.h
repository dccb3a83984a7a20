#pragma once

// The files of the write-ahead log of etcd 3.4 and 3.5. Functions throw std::runtime_error.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

#include "storage/etcd/wal.pb.h"

namespace gridse::storage {

inline std::filesystem::path get_wal_directory(const std::filesystem::path& etcd_directory) {
  return etcd_directory / "member" / "wal";
}

// Sorted by name, which is by age. `directory` need not exist.
std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory, std::string_view extension);

// Where the next record belongs, and the checksum that it extends.
struct WalEnd {
  std::size_t file_offset = 0;
  std::uint32_t checksum = 0;
};

// As in etcd, the file ends at the first record that has a sector of zeros.
WalEnd read_wal_file(const std::filesystem::path& path, const std::function<void(const wal::Record&)>& visit_record);

// Returns the types of the records after `file_offset` whose checksum extends that of the record before them.
std::vector<wal::Record::Type> list_later_records(const std::filesystem::path& path, std::size_t file_offset);

// Returns the bytes of a record, and extends `checksum` by it.
std::string encode_wal_record(wal::Record::Type type, const std::string& data, std::uint32_t& checksum);

template <typename Message>
Message parse_record_data(const wal::Record& record) {
  Message message;
  if (!message.ParseFromString(record.data())) {
    throw std::runtime_error("malformed " + message.GetTypeName());
  }
  return message;
}

}  // namespace gridse::storage
