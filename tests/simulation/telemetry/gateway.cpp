#include "simulation/telemetry/gateway.h"

namespace gridse::simulation::telemetry {

Gateway::Gateway(Context& context, protocol::SimulatedNode& node, protocol::Ingest& ingest, const GatewayFaults& faults)
    : context_(context), node_(node), ingest_(ingest), faults_(faults), reader_(node, context.cluster) {}

void Gateway::start() {
  receipts_.start_time_ms = context_.simulation.get_time_ms();
  start_when_time_is_known();
}

void Gateway::start_when_time_is_known() {
  if (!ingest_.get_cluster_time_ms()) {
    node_.set_timer(protocol::kPollInterval, [this] { start_when_time_is_known(); });
    return;
  }
  std::vector<std::string> peers = context_.cluster.get_node_names(protocol::NodeRole::kGateway);
  std::erase(peers, get_name());
  const gridse::telemetry::Collector::Handlers handlers{
      [this](const gridse::telemetry::StreamFrame& frame) { context_.on_frame(*this, frame); },
      std::bind_front(gridse::telemetry::send_switch_reports, std::ref(reader_)),
      std::bind_front(&protocol::SimulatedNode::send_message, &node_),
      {},
      {},
      {},
      std::bind_front(gridse::telemetry::send_switch_doubts, std::ref(reader_))};
  collector_ = std::make_unique<gridse::telemetry::Collector>(context_.model, context_.timing, get_time_ms(), handlers,
                                                              peers, /*page_size=*/2);
  collector_->await_log();
  const auto handle_update = [this](const gridse::telemetry::LogUpdate& update) {
    if (const auto* changes = std::get_if<std::vector<protocol::LoggedChange>>(&update)) {
      receipts_.recorded_time_ms = changes->back().recorded_time_ms;
    }
    collector_->handle_log_update(update, get_time_ms());
  };
  follower_.emplace(ingest_, reader_, gridse::telemetry::TopologyFollower::Options{context_.model.max_hold},
                    handle_update);
  for (Index source = 0; source < kSourceCount; ++source) {
    links_.emplace_back(context_.simulation, node_, source, context_.devices.brokers.at(source),
                        faults_.links.at(source), *collector_, std::bind_front(&Gateway::get_time_ms, this),
                        std::bind_front(&Gateway::record_publication, this));
  }
  release_due_frames();
}

void Gateway::handle_message(const std::string& sender, const protocol::Envelope& message) {
  reader_.blobs.handle_message(sender, message);
  if (collector_ && (message.has_held_values() || message.has_source_links() || message.has_switch_evidence())) {
    collector_->handle_peer_message(sender, message, get_time_ms());
  }
}

void Gateway::fill_report(protocol::NodeReport& report) const {
  if (collector_) *report.mutable_telemetry() = collector_->make_report(get_time_ms(), /*is_detailed=*/false);
}

std::int64_t Gateway::get_time_ms() const {
  const std::int64_t time_ms = ingest_.get_cluster_time_ms().value() + faults_.clock_error.count();
  context_.max_clock_error_ms =
      std::max(context_.max_clock_error_ms, std::abs(time_ms - context_.simulation.get_time_ms()));
  return time_ms;
}

void Gateway::record_publication(const Publication& publication) {
  const std::int64_t time_ms = context_.simulation.get_time_ms();
  receipts_.arrival_times_ms[publication.message.group] = time_ms;
  if (publication.meter_index && !publication.message.is_retained) {
    receipts_.samples[*publication.meter_index].push_back(
        {publication.sample_index, publication.sequence_number, time_ms});
  }
}

void Gateway::release_due_frames() {
  const std::int64_t time_ms = get_time_ms();
  node_.set_timer(Duration(collector_->release_due_frames(time_ms) - time_ms), [this] { release_due_frames(); });
}

}  // namespace gridse::simulation::telemetry
