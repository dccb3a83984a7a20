#include "blob_store/blob_client.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <set>
#include <span>
#include <utility>

#include "blob_store/put_operation.h"
#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

// A gateway receives a manifest for each of its areas from each coordinator.
constexpr std::size_t kCachedBlobLimit = 128;
constexpr Duration kTimerLatenessLimit{10};
constexpr Duration kBackgroundHedgeDelay = kBackgroundReadDelayLimit + Duration(300);

std::string find_own_site(Environment& environment) {
  const Membership& membership = environment.get_membership();
  return std::string(membership.has_sites() ? membership.find_site(environment.get_node_name()) : "");
}

class GetBlobsOperation final : public StoreOperation {
 public:
  GetBlobsOperation(StoreChannel& channel, std::vector<BlobReference> references, Duration timeout, ReadPurpose purpose,
                    BlobClient::GetCallback callback, std::optional<ElementFilter> filter = std::nullopt)
      : StoreOperation(channel),
        contents_(references.size()),
        timeout_(timeout),
        purpose_(purpose),
        filter_(std::move(filter)),
        callback_(std::move(callback)),
        is_background_(purpose == ReadPurpose::kCopy) {
    for (BlobReference& reference : references) {
      std::vector<std::string> stores = order_stores(reference);
      reads_.push_back({.reference = std::move(reference), .stores = std::move(stores)});
    }
  }

 private:
  using Indices = std::vector<std::size_t>;

  struct Read {
    BlobReference reference;
    std::vector<std::string> stores;  // In the order in which they are asked.
    std::size_t attempt_index = 0;
    std::size_t timer_attempt_index = 0;                 // Of the last attempt that the timer started.
    std::optional<std::uint64_t> unanswered_request_id;  // Of the current attempt.
    std::set<std::string> stores_without_copy;
    bool is_finished = false;

    [[nodiscard]] const std::string& get_store() const { return stores[attempt_index % stores.size()]; }
  };

  // Spreads reads over the replicas by digest, starts in this node's site, and puts slow stores last.
  [[nodiscard]] std::vector<std::string> order_stores(const BlobReference& reference) const {
    const Membership& membership = channel_.get_environment().get_membership();
    std::vector<std::string> stores = membership.locate_copies(reference);
    const auto slow_stores =
        std::ranges::partition(stores, [this](const auto& store) { return !channel_.is_slow(store); });
    const std::span candidates(stores.begin(),
                               slow_stores.size() == stores.size() ? stores.end() : slow_stores.begin());
    if (!candidates.empty() && !reference.digest().empty()) {
      const auto first_index = static_cast<unsigned char>(reference.digest().front()) % std::ssize(candidates);
      std::ranges::rotate(candidates, candidates.begin() + first_index);
    }
    if (!site_.empty()) {
      std::ranges::stable_partition(candidates,
                                    [&](const auto& store) { return membership.find_site(store) == site_; });
    }
    const std::size_t copy_count = stores.size();
    std::ranges::copy(membership.list_fallback_stores(reference, purpose_ == ReadPurpose::kCopy && store_version_ > 0),
                      std::back_inserter(stores));
    if (stores.size() > copy_count) {
      std::ranges::stable_partition(stores, [this](const auto& store) { return !channel_.is_slow(store); });
    }
    return stores;
  }

  void send_requests() override {
    Indices indices(reads_.size());
    std::iota(indices.begin(), indices.end(), 0);
    request_missing_blobs(indices);
    restart_hedge_timer();
  }

  [[nodiscard]] Duration get_initial_delay() const { return is_background_ ? kBackgroundHedgeDelay : kHedgeDelay; }

  void handle_store_recovery() override {
    if (std::exchange(retry_delay_, get_initial_delay()) > get_initial_delay()) {
      restart_hedge_timer();
    }
  }

  void restart_hedge_timer() { set_hedge_timer(channel_.get_environment().get_monotonic_time() + (timeout_ / 2)); }

