#include "blob_store/repairer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "blob_store/disk_access.h"
#include "blob_store/inventory_scan.h"
#include "cluster/idle_phase.h"
#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

constexpr Duration kMinPollInterval{1000};
// Limits a store to 20 polls per second in a large cluster.
constexpr Duration kPollIntervalPerPeer{50};
constexpr int kMaxMissedPolls = 4;
constexpr std::size_t kBatchSize = 256;

}  // namespace

Repairer::Repairer(Environment& environment, Duration period, BlobDisk& disk, BlobWriter& writer)
    : environment_(environment), period_(period), disk_(disk), writer_(writer), client_(environment) {}

Duration Repairer::get_poll_interval() const {
  const auto peer_count = std::ranges::count(peers_ | std::views::values, false, &Peer::is_removed);
  return std::max<Duration>(kMinPollInterval, kPollIntervalPerPeer * peer_count);
}

void Repairer::handle_message(const std::string& sender, const Envelope& message) {
  client_.handle_message(sender, message);
  if (message.store().has_inventory_reply() && peers_.contains(sender) &&
      peers_.at(sender).unanswered_request_id == message.store().request_id()) {
    handle_page(sender, message.store().inventory_reply());
  }
}

void Repairer::set_peers(const std::vector<std::string>& peer_names) {
  rescan_peers();
  for (auto& [name, peer] : peers_) {
    peer.is_removed = true;
  }
  std::ranges::for_each(peer_names, std::bind_front(&Repairer::add_peer, this));
}

void Repairer::add_peer(const std::string& name) {
  const auto [entry, is_new] = peers_.try_emplace(name);
  entry->second.is_removed = false;
  if (is_new) {
    request_page(name);
  }
}

void Repairer::restore_blobs(const std::vector<BlobReference>& references) {
  ++restore_job_count_;
  Job job{.on_finished = [this](const Job& finished) {
    --restore_job_count_;
    if (finished.has_failed) {
      rescan_peers();
    }
  }};
  job.page.mutable_references()->Assign(references.begin(), references.end());
  add_job(std::move(job));
}

void Repairer::rescan_peers() {
  for (auto& [name, peer] : peers_) {
    peer.needs_rescan = true;
    peer.synchronized_time.reset();
  }
}

void Repairer::confirm_peers_are_intact(const std::function<void(bool)>& callback) {
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_) {
    if (!peer.is_removed) {
      names.push_back(name);
    }
  }
  if (names.empty() || !get_unsynchronized_peers().empty()) {
    callback(false);
    return;
  }
  client_.get_store_statuses(names, kProbeTimeout, [this, names, callback](const auto& statuses) {
    const auto is_intact = [](const auto& entry) {
      return entry.second.unchecked_segment_count() == 0 && entry.second.missing_blob_count() == 0;
    };
    callback(statuses.size() == names.size() && std::ranges::all_of(statuses, is_intact) &&
             get_unsynchronized_peers().empty());
  });
}

std::vector<std::string> Repairer::get_unsynchronized_peers() const {
  const Duration oldest_valid_time = environment_.get_monotonic_time() - kMaxMissedPolls * get_poll_interval();
  std::vector<std::string> names;
  for (const auto& [name, peer] : peers_) {
    if (!peer.is_removed &&
        (restore_job_count_ > 0 || !peer.synchronized_time || *peer.synchronized_time < oldest_valid_time)) {
      names.push_back(name);
    }
  }
  return names;
}

void Repairer::request_page(const std::string& peer_name) {
  const std::uint64_t request_id = environment_.generate_random_number();
  peers_.at(peer_name).unanswered_request_id = request_id;
  schedule_request(peer_name, request_id, Duration(0));
}

void Repairer::schedule_request(const std::string& peer_name, std::uint64_t request_id, Duration delay) {
  set_idle_phase_timer(environment_, period_, delay,
                       [this, peer_name, request_id] { send_request(peer_name, request_id); });
}

void Repairer::send_request(const std::string& peer_name, std::uint64_t request_id) {
  const Peer& peer = peers_.at(peer_name);
  if (peer.unanswered_request_id != request_id) {
    return;
  }
  Envelope request;
  request.mutable_store()->set_request_id(request_id);
  InventoryRequest& inventory = *request.mutable_store()->mutable_inventory_request();
  *inventory.mutable_cursor() = peer.cursor;
  inventory.set_store_version(environment_.get_membership().get_store_version());
  if (!peer.scan_steps.empty()) {
    *inventory.mutable_scan_step() = peer.scan_steps.front();
  }
  if (!peer.is_removed) {  // A joining store becomes a peer again.
    environment_.send_message(peer_name, request);
  }
  schedule_request(peer_name, request_id, get_poll_interval());
}

