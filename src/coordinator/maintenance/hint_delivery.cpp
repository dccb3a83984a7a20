#include "coordinator/maintenance/hint_delivery.h"

#include <ranges>

#include "blob_store/handoff.h"
#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

// Less than the 128 operations that etcd allows in the transaction that deletes them.
constexpr std::int64_t kPartsPerPage = 64;

}  // namespace

void HintDelivery::Page::add_hint(const std::string& prefix, Blob blob) {
  blobs.push_back(std::move(blob));
  deletions.emplace_back(DeleteOperation{prefix, get_prefix_end(prefix)});
}

void HintDelivery::start_passes() {
  if (std::exchange(is_searching_, true)) {
    return;
  }
  // Reads the first key of each gap between the running passes.
  Transaction search;
  std::string first_key = kHintKeyPrefix;
  for (const std::string& prefix : running_prefixes_) {
    search.on_success.emplace_back(RangeOperation{std::exchange(first_key, get_prefix_end(prefix)), prefix, 1});
  }
  search.on_success.emplace_back(RangeOperation{first_key, get_prefix_end(kHintKeyPrefix), 1});
  environment_.run_transaction(std::move(search), [this](const std::optional<TransactionResult>& result) {
    is_searching_ = false;
    if (!result || std::ranges::all_of(result->ranges, &std::vector<KeyValue>::empty)) {
      return;
    }
    for (const KeyValue& part : result->ranges | std::views::join) {
      const std::string store = parse_hint_store(part.key);
      running_prefixes_.insert(get_hint_prefix(store));
      read_page(store, get_hint_prefix(store));
    }
    start_passes();
  });
}

void HintDelivery::read_page(const std::string& store, const std::string& first_key) {
  const auto read_rest_of_last_hint = [this, store](TransactionResult result) {
    std::vector<KeyValue> parts = std::move(result.ranges.at(0));
    if (parts.empty()) {
      running_prefixes_.erase(get_hint_prefix(store));
      return;
    }
    const RangeOperation rest{parts.back().key + '\0', get_prefix_end(parse_hint_prefix(parts.back().key))};
    run_transaction(store, {rest}, [this, store, parts = std::move(parts)](TransactionResult remainder) mutable {
      std::ranges::move(remainder.ranges.at(0), std::back_inserter(parts));
      assemble_page(store, parts);
    });
  };
  run_transaction(store, {RangeOperation{first_key, get_prefix_end(get_hint_prefix(store)), kPartsPerPage}},
                  read_rest_of_last_hint);
}

// A hint is incomplete if its writer is at work, has failed, or has received the store's acknowledgement meanwhile. Its
// blob then comes from the other stores, which had it before the first part was written.
void HintDelivery::assemble_page(const std::string& store, const std::vector<KeyValue>& parts) {
  Page page{store};
  std::vector<std::string> incomplete_prefixes;
  std::vector<BlobReference> references;
  for (auto first = parts.begin(); first != parts.end();) {
    const std::string prefix = parse_hint_prefix(first->key);
    page.end_key = get_prefix_end(prefix);
    const auto last = std::ranges::lower_bound(parts, page.end_key, {}, &KeyValue::key);
    Blob blob = join_hint_parts({std::exchange(first, last), last});
    if (compute_digest(blob.content()) == blob.reference().digest()) {
      page.add_hint(prefix, std::move(blob));
    } else {
      incomplete_prefixes.push_back(prefix);
      references.push_back(blob.reference());
    }
  }
  auto add_contents = [this, page = std::move(page), incomplete_prefixes, references](auto contents) mutable {
    for (std::size_t index = 0; index < references.size(); ++index) {
      if (contents[index]) {
        Blob blob;
        *blob.mutable_reference() = references[index];
        blob.set_content(*std::move(contents[index]));
        page.add_hint(incomplete_prefixes[index], std::move(blob));
      }
    }
    deliver_page(std::move(page));
  };
  blobs_.get_blobs(references, kBackgroundTransferTimeout, std::move(add_contents), ReadPurpose::kRecomputable);
}

void HintDelivery::deliver_page(Page page) {
  std::vector<Blob> blobs = std::exchange(page.blobs, {});
  blobs_.put_copies(page.store, std::move(blobs), kBackgroundTransferTimeout, [this, page](bool is_durable) {
    if (is_durable) {
      run_transaction(page.store, page.deletions, [this, page](const auto&) { read_page(page.store, page.end_key); });
    } else {
      running_prefixes_.erase(get_hint_prefix(page.store));
    }
  });
}

void HintDelivery::run_transaction(const std::string& store, std::vector<Operation> operations,
                                   std::function<void(TransactionResult)> callback) {
  environment_.run_transaction({.on_success = std::move(operations)},
                               [this, store, callback = std::move(callback)](std::optional<TransactionResult> result) {
                                 if (result) {
                                   callback(*std::move(result));
                                 } else {
                                   running_prefixes_.erase(get_hint_prefix(store));
                                 }
                               });
}

}  // namespace gridse::protocol