  // A late timer means that this node is overloaded, so the replies may be waiting in its sockets. More copies would
  // only lengthen that queue, so the hedge is postponed, at most until `postponement_deadline` (journal/overload.md).
  void set_hedge_timer(Duration postponement_deadline) {
    const Duration due_time = channel_.get_environment().get_monotonic_time() + retry_delay_;
    set_timer(retry_delay_, [this, due_time, postponement_deadline, timer_id = ++hedge_timer_id_] {
      if (timer_id != hedge_timer_id_) {
        return;
      }
      const Duration time = channel_.get_environment().get_monotonic_time();
      if (time > due_time + kTimerLatenessLimit && time < postponement_deadline) {
        set_hedge_timer(postponement_deadline);
      } else {
        hedge_reads();
      }
    });
  }

  // Without a membership record, the stores that were asked may have been drained.
  [[nodiscard]] bool is_unavailable(const Read& read) const {
    return channel_.get_environment().get_membership().get_record() && retry_delay_ >= kRetryDelayLimit &&
           is_absent_from_majority(read);
  }

  // Such a blob may be on any store: one that was added under a name from a restored backup is still empty.
  void add_fallback_stores(Read& read) const {
    if (store_version_ <= 0 || !is_absent_from_majority(read)) {
      return;
    }
    const Membership& membership = channel_.get_environment().get_membership();
    for (const std::string& store : membership.list_fallback_stores(read.reference, /*is_exhaustive=*/true)) {
      if (std::ranges::find(read.stores, store) == read.stores.end()) {
        read.stores.push_back(store);
      }
    }
  }

  [[nodiscard]] bool is_absent_from_majority(const Read& read) const {
    const std::vector<std::string> stores = channel_.get_environment().get_membership().locate_copies(read.reference);
    const auto lacks_copy = [&read](const std::string& store) { return read.stores_without_copy.contains(store); };
    return std::cmp_greater_equal(std::ranges::count_if(stores, lacks_copy), get_majority_count(stores.size()));
  }

  void hedge_reads() {
    const std::int64_t store_version = channel_.get_environment().get_membership().get_store_version();
    const bool have_stores_changed = std::exchange(store_version_, store_version) != store_version;
    for (Read& read : reads_) {
      if (std::exchange(read.unanswered_request_id, std::nullopt)) {
        channel_.mark_slow(read.get_store());
      }
      if (have_stores_changed) {
        read.stores = order_stores(read.reference);
        read.stores_without_copy.clear();
      }
      read.timer_attempt_index = ++read.attempt_index;
      read.is_finished |= purpose_ == ReadPurpose::kRecomputable && is_unavailable(read);
    }
    retry_delay_ = increase_retry_delay(retry_delay_, timeout_);
    send_requests();
  }

  void request_missing_blobs(const Indices& indices) {
    std::map<std::string, Indices> batches;
    for (const std::size_t index : indices) {
      if (!contents_[index] && !reads_[index].stores.empty()) {
        batches[reads_[index].get_store()].push_back(index);
      }
    }
    for (const auto& [store, batch] : batches) {
      send_batch(store, batch);
    }
  }

  void send_batch(const std::string& store, const Indices& indices) {
    const auto request_id = register_request([this, indices](const auto& reply) { handle_reply(indices, reply); });
    Envelope request;
    request.mutable_store()->mutable_get_request()->set_is_background(is_background_);
    if (filter_) {
      *request.mutable_store()->mutable_get_request()->mutable_filter() = *filter_;
    }
    request.mutable_store()->set_request_id(request_id);
    for (const std::size_t index : indices) {
      reads_[index].unanswered_request_id = request_id;
      *request.mutable_store()->mutable_get_request()->add_references() = reads_[index].reference;
    }
    channel_.get_environment().send_message(store, request);
  }

