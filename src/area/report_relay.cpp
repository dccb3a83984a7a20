#include "area/report_relay.h"

namespace gridse::protocol {

void start_node_reports(Environment& environment, const ParentLink& parents, std::function<NodeReport()> make_report) {
  const auto send_report = [&environment, &parents, make_report = std::move(make_report)] {
    Envelope message;
    *message.mutable_node_report() = make_report();
    broadcast_message(environment, parents.get_recipients(), message);
  };
  run_periodically_after(environment, draw_random_phase(environment, kReportInterval), kReportInterval, send_report);
}

ReportRelay::ReportRelay(Environment& environment, const NodeTree& tree)
    : environment_(environment),
      collection_timeout_(std::max(
          kProbeTimeout - (kRetryDelayLimit * (1 + tree.count_levels_to(environment.get_node_name()))), kResendDelay)) {
}

void ReportRelay::handle_message(const std::string& sender, const Envelope& message) {
  const Duration time = environment_.get_monotonic_time();
  if (message.has_node_report()) {
    entries_[sender] = {message.node_report(), time};
  } else if (message.heartbeat().has_loaded_workers()) {
    child_times_[sender] = time;
  } else if (message.has_node_report_request()) {
    const bool is_first = !collection_;
    (is_first ? collection_.emplace(Collection()) : *collection_)
        .requests.emplace_back(sender, message.node_report_request().request_id());
    if (is_first) {
      start_collection();
    }
  } else if (const NodeReportReply& reply = message.node_report_reply();
             collection_ && reply.request_id() == collection_->request_id &&
             collection_->pending_children.erase(sender) > 0) {
    collected_reports_.insert(reply.reports().begin(), reply.reports().end());
    if (collection_->pending_children.empty()) {
      finish_collection();
    }
  }
}

void ReportRelay::start_collection() {
  const Duration time = environment_.get_monotonic_time();
  Collection& collection = collection_.value();
  if (collection_time_ <= time - kPollInterval) {
    collection_time_ = time;
    collected_reports_.clear();
    std::erase_if(child_times_, [time](const auto& entry) { return time - entry.second > kPollInterval; });
    Envelope request;
    request.mutable_node_report_request()->set_request_id(collection.request_id =
                                                              environment_.generate_random_number());
    for (const auto& [child, heartbeat_time] : child_times_) {
      collection.pending_children.insert(child);
      environment_.send_message(child, request);
    }
  }
  if (collection.pending_children.empty()) {
    finish_collection();
  } else {
    scope_.set_timer(collection_timeout_, [this] { finish_collection(); });
  }
}

void ReportRelay::finish_collection() {
  scope_.cancel_pending_work();
  const Duration oldest_time = environment_.get_monotonic_time() - kReportLifetime;
  std::erase_if(entries_, [oldest_time](const auto& entry) { return entry.second.arrival_time < oldest_time; });
  Envelope reply;
  auto& reports = *reply.mutable_node_report_reply()->mutable_reports() = collected_reports_;
  for (const auto& [name, entry] : entries_) {
    reports[name] = entry.report;
  }
  const Collection collection = std::exchange(collection_, std::nullopt).value();
  for (const auto& [sender, request_id] : collection.requests) {
    reply.mutable_node_report_reply()->set_request_id(request_id);
    environment_.send_message(sender, reply);
  }
}

}  // namespace gridse::protocol
