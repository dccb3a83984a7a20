#include "blob_store/store_role.h"

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "blob_store/blob_reader.h"
#include "blob_store/blob_writer.h"
#include "blob_store/disk_access.h"
#include "blob_store/inventory.h"
#include "blob_store/repairer.h"
#include "blob_store/space_monitor.h"
#include "cluster/frame_registry.h"
#include "cluster/idle_phase.h"
#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// Further requests are dropped; their senders retry or turn to another store.
constexpr std::size_t kMaxActiveRequests = 4096;

// select_stores puts the copies of a blob on consecutive stores, unless those share a machine or a site.
constexpr std::ptrdiff_t kNeighborDistance = 4;

// Maintenance runs in the idle phase, once writes have paused for kMaintenanceIdleTime. The interval applies without a
// pause.
constexpr Duration kMaintenanceIdleTime{50};
constexpr Duration kMaxMaintenanceInterval{3000};

class StoreRole final : public Role {
 public:
  StoreRole(Environment& environment, std::string name, std::vector<std::string> store_names,
            std::shared_ptr<BlobDisk> disk, Duration period)
      : environment_(environment),
        name_(std::move(name)),
        store_names_(std::move(store_names)),
        period_(period),
        disk_(std::move(disk)),
        inventory_(environment, *disk_, std::bind_front(&StoreRole::add_peer, this)),
        writer_(environment, *disk_, [this](const BlobReference& reference) { inventory_.record_write(reference); }),
        repairer_(environment, period, *disk_, writer_),
        reader_(environment, period, *disk_, std::bind_front(&Repairer::restore_blobs, &repairer_)) {}

  void start() override {
    environment_.get_membership().add_observer([this] { apply_membership(); });
    reader_.start_scrubbing();
    run_maintenance();
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    const StoreMessage& body = message.store();
    const Request request{sender, body.request_id()};
    if (body.has_put_request() && accepts_writes_ && admit_request(request)) {
      handle_put(request, body.put_request());
    } else if (body.has_get_request() && admit_request(request)) {
      handle_get(request, body.get_request());
    } else if (body.has_inventory_request() && body.inventory_request().store_version() == store_version_ &&
               admit_request(request)) {
      handle_inventory(request, body.inventory_request());
    } else if (body.has_status_request()) {
      handle_status(request);
    } else if (body.has_retention_notice()) {
      first_retained_id_ = std::max(first_retained_id_, body.retention_notice().first_retained_snapshot_id());
      repairer_.ignore_snapshots_before(first_retained_id_);
    } else {
      frame_registry_.handle_message(sender, message);
      repairer_.handle_message(sender, message);
    }
  }

  void fill_report(NodeReport& report) const override {
    fill_status(*report.mutable_store());
    // A snapshot's shards and its manifest are written one after the other.
    if (const Duration duration = writer_.get_write_duration(); 2 * duration > scale_cutoffs(period_).commit) {
      report.set_unready_reason(
          fmt::format("its writes take {} ms, which is too slow for a snapshot", duration.count()));
    }
  }

 private:
  struct Request {
    std::string sender;
    std::uint64_t id = 0;

    auto operator<=>(const Request&) const = default;
  };

  // A draining store acknowledges no write, so that a writer with an old membership cannot count on its copy.
  // Neither does a store without a membership record, which may have been removed before it restarted.
  void apply_membership() {
    const Membership& membership = environment_.get_membership();
    accepts_writes_ = std::ranges::any_of(membership.get_stores(), [this](const NodeDescription& store) {
      return store.name == name_ && !store.is_draining();
    });
    if (std::exchange(store_version_, membership.get_store_version()) == membership.get_store_version()) {
      return;
    }
    store_names_.clear();
    for (const NodeDescription& store : membership.get_stores()) {
      if (store.state != NodeState::kJoining || store.name == name_) {
        store_names_.push_back(store.name);
      }
    }
    // Any store may be the substitute for a draining one, which is removed once all are synchronized.
    const bool is_draining = std::ranges::any_of(membership.get_stores(), &NodeDescription::is_draining);
    repairer_.set_peers(
        list_neighbors(is_draining || membership.has_sites() ? std::ssize(store_names_) : kNeighborDistance));
  }