  void handle_reply(const Indices& indices, const StoreMessage& reply) {
    // While blobs arrive, the other replies are probably queued behind them at this node (journal/machine-failure.md).
    if (accept_blobs(indices, reply.get_reply())) {
      restart_hedge_timer();
    }
    if (reply.get_reply().needs_background_request() && !std::exchange(is_background_, true)) {
      retry_delay_ = std::max(retry_delay_, kBackgroundHedgeDelay);
      restart_hedge_timer();
      set_foreground_timeouts();
    }
    Indices retry_indices;
    for (const std::size_t index : indices) {
      Read& read = reads_[index];
      if (read.unanswered_request_id != reply.request_id()) {
        continue;
      }
      read.unanswered_request_id.reset();
      if (!contents_[index] && reply.has_get_reply() && !reply.get_reply().truncated()) {
        read.stores_without_copy.insert(read.get_store());
        add_fallback_stores(read);
      }
      if (reply.get_reply().truncated()) {
        retry_indices.push_back(index);
      } else if (read.attempt_index + 1 < read.timer_attempt_index + read.stores.size()) {
        // Each store is asked at most once between two retries by the timer.
        ++read.attempt_index;
        retry_indices.push_back(index);
      } else if (purpose_ == ReadPurpose::kCopy) {
        read.is_finished = true;
      }
    }
    request_missing_blobs(retry_indices);
  }

  // A live store defers no foreground request, so those already sent need not wait for the background hedge delay. A
  // timeout counts as an empty reply.
  void set_foreground_timeouts() {
    std::map<std::uint64_t, Indices> requests;
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      if (const auto request_id = reads_[index].unanswered_request_id) {
        requests[*request_id].push_back(index);
      }
    }
    set_timer(kResendDelay, [this, requests = std::move(requests)] {
      StoreMessage empty_reply;
      for (const auto& [request_id, indices] : requests) {
        empty_reply.set_request_id(request_id);
        handle_reply(indices, empty_reply);
      }
    });
  }

  // Returns whether the reply contains a blob that was missing.
  bool accept_blobs(const Indices& indices, const GetReply& reply) {
    bool has_new_blob = false;
    std::map<std::string_view, std::string_view> received_contents;
    for (const Blob& blob : reply.blobs()) {
      received_contents[blob.reference().digest()] = blob.content();
    }
    for (const std::size_t index : indices) {
      const auto entry = received_contents.find(reads_[index].reference.digest());
      if (!contents_[index] && entry != received_contents.end() &&
          (filter_ || compute_digest(entry->second) == entry->first)) {
        contents_[index] = entry->second;
        reads_[index].is_finished = true;
        has_new_blob = true;
      }
    }
    return has_new_blob;
  }

  [[nodiscard]] bool is_complete() const override { return std::ranges::all_of(reads_, &Read::is_finished); }

  void deliver_result() override {
    if (purpose_ != ReadPurpose::kCopy) {
      report_unavailable_blobs();
    }
    callback_(std::move(contents_));
  }

  // A timeout is no evidence, because it also happens to a node that is slow or cut off.
  void report_unavailable_blobs() {
    Envelope message;
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      if (!contents_[index] && (reads_[index].is_finished || is_unavailable(reads_[index]))) {
        *message.mutable_store()->mutable_unavailable_blobs()->add_references() = reads_[index].reference;
      }
    }
    if (!message.has_store()) {
      return;
    }
    for (const NodeDescription& node : channel_.get_environment().get_membership().get_nodes()) {
      if (node.role == NodeRole::kCoordinator) {
        channel_.get_environment().send_message(node.name, message);
      }
    }
  }

  std::string site_ = find_own_site(channel_.get_environment());
  std::vector<Read> reads_;
  std::vector<std::optional<std::string>> contents_;
  Duration timeout_;
  ReadPurpose purpose_;
  std::optional<ElementFilter> filter_;
  BlobClient::GetCallback callback_;
  bool is_background_;
  Duration retry_delay_ = get_initial_delay();
  int hedge_timer_id_ = 0;
  std::int64_t store_version_ = channel_.get_environment().get_membership().get_store_version();
};

// Collects one status reply per store.
class GetStatusesOperation final : public StoreOperation {
 public:
  GetStatusesOperation(StoreChannel& channel, std::vector<std::string> stores,

                       BlobClient::StatusCallback callback)
      : StoreOperation(channel),
        stores_(std::move(stores)),

        callback_(std::move(callback)) {}

