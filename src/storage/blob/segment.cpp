#include "storage/blob/segment.h"

#include <sqlite3.h>

#include <cstdint>
#include <limits>

namespace gridse::storage {
namespace {

using protocol::BlobReference;

constexpr int kBusyTimeoutMs = 10'000;
// Locks out other processes, and keeps the log's index in memory instead of in a file, so a full disk stays readable.
constexpr const char* kFileSystem = "unix-excl";

// Rows are appended in arrival order; only the small index is written at random positions.
constexpr const char* kInitialization = R"(
  PRAGMA page_size = 16384;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 8192;
  PRAGMA journal_size_limit = 134217728;
  PRAGMA cell_size_check = ON;
  CREATE TABLE IF NOT EXISTS blobs (
    snapshot_id INTEGER, digest BLOB, stores BLOB, content BLOB, UNIQUE (snapshot_id, digest, stores));
)";

void bind_bytes(SQLite::Statement& statement, const char* name, const std::string& bytes) {
  statement.bind(name, static_cast<const void*>(bytes.data()), static_cast<int>(bytes.size()));
}

void bind_address(SQLite::Statement& statement, const BlobReference& reference) {
  statement.bind(":snapshot_id", reference.snapshot_id());
  bind_bytes(statement, ":digest", reference.digest());
}

// The `stores` column holds a serialized BlobReference in which only that field is set.
void bind_reference(SQLite::Statement& statement, const BlobReference& reference) {
  bind_address(statement, reference);
  BlobReference replica_set;
  *replica_set.mutable_stores() = reference.stores();
  bind_bytes(statement, ":stores", replica_set.SerializeAsString());
}

}  // namespace

Segment::Segment(const std::filesystem::path& path)
    : database_(path.c_str(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX, kBusyTimeoutMs,
                kFileSystem) {
  database_.exec(kInitialization);
}

void Segment::write_blobs(const std::vector<const protocol::Blob*>& blobs) {
  SQLite::Transaction transaction(database_);
  // A repeated write changes nothing and needs no fsync, unless the stored content is corrupt.
  SQLite::Statement insert(database_, R"(
    INSERT INTO blobs VALUES (:snapshot_id, :digest, :stores, :content)
    ON CONFLICT DO UPDATE SET content = excluded.content WHERE content IS NOT excluded.content)");
  for (const protocol::Blob* blob : blobs) {
    bind_reference(insert, blob->reference());
    insert.bindNoCopy(":content", static_cast<const void*>(blob->content().data()),
                      static_cast<int>(blob->content().size()));
    insert.exec();
    insert.reset();
  }
  transaction.commit();
}

std::optional<std::string> Segment::read_blob(const BlobReference& reference) {
  SQLite::Statement query(database_, "SELECT content FROM blobs WHERE snapshot_id = :snapshot_id AND digest = :digest");
  bind_address(query, reference);
  return query.executeStep() ? std::optional(query.getColumn(0).getString()) : std::nullopt;
}

void Segment::delete_blob(const BlobReference& reference) {
  SQLite::Statement statement(database_, "DELETE FROM blobs WHERE snapshot_id = :snapshot_id AND digest = :digest");
  bind_address(statement, reference);
  statement.exec();
}

bool Segment::contains_blob(const BlobReference& reference) {
  SQLite::Statement query(database_,
                          "SELECT 1 FROM blobs WHERE (snapshot_id, digest, stores) = (:snapshot_id, :digest, :stores)");
  bind_reference(query, reference);
  return query.executeStep();
}

void Segment::list_blobs(const std::optional<BlobReference>& position, std::size_t limit,
                         std::vector<BlobReference>& references) {
  BlobReference end_position;
  end_position.set_snapshot_id(std::numeric_limits<std::int64_t>::max());
  // The last column repeats the condition, which a corrupt index can violate. A scan would then never end.
  SQLite::Statement query(database_, R"(
    SELECT snapshot_id, digest, stores, (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    FROM blobs WHERE (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    ORDER BY snapshot_id DESC, digest DESC, stores DESC)");
  bind_reference(query, position.value_or(end_position));
  while (references.size() < limit && query.executeStep()) {
    BlobReference& reference = references.emplace_back();
    if (!reference.ParseFromString(query.getColumn(2).getString()) || query.getColumn(3).getInt() == 0) {
      throw SQLite::Exception("an index entry is malformed or out of order", SQLITE_CORRUPT);
    }
    reference.set_snapshot_id(query.getColumn(0).getInt64());
    reference.set_digest(query.getColumn(1).getString());
  }
}

void Segment::run_checkpoint() { database_.exec("PRAGMA wal_checkpoint(PASSIVE)"); }

bool Segment::has_moved() {
  int result = 0;
  sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_HAS_MOVED, &result);
  return result != 0;
}

}  // namespace gridse::storage