void Repairer::handle_page(const std::string& peer_name, const InventoryReply& page) {
  Peer& peer = peers_.at(peer_name);
  peer.unanswered_request_id.reset();
  peer.cursor = page.next_cursor();
  if (page.starts_scan()) {
    peer.scan_steps.clear();
    peer.synchronized_time.reset();
  } else if (!peer.scan_steps.empty()) {
    peer.scan_steps.pop_front();
  }
  add_job({.page = page,
           .on_finished = std::bind_front(&Repairer::finish_page, this, peer_name),
           .verifies_digests = !environment_.get_membership().is_active_store(peer_name)});
}

void Repairer::finish_page(const std::string& peer_name, const Job& job) {
  Peer& peer = peers_.at(peer_name);
  peer.needs_rescan = peer.needs_rescan || job.has_failed;
  peer.synchronized_time.reset();
  peer.scan_steps.insert(peer.scan_steps.begin(), job.next_scan_steps.begin(), job.next_scan_steps.end());
  if (!peer.scan_steps.empty()) {
    request_page(peer_name);
    return;
  }
  if (std::exchange(peer.needs_rescan, false)) {
    peer.cursor.Clear();
  } else {
    peer.synchronized_time = environment_.get_monotonic_time();
  }
  environment_.set_timer(get_poll_interval(), [this, peer_name] { request_page(peer_name); });
}

void Repairer::add_job(Job job) {
  jobs_.push_back(std::move(job));
  if (jobs_.size() == 1) {
    find_missing_blobs();
  }
}

void Repairer::find_missing_blobs() {
  const Duration start_time = environment_.get_monotonic_time();
  access_disk(
      environment_,
      [this, page = std::move(jobs_.front().page), verifies_digests = jobs_.front().verifies_digests] {
        std::vector<BlobReference> references(page.references().begin(), page.references().end());
        if (verifies_digests) {
          std::ranges::for_each(references, std::bind_front(&BlobDisk::delete_blob_if_corrupt, &disk_));
        }
        std::erase_if(references, [this](const BlobReference& reference) { return disk_.contains_blob(reference); });
        return std::pair(std::move(references), plan_scan_steps(disk_, page, /*lists_all_blobs=*/verifies_digests));
      },
      [this, start_time](auto result) {
        Job& job = jobs_.front();
        std::tie(job.missing_references, job.next_scan_steps) = std::move(result.value);
        job.has_failed = result.error.has_value();
        schedule_next_batch(start_time);
      });
}

void Repairer::schedule_next_batch(Duration start_time) {
  const Duration busy_time = environment_.get_monotonic_time() - start_time;
  set_idle_phase_timer(environment_, period_, std::min(busy_time, kMinPollInterval), [this] { fetch_next_batch(); });
}

void Repairer::fetch_next_batch() {
  std::vector<BlobReference>& missing = jobs_.front().missing_references;
  std::erase_if(missing, [this](const BlobReference& reference) {
    return reference.snapshot_id() != kPermanentSnapshotId && reference.snapshot_id() < first_retained_id_;
  });
  if (missing.empty()) {
    finish_job();
    return;
  }
  const auto batch_end = missing.begin() + static_cast<std::ptrdiff_t>(std::min(missing.size(), kBatchSize));
  const std::vector<BlobReference> batch(missing.begin(), batch_end);
  missing.erase(missing.begin(), batch_end);
  const auto store_contents = [this, batch](std::vector<std::optional<std::string>> contents) {
    std::vector<Blob> blobs;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (contents[index]) {
        *blobs.emplace_back().mutable_reference() = batch[index];
        blobs.back().set_content(std::move(*contents[index]));
      } else {
        jobs_.front().has_failed = true;
      }
    }
    store_batch(std::move(blobs));
  };
  // The only copy of an unacknowledged blob may be lost, and waiting for it would delay every other job.
  client_.get_blobs(batch, kBackgroundTransferTimeout, store_contents, ReadPurpose::kCopy);
}

void Repairer::store_batch(std::vector<Blob> blobs) {
  if (blobs.empty()) {
    finish_job();  // The source is unreachable; waiting for the remaining batches would delay the other jobs.
    return;
  }
  const std::size_t blob_count = blobs.size();
  const Duration start_time = environment_.get_monotonic_time();
  writer_.write_blobs(std::move(blobs), [this, blob_count, start_time](const std::string& error) {
    if (error.empty()) {
      repaired_blob_count_ += blob_count;
      schedule_next_batch(start_time);
    } else {
      jobs_.front().has_failed = true;
      environment_.set_timer(kMinPollInterval, [this] { finish_job(); });
    }
  });
}

void Repairer::finish_job() {
  jobs_.front().on_finished(jobs_.front());
  jobs_.pop_front();
  if (!jobs_.empty()) {
    find_missing_blobs();
  }
}

}  // namespace gridse::protocol
