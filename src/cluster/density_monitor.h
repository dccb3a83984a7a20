#pragma once

// Switching can make a mesh denser than a network file may be, because the real state of a switch is always recorded.
// The estimator then refuses the pass. This class keeps the refusal from stopping the node, and holds it for the
// cluster's status (journal/bugs/switching-into-dense-mesh.md).

#include <variant>

#include "cluster/cluster.h"
#include "cluster/scheduling.h"
#include "cluster/schema/node_report.pb.h"
#include "estimation/dense_mesh_error.h"

namespace gridse::protocol {

class DensityMonitor {
 public:
  DensityMonitor(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), report_duration_(cluster.get_frame_lead_limit()) {}

  // Like scope.run_task. If `task` throws DenseMeshError, `on_refusal` receives its description, which names
  // `location`, and `completion` is not called. The report has it even if the analysis has outlasted `scope`.
  template <typename Task, typename Completion>
  void run_task(CancellationScope& scope, std::string location, Task task, Completion completion,
                std::function<void(const std::string&)> on_refusal) {
    using Outcome = std::variant<std::invoke_result_t<Task>, std::string>;
    protocol::run_task(
        environment_,
        [location = std::move(location), task = std::move(task),
         stop_token = scope.get_stop_token()]() mutable -> Outcome {
          try {
            return stop_token.stop_requested() ? Outcome() : task();
          } catch (const estimation::DenseMeshError& error) {
            return error.describe_location(location);
          }
        },
        [this, completion = scope.guard_callback(std::move(completion)),
         on_refusal = scope.guard_callback(std::move(on_refusal))](Outcome outcome) mutable {
          if (outcome.index() == 0) {
            completion(std::get<0>(std::move(outcome)));
            return;
          }
          refusal_ = std::get<1>(std::move(outcome));
          refusal_time_ = environment_.get_monotonic_time();
          on_refusal(refusal_);
        });
  }

  // Each snapshot repeats a refusal, so one that is a few periods old has ended.
  void fill_report(NodeReport& report) const {
    if (environment_.get_monotonic_time() - refusal_time_ <= report_duration_) {
      report.set_dense_mesh_error(refusal_);
    }
  }

 private:
  Environment& environment_;
  Duration report_duration_;
  std::string refusal_;
  Duration refusal_time_{0};  // monotonic
};

}  // namespace gridse::protocol
