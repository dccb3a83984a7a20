// Expands the sensors of a zone.

#include <numbers>
#include <numeric>

#include "conductors/zone_draft.h"
#include "grid/center_tap.h"

namespace gridse::conductors {
namespace {

using grid::SensorKind;

// Relative standard deviations: of one phase's part of a total power, and of a total power or a mean current about the
// one that the mean voltage and the positive sequence give.
constexpr double kPhasePowerSpread = 0.3;
constexpr double kTotalFlowSpread = 0.01;
// The currents of a two-phase lateral are 120 degrees apart with loads to ground, and 180 with loads between its
// phases. Each is turned by 15 degrees for the middle, which gives from cos(15 degrees) to 1 times their mean
// magnitude.
constexpr double kLateralRotation = std::numbers::pi / 12;
constexpr double kLateralCurrentGain = 1.017;
constexpr double kLateralCurrentSpread = 0.02;

class SensorExpander {
 public:
  SensorExpander(const grid::PlanSensor& sensor, Index sensor_index, bool is_plain, ZoneDraft& draft,
                 std::vector<Index>& channel_sensors)
      : sensor_(sensor),
        sensor_index_(sensor_index),
        is_symmetric_(!grid::is_asymmetric_sensor(draft.network->get_network().sensors[sensor_index].component)),
        is_plain_(is_plain),
        legs_(grid::get_wiring(draft.network->get_network(), sensor.id, 1).terminals[0]),
        draft_(draft),
        channel_sensors_(channel_sensors) {}

  void add_channels() {
    if (sensor_.kind == SensorKind::kAppliancePower) {
      list_appliance_channels();
    } else if (sensor_.kind == SensorKind::kVoltage || sensor_.kind == SensorKind::kNodePower) {
      list_node_channels();
    } else {
      list_branch_channels();
    }
    if (is_symmetric_ && !channels_.empty()) adapt_to_symmetric_reading();
    for (std::uint8_t number = 0; auto& [object, channel] : channels_) {
      if (!normalize_voltage(channel)) continue;
      channel.number = ++number;
      channel.is_symmetric = is_symmetric_;
      channel_sensors_.push_back(sensor_index_);
      draft_.plan.sensors.emplace_back(sensor_).object = object;
      draft_.couplings.channels.push_back(std::move(channel));
    }
  }

 private:
  struct Entry {
    Index object = 0;
    grid::PlanChannel channel;
  };

  [[nodiscard]] bool has_phase(std::size_t phase) const {
    return std::ranges::count(legs_, phase, grid::get_phase_index) > 0;
  }

  // The power of a load without a voltage across it is not that of the leg which stands for it.
  void list_appliance_channels() {
    const grid::PlanAppliance& appliance = draft_.source->appliances[sensor_.object];
    const grid::Wiring& wiring = grid::get_wiring(draft_.network->get_network(), appliance.id, 1);
    for (const Index index : draft_.legs[sensor_.object].list_indices()) {
      const grid::PlanLeg& leg = draft_.couplings.legs[index];
      const bool is_replaced = leg.voltage.size() == 1 && draft_.is_energized(leg.voltage) && appliance.is_connected &&
                               wiring.terminals[0][leg.number - 1].second != grid::kGround;
      if (has_phase(leg.phase) && !is_replaced) channels_.push_back({index, {.phase = leg.phase}});
    }
  }

  void list_node_channels() {
    for (const grid::Leg leg : legs_) {
      grid::PlanTerms voltage = draft_.list_leg_terms(draft_.source->nodes[sensor_.object].id, leg);
      if (voltage.empty() || draft_.couplings.conductors[voltage[0].index].is_neutral) continue;
      const Index node = draft_.get_node(voltage[0].index);
      if (sensor_.kind == SensorKind::kNodePower) voltage.clear();
      channels_.push_back({node, {.phase = static_cast<std::uint8_t>(grid::get_phase_index(leg)), .voltage = voltage}});
    }
  }

  // A pin belongs to the wire that ends at its conductor, or else to any whose coil has it.
  void list_branch_channels() {
    for (const Index index : draft_.pins[sensor_.object].list_indices()) {
      const grid::PlanPin& pin = draft_.couplings.pins[index];
      const grid::PlanConductor& conductor = draft_.couplings.conductors[pin.bus];
      const auto phase = static_cast<std::uint8_t>(conductor.number - 1);
      if (pin.end != sensor_.end || conductor.is_neutral || !has_phase(phase)) continue;
      const Index no_wire = draft_.wires[sensor_.object].end;
      Index wire = pin.currents.empty() ? no_wire : pin.currents[0].index;
      for (const Index candidate : draft_.wires[sensor_.object].list_indices()) {
        const grid::PlanBranch& branch = draft_.plan.branches[candidate];
        if (branch.ends[pin.end].bus == pin.bus && (branch.is_closed() || wire == no_wire)) wire = candidate;
      }
      if (wire != no_wire)
        channels_.push_back({wire, {.phase = phase, .voltage = {{pin.bus, 1}}, .pins = {{index, 1}}}});
    }
  }

