#include "storage/blob/segment.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <algorithm>
#include <cstdint>
#include <limits>

#include "common/digest.h"

namespace gridse::storage {
namespace {

using protocol::BlobReference;

constexpr int kBusyTimeoutMs = 10'000;

// Locks out other processes, and keeps the log's index in memory instead of in a file, so a full disk stays readable.
constexpr const char* kFileSystem = "unix-excl";

// With synchronous = NORMAL, a power loss can undo the newest transactions but cannot corrupt the file.
constexpr const char* kInitialization = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = NORMAL;
  PRAGMA wal_autocheckpoint = 8192;
  PRAGMA cell_size_check = ON;
  PRAGMA secure_delete = OFF;
  CREATE TABLE IF NOT EXISTS blobs (
    snapshot_id INTEGER, digest BLOB, stores BLOB, content_offset INTEGER, content_size INTEGER,
    PRIMARY KEY (snapshot_id, digest, stores)) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, indexed_size INTEGER);
)";

void bind_bytes(SQLite::Statement& statement, const char* name, const std::string& bytes) {
  statement.bind(name, static_cast<const void*>(bytes.data()), static_cast<int>(bytes.size()));
}

// The result is valid until the statement's next step.
std::string_view view_bytes(const SQLite::Column& column) {
  return {static_cast<const char*>(column.getBlob()), static_cast<std::size_t>(column.getBytes())};
}

void bind_address(SQLite::Statement& statement, const BlobReference& reference) {
  statement.bind(":snapshot_id", reference.snapshot_id());
  bind_bytes(statement, ":digest", reference.digest());
}

// The `stores` column holds a serialized BlobReference in which only that field is set.
std::string encode_stores(const BlobReference& reference) {
  BlobReference replica_set;
  *replica_set.mutable_stores() = reference.stores();
  return replica_set.SerializeAsString();
}

void bind_reference(SQLite::Statement& statement, const BlobReference& reference) {
  bind_address(statement, reference);
  bind_bytes(statement, ":stores", encode_stores(reference));
}

}  // namespace

Segment::Segment(const std::filesystem::path& path)
    : log_(path),
      database_(path.string() + "-index", SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX,
                kBusyTimeoutMs, kFileSystem) {
  database_.exec(kInitialization);
  if (read_indexed_size() == log_.get_size()) {
    return;
  }
  database_.setBusyTimeout(0);
  try {
    write_blobs({});
  } catch (const std::runtime_error& error) {
    // Another connection is writing, or the disk is full. Reads must go on, and the next write indexes the tail.
    spdlog::debug("cannot index the end of {}: {}", path.string(), error.what());
  }
  database_.setBusyTimeout(kBusyTimeoutMs);
}

Segment::ActiveStatement Segment::prepare_statement(const char* text) {
  return {&statements_.try_emplace(text, database_, text).first->second,
          [](SQLite::Statement* statement) { statement->tryReset(); }};
}

void Segment::write_blobs(const std::vector<const protocol::Blob*>& blobs) {
  SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
  index_log_tail();
  std::vector<const protocol::Blob*> new_blobs;
  std::ranges::copy_if(blobs, std::back_inserter(new_blobs), [this](const protocol::Blob* blob) {
    const std::optional<Extent> extent = find_entry(blob->reference());
    return !extent || log_.read_extent(*extent) != blob->content();
  });
  if (!new_blobs.empty()) {
    const std::vector<Extent> extents = log_.append_blobs(new_blobs);
    for (std::size_t index = 0; index < extents.size(); ++index) {
      insert_entry(new_blobs[index]->reference(), extents[index]);
    }
    write_indexed_size();
  }
  transaction.commit();
  check_files();
}

std::int64_t Segment::read_indexed_size() {
  const ActiveStatement query = prepare_statement("SELECT indexed_size FROM log");
  const std::int64_t indexed_size = query->executeStep() ? query->getColumn(0).getInt64() : 0;
  if (indexed_size < 0 || indexed_size > log_.get_size()) {
    throw SQLite::Exception("the log is shorter than its index records", SQLITE_CORRUPT);
  }
  return indexed_size;
}

void Segment::write_indexed_size() {
  const ActiveStatement statement = prepare_statement("REPLACE INTO log VALUES (0, :indexed_size)");
  statement->bind(":indexed_size", log_.get_size());
  statement->exec();
}

