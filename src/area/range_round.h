#pragma once

// One host's work on one range of areas and one undecided snapshot. A subclass decides when to stop waiting for its
// children, and adds an attempt. Below the root, this class offers the attempts to the parent and serves its requests.
// If it lacks no zone, the parent will hardly name stale buses, so the factor follows the offer without a request.
//
// While it waits for a cutoff, a subclass may run one speculative attempt on what it has. That decides nothing: it
// becomes an attempt only if the same selection is made when the wait ends (journal/speculative-attempts.md).

#include <list>

#include "area/attempt.h"

namespace gridse::protocol {

class RangeRound {
 public:
  RangeRound(HostContext& host, SnapshotId snapshot_id, TopologyVersion model_version, AreaRange range)
      : round_(host, snapshot_id, range, [this] { advance_round(); }), model_version_(model_version) {}
  virtual ~RangeRound() = default;

  void add_message(const std::string& sender, const RangeMessage& message);
  void advance_round();

  [[nodiscard]] RoundContext& get_context() { return round_; }
  // The last one is current.
  [[nodiscard]] virtual std::vector<Attempt*> list_attempts() = 0;
  [[nodiscard]] virtual Attempt* find_speculative_attempt() = 0;
  [[nodiscard]] OfferStatus assess_attempt(const Attempt& attempt);
  // Without an attempt: whether a child has reported anything, and whether one still has work to do.
  [[nodiscard]] virtual bool has_results() const = 0;
  [[nodiscard]] virtual bool has_unfinished_child() const = 0;

 protected:
  // Discards the attempts after a change of the context's topology. Returns false while a blob is loading.
  virtual bool adopt_topology() = 0;
  virtual void advance_selection() = 0;
  virtual void add_child_message(const std::string& /*sender*/, const RangeMessage& /*message*/) {}
  virtual void add_eligible_frames(const FrameList& frames) = 0;
  // Below the root, at the end of each advance.
  virtual void report_load() {}

  // Makes the attempt with the offer's digest the last one of `attempts`, and creates it if there is none. A
  // speculative attempt with another digest is discarded.
  template <typename AttemptType>
  void select_attempt(std::list<AttemptType>& attempts, std::list<AttemptType>& speculative_attempts, RangeOffer offer,
                      auto&&... arguments) {
    const auto has_digest = [&offer](const Attempt& attempt) { return attempt.get_offer().digest() == offer.digest(); };
    if (const auto existing = std::ranges::find_if(attempts, has_digest); existing != attempts.end()) {
      attempts.splice(attempts.end(), attempts, existing);
      return;
    }
    if (std::ranges::any_of(speculative_attempts, has_digest)) {
      attempts.splice(attempts.end(), speculative_attempts);
    } else {
      speculative_attempts.clear();
      attempts.emplace_back(round_, std::move(offer), std::forward<decltype(arguments)>(arguments)...);
    }
    round_.record_progress();
  }

  RoundContext round_;  // NOLINT(*-non-private-member-variables-in-classes)

 private:
  struct PendingRequest {
    RangeRequest request;
    std::set<std::string> waiting_parents;
    // The cluster time at which they learn that it is accepted, or 0 before it has been found to be pending.
    std::int64_t acceptance_time_ms = 0;
  };

  // Returns whether the snapshot's topology is adopted.
  bool update_topology();
  void announce_round();
  [[nodiscard]] std::vector<std::string> list_parents(Index area_count) const;
  void add_offer(const Attempt& attempt, const OfferStatus& status, RangeOffer& offer);
  // Whether the current attempt is another one, and no worse.
  bool is_superseded(const Attempt& attempt);
  void serve_requests();
  void send_to_parents(const PendingRequest& pending, RangeMessage message) const;
  void accept_request_if_due(const Digest& request_digest, const RangeOffer& offer, PendingRequest& pending);
  void send_report();

  TopologyVersion model_version_;
  bool is_adopted_ = false;
  // By topology version and request digest.
  std::map<std::pair<TopologyVersion, Digest>, PendingRequest> requests_;
  // Those that have asked for a report. They may substitute for the hosts of the parent range.
  std::set<std::string> polling_hosts_;
  // The digests of the offers whose factor is or will be sent without a request.
  std::set<Digest> pushed_offers_;
  std::string reported_offers_;
  std::int64_t report_sequence_ = 0;
  // The cluster time at which the report is repeated.
  std::int64_t report_time_ms_ = 0;
};

}  // namespace gridse::protocol
