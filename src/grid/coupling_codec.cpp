#include "grid/coupling_codec.h"

#include <bit>

#include "common/column_table.h"
#include "common/versioned_message.h"

namespace gridse::grid {
namespace {

// The number of entries to which the indices of a linear form may refer. Encoding leaves them 0.
struct IndexLimits {
  std::size_t bus_count = 0;
  std::size_t branch_count = 0;
  std::size_t appliance_count = 0;
  std::size_t sensor_count = 0;
};

int find_sign(Complex coefficient) {
  const bool is_unit = std::abs(coefficient.real()) == 1 && std::bit_cast<std::uint64_t>(coefficient.imag()) == 0;
  return is_unit ? static_cast<int>(coefficient.real()) : 0;
}

template <typename Row>
void map_terms(const std::vector<Row>& rows, auto member, std::size_t /*index_limit*/, stored::PlanTerms* message) {
  for (const Row& row : rows) {
    const PlanTerms& terms = std::invoke(member, row);
    message->add_term_counts(terms.size());
    for (const auto& [index, coefficient] : terms) {
      message->add_term_index(index);
      message->add_term_sign(find_sign(coefficient));
      if (find_sign(coefficient) != 0) continue;
      message->add_coefficients(coefficient.real());
      message->add_coefficients(coefficient.imag());
    }
  }
}

template <typename Row>
void map_terms(std::vector<Row>& rows, auto member, std::size_t index_limit, stored::PlanTerms* message) {
  const auto read_next = [](std::string_view name, const auto& column, int& offset) {
    check_stored_index(name, offset, column.size());
    return column[offset++];
  };
  int row_offset = 0;
  int index_offset = 0;
  int sign_offset = 0;
  int coefficient_offset = 0;
  for (Row& row : rows) {
    PlanTerms& terms = std::invoke(member, row);
    terms.resize(check_stored_index("term_counts", read_next("term_counts", message->term_counts(), row_offset),
                                    message->term_index_size() + 1));
    for (auto& [index, coefficient] : terms) {
      index =
          check_stored_index("term_index", read_next("term_index", message->term_index(), index_offset), index_limit);
      coefficient = read_next("term_sign", message->term_sign(), sign_offset);
      if (coefficient != 0.0) continue;
      coefficient.real(read_next("coefficients", message->coefficients(), coefficient_offset));
      coefficient.imag(read_next("coefficients", message->coefficients(), coefficient_offset));
    }
  }
}

// Writes const couplings to `message`, or reads mutable ones from it.
template <typename MaybeConstCouplings>
void map_tables(MaybeConstCouplings& couplings, const IndexLimits& limits, stored::ZoneCouplings& message) {
  auto& [conductors, wires, legs, channels, pins] = couplings;
  const auto select_coil = [](std::size_t end) { return [end](auto& wire) -> auto& { return wire.coils[end]; }; };
  ColumnTable("conductors", conductors, static_cast<int>(limits.bus_count))
      .map_column(message.mutable_conductor_number(), &PlanConductor::number)
      .map_column(message.mutable_conductor_is_neutral(), &PlanConductor::is_neutral)
      .map_column(message.mutable_conductor_is_ungrounded(), &PlanConductor::is_ungrounded)
      .map_flag_column(message.mutable_conductor_is_backfed(), &PlanConductor::is_backfed)
      .map_column(message.mutable_conductor_no_load_voltage(), &PlanConductor::no_load_voltage)
      .map_column(message.mutable_conductor_load_angle(), &PlanConductor::load_angle);
  ColumnTable("wires", wires, static_cast<int>(limits.branch_count))
      .map_column(message.mutable_wire_number(), &PlanWire::number)
      .map_column(message.mutable_wire_has_wiring(), &PlanWire::has_wiring);
  map_terms(wires, select_coil(0), limits.bus_count, message.mutable_wire_from_coil());
  map_terms(wires, select_coil(1), limits.bus_count, message.mutable_wire_to_coil());
  map_terms(wires, &PlanWire::impedances, limits.branch_count, message.mutable_wire_impedances());
  ColumnTable("legs", legs, static_cast<int>(limits.appliance_count))
      .map_column(message.mutable_leg_number(), &PlanLeg::number)
      .map_column(message.mutable_leg_phase(), &PlanLeg::phase);
  map_terms(legs, &PlanLeg::voltage, limits.bus_count, message.mutable_leg_voltage());
  map_terms(legs, &PlanLeg::admittances, limits.bus_count, message.mutable_leg_admittances());
  map_terms(legs, &PlanLeg::balanced_voltages, limits.appliance_count, message.mutable_leg_balanced_voltages());
  map_terms(legs, &PlanLeg::balanced_currents, limits.appliance_count, message.mutable_leg_balanced_currents());
  ColumnTable("pins", pins, message.pin_bus_size())
      .map_column(message.mutable_pin_bus(), &PlanPin::bus)
      .map_column(message.mutable_pin_end(), &PlanPin::end)
      .map_column(message.mutable_pin_terminal(), &PlanPin::terminal)
      .map_column(message.mutable_pin_element_id(), &PlanPin::element_id);
  map_terms(pins, &PlanPin::currents, limits.branch_count, message.mutable_pin_currents());
  map_terms(pins, &PlanPin::admittances, limits.bus_count, message.mutable_pin_admittances());
  ColumnTable("channels", channels, static_cast<int>(limits.sensor_count))
      .map_column(message.mutable_channel_number(), &PlanChannel::number)
      .map_column(message.mutable_channel_phase(), &PlanChannel::phase)
      .map_column(message.mutable_channel_is_symmetric(), &PlanChannel::is_symmetric)
      .map_column(message.mutable_channel_scale(), &PlanChannel::scale)
      .map_column(message.mutable_channel_spread(), &PlanChannel::spread);
  map_terms(channels, &PlanChannel::voltage, limits.bus_count, message.mutable_channel_voltage());
  map_terms(channels, &PlanChannel::pins, pins.size(), message.mutable_channel_pins());
}

}  // namespace

void encode_couplings(const ZoneCouplings& couplings, stored::ZoneCouplings& message) {
  map_tables(couplings, {}, message);
}

ZoneCouplings decode_couplings(stored::ZoneCouplings& message, const ZonePlan& zone) {
  ZoneCouplings couplings;
  map_tables(couplings, {zone.buses.size(), zone.branches.size(), zone.appliances.size(), zone.sensors.size()},
             message);
  for (const PlanPin& pin : couplings.pins) {
    check_stored_index("pin_bus", pin.bus, zone.buses.size());
    check_stored_index("pin_end", pin.end, 2);
  }
  return couplings;
}

}  // namespace gridse::grid
