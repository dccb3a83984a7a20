#pragma once

// A least-recently-used cache of immutable values. Concurrent requests for one key share one load, and a failed load
// is not cached. Entries are evicted when their total size exceeds the capacity, and after a time without use.

#include <list>
#include <string>
#include <unordered_map>

#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::protocol {

template <typename Value>
struct SizedValue {
  Value value;
  std::size_t byte_count = 0;
};

template <typename Value>
class FutureCache {
 public:
  static constexpr Duration kIdleTimeout{20'000};
  static constexpr std::size_t kEntryOverheadBytes = 256;

  FutureCache(Environment& environment, std::size_t capacity_bytes)
      : environment_(environment), capacity_bytes_(capacity_bytes) {}

  // Smaller limits apply from the next insertion.
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }
  void set_capacity(std::size_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  // Also true while the value is loading.
  [[nodiscard]] bool contains(const std::string& key) const {
    return entries_by_key_.contains(key) || pending_loads_.contains(key);
  }

  // Removes a value that has been loaded, and returns it.
  std::optional<Value> take_value(const std::string& key) {
    const auto found = entries_by_key_.find(key);
    if (found == entries_by_key_.end() || !found->second->future.is_ready()) {
      return std::nullopt;
    }
    std::optional<Value> value = found->second->future.get_value();
    remove_entry(found->second);
    return value;
  }

  // `load` returns a Future<SizedValue<Value>>. It is called inside this call or not at all.
  template <typename Loader>
  Future<Value> find_or_load(const std::string& key, Loader load) {
    if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) {
      entries_.splice(entries_.end(), entries_, found->second);
      entries_.back().last_use_time = environment_.get_monotonic_time();
      return entries_.back().future;
    }
    if (const auto found = pending_loads_.find(key); found != pending_loads_.end()) {
      return found->second;
    }
    const Future<SizedValue<Value>> loaded = load();
    Future<Value> future = pending_loads_[key];
    loaded.on_ready([this, key, future](const Future<SizedValue<Value>>& ready) {
      pending_loads_.erase(key);
      if (ready.get_error()) {
        future.set_error(ready.get_error());
      } else {
        insert_entry({key, future, ready.get_value().byte_count + key.size() + kEntryOverheadBytes});
        future.set_result(ready.get_value().value);
      }
    });
    return future;
  }

 private:
  struct Entry {
    std::string key;
    Future<Value> future;
    std::size_t byte_count = 0;
    Duration last_use_time{};
  };

  void remove_entry(typename std::list<Entry>::iterator entry) {
    total_bytes_ -= entry->byte_count;
    entries_by_key_.erase(entry->key);
    entries_.erase(entry);
  }

  void insert_entry(Entry entry) {
    const Duration now = entry.last_use_time = environment_.get_monotonic_time();
    total_bytes_ += entry.byte_count;
    while (!entries_.empty() &&
           (total_bytes_ > capacity_bytes_ || now - entries_.front().last_use_time > idle_timeout_)) {
      remove_entry(entries_.begin());
    }
    const auto inserted = entries_.insert(entries_.end(), std::move(entry));
    entries_by_key_.emplace(inserted->key, inserted);
  }

  Environment& environment_;
  std::size_t capacity_bytes_;
  Duration idle_timeout_ = kIdleTimeout;
  std::size_t total_bytes_ = 0;
  std::list<Entry> entries_;  // least recently used first
  std::unordered_map<std::string_view, typename std::list<Entry>::iterator> entries_by_key_;
  std::unordered_map<std::string, Future<Value>> pending_loads_;
};

}  // namespace gridse::protocol
