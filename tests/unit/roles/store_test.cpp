// The blob client and the store role together, on a simulated network.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "blob_store/blob_cache.h"
#include "blob_store/blob_client.h"
#include "blob_store/store_role.h"
#include "cluster/schema/node_report.pb.h"
#include "reader/blob_loader.h"
#include "support/memory_blob_disk.h"
#include "support/simulation.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Contents = std::vector<std::optional<std::string>>;

class StoreTest : public testing::Test {
 protected:
  StoreTest() {
    simulation_.get_node("client").add_message_handler(
        [this](const auto& sender, const auto& message) { client_.handle_message(sender, message); });
    for (const std::string& name : stores_) {
      start_store(name, {});
    }
  }

  [[nodiscard]] std::vector<NodeDescription> describe_stores() const {
    std::vector<NodeDescription> nodes;
    std::ranges::transform(stores_, std::back_inserter(nodes),
                           [](const std::string& name) { return NodeDescription{name, NodeRole::kStore, name}; });
    return nodes;
  }

  void start_store_without_membership(const std::string& name, const MemoryBlobDisk& disk) {
    disks_[name] = std::make_shared<MemoryBlobDisk>(disk);
    SimulatedNode& node = simulation_.start_node(name);
    node.add_role(make_store_role(node, name, stores_, disks_[name]));
  }

  void set_initial_membership(const std::string& name) {
    simulation_.get_node(name).get_membership().update_record({describe_stores()}, {});
  }

  void start_store(const std::string& name, const MemoryBlobDisk& disk) {
    start_store_without_membership(name, disk);
    set_initial_membership(name);
  }

  // Restarts the cluster as the three `replicas_` without a membership record. Their blobs name the stores of another
  // cluster, as after a restore, and "a" has an empty disk.
  std::vector<Blob> start_restored_stores() {
    stores_ = std::exchange(replicas_, {"x", "y", "z"});
    const std::vector<Blob> blobs = make_blobs(30);
    MemoryBlobDisk disk;
    for (const Blob& blob : blobs) {
      disk.write_blobs({&blob});
    }
    for (const std::string& name : stores_) {
      start_store_without_membership(name, name == "a" ? MemoryBlobDisk() : disk);
    }
    return blobs;
  }

  // Returns new blobs, spread over several snapshots and the permanent ID.
  std::vector<Blob> make_blobs(int count, std::size_t padding_bytes = 0) {
    std::vector<Blob> blobs(count);
    for (Blob& blob : blobs) {
      ++blob_count_;
      blob =
          make_blob(std::to_string(blob_count_) + std::string(padding_bytes, 'x'), blob_count_ % 7 * 2000, replicas_);
    }
    return blobs;
  }

  // Writes the blobs of `segment_count` segments directly to the replicas' disks.
  std::vector<Blob> write_history(int segment_count, int blobs_per_segment) {
    std::vector<Blob> blobs;
    for (std::int64_t index = 0; index < std::int64_t{segment_count} * blobs_per_segment; ++index) {
      blobs.push_back(make_blob("history", kSegmentSpanMs + (index * kSegmentSpanMs / blobs_per_segment), replicas_));
      for (const std::string& name : replicas_) {
        disks_[name]->write_blobs({&blobs.back()});
      }
    }
    return blobs;
  }

  void wait_until_synchronized(const std::string& store) {
    const std::int64_t deadline_ms = simulation_.get_time_ms() + 10'000;
    while (!get_status(store).unsynchronized_stores().empty()) {
      ASSERT_LT(simulation_.get_time_ms(), deadline_ms);
    }
  }

  // Calls a BlobClient method and runs the simulation until its callback.
  template <typename Result, typename Method, typename Argument>
  Result call_client(Method method, const Argument& argument) {
    std::optional<Result> result;
    const std::int64_t start_time_ms = simulation_.get_time_ms();
    std::invoke(method, client_, argument, 1000ms, [&](Result value) { result.emplace(std::move(value)); });
    EXPECT_FALSE(result.has_value());
    simulation_.run_until([&] { return result.has_value(); }, 1000ms);
    call_duration_ = Duration(simulation_.get_time_ms() - start_time_ms);
    return result.value();
  }

  bool put_blobs(const std::vector<Blob>& blobs) {
    return call_client<bool>([](BlobClient& client, const auto&... arguments) { client.put_blobs(arguments...); },
                             blobs);
  }

