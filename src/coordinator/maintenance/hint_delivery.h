#pragma once

// Moves the hints of blob_store/handoff.h from etcd to their stores. A hint is deleted only after its store has
// acknowledged the whole blob, so any number of coordinators may do this while the hint is still being written.

#include <set>

#include "blob_store/blob_client.h"

namespace gridse::protocol {

class HintDelivery {
 public:
  HintDelivery(Environment& environment, BlobClient& blobs) : environment_(environment), blobs_(blobs) {}

  // Starts a pass over the hints of each store for which none is running. A pass ends at its first failure.
  void start_passes();

 private:
  // Whole hints of one store.
  struct Page {
    std::string store;
    std::string end_key;
    std::vector<Blob> blobs;
    // One per entry of `blobs`.
    std::vector<Operation> deletions;

    void add_hint(const std::string& prefix, Blob blob);
  };

  void read_page(const std::string& store, const std::string& first_key);
  void assemble_page(const std::string& store, const std::vector<KeyValue>& parts);
  void deliver_page(Page page);
  // Ends the pass of `store` instead of calling `callback` if etcd does not answer.
  void run_transaction(const std::string& store, std::vector<Operation> operations,
                       std::function<void(TransactionResult)> callback);

  Environment& environment_;
  BlobClient& blobs_;
  // The key prefixes of the stores with a running pass.
  std::set<std::string> running_prefixes_;
  bool is_searching_ = false;
};

}  // namespace gridse::protocol