void Segment::index_log_tail() {
  if (const std::int64_t indexed_size = read_indexed_size(); indexed_size < log_.get_size()) {
    log_.recover_blobs(indexed_size, std::bind_front(&Segment::insert_entry, this));
    write_indexed_size();
  }
}

void Segment::insert_entry(const BlobReference& reference, Extent extent) {
  const ActiveStatement statement =
      prepare_statement("REPLACE INTO blobs VALUES (:snapshot_id, :digest, :stores, :content_offset, :content_size)");
  bind_reference(*statement, reference);
  statement->bind(":content_offset", extent.offset);
  statement->bind(":content_size", extent.size);
  statement->exec();
}

std::optional<Extent> Segment::find_entry(const BlobReference& reference) {
  const ActiveStatement query = prepare_statement(R"(
    SELECT content_offset, content_size FROM blobs
    WHERE (snapshot_id, digest, stores) = (:snapshot_id, :digest, :stores))");
  bind_reference(*query, reference);
  return query->executeStep() ? std::optional(Extent{query->getColumn(0), query->getColumn(1)}) : std::nullopt;
}

std::optional<std::string> Segment::read_blob(const BlobReference& reference) {
  const ActiveStatement query = prepare_statement(
      "SELECT content_offset, content_size FROM blobs WHERE snapshot_id = :snapshot_id AND digest = :digest");
  bind_address(*query, reference);
  std::optional<std::string> content;
  // A single row, the usual case, needs no digest.
  while (query->executeStep() && (!content || compute_digest(*content) != reference.digest())) {
    content = log_.read_extent({query->getColumn(0), query->getColumn(1)});
  }
  return content;
}

bool Segment::delete_blob_if_corrupt(const BlobReference& reference) {
  if (const auto content = read_blob(reference); !content || compute_digest(*content) == reference.digest()) {
    return false;
  }
  SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
  index_log_tail();
  log_.append_padding();
  write_indexed_size();
  SQLite::Statement statement(database_, "DELETE FROM blobs WHERE snapshot_id = :snapshot_id AND digest = :digest");
  bind_address(statement, reference);
  statement.exec();
  transaction.commit();
  return true;
}

bool Segment::contains_blob(const BlobReference& reference) { return find_entry(reference).has_value(); }

void Segment::visit_blobs(const std::optional<BlobReference>& position,
                          const protocol::BlobDisk::BlobVisitor& visitor) {
  BlobReference end_position;
  end_position.set_snapshot_id(std::numeric_limits<std::int64_t>::max());
  SQLite::Statement query(database_, R"(
    SELECT snapshot_id, digest, stores FROM blobs WHERE (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    ORDER BY snapshot_id DESC, digest DESC, stores DESC)");
  bind_reference(query, position.value_or(end_position));
  // The buffers of these three are reused, so that a row costs no allocation.
  BlobReference reference = position.value_or(end_position);
  std::tuple key(reference.snapshot_id(), reference.digest(), encode_stores(reference));
  auto previous_key = key;
  while (query.executeStep()) {
    const std::array columns{query.getColumn(0), query.getColumn(1), query.getColumn(2)};
    const bool has_valid_types = columns[0].isInteger() && columns[1].isBlob() && columns[2].isBlob();
    key.swap(previous_key);
    key = std::tuple(columns[0].getInt64(), view_bytes(columns[1]), view_bytes(columns[2]));
    const auto& [snapshot_id, digest, stores] = key;
    // Such an entry hides its neighbors from lookups, and can keep a scan from ending.
    if (!has_valid_types || key >= previous_key || !reference.ParseFromString(stores)) {
      throw SQLite::Exception("an index entry is malformed or out of order", SQLITE_CORRUPT);
    }
    reference.set_snapshot_id(snapshot_id);
    reference.set_digest(digest);
    if (!visitor(reference)) {
      return;
    }
  }
}

void Segment::run_maintenance() {
  database_.exec("PRAGMA wal_checkpoint(PASSIVE)");
  std::ignore = read_indexed_size();
  check_files();
}

void Segment::check_files() {
  int has_index_moved = 0;
  sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_HAS_MOVED, &has_index_moved);
  if (has_index_moved != 0 || log_.has_moved()) {
    throw SQLite::Exception("a file was deleted or replaced", SQLITE_CORRUPT);
  }
}

}  // namespace gridse::storage
