#include "reader/plan_loader.h"

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

using PlanLoaderTest = ClusterTest;

TEST_F(PlanLoaderTest, OwnPlansLoadInSeveralAttemptsAlthoughTheyExceedTheSpareCapacity) {
  start_cluster();
  const BlobReference layout = run_snapshot().record.last_publication().layout();
  SimulatedNode& node = simulation.start_node("reader");
  BlobClient blobs(node);
  TaskQueue tasks(node, 1);
  PlanLoader plans(node, blobs, tasks, /*spare_plan_bytes=*/0);
  plans.set_own_areas({0}, 1);
  // Each attempt receives one blob before its timeout.
  bool has_received_blob = false;
  node.add_message_handler([&](const std::string& sender, Envelope message) {
    auto& received = *message.mutable_store()->mutable_get_reply()->mutable_blobs();
    if (!received.empty() && !std::exchange(has_received_blob, true)) {
      received.DeleteSubrange(1, received.size() - 1);
      message.mutable_store()->mutable_get_reply()->set_truncated(true);
      blobs.handle_message(sender, message);
    }
  });

  bool has_loaded = false;
  for (int attempt = 0; attempt < 10 && !has_loaded; ++attempt) {
    has_received_blob = false;
    const Future<PlanList> loaded = plans.load_own_plans(layout);
    ASSERT_TRUE(simulation.run_until([&] { return loaded.is_ready(); }, 10s));
    has_loaded = !loaded.get_error();
  }

  EXPECT_TRUE(has_loaded);
  node.kill();
}

}  // namespace
}  // namespace gridse::protocol