  // Returns the number of `blobs` that read back; fails the test for wrong content.
  int count_readable_blobs(const std::vector<Blob>& blobs) {
    std::vector<BlobReference> references;
    std::ranges::transform(blobs, std::back_inserter(references), &Blob::reference);
    const auto get_blobs = [](BlobClient& client, const auto&... arguments) { client.get_blobs(arguments...); };
    const auto contents = call_client<Contents>(get_blobs, references);
    int count = 0;
    for (std::size_t index = 0; index < blobs.size(); ++index) {
      EXPECT_TRUE(!contents[index] || *contents[index] == blobs[index].content());
      count += contents[index] ? 1 : 0;
    }
    return count;
  }

  bool has_intact_copies(const std::string& store, const std::vector<Blob>& blobs) {
    return std::ranges::all_of(
        blobs, [&](const Blob& blob) { return disks_[store]->read_blob(blob.reference()) == blob.content(); });
  }

  StoreStatus get_status(const std::string& store) {
    return call_client<std::map<std::string, StoreStatus>>(&BlobClient::get_store_statuses, std::vector{store})
        .at(store);
  }

  Simulation simulation_;
  BlobClient client_{simulation_.start_node("client")};
  std::vector<std::string> stores_{"a", "b", "c", "d"};
  std::vector<std::string> replicas_{"a", "b", "c"};
  std::map<std::string, std::shared_ptr<MemoryBlobDisk>> disks_;
  int blob_count_ = 0;
  Duration call_duration_{};
};

TEST_F(StoreTest, EmptyBatchesSucceedAtOnce) {
  EXPECT_TRUE(put_blobs({}));
  EXPECT_EQ(count_readable_blobs({}), 0);
  EXPECT_EQ(call_duration_, 0ms);
}

TEST_F(StoreTest, RepairsBlobsThatAreSharedWithDistantStores) {
  for (char name = 'e'; name <= 'z'; ++name) {
    stores_.emplace_back(1, name);
  }
  for (const std::string& name : stores_) {
    start_store(name, {});
  }
  replicas_ = {"a", "i", "q"};
  const auto blobs = make_blobs(30);
  ASSERT_TRUE(put_blobs(blobs));
  for (const std::string& name : stores_) {
    start_store(name, name == "q" ? MemoryBlobDisk() : *disks_[name]);
  }
  EXPECT_TRUE(simulation_.run_until([&] { return has_intact_copies("q", blobs); }, 1s));
}

TEST_F(StoreTest, OnePausedStoreDelaysAPermanentPutByOneHedgeDelayAndLaterOnesOnlyByEtcd) {
  simulation_.get_node("a").pause();
  EXPECT_TRUE(put_blobs(make_blobs(30)));
  EXPECT_EQ(call_duration_, 33ms);
  EXPECT_TRUE(put_blobs(make_blobs(30)));
  EXPECT_EQ(call_duration_, 5ms);
}

TEST_F(StoreTest, OnePausedStoreDelaysNoPutOfASnapshotAndOnlyTheFirstGet) {
  simulation_.get_node("a").pause();
  auto blobs = make_blobs(35);
  std::erase_if(blobs, [](const Blob& blob) { return blob.reference().snapshot_id() == kPermanentSnapshotId; });
  EXPECT_TRUE(put_blobs(blobs));
  EXPECT_EQ(call_duration_, 3ms);
  EXPECT_EQ(count_readable_blobs(blobs), 30);
  EXPECT_LT(call_duration_, 50ms);
  simulation_.run_for(10s);
  EXPECT_EQ(count_readable_blobs(blobs), 30);
  EXPECT_EQ(call_duration_, 3ms);
}

TEST_F(StoreTest, DoesNotHedgeAGetWhileRepliesKeepArriving) {
  const auto blobs = make_blobs(30);
  ASSERT_TRUE(put_blobs(blobs));
  int reply_count = 0;
  simulation_.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    return std::vector{message.store().has_get_reply() ? ++reply_count * 20ms : 1ms};
  };
  EXPECT_EQ(count_readable_blobs(blobs), 30);
  EXPECT_EQ(reply_count, 3);
}

