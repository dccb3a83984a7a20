// Compares storage engines on the store's workload. Results: journal/blob-engine.md.
//
//   g++ -std=c++20 -O2 compare_engines.cpp -llmdb -lrocksdb -lsqlite3 && ./a.out ENGINE EMPTY_DIRECTORY
#include <fcntl.h>
#include <lmdb.h>
#include <rocksdb/db.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <functional>
#include <random>
#include <thread>

using Batch = std::vector<std::pair<std::string, std::string_view>>;
struct Engine {
  std::function<void(const Batch&)> commit_batch;
  std::function<void()> run_idle_work = [] {};
};

void check_success(bool succeeded) {
  if (!succeeded) std::abort();
}

Engine open_append_file(const std::string& directory) {
  const int file = open((directory + "/log").c_str(), O_CREAT | O_WRONLY | O_APPEND, 0600);
  return {[=](const Batch& batch) {
    for (const auto& [key, value] : batch) check_success(write(file, value.data(), value.size()) > 0);
    check_success(fdatasync(file) == 0);
  }};
}

Engine open_lmdb(const std::string& directory) {
  MDB_env* environment;
  mdb_env_create(&environment);
  mdb_env_set_mapsize(environment, 1ULL << 40);
  check_success(mdb_env_open(environment, directory.c_str(), 0, 0600) == 0);
  return {[=](const Batch& batch) {
    MDB_txn* transaction;
    MDB_dbi table;
    mdb_txn_begin(environment, nullptr, 0, &transaction);
    mdb_dbi_open(transaction, nullptr, 0, &table);
    for (const auto& [key, value] : batch) {
      MDB_val raw_key{key.size(), const_cast<char*>(key.data())}, raw_value{value.size(), const_cast<char*>(value.data())};
      check_success(mdb_put(transaction, table, &raw_key, &raw_value, 0) == 0);
    }
    check_success(mdb_txn_commit(transaction) == 0);
  }};
}

Engine open_rocksdb(const std::string& directory) {
  rocksdb::Options options;
  options.create_if_missing = options.enable_blob_files = true;
  options.compression = rocksdb::kNoCompression;
  rocksdb::DB* database;
  check_success(rocksdb::DB::Open(options, directory, &database).ok());
  return {[=](const Batch& batch) {
    rocksdb::WriteBatch writes;
    for (const auto& [key, value] : batch) writes.Put(key, value);
    rocksdb::WriteOptions write_options;
    write_options.sync = true;
    check_success(database->Write(write_options, &writes).ok());
  }};
}

Engine open_sqlite(const std::string& directory, const std::string& journal_mode, const std::string& page_size) {
  sqlite3* database;
  sqlite3_open((directory + "/db").c_str(), &database);
  const auto execute = [=](const std::string& sql) { check_success(sqlite3_exec(database, sql.c_str(), 0, 0, 0) == 0); };
  execute("PRAGMA page_size=" + page_size + "; PRAGMA journal_mode=" + journal_mode +
          "; PRAGMA synchronous=FULL; PRAGMA wal_autocheckpoint=0; CREATE TABLE blobs(key BLOB UNIQUE, content BLOB)");
  sqlite3_stmt* insert;
  sqlite3_prepare_v2(database, "INSERT INTO blobs VALUES(?, ?)", -1, &insert, nullptr);
  return {[=](const Batch& batch) {
            execute("BEGIN");
            for (const auto& [key, value] : batch) {
              sqlite3_bind_blob(insert, 1, key.data(), key.size(), nullptr);
              sqlite3_bind_blob(insert, 2, value.data(), value.size(), nullptr);
              check_success(sqlite3_step(insert) == SQLITE_DONE);
              sqlite3_reset(insert);
            }
            execute("COMMIT");
          },
          [=] { execute("PRAGMA wal_checkpoint"); }};
}

// ENGINE is append, lmdb, rocksdb, or SQLite's JOURNAL_MODE-PAGE_SIZE.
Engine open_engine(const std::string& name, const std::string& directory) {
  if (name == "append") return open_append_file(directory);
  if (name == "lmdb") return open_lmdb(directory);
  if (name == "rocksdb") return open_rocksdb(directory);
  return open_sqlite(directory, name.substr(0, name.find('-')), name.substr(name.find('-') + 1));
}

int main(int, char** arguments) {
  const Engine engine = open_engine(arguments[1], arguments[2]);
  std::mt19937_64 random(1);
  std::string pool(1 << 24, 0);
  for (char& byte : pool) byte = random();
  std::vector<double> times_ms;
  double payload_bytes = 0;
  for (int snapshot = 0; snapshot < 60; ++snapshot) {
    const auto start = std::chrono::steady_clock::now();
    for (int commit = 0; commit < 8; ++commit) {
      Batch batch;
      for (int blob = 0; blob < 50; ++blob) {
        const std::size_t size = 2000 * std::pow(50, std::uniform_real_distribution<>()(random));
        batch.emplace_back(std::to_string(100000 + snapshot) + pool.substr(random() % (1 << 23), 32),
                           std::string_view(pool).substr(random() % (1 << 23), size));
        payload_bytes += size;
      }
      engine.commit_batch(batch);
    }
    times_ms.push_back(std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count());
    engine.run_idle_work();
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
  }
  std::ranges::sort(times_ms);
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%-14s p50 %5.1f ms  max %6.1f ms  CPU %5.1f ms  amplification %.2f  RSS %ld MB\n", arguments[1],
              times_ms[30], times_ms.back(), 1e3 * std::clock() / CLOCKS_PER_SEC / 60,
              512.0 * usage.ru_oublock / payload_bytes, usage.ru_maxrss / 1024);
  std::fflush(stdout);
  _exit(0);
}