  // Returns the other stores within `distance_limit` of this one in the cyclic order of all stores.
  [[nodiscard]] std::vector<std::string> list_neighbors(std::ptrdiff_t distance_limit) const {
    const auto self = std::ranges::find(store_names_, name_);
    std::vector<std::string> neighbors;
    for (auto store = store_names_.begin(); store != store_names_.end(); ++store) {
      const std::ptrdiff_t distance = std::abs(store - self);
      if (store != self && std::min(distance, std::ssize(store_names_) - distance) <= distance_limit) {
        neighbors.push_back(*store);
      }
    }
    return neighbors;
  }

  // The repair starts with the first membership record, without which this store does not know which blobs it must
  // hold.
  [[nodiscard]] std::vector<std::string> list_unsynchronized_stores() const {
    return store_version_ == kUnknownStoreVersion ? list_neighbors(kNeighborDistance)
                                                  : repairer_.get_unsynchronized_peers();
  }

  // After a drain or a restore, blobs are also shared with stores that are not neighbors. The store that holds such a
  // blob polls the others, which makes them poll it, even if they have lost their disks.
  void add_peer(const std::string& name) {
    if (name != name_ && std::ranges::find(store_names_, name) != store_names_.end()) {
      repairer_.add_peer(name);
    }
  }

  // Refuses a duplicate of a request that is still in progress.
  bool admit_request(const Request& request) {
    return active_requests_.size() < kMaxActiveRequests && active_requests_.insert(request).second;
  }

  void send_reply(const Request& request, StoreMessage reply) {
    active_requests_.erase(request);
    reply.set_request_id(request.id);
    reply.set_store_time_ms(environment_.get_wall_time_ms());
    Envelope envelope;
    *envelope.mutable_store() = std::move(reply);
    environment_.send_message(request.sender, envelope);
  }

  void handle_put(const Request& request, const PutRequest& put) {
    if (!put.blobs().empty() && put.blobs(0).reference().snapshot_id() != kPermanentSnapshotId) {
      reader_.record_snapshot_write();
    }
    writer_.write_blobs({put.blobs().begin(), put.blobs().end()}, [this, request](const std::string& error) {
      StoreMessage reply;
      reply.mutable_put_reply()->set_error(error);
      send_reply(request, std::move(reply));
    });
  }

  void handle_get(const Request& request, const GetRequest& get) {
    reader_.read_blobs(get, [this, request](GetReply blobs) {
      StoreMessage reply;
      *reply.mutable_get_reply() = std::move(blobs);
      send_reply(request, std::move(reply));
    });
  }

  void handle_inventory(const Request& request, const InventoryRequest& inventory) {
    add_peer(request.sender);
    inventory_.read_page(request.sender, inventory, [this, request](std::optional<InventoryReply> page) {
      StoreMessage reply;
      if (page) {
        *reply.mutable_inventory_reply() = std::move(*page);
      }
      send_reply(request, std::move(reply));
    });
  }

  void handle_status(const Request& request) {
    StoreMessage reply;
    fill_status(*reply.mutable_status_reply());
    send_reply(request, std::move(reply));
  }

  void fill_status(StoreStatus& status) const {
    for (const std::string& name : list_unsynchronized_stores()) {
      status.add_unsynchronized_stores(name);
    }
    status.set_store_version(store_version_);
    status.set_run_id(inventory_.get_run_id());
    status.set_repaired_blob_count(repairer_.get_repaired_blob_count());
    status.set_corrupt_blob_count(reader_.get_corrupt_blob_count());
    status.set_lost_file_count(lost_file_count_);
    status.set_completed_scrub_count(reader_.get_completed_scrub_count());
    const IntegrityStatus integrity = disk_->get_integrity_status();
    status.set_unchecked_segment_count(integrity.unchecked_segment_count);
    status.set_missing_blob_count(integrity.missing_blob_count);
    space_monitor_.fill_status(status);
    status.set_write_error(writer_.get_last_disk_error());
  }

