#include "calibration/feeder_calibrator.h"

#include <utility>

#include "calibration/calibrator_state.h"
#include "calibration/fault_proof.h"
#include "calibration/fit.h"
#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"
#include "grid/planning/plan_codec.h"

namespace gridse::calibration {
namespace {

// By sample. After 35 samples with few readings, those are the usual number.
constexpr double kReadingCountDecay = 0.98;
// Bounds the state's size. With the current one, these are all states of three switches.
constexpr std::size_t kEarlierTopologyLimit = 7;

grid::FeederPlan copy_plan(const Sample& sample) {
  return {sample.zones[0].feeder_id, {sample.zones.begin(), sample.zones.end()}};
}

// Returns the proposal that keeps only the proven faults, and the wrong taps and shunts that `sample` does not
// contradict, if that is a change.
std::optional<Proposal> withdraw_calibration(const Sample& sample) {
  const grid::FeederPlan plan = copy_plan(sample);
  const Proposal current = extract_calibration(plan);
  Proposal proposal = current;
  std::erase_if(proposal.calibration.branches,
                [](const BranchEntry& entry) { return entry.correction.tap_offset == 0; });
  if (!proposal.calibration.branches.empty() || !proposal.calibration.shunts.empty()) {
    const auto is_contradicted = [ids = list_contradicted_states(plan, sample)](const auto& entry) {
      return std::ranges::binary_search(ids, entry.id);
    };
    std::erase_if(proposal.calibration.branches, is_contradicted);
    std::erase_if(proposal.calibration.shunts, is_contradicted);
  }
  std::erase_if(proposal.calibration.sensors, [](const SensorEntry& entry) { return !entry.correction.is_faulty; });
  if (!proposal.calibration.sensors.empty()) {
    const std::vector<grid::RowKey> unproven_keys = list_unproven_voltages(remove_calibration(plan), sample);
    std::erase_if(proposal.calibration.sensors, [&](const SensorEntry& entry) {
      return std::ranges::count(unproven_keys, get_entry_key(entry)) > 0;
    });
  }
  proposal.calibration.buses.clear();
  return proposal == current ? std::nullopt : std::optional(std::move(proposal));
}

// Whether the grid has changed between two windows. The logarithm of a chi-square has the variance 2 / dof.
bool has_worsened(const Misfit& earlier, const Misfit& later) {
  if (earlier.degrees_of_freedom < 1) return false;
  if (!std::ranges::includes(earlier.contradicted_ids, later.contradicted_ids)) return true;
  const double factor = std::exp(estimation::kVisibleSigmaCount * std::sqrt(4 / earlier.degrees_of_freedom));
  const double expected = std::max(earlier.chi_square, earlier.degrees_of_freedom);
  return later.chi_square > std::clamp(factor, 2.0, estimation::kSuspectChiSquare) * expected;
}

}  // namespace

class FeederCalibrator::State {
 public:
  State(CalibratorState state, const CalibratorOptions& options) : state_(std::move(state)), options_(options) {}

  std::optional<Proposal> add_sample(const Sample& sample) {
    if (sample.zones.empty() ||
        std::ranges::count(sample.results, estimation::ZoneStatus::kStale, &estimation::ZoneResult::status) > 0)
      return std::nullopt;
    ++state_.unaveraged_count;
    std::optional<Proposal> proposal = average_sample(sample);
    // Topologies that alternate fill a window within twice its size.
    if (proposal || state_.unaveraged_count <= 2 * options_.window_size) return proposal;
    return extend_streaks(copy_plan(sample), sample, options_.window_size, state_.streaks);
  }

  [[nodiscard]] const CalibratorState& get_state() const { return state_; }

 private:
  std::optional<Proposal> average_sample(const Sample& sample) {
    if (std::ranges::any_of(sample.results, &estimation::ZoneResult::is_contradicted)) {
      // An outdated calibration may be the cause, and would then never be replaced.
      if (++state_.suspect_count < options_.window_size) return std::nullopt;
      state_ = {.current = {.history = {.repeat_rates = state_.current.history.repeat_rates}},
                .unaveraged_count = state_.unaveraged_count,
                .streaks = state_.streaks};
      layout_.reset();
      return withdraw_calibration(sample);
    }
    if (state_.suspect_count > 0) --state_.suspect_count;
    update_layout(remove_calibration(copy_plan(sample)));
    if (!admit_readings(sample.readings)) {
      state_.unaveraged_count = 0;
      return std::nullopt;
    }
    if (state_.current.history.add_sample(*layout_, sample)) state_.current.remaining_sample_count = 0;
    --state_.current.remaining_sample_count;
    state_.current.last_snapshot_id = sample.snapshot_id;
    if (state_.current.history.window.sample_count < static_cast<float>(options_.window_size)) return std::nullopt;
    state_.unaveraged_count = 0;
    state_.streaks.clear();
    return close_window(copy_plan(sample), sample.tolerances);
  }

  void clear_history() {
    state_.current.history.clear_samples(*layout_);
    state_.current.misfit = {};
    state_.current.remaining_sample_count = 0;
  }

