#include "blob_store/put_operation.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "blob_store/handoff.h"
#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// One such transaction is in flight at a time, so a commit waits behind at most 256 KiB of a model.
constexpr std::size_t kHintPartsPerTransaction = 16;

// A request is in a store's memory several times, so a model is written in parts of this size, one after another.
constexpr std::size_t kBytesPerOperation = std::size_t{8} << 20;

class PutBlobsOperation final : public StoreOperation {
 public:
  PutBlobsOperation(StoreChannel& channel, std::optional<std::string> recipient, std::vector<Blob> blobs,
                    Duration timeout, BlobClient::PutCallback callback, HintUse hints)
      : StoreOperation(channel),
        recipient_(std::move(recipient)),
        blobs_(std::move(blobs)),
        timeout_(timeout),
        callback_(std::move(callback)),
        hints_(hints) {
    assign_blobs();
  }

  void set_blob_callback(std::function<void(std::size_t)> on_durable) { on_durable_ = std::move(on_durable); }

 private:
  // The index of a blob, and of one of its parts.
  using HintPartId = std::pair<std::size_t, std::size_t>;

  struct Copies {
    std::vector<std::string> stores;
    std::set<std::string> acknowledged_stores;
    bool is_durable = false;
  };

  struct Batch {
    std::vector<std::size_t> blob_indices;
    // A resent request keeps its ID, so that a store that is still writing it can ignore it.
    std::optional<std::uint64_t> request_id;
    // Of the probes since the last transmission.
    std::optional<std::uint64_t> probe_id;
    // Of the permanent blobs: the parts that etcd has not confirmed.
    std::set<HintPartId> missing_hint_parts;
  };

  void assign_blobs() {
    const Membership& membership = channel_.get_environment().get_membership();
    store_version_ = membership.get_store_version();
    copies_.clear();
    unacknowledged_.clear();
    // The store and the digest are the key of a hint, and etcd refuses a transaction that puts one key twice.
    std::set<std::pair<std::string, std::string>> hint_keys;
    for (std::size_t index = 0; index < blobs_.size(); ++index) {
      const BlobReference& reference = blobs_[index].reference();
      const std::vector<std::string> stores = recipient_ && membership.is_active_store(*recipient_)
                                                  ? std::vector{*recipient_}
                                                  : membership.locate_copies(reference);
      copies_.push_back({stores});
      const std::size_t part_count =
          reference.snapshot_id() == kPermanentSnapshotId ? count_hint_parts(blobs_[index]) : 0;
      for (const std::string& store : stores) {
        Batch& batch = unacknowledged_[store];
        if (batch.blob_indices.empty() || batch.blob_indices.back() != index) {
          batch.blob_indices.push_back(index);
        }
        if (part_count == 0 || !hint_keys.emplace(store, reference.digest()).second) {
          continue;
        }
        for (std::size_t part_index = 0; part_index < part_count; ++part_index) {
          batch.missing_hint_parts.emplace(index, part_index);
        }
      }
    }
  }

  void send_requests() override {
    for (auto& [store, batch] : unacknowledged_) {
      send_batch(store, batch);
    }
    schedule_probes(kResendDelay);
  }

  void schedule_probes(Duration delay) {
    set_timer(delay, [this, delay] {
      // A draining store acknowledges no write, so the operation restarts with its substitutes.
      if (store_version_ != channel_.get_environment().get_membership().get_store_version()) {
        assign_blobs();
        send_requests();
        return;
      }
      for (auto& [store, batch] : unacknowledged_) {
        send_probe(store, batch);
      }
      // Only retransmissions back off. Probes are small, and must find a store soon after its outage.
      schedule_probes(std::exchange(has_resent_, false) ? increase_retry_delay(delay, timeout_) : kRetryDelayLimit);
    });
  }

  // Resending a write that only waits in a queue would multiply the load of an overloaded store. A store answers writes
  // in order, so a write has failed if a later, empty one succeeds first (journal/overload.md).
  void send_probe(const std::string& store, Batch& batch) {
    if (!batch.probe_id) {
      batch.probe_id = register_request([this, store](const StoreMessage& reply) {
        if (const auto failed = unacknowledged_.find(store); is_write_acknowledgement(reply) &&
                                                             failed != unacknowledged_.end() &&
                                                             failed->second.probe_id == reply.request_id()) {
          has_resent_ = true;
          failed->second.probe_id.reset();
          send_batch(store, failed->second);
        }
      });
    }
    Envelope request;
    request.mutable_store()->set_request_id(*batch.probe_id);
    request.mutable_store()->mutable_put_request();
    channel_.get_environment().send_message(store, request);
  }

  void send_batch(const std::string& store, Batch& batch) {
    if (!batch.request_id) {
      batch.request_id = register_request([this, store](const StoreMessage& reply) { handle_reply(store, reply); });
    }
    Envelope request;
    request.mutable_store()->set_request_id(*batch.request_id);
    auto& request_blobs = *request.mutable_store()->mutable_put_request()->mutable_blobs();
    // The blobs are swapped into the request and back, which avoids one copy per store.
    for (const std::size_t index : batch.blob_indices) {
      request_blobs.Add()->Swap(&blobs_[index]);
    }
    channel_.get_environment().send_message(store, request);
    for (int position = 0; position < request_blobs.size(); ++position) {
      request_blobs[position].Swap(&blobs_[batch.blob_indices[position]]);
    }
  }