  void run_maintenance() {
    access_disk(
        environment_,
        [this, first_retained_id = first_retained_id_] {
          disk_->delete_snapshots_before(first_retained_id);
          return disk_->run_maintenance();
        },
        [this](const DiskResult<DiskHealth>& health) {
          if (!health.error) {
            update_disk_health(health.value);
          }
          log_synchronization();
          dismiss_unacknowledged_blobs();
          schedule_maintenance();
        });
  }

  void schedule_maintenance() {
    const Duration deadline = environment_.get_monotonic_time() + kMaxMaintenanceInterval;
    set_idle_phase_timer(environment_, period_, kPollInterval, [this, deadline] { wait_for_idle_writer(deadline); });
  }

  void wait_for_idle_writer(Duration deadline) {
    if (writer_.get_idle_time() >= kMaintenanceIdleTime || environment_.get_monotonic_time() >= deadline) {
      run_maintenance();
    } else {
      set_idle_phase_timer(environment_, period_, kMaintenanceIdleTime,
                           [this, deadline] { wait_for_idle_writer(deadline); });
    }
  }

  void update_disk_health(const DiskHealth& health) {
    if (std::exchange(lost_file_count_, health.lost_file_count) != health.lost_file_count) {
      repairer_.rescan_peers();
    }
    space_monitor_.add_sample(environment_.get_monotonic_time(), health);
  }

  // An acknowledged blob had a second copy, whose store either has it or misses it too. Any other missing blob was
  // never acknowledged, or is only the corrupt key of an index entry.
  void dismiss_unacknowledged_blobs() {
    const IntegrityStatus before = disk_->get_integrity_status();
    if (before.missing_blob_count == 0 || before.unchecked_segment_count > 0) {
      return;
    }
    repairer_.confirm_peers_are_intact([this, before](bool are_peers_intact) {
      if (const IntegrityStatus after = disk_->get_integrity_status();
          are_peers_intact && after.missing_blob_count == before.missing_blob_count &&
          after.unchecked_segment_count == 0) {
        disk_->forget_missing_blobs();
      }
    });
  }

  void log_synchronization() {
    const std::vector<std::string> peer_names = list_unsynchronized_stores();
    if (std::exchange(is_synchronized_, peer_names.empty()) == peer_names.empty()) {
      return;
    }
    if (is_synchronized_) {
      spdlog::info("synchronized with all stores; {} blobs repaired since the start",
                   repairer_.get_repaired_blob_count());
    } else {
      spdlog::warn("not synchronized with {}", fmt::join(peer_names, ", "));
    }
  }

  Environment& environment_;
  std::string name_;
  // This store, and the others that have joined.
  std::vector<std::string> store_names_;
  std::int64_t store_version_ = kUnknownStoreVersion;
  bool accepts_writes_ = false;
  Duration period_;
  FrameRegistry frame_registry_{environment_, period_};
  std::shared_ptr<BlobDisk> disk_;
  Inventory inventory_;
  BlobWriter writer_;
  Repairer repairer_;
  BlobReader reader_;
  std::set<Request> active_requests_;
  std::int64_t first_retained_id_ = 0;
  std::uint64_t lost_file_count_ = 0;
  SpaceMonitor space_monitor_;
  bool is_synchronized_ = false;
};

}  // namespace

std::unique_ptr<Role> make_store_role(Environment& environment, const std::string& name,
                                      std::vector<std::string> store_names, std::shared_ptr<BlobDisk> disk,
                                      Duration period) {
  return std::make_unique<StoreRole>(environment, name, std::move(store_names), std::move(disk), period);
}

}  // namespace gridse::protocol
