#include "protocol/reader/reader.h"

#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

constexpr Duration kPreloadRetryDelay{100};

}  // namespace

void Reader::start() {
  log.start_polling();
  preload_plans();
}

void Reader::handle_message(const std::string& sender, const Envelope& message) {
  blobs.handle_message(sender, message);
  log.handle_message(message);
  status.handle_message(sender, message);
  if (message.has_topology_notice() &&
      is_activation(decode_record<TopologyRecord>(message.topology_notice().record()))) {
    preload_plans();
  }
}

void Reader::preload_plans() {
  log.read_topology(std::nullopt)
      .then([this](const TopologyRecord& record) { return plans.load_plans(record.layout(), {}); })
      .on_ready([this](const Future<PlanList>& loaded) {
        has_preloaded_plans |= !loaded.get_error();
        if (!has_preloaded_plans) {
          environment.set_timer(kPreloadRetryDelay, [this] { preload_plans(); });
        }
      });
}

}  // namespace gridse::protocol
