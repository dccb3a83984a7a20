#include "simulation/workload/membership_operator.h"

#include "cluster/membership/membership_change.h"
#include "common/input_error.h"

namespace gridse::simulation {
namespace {

using protocol::NodeState;

constexpr Duration kRetryInterval{100};

}  // namespace

void MembershipOperator::schedule_changes() {
  protocol::MembershipRecord drained;
  for (const NodeRole role : {NodeRole::kStore, NodeRole::kWorker}) {
    std::vector<std::string> names = context_.scenario.cluster.get_node_names(role);
    if (names.size() >= context_.scenario.cluster.get_quorums().copy_count && random_.draw_bernoulli(0.2)) {
      schedule_addition(role);
    }
    while (names.size() > context_.scenario.cluster.get_quorums().copy_count && random_.draw_bernoulli(0.5)) {
      const std::string name = random_.draw_element(names);
      std::erase(names, name);
      try {
        protocol::advance_member(context_.scenario.cluster, name, NodeState::kDraining, drained);
        schedule_drain(name);
      } catch (const InputError&) {
        context_.log.increment_counter("membership: drain refused");
      }
    }
  }
}

// The process may start before or after the request.
void MembershipOperator::schedule_addition(NodeRole role) {
  const std::string name = role == NodeRole::kStore ? "store-added" : "worker-added";
  protocol::MembershipRecord::Member member;
  member.set_name(name);
  member.set_is_store(role == NodeRole::kStore);
  member.set_machine(name);
  member.set_host(name);
  member.set_site(context_.scenario.has_sites() ? random_.draw_element(context_.scenario.cluster.nodes).site : "");
  context_.descriptions[name] = {.name = name, .role = role, .machine = name, .site = member.site()};
  ++pending_count_;
  context_.schedule_at(context_.scenario.draw_event_time(random_), [this, name] {
    context_.cluster.start_node(context_.get_description(name));
    context_.set_clock_offset(name, Duration(0));
  });
  context_.schedule_at(context_.scenario.draw_event_time(random_), [this, member] {
    context_.log.add_line("operator adds {}", member.name());
    request_change(member.name(), NodeState::kActive,
                   std::bind_front(protocol::add_member, context_.scenario.cluster.nodes, member));
  });
}

void MembershipOperator::schedule_drain(const std::string& name) {
  ++pending_count_;
  context_.schedule_at(context_.scenario.draw_event_time(random_), [this, name] {
    context_.log.add_line("operator drains {}", name);
    request_change(name, NodeState::kRemoved,
                   std::bind_front(protocol::advance_member, context_.scenario.cluster, name, NodeState::kDraining));
  });
}

void MembershipOperator::request_change(const std::string& name, NodeState final_state, const Edit& edit) {
  const protocol::MembershipRecord record = context_.read_membership().get_record().value();
  if (std::ranges::count(record.members(), name, &protocol::MembershipRecord::Member::name) == 0 ||
      protocol::get_member_state(record, name) != final_state) {
    protocol::change_membership(context_.simulation.get_node(random_.draw_element(context_.gateways)), edit);
    context_.simulation.schedule_event(kRetryInterval, [=, this] { request_change(name, final_state, edit); });
    return;
  }
  --pending_count_;
  const std::string_view outcome = final_state == NodeState::kRemoved ? "removed" : "added";
  context_.log.add_line("{} is {}", name, outcome);
  context_.log.increment_counter(fmt::format("membership: {} {}", name.substr(0, name.find('-')), outcome));
  if (final_state == NodeState::kRemoved && context_.cluster.disks.contains(name)) {
    *context_.cluster.disks.at(name) = {};
  }
}

}  // namespace gridse::simulation
