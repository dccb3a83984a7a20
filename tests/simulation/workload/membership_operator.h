#pragma once

// Adds and drains workers and stores while the faults occur, and erases the disk of a store as soon as it is removed.

#include "simulation/context.h"

namespace gridse::simulation {

class MembershipOperator {
 public:
  explicit MembershipOperator(Context& context) : context_(context), random_(context.random.split_stream()) {}

  void schedule_changes();
  [[nodiscard]] bool is_finished() const { return pending_count_ == 0; }

 private:
  using Edit = std::function<void(protocol::MembershipRecord&)>;

  void schedule_addition(NodeRole role);
  void schedule_drain(const std::string& name);
  // Repeats `edit` until the node has reached `final_state`.
  void request_change(const std::string& name, protocol::NodeState final_state, const Edit& edit);

  Context& context_;
  Random random_;
  int pending_count_ = 0;
};

}  // namespace gridse::simulation
