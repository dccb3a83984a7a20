#pragma once

// Restores this store's copies: follows the inventory of each of its peers, and fetches each listed blob that is
// missing here. One small batch is in progress at a time, with a delay after each, and only in the idle phase.

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "blob_store/blob_client.h"
#include "blob_store/blob_disk.h"
#include "blob_store/blob_writer.h"

namespace gridse::protocol {

class Repairer {
 public:
  Repairer(Environment& environment, Duration period, BlobDisk& disk, BlobWriter& writer);

  void handle_message(const std::string& sender, const Envelope& message);

  // Does nothing for a store that is already a peer.
  void add_peer(const std::string& name);
  // Replaces the peers, and reads all inventories from the beginning.
  void set_peers(const std::vector<std::string>& peer_names);
  // Fetches blobs that this store has lost.
  void restore_blobs(const std::vector<BlobReference>& references);
  // Reads all inventories from the beginning, after the loss of an unknown set of blobs.
  void rescan_peers();
  // Keeps expired blobs from being copied back from a store that has not deleted them yet.
  void ignore_snapshots_before(std::int64_t snapshot_id) { first_retained_id_ = snapshot_id; }

  // Passes true if this store is synchronized, and it has peers, all of which are checked and miss no blob.
  void confirm_peers_are_intact(const std::function<void(bool)>& callback);

  [[nodiscard]] std::vector<std::string> get_unsynchronized_peers() const;
  [[nodiscard]] std::uint64_t get_repaired_blob_count() const { return repaired_blob_count_; }

 private:
  struct Peer {
    // The entry stays, because pending callbacks refer to it.
    bool is_removed = false;
    InventoryCursor cursor;
    // The rest of the scan, most urgent first.
    std::deque<ScanStep> scan_steps;
    std::optional<std::uint64_t> unanswered_request_id;
    // A blob before `cursor` may be missing here, so another scan must follow the current one.
    bool needs_rescan = false;
    // When this store last had every blob in the peer's inventory; empty during a scan.
    std::optional<Duration> synchronized_time;
  };

  struct Job {
    InventoryReply page;
    std::function<void(const Job&)> on_finished;
    // Set for the blobs of a draining store, which may have the last intact copy.
    bool verifies_digests = false;
    bool has_failed = false;
    // The results of comparing `page` with the disk.
    std::vector<BlobReference> missing_references;
    std::vector<ScanStep> next_scan_steps;
  };

  [[nodiscard]] Duration get_poll_interval() const;
  void request_page(const std::string& peer_name);
  void schedule_request(const std::string& peer_name, std::uint64_t request_id, Duration delay);
  void send_request(const std::string& peer_name, std::uint64_t request_id);
  void handle_page(const std::string& peer_name, const InventoryReply& page);
  void finish_page(const std::string& peer_name, const Job& job);

  void add_job(Job job);
  // These work on the first of `jobs_`.
  void find_missing_blobs();
  void schedule_next_batch(Duration start_time);
  void fetch_next_batch();
  void store_batch(std::vector<Blob> blobs);
  void finish_job();

  Environment& environment_;
  Duration period_;
  BlobDisk& disk_;
  BlobWriter& writer_;
  BlobClient client_;

  std::map<std::string, Peer> peers_;
  std::deque<Job> jobs_;
  // The jobs of restore_blobs.
  std::size_t restore_job_count_ = 0;
  std::int64_t first_retained_id_ = 0;
  std::uint64_t repaired_blob_count_ = 0;
};

}  // namespace gridse::protocol
