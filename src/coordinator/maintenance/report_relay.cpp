#include "coordinator/maintenance/report_relay.h"

#include "cluster/scheduling.h"

namespace gridse::protocol {
namespace {

constexpr int kMissedReportLimit = 4;

// A coordinator receives at most 100 reports per second.
Duration get_report_interval(const ClusterDescription& cluster) {
  return std::max(Duration(1000), Duration(10) * std::ssize(cluster.nodes));
}

}  // namespace

Duration get_report_lifetime(const ClusterDescription& cluster) {
  return kMissedReportLimit * get_report_interval(cluster);
}

void start_node_reports(Environment& environment, const ClusterDescription& cluster,
                        std::function<NodeReport()> make_report) {
  const auto send_report = [&environment, coordinators = cluster.get_node_names(NodeRole::kCoordinator),
                            make_report = std::move(make_report)] {
    Envelope message;
    *message.mutable_node_report() = make_report();
    broadcast_message(environment, coordinators, message);
  };
  const Duration interval = get_report_interval(cluster);
  run_periodically_after(environment, draw_random_phase(environment, interval), interval, send_report);
}

void ReportRelay::handle_message(const std::string& sender, const Envelope& message) {
  if (message.has_node_report()) {
    entries_[sender] = {message.node_report(), environment_.get_monotonic_time()};
  } else if (message.has_node_report_request()) {
    const Duration oldest_time = environment_.get_monotonic_time() - get_report_lifetime(cluster_);
    std::erase_if(entries_, [oldest_time](const auto& entry) { return entry.second.arrival_time < oldest_time; });
    Envelope reply;
    reply.mutable_node_report_reply()->set_request_id(message.node_report_request().request_id());
    for (const auto& [name, entry] : entries_) {
      (*reply.mutable_node_report_reply()->mutable_reports())[name] = entry.report;
    }
    environment_.send_message(sender, reply);
  }
}

}  // namespace gridse::protocol