 private:
  void send_requests() override {
    for (const std::string& store : stores_) {
      if (!replies_.contains(store)) {
        Envelope request;
        request.mutable_store()->mutable_status_request();
        request.mutable_store()->set_request_id(
            register_request([this, store](const StoreMessage& reply) { replies_[store] = reply.status_reply(); }));
        channel_.get_environment().send_message(store, request);
      }
    }
    set_timer(kResendDelay, [this] { send_requests(); });
  }

  [[nodiscard]] bool is_complete() const override { return replies_.size() == stores_.size(); }

  void deliver_result() override { callback_(replies_); }

  std::vector<std::string> stores_;
  BlobClient::StatusCallback callback_;
  std::map<std::string, StoreStatus> replies_;
};

}  // namespace

Blob make_blob(std::string content, std::int64_t snapshot_id, const std::vector<std::string>& stores) {
  Blob blob;
  blob.mutable_reference()->set_digest(compute_digest(content));
  blob.mutable_reference()->set_snapshot_id(snapshot_id);
  blob.mutable_reference()->mutable_stores()->Assign(stores.begin(), stores.end());
  blob.set_content(std::move(content));
  return blob;
}

void BlobClient::put_blobs(std::vector<Blob> blobs, Duration timeout, PutCallback callback, HintUse hints) {
  start_put_operation(channel_, std::nullopt, std::move(blobs), timeout, std::move(callback), hints);
}

void BlobClient::put_copies(const std::string& store, std::vector<Blob> blobs, Duration timeout, PutCallback callback) {
  start_put_operation(channel_, store, std::move(blobs), timeout, std::move(callback));
}

void BlobClient::get_blobs(std::vector<BlobReference> references, Duration timeout, GetCallback callback,
                           ReadPurpose purpose) {
  std::vector<std::optional<std::string>> contents;
  for (const BlobReference& reference : references) {
    if (const std::string* content = find_cached_blob(reference)) {
      contents.emplace_back(*content);
    }
  }
  if (contents.size() == references.size()) {
    channel_.get_environment().set_timer(Duration(0), std::bind_front(std::move(callback), std::move(contents)));
    return;
  }
  std::make_shared<GetBlobsOperation>(channel_, std::move(references), timeout, purpose, std::move(callback))
      ->start(timeout);
}

void BlobClient::get_filtered_blobs(std::vector<BlobReference> references, ElementFilter filter, Duration timeout,
                                    GetCallback callback) {
  std::make_shared<GetBlobsOperation>(channel_, std::move(references), timeout, ReadPurpose::kDefault,
                                      std::move(callback), std::move(filter))
      ->start(timeout);
}

void BlobClient::check_blobs(std::vector<BlobReference> references, Duration timeout, GetCallback callback) {
  ElementFilter filter;
  filter.set_omits_content(true);
  std::make_shared<GetBlobsOperation>(channel_, std::move(references), timeout, ReadPurpose::kCopy, std::move(callback),
                                      std::move(filter))
      ->start(timeout);
}

void BlobClient::cache_blob(std::string content) {
  cached_blobs_.push_back(make_blob(std::move(content), kPermanentSnapshotId, {}));
  if (cached_blobs_.size() > kCachedBlobLimit) {
    cached_blobs_.pop_front();
  }
}

const std::string* BlobClient::find_cached_blob(const BlobReference& reference) const {
  const auto blob = std::ranges::find(cached_blobs_, reference.digest(),
                                      [](const Blob& cached) -> auto& { return cached.reference().digest(); });
  return blob == cached_blobs_.end() ? nullptr : &blob->content();
}

void BlobClient::get_store_statuses(const std::vector<std::string>& stores, Duration timeout, StatusCallback callback) {
  std::make_shared<GetStatusesOperation>(channel_, stores, std::move(callback))->start(timeout);
}

void BlobClient::handle_message(const std::string& sender, const Envelope& message) {
  for (const RecordNotice* notice : {&message.topology_notice(), &message.layout_notice()}) {
    if (notice->has_root_blob()) {
      cache_blob(notice->root_blob());
    }
  }
  channel_.handle_message(sender, message);
}

}  // namespace gridse::protocol
