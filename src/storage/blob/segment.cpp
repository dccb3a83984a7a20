#include "storage/blob/segment.h"

#include <sqlite3.h>

#include <algorithm>
#include <cstdint>
#include <limits>

#include "common/compression.h"
#include "common/digest.h"

namespace gridse::storage {
namespace {

using protocol::BlobReference;

constexpr int kBusyTimeoutMs = 10'000;
constexpr std::size_t kPackBytes = std::size_t{128} << 10;
// Locks out other processes, and keeps the log's index in memory instead of in a file, so a full disk stays readable.
constexpr const char* kFileSystem = "unix-excl";

// Only for a new file: on an existing one, setting auto_vacuum is a write, which fails on a full disk.
constexpr const char* kCreation = "PRAGMA page_size = 16384; PRAGMA auto_vacuum = INCREMENTAL";

// Rows are appended in arrival order; only the small index is written at random positions.
constexpr const char* kInitialization = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 8192;
  PRAGMA journal_size_limit = 134217728;
  PRAGMA cell_size_check = ON;
  PRAGMA secure_delete = OFF;
  CREATE TABLE IF NOT EXISTS blobs (
    snapshot_id INTEGER, digest BLOB, stores BLOB, content BLOB, UNIQUE (snapshot_id, digest, stores));
  CREATE TABLE IF NOT EXISTS packs (pack_id INTEGER PRIMARY KEY, frames BLOB);
  CREATE TABLE IF NOT EXISTS packed_blobs (
    snapshot_id INTEGER, digest BLOB, stores BLOB, content_size INTEGER, pack_id INTEGER, frame_offset INTEGER,
    frame_size INTEGER, PRIMARY KEY (snapshot_id, digest, stores)) WITHOUT ROWID;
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

// Reads only the frame's pages of the pack. The result is empty if the pack is absent or does not have that range.
std::string read_frame(const SQLite::Database& database, std::int64_t pack_id, int offset, int size) {
  sqlite3_blob* handle = nullptr;
  int status = sqlite3_blob_open(database.getHandle(), "main", "packs", "frames", pack_id, /*flags=*/0, &handle);
  const std::unique_ptr<sqlite3_blob, decltype(&sqlite3_blob_close)> pack(handle, sqlite3_blob_close);
  std::string frame;
  if (status == SQLITE_OK) {
    frame.resize(std::clamp(size, 0, sqlite3_blob_bytes(handle)));
    status = sqlite3_blob_read(handle, frame.data(), static_cast<int>(frame.size()), offset);
  }
  if (status != SQLITE_OK && status != SQLITE_ERROR) {
    throw SQLite::Exception(database.getHandle(), status);
  }
  return status == SQLITE_OK ? std::move(frame) : "";
}

// `row` has the columns content, content_size, pack_id, frame_offset and frame_size.
std::string read_content(const SQLite::Database& database, const SQLite::Statement& row) {
  if (row.isColumnNull(1)) {
    return row.getColumn(0).getString();
  }
  const std::string frame = read_frame(database, row.getColumn(2), row.getColumn(3), row.getColumn(4));
  // A malformed frame is corrupt content, which the digest check detects.
  return decompress_frame(frame, row.getColumn(1).getInt64()).value_or("");
}

}  // namespace

Segment::Segment(const std::filesystem::path& path)
    : database_(path.c_str(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX, kBusyTimeoutMs,
                kFileSystem) {
  if (database_.execAndGet("PRAGMA page_count").getInt64() == 0) {
    database_.exec(kCreation);
  }
  database_.exec(kInitialization);
}

Segment::ActiveStatement Segment::prepare_statement(const char* text) {
  return {&statements_.try_emplace(text, database_, text).first->second,
          [](SQLite::Statement* statement) { statement->tryReset(); }};
}

void Segment::write_blobs(const std::vector<const protocol::Blob*>& blobs) {
  SQLite::Transaction transaction(database_);
  // A repeated write changes nothing and needs no fsync, unless the stored content is corrupt.
  const ActiveStatement insert = prepare_statement(R"(
    INSERT INTO blobs VALUES (:snapshot_id, :digest, :stores, :content)
    ON CONFLICT DO UPDATE SET content = excluded.content WHERE content IS NOT excluded.content)");
  for (const protocol::Blob* blob : blobs) {
    bind_reference(*insert, blob->reference());
    insert->bindNoCopy(":content", static_cast<const void*>(blob->content().data()),
                       static_cast<int>(blob->content().size()));
    insert->exec();
    insert->reset();
  }
  transaction.commit();
}

std::optional<std::string> Segment::read_blob(const BlobReference& reference) {
  const ActiveStatement query = prepare_statement(R"(
    SELECT content, NULL, NULL, NULL, NULL FROM blobs WHERE snapshot_id = :snapshot_id AND digest = :digest UNION ALL
    SELECT NULL, content_size, pack_id, frame_offset, frame_size FROM packed_blobs
    WHERE snapshot_id = :snapshot_id AND digest = :digest)");
  bind_address(*query, reference);
  std::optional<std::string> content;
  // A single row, the usual case, needs no digest.
  while (query->executeStep() && (!content || compute_digest(*content) != reference.digest())) {
    content = read_content(database_, *query);
  }
  return content;
}

void Segment::delete_blob_if_corrupt(const BlobReference& reference) {
  if (const auto content = read_blob(reference); !content || compute_digest(*content) == reference.digest()) {
    return;
  }
  for (const std::string table : {"blobs", "packed_blobs"}) {
    SQLite::Statement statement(database_,
                                "DELETE FROM " + table + " WHERE snapshot_id = :snapshot_id AND digest = :digest");
    bind_address(statement, reference);
    statement.exec();
  }
}

bool Segment::contains_blob(const BlobReference& reference) {
  const ActiveStatement query = prepare_statement(R"(
    SELECT 1 FROM blobs WHERE (snapshot_id, digest, stores) = (:snapshot_id, :digest, :stores) UNION ALL
    SELECT 1 FROM packed_blobs WHERE (snapshot_id, digest, stores) = (:snapshot_id, :digest, :stores))");
  bind_reference(*query, reference);
  return query->executeStep();
}

void Segment::list_blobs(const std::optional<BlobReference>& position, std::size_t limit,
                         std::vector<BlobReference>& references) {
  BlobReference end_position;
  end_position.set_snapshot_id(std::numeric_limits<std::int64_t>::max());
  // The last column repeats the condition, which a corrupt index can violate. A scan would then never end.
  SQLite::Statement query(database_, R"(
    SELECT snapshot_id, digest, stores, (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    FROM blobs WHERE (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    UNION
    SELECT snapshot_id, digest, stores, (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
    FROM packed_blobs WHERE (snapshot_id, digest, stores) < (:snapshot_id, :digest, :stores)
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

std::vector<CompressedBlob> Segment::compress_blobs(std::size_t byte_limit) {
  std::vector<CompressedBlob> blobs;
  SQLite::Statement query(database_, "SELECT rowid, content FROM blobs ORDER BY rowid");
  SQLite::Statement frame_query(database_, R"(
    SELECT pack_id, frame_offset FROM blobs JOIN packed_blobs USING (snapshot_id, digest) JOIN packs USING (pack_id)
    WHERE blobs.rowid = :row_id AND substr(frames, frame_offset + 1, frame_size) = :frame)");
  for (std::size_t byte_count = 0; byte_count < byte_limit && query.executeStep();) {
    CompressedBlob blob{.row_id = query.getColumn(0).getInt64(), .content = query.getColumn(1).getString()};
    blob.frame = compress_content(blob.content);
    frame_query.bind(":row_id", blob.row_id);
    bind_bytes(frame_query, ":frame", blob.frame);
    if (frame_query.executeStep()) {
      blob.location = {frame_query.getColumn(0).getInt64(), frame_query.getColumn(1).getInt64()};
    }
    frame_query.reset();
    byte_count += blob.content.size();
    blobs.push_back(std::move(blob));
  }
  return blobs;
}

std::size_t Segment::pack_blobs(const std::vector<CompressedBlob>& blobs) {
  SQLite::Transaction transaction(database_);
  SQLite::Statement entry_insert(database_, R"(
    REPLACE INTO packed_blobs SELECT snapshot_id, digest, stores, length(:content), :pack_id, :offset, :frame_size
    FROM blobs WHERE rowid = :row_id AND content = :content)");
  SQLite::Statement deletion(database_, "DELETE FROM blobs WHERE rowid = :row_id");
  // Returns false if the row has changed since it was compressed.
  const auto move_blob = [&](const CompressedBlob& blob, const FrameLocation& location) {
    entry_insert.reset();
    entry_insert.bind(":pack_id", location.pack_id);
    entry_insert.bind(":offset", location.offset);
    entry_insert.bind(":frame_size", std::ssize(blob.frame));
    entry_insert.bind(":row_id", blob.row_id);
    bind_bytes(entry_insert, ":content", blob.content);
    deletion.reset();
    deletion.bind(":row_id", blob.row_id);
    return entry_insert.exec() > 0 && deletion.exec() > 0;
  };

  std::int64_t pack_id = database_.execAndGet("SELECT max(pack_id) FROM packs").getInt64() + 1;
  std::string frames;
  std::size_t byte_count = 0;
  for (const CompressedBlob& blob : blobs) {
    if (move_blob(blob, blob.location.value_or(FrameLocation{pack_id, std::ssize(frames)}))) {
      byte_count += blob.content.size();
    }
    if (!blob.location) {
      frames += blob.frame;
    }
    if (frames.size() >= kPackBytes || (&blob == &blobs.back() && !frames.empty())) {
      SQLite::Statement insert(database_, "INSERT INTO packs VALUES (:pack_id, :frames)");
      insert.bind(":pack_id", pack_id++);
      bind_bytes(insert, ":frames", frames);
      insert.exec();
      frames.clear();
    }
  }
  transaction.commit();
  return byte_count;
}

void Segment::release_free_pages() { database_.exec("PRAGMA incremental_vacuum"); }

void Segment::run_checkpoint() { database_.exec("PRAGMA wal_checkpoint(PASSIVE)"); }

bool Segment::has_moved() {
  int result = 0;
  sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_HAS_MOVED, &result);
  return result != 0;
}

}  // namespace gridse::storage