TEST_F(StoreTest, DoesNotHedgeAGetWhenTheClientIsOverloaded) {
  const auto blobs = make_blobs(30);
  ASSERT_TRUE(put_blobs(blobs));
  int reply_count = 0;
  simulation_.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    reply_count += message.store().has_get_reply() ? 1 : 0;
    return std::vector{message.store().has_get_reply() ? 60ms : 1ms};
  };
  // The pause delays the hedge timer, but ends before the replies arrive.
  simulation_.get_node("a").set_timer(10ms, [this] { simulation_.get_node("client").pause(); });
  simulation_.get_node("a").set_timer(50ms, [this] { simulation_.get_node("client").resume(); });
  EXPECT_EQ(count_readable_blobs(blobs), 30);
  EXPECT_EQ(reply_count, 3);
}

TEST_F(StoreTest, DuplicateAcknowledgementsOfOneStoreAreNoMajority) {
  simulation_.get_fault_model().get_message_delays = [](auto&&...) { return std::vector{1ms, 5ms, 9ms}; };
  simulation_.get_node("a").kill();
  disks_["b"]->set_full(true);
  EXPECT_FALSE(put_blobs(make_blobs(3)));
  EXPECT_EQ(get_status("b").write_error(), "the disk is full");
}

TEST_F(StoreTest, EveryBlobNeedsAMajorityOfItsOwnStores) {
  simulation_.get_node("c").kill();
  simulation_.get_node("d").kill();
  EXPECT_FALSE(put_blobs({make_blob("first", 0, {"a", "b", "c"}), make_blob("second", 0, {"b", "c", "d"})}));
}

TEST_F(StoreTest, PendingPutMovesToTheSubstituteOfADrainingStore) {
  simulation_.get_node("a").kill();
  simulation_.get_node("b").kill();
  SimulatedNode& client_node = simulation_.get_node("client");
  client_node.set_timer(50ms, [&] {
    std::vector<NodeDescription> nodes = describe_stores();
    nodes.front().state = NodeState::kDraining;
    MembershipRecord record;
    record.set_store_version(1);
    client_node.get_membership().update_record({nodes}, record);
  });
  const auto blobs = make_blobs(3);
  EXPECT_TRUE(put_blobs(blobs));
  EXPECT_TRUE(has_intact_copies("d", blobs));
}

TEST_F(StoreTest, RestartedStoreAcknowledgesNoWriteBeforeItKnowsThatItIsAMember) {
  replicas_ = {"a"};
  SimulatedNode& node = simulation_.start_node("a");
  node.add_role(make_store_role(node, "a", stores_, disks_["a"]));
  EXPECT_FALSE(put_blobs(make_blobs(1)));
  node.get_membership().update_record({describe_stores()}, {});
  EXPECT_TRUE(put_blobs(make_blobs(1)));
}

TEST_F(StoreTest, LongOperationsResumeSoonAfterAnOutage) {
  const auto blobs = make_blobs(1);
  ASSERT_TRUE(put_blobs(blobs));
  for (Duration outage_duration = 7s; outage_duration < 11s; outage_duration += 700ms) {
    simulation_.get_fault_model().get_message_delays = [](auto&&...) { return std::vector<Duration>(); };
    bool is_written = false;
    bool is_read = false;
    client_.put_blobs(make_blobs(1), 30s, [&](bool is_durable) { is_written = is_durable; });
    client_.get_blobs({blobs[0].reference()}, 30s, [&](Contents contents) { is_read = contents[0].has_value(); });
    simulation_.run_for(outage_duration);
    simulation_.get_fault_model() = {};
    simulation_.run_for(600ms);
    ASSERT_TRUE(is_written);
    ASSERT_TRUE(is_read);
  }
}

TEST_F(StoreTest, ResendsAWriteOnlyOnceAFullDiskHasSpace) {
  replicas_ = {"a"};
  int transfer_count = 0;
  simulation_.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    transfer_count += message.store().put_request().blobs_size();
    return std::vector{1ms};
  };
  disks_["a"]->set_full(true);
  bool is_written = false;
  client_.put_blobs(make_blobs(1), 30s, [&](bool is_durable) { is_written = is_durable; });
  simulation_.run_for(7s);
  disks_["a"]->set_full(false);
  simulation_.run_for(300ms);
  EXPECT_TRUE(is_written);
  EXPECT_EQ(transfer_count, 2);
}