  // Averages hold for one topology. So this keeps the current ones, and resumes those of `digest` if there are any.
  void switch_topology(const Digest& digest) {
    TopologyState next;
    if (const auto match = std::ranges::find(state_.earlier, digest, &TopologyState::plan_digest);
        match != state_.earlier.end()) {
      next = std::move(*match);
      state_.earlier.erase(match);
    }
    next.history.repeat_rates = state_.current.history.repeat_rates;
    TopologyState previous = std::exchange(state_.current, std::move(next));
    if (!previous.plan_digest.empty()) state_.earlier.insert(state_.earlier.begin(), std::move(previous));
    if (state_.earlier.size() > kEarlierTopologyLimit) state_.earlier.pop_back();
  }

  void update_layout(grid::FeederPlan plan) {
    if (layout_ && layout_->plan == plan) return;
    const Digest digest = compute_digest(grid::encode_feeder_plan(plan));
    layout_.emplace(std::move(plan));
    if (digest != state_.current.plan_digest) switch_topology(digest);
    const Averages& past = state_.current.history.past;
    if (digest == state_.current.plan_digest && past.sensors.size() == layout_->sensors.size() &&
        past.phasors.size() == layout_->get_phasor_count())
      return;
    state_.current.plan_digest = digest;
    state_.current.usual_reading_count = 0;
    clear_history();
  }

  // During the outage of a stream, the estimate rests on priors. Such samples must not mix with complete ones.
  bool admit_readings(std::span<const grid::Reading> readings) {
    const auto count = static_cast<double>(
        std::ranges::count_if(readings, [](const grid::Reading& reading) { return reading.is_usable(0); }));
    if (count > 2 * state_.current.usual_reading_count) clear_history();
    state_.current.usual_reading_count = std::max(count, kReadingCountDecay * state_.current.usual_reading_count);
    return 2 * count > state_.current.usual_reading_count;
  }

  std::optional<Proposal> close_window(const grid::FeederPlan& plan, const grid::Tolerances& tolerances) {
    History& history = state_.current.history;
    auto [misfit, proposal] = validate_candidate(*layout_, history, plan, state_.candidate, tolerances);
    if (has_worsened(std::exchange(state_.current.misfit, misfit), misfit)) {
      state_.candidate.reset();
      state_.earlier.clear();
      clear_history();
      return std::nullopt;
    }
    // Samples that are all older than this window could undo what it has shown.
    std::erase_if(state_.earlier, [&](const TopologyState& earlier) {
      return earlier.last_snapshot_id < history.window.first_snapshot_id;
    });
    // It is proposed again unless it has come into force by the end of the next window.
    state_.candidate = proposal;
    if (history.close_window(*layout_)) state_.current.remaining_sample_count = 0;
    if (state_.current.remaining_sample_count <= 0) {
      state_.candidate = fit_calibration(*layout_, history, tolerances);
      state_.current.remaining_sample_count = (options_.refit_growth - 1) * history.past.sample_count;
    }
    return proposal;
  }

  CalibratorState state_;
  CalibratorOptions options_;
  std::optional<Layout> layout_;
};

std::vector<Sample> split_samples(std::int64_t snapshot_id, const grid::FeederPlan& plan,
                                  std::span<const grid::Reading> readings, const estimation::FeederResult& result,
                                  const grid::Tolerances& tolerances) {
  std::vector<Sample> samples;
  for (std::size_t first = 0, end = 0; first < plan.zones.size(); first = end) {
    std::size_t reading_count = 0;
    while (end < plan.zones.size() && plan.zones[end].feeder_id == plan.zones[first].feeder_id)
      reading_count += plan.zones[end++].sensors.size();
    samples.push_back({snapshot_id, std::span(plan.zones).subspan(first, end - first), readings.first(reading_count),
                       std::span(result.zones).subspan(first, end - first), tolerances});
    readings = readings.subspan(reading_count);
  }
  return samples;
}

std::optional<Proposal> remove_obsolete_entries(const Calibration& stored, const Sample& sample) {
  if (stored.findings.empty() || sample.zones.empty()) return std::nullopt;
  Proposal current = extract_calibration(copy_plan(sample));
  const auto is_obsolete = [&current](const Finding& finding) {
    return std::ranges::binary_search(current.element_ids, finding.id) && !is_corrected(finding, current.calibration);
  };
  return std::ranges::any_of(stored.findings, is_obsolete) ? std::optional(std::move(current)) : std::nullopt;
}

FeederCalibrator::FeederCalibrator(const CalibratorOptions& options)
    : state_(std::make_unique<State>(CalibratorState(), options)) {}
FeederCalibrator::FeederCalibrator(std::string_view state, const CalibratorOptions& options)
    : state_(std::make_unique<State>(decode_calibrator_state(state), options)) {}
FeederCalibrator::FeederCalibrator(FeederCalibrator&&) noexcept = default;
FeederCalibrator& FeederCalibrator::operator=(FeederCalibrator&&) noexcept = default;
FeederCalibrator::~FeederCalibrator() = default;

std::optional<Proposal> FeederCalibrator::add_sample(const Sample& sample) { return state_->add_sample(sample); }

std::string FeederCalibrator::encode_state() const { return encode_calibrator_state(state_->get_state()); }

}  // namespace gridse::calibration