  void handle_reply(const std::string& store, const StoreMessage& reply) {
    const auto batch = unacknowledged_.find(store);
    if (is_write_acknowledgement(reply) && batch != unacknowledged_.end() &&
        batch->second.request_id == reply.request_id()) {
      for (const std::size_t index : batch->second.blob_indices) {
        record_acknowledgement(store, copies_[index]);
      }
      report_durable_blobs(unacknowledged_.extract(batch).mapped().blob_indices);
      if (hints_ == HintUse::kAllowed && has_required_copies() && !is_complete() &&
          !std::exchange(is_writing_hints_, true)) {
        set_timer(compute_hint_delay(), [this] { write_next_hint_parts(); });
      }
    }
  }

  void record_acknowledgement(const std::string& store, Copies& copies) const {
    if (copies.is_durable) {
      return;
    }
    copies.acknowledged_stores.insert(store);
    copies.is_durable = recipient_ ? copies.acknowledged_stores.size() == copies.stores.size()
                                   : channel_.get_environment().get_membership().has_write_quorum(
                                         copies.stores, copies.acknowledged_stores);
  }

  void report_durable_blobs(const std::vector<std::size_t>& indices) {
    for (const std::size_t index : indices) {
      if (on_durable_ && copies_[index].is_durable && reported_indices_.insert(index).second) {
        on_durable_(index);
      }
    }
  }

  // A store that takes up to twice as long as the majority causes no hint, unless it has been silent before.
  [[nodiscard]] Duration compute_hint_delay() const {
    if (std::ranges::all_of(unacknowledged_, [this](const auto& entry) { return channel_.is_slow(entry.first); })) {
      return Duration(0);
    }
    return kHedgeDelay + (channel_.get_environment().get_monotonic_time() - start_time_);
  }

  static bool lacks_hint_parts(const std::pair<const std::string, Batch>& entry) {
    return !entry.second.missing_hint_parts.empty();
  }

  void write_next_hint_parts() {
    const auto entry = std::ranges::find_if(unacknowledged_, lacks_hint_parts);
    is_writing_hints_ = has_required_copies() && entry != unacknowledged_.end();
    if (!is_writing_hints_) {
      return;
    }
    channel_.mark_slow(entry->first);
    Transaction transaction;
    std::vector<HintPartId> part_ids;
    for (const auto& [blob_index, part_index] :
         entry->second.missing_hint_parts | std::views::take(kHintPartsPerTransaction)) {
      part_ids.emplace_back(blob_index, part_index);
      transaction.on_success.emplace_back(encode_hint_part(entry->first, blobs_[blob_index], part_index));
    }
    run_transaction(std::move(transaction), [this, store = entry->first, part_ids](bool is_confirmed) {
      if (is_confirmed && unacknowledged_.contains(store)) {
        for (const HintPartId& part_id : part_ids) {
          unacknowledged_.at(store).missing_hint_parts.erase(part_id);
        }
      }
      write_next_hint_parts();
    });
  }

  [[nodiscard]] bool has_required_copies() const { return std::ranges::all_of(copies_, &Copies::is_durable); }

  [[nodiscard]] bool is_complete() const override {
    return has_required_copies() && std::ranges::none_of(unacknowledged_, lacks_hint_parts);
  }

  void deliver_result() override { callback_(is_complete()); }

  std::optional<std::string> recipient_;
  std::vector<Blob> blobs_;
  Duration timeout_;
  BlobClient::PutCallback callback_;
  HintUse hints_;
  std::function<void(std::size_t)> on_durable_;
  std::set<std::size_t> reported_indices_;
  std::vector<Copies> copies_;                   // Per blob.
  std::map<std::string, Batch> unacknowledged_;  // By store.
  std::int64_t store_version_ = 0;
  bool has_resent_ = false;  // Since the last probes.
  bool is_writing_hints_ = false;
  Duration start_time_ = channel_.get_environment().get_monotonic_time();
};

}  // namespace

void BlobClient::put_independent_blobs(std::vector<Blob> blobs, Duration timeout,
                                       std::function<void(std::size_t)> on_durable) {
  const auto operation = std::make_shared<PutBlobsOperation>(
      channel_, std::nullopt, std::move(blobs), timeout, [](bool) {}, HintUse::kAllowed);
  operation->set_blob_callback(std::move(on_durable));
  operation->start(timeout);
}

void start_put_operation(StoreChannel& channel, std::optional<std::string> recipient, std::vector<Blob> blobs,
                         Duration timeout, BlobClient::PutCallback callback, HintUse hints) {
  auto end = blobs.begin();
  for (std::size_t byte_count = 0; end != blobs.end() && byte_count < kBytesPerOperation; ++end) {
    byte_count += end->content().size();
  }
  if (end != blobs.end()) {
    const auto rest = std::make_shared<std::vector<Blob>>(std::move_iterator(end), std::move_iterator(blobs.end()));
    blobs.erase(end, blobs.end());
    callback = [&channel, recipient, rest, hints, deadline = channel.get_environment().get_monotonic_time() + timeout,
                on_finished = std::move(callback)](bool is_durable) {
      const Duration remaining = deadline - channel.get_environment().get_monotonic_time();
      if (is_durable && remaining > Duration(0)) {
        start_put_operation(channel, recipient, std::move(*rest), remaining, on_finished, hints);
      } else {
        on_finished(false);
      }
    };
  }
  const auto operation = std::make_shared<PutBlobsOperation>(channel, std::move(recipient), std::move(blobs), timeout,
                                                             std::move(callback), hints);
  operation->start(timeout);
}

}  // namespace gridse::protocol