TEST_F(StoreTest, RefusesContentThatDoesNotMatchItsDigest) {
  auto blobs = make_blobs(1);
  blobs[0].set_content("changed in transit");
  EXPECT_FALSE(put_blobs(blobs));
  EXPECT_EQ(disks_["a"]->get_blob_count(), 0);
}

TEST_F(StoreTest, RetriesAfterLostMessages) {
  std::int64_t outage_end_ms = simulation_.get_time_ms() + 300;
  simulation_.get_fault_model().get_message_delays = [&](auto&&...) {
    return std::vector(simulation_.get_time_ms() < outage_end_ms ? 0 : 1, 1ms);
  };
  const auto blobs = make_blobs(10);
  EXPECT_TRUE(put_blobs(blobs));
  outage_end_ms = simulation_.get_time_ms() + 300;
  EXPECT_EQ(count_readable_blobs(blobs), 10);
}

TEST_F(StoreTest, ConcurrentPutsShareOneDiskWrite) {
  int durable_count = 0;
  for (const Blob& blob : make_blobs(50)) {
    client_.put_blobs({blob}, 1000ms, [&](bool durable) { durable_count += durable ? 1 : 0; });
  }
  simulation_.run_for(10ms);
  EXPECT_EQ(durable_count, 50);
  EXPECT_EQ(disks_["a"]->get_write_count(), 2);
}

TEST_F(StoreTest, NotFoundIsNotAuthoritative) {
  const auto blobs = make_blobs(1);
  simulation_.schedule_event(200ms, [&] { disks_["b"]->write_blobs({blobs.data()}); });
  EXPECT_EQ(count_readable_blobs(blobs), 1);
}

TEST_F(StoreTest, PendingLoadOfAnUnavailableBlobDoesNotHideItsDigestUnderAnotherSnapshotId) {
  const Blob unavailable = make_blob("plan", 2000, replicas_);
  const Blob stored = make_blob("plan", 4000, replicas_);
  ASSERT_TRUE(put_blobs({stored}));
  SimulatedNode& node = simulation_.get_node("client");
  BlobCache<std::string> cache(
      node, client_, [](const auto& content) { return std::make_shared<std::string>(content); }, [] {});
  TaskQueue tasks(node, 1);
  BlobLoader<std::string> loader(
      node, client_, tasks, [](std::string_view content) { return std::string(content); }, 0);
  cache.find_or_load(unavailable.reference());
  cache.find_or_load(stored.reference());
  loader.load_blob(unavailable.reference());
  const auto loaded = loader.load_blob(stored.reference());
  simulation_.run_for(4s);
  EXPECT_THAT(cache.find_or_load(stored.reference()), testing::Pointee(stored.content()));
  EXPECT_EQ(*loaded.get_value(), stored.content());
}

TEST_F(StoreTest, ContinuesATruncatedReply) {
  replicas_ = {"a"};
  const auto blobs = make_blobs(5, std::size_t{9} << 20);
  ASSERT_TRUE(put_blobs(blobs));
  EXPECT_EQ(count_readable_blobs(blobs), 5);
  EXPECT_EQ(call_duration_, 9ms);
}

TEST_F(StoreTest, BackgroundReadsDoNotWaitForTheirLimitAtAShortPeriod) {
  constexpr Duration kPeriod = 100ms;
  for (const std::string& name : stores_) {
    SimulatedNode& node = simulation_.start_node(name);
    node.add_role(make_store_role(node, name, stores_, disks_[name], kPeriod));
    node.get_membership().update_record({describe_stores()}, {});
  }
  const Blob blob = make_blob("content", 2000, replicas_);
  ASSERT_TRUE(put_blobs({blob}));
  Contents contents;
  client_.get_blobs(
      {blob.reference()}, 30s, [&](Contents result) { contents = std::move(result); }, ReadPurpose::kCopy);
  simulation_.run_for(kPeriod);
  EXPECT_TRUE(contents == Contents{blob.content()});
}

TEST_F(StoreTest, ReadsFromAnotherStoreWhileTheNamedOnesAreNewAndEmpty) {
  MembershipRecord record;
  record.set_store_version(1);
  simulation_.get_node("client").get_membership().update_record({describe_stores()}, record);
  simulation_.get_node("c").kill();
  simulation_.get_fault_model().get_message_delays = [](const auto&, const auto&, const Envelope& message) {
    return message.store().has_inventory_request() ? std::vector<Duration>() : std::vector{1ms};
  };
  const std::vector<Blob> blobs = make_blobs(10);
  for (const Blob& blob : blobs) {
    disks_["d"]->write_blobs({&blob});
  }
  EXPECT_EQ(count_readable_blobs(blobs), 10);
}

