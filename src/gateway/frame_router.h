#pragma once

// Keeps decoded frames until their snapshot expires, and sends each feeder's slice to the feeder's workers. After a
// change of topology or placement it sends exactly the slices that a worker has not been sent yet. A router serves
// the streams of one area of one network model.
//
// A source sends each frame to two gateways. A router that knows that the other is sending a frame's slices only names
// the frame to the workers. No router waits for the other, so a failed gateway delays only the frames that it had
// begun.

#include <map>

#include "cluster/readings/slices.h"
#include "cluster/schema/messages.pb.h"
#include "records/cluster_view.h"
#include "records/plan_cache.h"

namespace gridse::protocol {

struct Frame {
  SnapshotId snapshot_id = 0;
  // Indices into Directory.stream_names, and into the streams of the area's catalog.
  Index stream = 0;
  Index catalog_stream = 0;
  std::vector<grid::SensorReading> readings;
  // Of the stream's sensors, ascending. The digest omits them.
  std::vector<grid::Step> steps;
  Digest digest;
  // To decode the frame again if another model is activated for its snapshot: its body, and the model whose IDs that
  // has.
  std::shared_ptr<const std::string> body;
  TopologyVersion body_model_version = 0;
};

// The slices of one frame that are still to be cut and sent.
struct SlicingJob {
  struct Delivery {
    // Points into `areas`.
    const FeederLayout* feeder = nullptr;
    std::shared_ptr<const FeederRoutes> routes;
    std::vector<std::string> twins;
    // Those of them that lack the slice.
    std::vector<std::string> workers;
  };

  std::shared_ptr<const Frame> frame;
  std::vector<std::shared_ptr<const Layout>> areas;
  std::vector<Delivery> deliveries;
  ToleranceRecord tolerances;
  // Another gateway sends these slices.
  bool is_omitted = false;
  // It is the first job of the frame, and has all of its slices.
  bool is_complete = false;
};
using SlicingJobs = std::vector<std::shared_ptr<const SlicingJob>>;

class FrameRouter {
 public:
  FrameRouter(Environment& environment, BlobClient& blobs, ClusterView& view, TopologyVersion model_version, Index area,
              std::shared_ptr<const Directory> directory, std::shared_ptr<const grid::FrameCatalog> catalog,
              std::vector<std::string> area_gateways);

  // Returns the frame that stands: `frame`, or an earlier one of the same snapshot and stream. A new frame waits for
  // release_frames.
  std::shared_ptr<const Frame> add_frame(std::shared_ptr<Frame> frame);
  // Passes each waiting frame up to `last_snapshot_id` to `prepare_frame`, oldest first, and routes it.
  void release_frames(SnapshotId last_snapshot_id, const std::function<void(Frame&)>& prepare_frame);
  void record_routed_frames(const FrameNotice& notice);
  void resend_slices(SnapshotId snapshot_id, Index stream, const std::string& worker);
  void remove_frames_up_to(SnapshotId expired_snapshot_id);
  // Removes and returns the frames whose snapshot now has another model.
  std::vector<std::shared_ptr<const Frame>> take_outdated_frames();
  // Called when the view has changed, and periodically.
  void schedule_routing() { trigger_.schedule_run(); }

  // Returns those of the frame's stream, by the plans of its snapshot that are loaded. A decided snapshot has none.
  std::vector<grid::StepSensor> list_step_sensors(const Frame& frame);
  // Whether `stream` has feeders, and all of them are shed in this snapshot.
  bool is_stream_shed(SnapshotId snapshot_id, Index stream);
  // Whether the routes of all feeders have been loaded once.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  // By index into Receivers::areas, for the areas that shed feeders.
  using ShedFractions = std::map<std::size_t, double>;

  struct FrameState {
    std::shared_ptr<const Frame> frame;
    // The layout, placement revision and shed fractions under which every slice has been sent.
    std::tuple<Digest, std::int64_t, ShedFractions> routed_basis;
    TopologyVersion tolerance_version = 0;
    // The worker and the plan digest of each that has been sent with those tolerances.
    std::vector<std::pair<std::string, Digest>> sent_slices;
    bool has_omitted_slices = false;
    // Expires when its slices have been sent.
    std::weak_ptr<const SlicingJob> newest_job;
  };

  // The areas that have a sensor of this router's streams, under one layout.
  struct Receivers {
    Digest layout_digest;
    std::vector<std::shared_ptr<const Layout>> areas;

    std::vector<Index> area_indices;
    // By stream: indices into `areas` and into the feeders of that area.
    std::multimap<Index, std::pair<std::size_t, int>> feeder_indices;

    // Returns the feeders with a sensor of `stream` that are not shed.
    [[nodiscard]] std::vector<const FeederLayout*> list_feeders(SnapshotId snapshot_id, Index stream,
                                                                const ShedFractions& shed_fractions) const;
    [[nodiscard]] ShedFractions get_shed_fractions(const ClusterView& view) const;
  };

  // Returns nullptr while they are loading, and if the snapshot has another model. Until the snapshot's version is
  // planned they are those of an earlier one, because the work on the feeders that it leaves unchanged stays valid.
  const Receivers* find_receivers(SnapshotId undecided_snapshot_id);
  void load_routes(const Receivers& receivers);
  void route_frames();
  void route_frame(FrameState& state);
  void announce_routed_frames(const SlicingJobs& jobs);
  void start_slicing_tasks(const SlicingJobs& jobs);

  Environment& environment_;
  ClusterView& view_;
  TopologyVersion model_version_;
  Index area_;
  std::shared_ptr<const Directory> directory_;
  std::vector<std::string> other_gateways_;
  Receivers last_receivers_;
  Trigger trigger_;
  PlanCache<FeederRoutes> routes_;
  Batcher<std::shared_ptr<const SlicingJob>> slicing_jobs_{environment_, Duration(0),
                                                           std::bind_front(&FrameRouter::start_slicing_tasks, this)};
  std::map<std::pair<SnapshotId, Index>, FrameState> frames_;
  // Those of `frames_` that are not released yet.
  std::map<std::pair<SnapshotId, Index>, std::shared_ptr<Frame>> waiting_frames_;
  // The fingerprints of the frames that other gateways route.
  std::map<std::pair<SnapshotId, Index>, std::uint64_t> foreign_frames_;
  std::size_t byte_count_ = 0;
  bool is_ready_ = false;
  // The layout and placement revision whose routes were all in the cache at the monotonic `load_time_`.
  std::pair<Digest, std::int64_t> loaded_basis_;
  Duration load_time_{0};
};

}  // namespace gridse::protocol
