#pragma once

// Switching can make a mesh denser than a network file may be, because the real state of a switch is always recorded.
// The estimator then refuses the pass (journal/bugs/switching-into-dense-mesh.md). This class keeps that or any other
// exception of a pure computation from stopping the node, and holds it for the cluster's status. The twin would throw
// it too, in every snapshot.

#include <spdlog/spdlog.h>

#include <variant>

#include "cluster/cluster.h"
#include "cluster/scheduling.h"
#include "cluster/schema/node_report.pb.h"
#include "estimation/dense_mesh_error.h"

namespace gridse::protocol {

// An exception of a computation, as the status describes it.
class TaskFailure : public std::runtime_error {
 public:
  TaskFailure(const std::exception& cause, std::string_view location)
      : std::runtime_error(describe_cause(cause, location)) {}

 private:
  static std::string describe_cause(const std::exception& cause, std::string_view location) {
    if (const auto* const error = dynamic_cast<const estimation::DenseMeshError*>(&cause)) {
      return error->describe_location(location);
    }
    return fmt::format("the estimator has failed: {} ({})", cause.what(), location);
  }
};

class DensityMonitor {
 public:
  DensityMonitor(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), report_duration_(cluster.get_frame_lead_limit()) {}

  // Like scope.run_task. If `task` throws, `on_refusal` receives the description of a TaskFailure, by default at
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
          } catch (const TaskFailure& failure) {
            return Outcome(std::in_place_index<1>, failure.what());
          } catch (const std::exception& error) {
            return Outcome(std::in_place_index<1>, TaskFailure(error, location).what());
          }
        },
        [this, completion = scope.guard_callback(std::move(completion)),
         on_refusal = scope.guard_callback(std::move(on_refusal))](Outcome outcome) mutable {
          if (outcome.index() == 0) {
            completion(std::get<0>(std::move(outcome)));
            return;
          }
          if (std::exchange(refusal_, std::get<1>(outcome)) != std::get<1>(outcome)) {
            spdlog::error("{}", refusal_);
          }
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