TEST_F(StoreTest, SendsAModelOnceAndAfterTheWritesOfASnapshot) {
  const Blob model = make_blob(std::string(2'000'000, 'x'), kPermanentSnapshotId, replicas_);
  ASSERT_TRUE(put_blobs({model}));
  int transfer_count = 0;
  simulation_.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    const int blob_count = message.store().get_reply().blobs_size();
    transfer_count += blob_count;
    return std::vector{blob_count > 0 ? 200ms : 1ms};
  };
  Contents contents;
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(put_blobs({make_blob(std::to_string(index), 2000, replicas_)}));
    if (index == 0) {
      client_.get_blobs({model.reference()}, 30s, [&](Contents result) { contents = std::move(result); });
    }
    simulation_.run_for(100ms);
  }
  EXPECT_EQ(transfer_count, 0);
  simulation_.run_for(500ms);
  EXPECT_EQ(transfer_count, 1);
  EXPECT_TRUE(contents == Contents{model.content()});
}

TEST_F(StoreTest, BulkReadDoesNotWaitForTheBackgroundHedgeOnAFailedStore) {
  std::vector<Blob> plans(30);
  std::ranges::generate(plans, [&] {
    return make_blob(std::to_string(++blob_count_) + std::string(200'000, 'x'), kPermanentSnapshotId, replicas_);
  });
  ASSERT_TRUE(put_blobs(plans));
  simulation_.get_node("a").kill();
  EXPECT_EQ(count_readable_blobs(plans), 30);
  EXPECT_LT(call_duration_, 150ms);
}

TEST_F(StoreTest, ClientRejectsWrongContentFromAStore) {
  SimulatedNode& faulty_store = simulation_.start_node("a");
  faulty_store.add_message_handler([&](const std::string& sender, const Envelope& request) {
    Envelope reply;
    reply.mutable_store()->set_request_id(request.store().request_id());
    for (const BlobReference& reference : request.store().get_request().references()) {
      *reply.mutable_store()->mutable_get_reply()->add_blobs()->mutable_reference() = reference;
    }
    faulty_store.send_message(sender, reply);
  });
  const auto blobs = make_blobs(30);
  EXPECT_EQ(count_readable_blobs(blobs), 0);
  ASSERT_TRUE(put_blobs(blobs));
  EXPECT_EQ(count_readable_blobs(blobs), 30);
}

TEST_F(StoreTest, SurvivesTheLossOfEveryDiskInTurn) {
  const auto blobs = make_blobs(2500);
  ASSERT_TRUE(put_blobs(blobs));
  for (const std::string& name : replicas_) {
    start_store(name, {});
    EXPECT_THAT(get_status(name).unsynchronized_stores(), testing::Not(IsEmpty()));
    simulation_.run_for(3s);
    EXPECT_TRUE(has_intact_copies(name, blobs));
    EXPECT_THAT(get_status(name).unsynchronized_stores(), IsEmpty());
    EXPECT_EQ(get_status(name).repaired_blob_count(), blobs.size());
  }
  EXPECT_EQ(disks_["d"]->get_blob_count(), 0);
}

TEST_F(StoreTest, EmptyDiskOfARestoredClusterIsRepairedAlthoughTheMembershipArrivesLate) {
  const auto blobs = start_restored_stores();
  for (const std::string& name : stores_) {
    simulation_.run_for(3s);
    EXPECT_THAT(get_status("a").unsynchronized_stores(), testing::Not(IsEmpty()));
    set_initial_membership(name);
  }
  wait_until_synchronized("a");
  EXPECT_TRUE(has_intact_copies("a", blobs));
}

TEST_F(StoreTest, PendingOperationsOfARestoredClusterFollowTheFirstMembership) {
  const Blob blob = start_restored_stores().front();
  std::ranges::for_each(stores_, [this](const std::string& name) { set_initial_membership(name); });
  Contents contents;
  bool is_written = false;
  client_.get_blobs({blob.reference()}, 30s, [&](Contents result) { contents = std::move(result); });
  client_.put_blobs(make_blobs(1), 30s, [&](bool result) { is_written = result; });
  simulation_.run_for(1s);
  set_initial_membership("client");
  simulation_.run_for(3s);
  EXPECT_THAT(contents, ElementsAre(blob.content()));
  EXPECT_TRUE(is_written);
}

TEST_F(StoreTest, RepairsOnlyInTheIdlePhase) {
  const auto blobs = make_blobs(10);
  ASSERT_TRUE(put_blobs(blobs));
  simulation_.run_for(kDefaultPeriod - call_duration_ - 200ms);
  start_store("a", {});
  simulation_.run_for(650ms);
  EXPECT_EQ(get_status("a").repaired_blob_count(), 0);
  simulation_.run_for(150ms);
  EXPECT_TRUE(has_intact_copies("a", blobs));
}

TEST_F(StoreTest, RepairsAnOldDisk) {
  ASSERT_TRUE(put_blobs(make_blobs(100)));
  const MemoryBlobDisk old_disk = *disks_["a"];
  const auto blobs = make_blobs(70);
  ASSERT_TRUE(put_blobs(blobs));
  simulation_.run_for(3s);
  start_store("a", old_disk);
  simulation_.run_for(1s);
  EXPECT_TRUE(has_intact_copies("a", blobs));
  EXPECT_EQ(get_status("a").repaired_blob_count(), 70);
}

TEST_F(StoreTest, RestartListsOnlyTheBucketsThatDiffer) {
  // More segments than fit into one page.
  write_history(4200, 2);
  for (const auto& [name, disk] : disks_) {
    std::ranges::for_each(disk->list_segments(), std::bind_front(&BlobDisk::summarize_segment, disk));
  }
  ASSERT_TRUE(put_blobs(make_blobs(2)));
  simulation_.run_for(3s);
  simulation_.get_node("a").kill();
  const std::vector missed{make_blob("oldest", kSegmentSpanMs, replicas_),
                           make_blob("newest", 4200 * kSegmentSpanMs, replicas_)};
  ASSERT_TRUE(put_blobs(missed));
  simulation_.run_for(3s);
  int step_count = 0;
  int reference_count = 0;
  simulation_.get_fault_model().get_message_delays = [&](const auto&, const auto&, const Envelope& message) {
    step_count += message.store().inventory_request().has_scan_step() ? 1 : 0;
    reference_count += message.store().inventory_reply().references_size();
    return std::vector{1ms};
  };
  start_store("a", *disks_["a"]);
  wait_until_synchronized("a");
  EXPECT_TRUE(has_intact_copies("a", missed));
  simulation_.run_for(3s);
  // Store a scans three peers, and they scan it. Each scan has a second page and may summarize the permanent segment.
  // Four of them also summarize and list the two segments that differ.
  EXPECT_LE(step_count, (6 * 2) + (4 * 2 * 2));
  EXPECT_LE(reference_count, 20);
}

TEST_F(StoreTest, EmptyOrOldDiskIsSynchronizedOnlyOnceItHasEveryBlob) {
  const MemoryBlobDisk empty_disk;
  write_history(5, 300);
  const MemoryBlobDisk old_disk = *disks_["a"];
  const auto blobs = write_history(6, 1500);
  for (const MemoryBlobDisk* disk : {&empty_disk, &old_disk}) {
    start_store("a", *disk);
    wait_until_synchronized("a");
    EXPECT_TRUE(has_intact_copies("a", blobs));
  }
}

TEST_F(StoreTest, RepairsDisksWithEqualCountsOfDifferentReferences) {
  const std::vector blobs{make_blob("same", 2000, replicas_), make_blob("same", 2001, replicas_),
                          make_blob("same", 2000, {"b", "c", "a"})};
  write_history(1, 1);
  for (std::size_t index = 0; index < blobs.size(); ++index) {
    disks_[replicas_[index]]->write_blobs({&blobs[index]});
  }
  for (const std::string& name : replicas_) {
    wait_until_synchronized(name);
    EXPECT_EQ(disks_[name]->get_blob_count(), 4);
  }
}

TEST_F(StoreTest, RepairsWritesMissedDuringAPartition) {
  // The larger count overflows the log of recent writes.
  for (const int blob_count : {10, 17'000}) {
    simulation_.run_for(2s);
    simulation_.get_fault_model().get_message_delays = [](const auto& sender, const auto& receiver, const auto&) {
      return std::vector(sender == "a" || receiver == "a" ? 0 : 1, 1ms);
    };
    const auto blobs = make_blobs(blob_count);
    ASSERT_TRUE(put_blobs(blobs));
    simulation_.run_for(6s);
    EXPECT_THAT(get_status("b").unsynchronized_stores(), ElementsAre("a"));
    simulation_.get_fault_model() = {};
    simulation_.run_for(8s);
    EXPECT_TRUE(has_intact_copies("a", blobs));
  }
}

TEST_F(StoreTest, RepairsOnceAFullDiskHasSpace) {
  disks_["a"]->set_full(true);
  const auto blobs = make_blobs(100);
  ASSERT_TRUE(put_blobs(blobs));
  simulation_.run_for(10s);
  EXPECT_THAT(get_status("a").unsynchronized_stores(), ElementsAre("b", "c"));
  disks_["a"]->set_full(false);
  simulation_.run_for(6s);
  EXPECT_TRUE(has_intact_copies("a", blobs));
}

TEST_F(StoreTest, RepairsAFileLostWhileRunning) {
  const auto blobs = make_blobs(100);
  ASSERT_TRUE(put_blobs(blobs));
  simulation_.run_for(5s);
  disks_["a"]->lose_all_blobs();
  simulation_.run_for(5s);
  EXPECT_TRUE(has_intact_copies("a", blobs));
}

TEST_F(StoreTest, RepairDoesNotRestoreExpiredBlobs) {
  const std::vector retained{make_blob("plan", kPermanentSnapshotId, replicas_), make_blob("new", 4000, replicas_)};
  ASSERT_TRUE(put_blobs(retained));
  ASSERT_TRUE(put_blobs({make_blob("old", 2000, replicas_)}));
  Envelope notice;
  notice.mutable_store()->mutable_retention_notice()->set_first_retained_snapshot_id(4000);
  simulation_.get_node("client").send_message("a", notice);
  simulation_.run_for(5s);
  EXPECT_TRUE(has_intact_copies("a", retained));
  EXPECT_EQ(disks_["a"]->get_blob_count(), 2);
  EXPECT_EQ(get_status("a").repaired_blob_count(), 0);
}

TEST_F(StoreTest, ScrubReplacesCorruptCopiesThatNobodyReads) {
  const auto blobs = make_blobs(100);
  ASSERT_TRUE(put_blobs(blobs));
  simulation_.run_for(1min);
  disks_["a"]->corrupt_all_blobs();
  disks_["b"]->corrupt_all_blobs();
  simulation_.run_for(10min);
  EXPECT_TRUE(has_intact_copies("a", blobs));
  EXPECT_TRUE(has_intact_copies("b", blobs));
  EXPECT_EQ(get_status("a").corrupt_blob_count(), 100);
  EXPECT_EQ(get_status("a").completed_scrub_count(), 2);
}

TEST_F(StoreTest, IsNotReadyWhileItsWritesAreTooSlowForASnapshot) {
  SimulatedNode& node = simulation_.start_node(stores_.front());
  std::unique_ptr<Role> role = make_store_role(node, stores_.front(), stores_, disks_[stores_.front()]);
  const auto get_unready_reason = [store = role.get()] {
    NodeReport report;
    store->fill_report(report);
    return report.unready_reason();
  };
  node.add_role(std::move(role));
  node.get_membership().update_record({describe_stores()}, {});
  simulation_.get_fault_model().get_disk_duration = [this](const std::string& name) {
    return Duration(name == stores_.front() ? 1500 : 1);
  };
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(get_unready_reason(), "");
    ASSERT_TRUE(put_blobs(make_blobs(1)));
    simulation_.run_for(2s);
  }
  simulation_.get_fault_model().get_disk_duration = [](const std::string&) { return Duration(1); };
  ASSERT_TRUE(put_blobs(make_blobs(1)));
  simulation_.run_for(100ms);
  EXPECT_THAT(get_unready_reason(), testing::HasSubstr("its writes take 1500 ms"));
  simulation_.run_for(30s);
  EXPECT_EQ(get_unready_reason(), "");
}

}  // namespace
}  // namespace gridse::protocol