  // Returns each channel's part of the total power, by the specified powers if they give one.
  [[nodiscard]] std::vector<double> compute_power_shares() const {
    std::vector<double> shares(channels_.size(), 1.0);
    for (std::size_t index = 0; index < shares.size() && sensor_.kind == SensorKind::kAppliancePower && !is_plain_;
         ++index)
      shares[index] = std::abs(draft_.plan.appliances[channels_[index].object].specified_power.value_or(0));
    if (std::ranges::count(shares, 0) > 0) std::ranges::fill(shares, 1);
    const double sum = std::reduce(shares.begin(), shares.end());
    for (double& share : shares) share /= sum;
    return shares;
  }

  // Like power-grid-model, plain least squares gives each phase the balanced reading. So does an appliance, whose legs
  // each need a power. Otherwise the reading is one row, of the mean of the phases.
  void adapt_to_symmetric_reading() {
    const bool is_power = sensor_.kind != SensorKind::kVoltage && sensor_.kind <= SensorKind::kBranchPower;
    const auto has_supply = [&](const Entry& entry) { return draft_.is_energized(entry.channel.voltage); };
    if (!is_plain_ && std::ranges::any_of(channels_, has_supply) && !channels_[0].channel.voltage.empty()) {
      combine_channels(is_power);
      return;
    }
    const grid::Component component =
        draft_.network->get_index()
            .get_element(sensor_.kind == SensorKind::kAppliancePower ? draft_.source->appliances[sensor_.object].id
                                                                     : sensor_.id)
            .component;
    const bool is_balanced = component == grid::Component::kSymLoad || component == grid::Component::kSymGenerator;
    const std::vector<double> shares = compute_power_shares();
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      grid::PlanChannel& channel = channels_[index].channel;
      if (is_power) channel.scale = grid::kPhaseCount * shares[index];
      if (!is_power && sensor_.kind != SensorKind::kLocalCurrent)
        channel.scale = grid::get_phase_rotation(channel.phase);
      if (!is_plain_ && !is_balanced && channels_.size() > 1) channel.spread = kPhasePowerSpread;
    }
  }

  void combine_channels(bool is_power) {
    std::erase_if(channels_, [&](const Entry& entry) { return !draft_.is_energized(entry.channel.voltage); });
    const auto count = static_cast<double>(channels_.size());
    Entry mean{channels_[0].object,
               {.phase = channels_[0].channel.phase, .scale = is_power ? grid::kPhaseCount / count : 1}};
    const Complex first_voltage = draft_.compute_no_load_voltage(channels_[0].channel.voltage);
    const auto get_conductor = [&](const Entry& entry) {
      return draft_.couplings.conductors[entry.channel.voltage[0].index];
    };
    const bool is_pair = !is_power && channels_.size() == 2;
    const bool is_center_tap =
        is_pair && grid::are_opposite_phases(get_conductor(channels_[0]), get_conductor(channels_[1]));
    const bool is_lateral_current = is_pair && !is_center_tap && sensor_.kind != SensorKind::kVoltage;
    for (std::size_t index = 0; const auto& [object, channel] : channels_) {
      const Complex other_rotation = grid::get_phase_rotation(channels_[index == 0 && is_pair ? 1 : 0].channel.phase);
      Complex ratio = is_power ? draft_.compute_no_load_voltage(channel.voltage) / first_voltage
                               : grid::get_phase_rotation(channel.phase);
      if (is_center_tap && index == 1) ratio = -other_rotation;
      mean.channel.voltage.push_back({channel.voltage[0].index, 1.0 / ratio / count});
      if (is_lateral_current) {
        ratio *= std::polar(kLateralCurrentGain, std::copysign(kLateralRotation, (ratio / other_rotation).imag()));
      }
      for (const grid::PlanTerm& pin : channel.pins) mean.channel.pins.push_back({pin.index, std::conj(ratio) / count});
      ++index;
    }
    if (sensor_.kind != SensorKind::kVoltage && count > 1) {
      mean.channel.spread = is_lateral_current ? kLateralCurrentSpread : kTotalFlowSpread;
    }
    channels_ = {mean};
  }

  // Scales the voltage of a voltage sensor to about 1 pu. Returns false if the channel has no meaning in this state.
  bool normalize_voltage(grid::PlanChannel& channel) const {
    if (channel.voltage.empty()) return true;
    if (!draft_.is_energized(channel.voltage)) {
      return std::ranges::none_of(channel.voltage,
                                  [&](const grid::PlanTerm& term) { return draft_.is_energized({term}); });
    }
    if (std::abs(draft_.compute_no_load_voltage(channel.voltage)) < kNeutralVoltageLimit) return false;
    if (sensor_.kind == SensorKind::kVoltage) channel.scale *= draft_.scale_to_unit_voltage(channel.voltage);
    return true;
  }

  const grid::PlanSensor& sensor_;
  Index sensor_index_;
  bool is_symmetric_;
  bool is_plain_;
  const std::vector<grid::Leg>& legs_;
  ZoneDraft& draft_;
  std::vector<Index>& channel_sensors_;
  std::vector<Entry> channels_;
};

}  // namespace

void add_channels(std::span<const Index> sensor_indices, bool is_plain, ZoneDraft& draft,
                  std::vector<Index>& channel_sensors) {
  for (auto index = sensor_indices.begin(); const grid::PlanSensor& sensor : draft.source->sensors)
    SensorExpander(sensor, *index++, is_plain, draft, channel_sensors).add_channels();
}

}  // namespace gridse::conductors
