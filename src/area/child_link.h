#pragma once

// What a region's round knows of one child range: the newest report of each of its hosts, and the answers to requests.
// Offers and answers are addressed by digest and nothing is accumulated, so duplicates and their order have no effect.
//
// A large factor or correction passes only between partners, the hosts with the same position among their twins. The
// other hosts get the request if the partner does not accept it at once, falls silent, or is slow
// (journal/tree-traffic.md).
//
// If all hosts of the child leave two polls unanswered, this host runs the child too, as their substitute.

#include "area/round_context.h"

namespace gridse::protocol {

class ChildLink {
 public:
  struct Answer {
    RangeResult result;
    // Of a factor.
    std::shared_ptr<const estimation::BorderFactor> factor;
    Digest factor_digest;
  };

  ChildLink(RoundContext& round, AreaRange range) : round_(round), range_(range) {}

  void add_message(const std::string& sender, const RangeMessage& message);
  // After a change of the topology. It keeps the factors, which depend only on their offers.
  void clear_requests();

  // Sends a request for `offer` at the first call, unless its answer is pushed. Both return nullptr until a host has
  // answered.
  const Answer* find_or_request(const RangeOffer& offer, const RangeRequest& request);
  [[nodiscard]] const Answer* find_answer(const RangeRequest& request) const;
  // Repeats the unanswered requests, and asks silent hosts, or those that use another frame, for their reports.
  void send_due_requests(const Fingerprints& eligible_frames);

  // Of the round's topology version: the last offer of each host.
  [[nodiscard]] std::vector<const RangeOffer*> list_current_offers() const;
  // The same for the hosts that have only a speculative one.
  [[nodiscard]] std::vector<const RangeOffer*> list_speculative_offers() const;
  // Returns the best status that any host reports for the offer, or nullptr if none has it.
  [[nodiscard]] const OfferStatus* find_status(const Digest& offer_digest) const;
  // Whether a request for the offer is unanswered after its timeout.
  [[nodiscard]] bool is_overdue(const Digest& offer_digest) const;
  // Whether any host has sent a message recently.
  [[nodiscard]] bool is_alive() const;
  [[nodiscard]] bool have_all_hosts_offered() const { return list_current_offers().size() >= list_hosts().size(); }
  [[nodiscard]] AreaRange get_range() const { return range_; }

 private:
  struct HostState {
    TopologyVersion topology_version = 0;
    RangeReport report;
    // The cluster time of its last message.
    std::int64_t message_time_ms = 0;
  };

  struct SentRequest {
    RangeRequest request;
    // Cluster times.
    std::int64_t first_time_ms = 0;
    std::int64_t last_time_ms = 0;
    std::int64_t last_acceptance_time_ms = 0;
    std::optional<Answer> answer;
    // Set while no other host has been asked.
    std::optional<std::string> partner;
    // By host: the cluster time at which it last accepted the request.
    std::map<std::string, std::int64_t> acceptance_times_ms;

    // Otherwise a host has pushed the answer, or has announced that.
    [[nodiscard]] bool is_sent() const { return !request.offer_digest().empty(); }
    [[nodiscard]] bool awaits_answer() const { return is_sent() && !answer && !request.is_speculative(); }
  };

  void add_report(const RangeMessage& message, HostState& state);
  void add_result(const std::string& sender, const RangeResult& result);
  [[nodiscard]] std::vector<std::string> list_hosts() const {
    return round_.host.list_hosts(range_, round_.get_area_count());
  }
  [[nodiscard]] std::vector<std::string> list_recipients() const;
  void send_request(const RangeRequest& request, const std::vector<std::string>& hosts) const;
  // Returns the cluster time at which a request counts as lost.
  [[nodiscard]] std::int64_t compute_timeout_ms(std::int64_t request_time_ms, std::int64_t acceptance_time_ms) const;
  // Whether each host has withdrawn the offer, or has moved on to one that is no worse.
  [[nodiscard]] bool is_superseded(const Digest& offer_digest) const;
  void repeat_request_if_due(SentRequest& sent);

  RoundContext& round_;
  AreaRange range_;
  std::map<std::string, HostState> hosts_;
  // By request digest.
  std::map<Digest, SentRequest> requests_;
  // The cluster time of the last request for reports, and the frames that it named.
  std::optional<std::int64_t> poll_time_ms_;
  Fingerprints sent_frames_;
  int unanswered_poll_count_ = 0;
  bool is_substituted_ = false;
};

inline int count_levels(AreaRange range) {
  return range.count == 1 ? 1 : 1 + count_levels(range.list_children().back());
}

// Whether `offer` uses no other frame of any stream of `eligible_frames`.
bool is_eligible(const RangeOffer& offer, const Fingerprints& eligible_frames);

}  // namespace gridse::protocol
