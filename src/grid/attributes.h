#pragma once

// The one declaration of every PGM attribute: its name, its member and its valid values. Reading, writing and
// validation all work on the list that bind_attributes returns, and know nothing of the individual components.

#include <boost/container/static_vector.hpp>
#include <limits>
#include <variant>

#include "grid/frame.h"
#include "grid/topology_change.h"

namespace gridse::grid {

// A closed interval of valid values.
struct Domain {
  double minimum = 0;
  double maximum = 0;
  std::string_view description;  // completes "expected ..."

  [[nodiscard]] bool contains(double value) const { return value >= minimum && value <= maximum; }
};

inline constexpr Domain kFinite{std::numeric_limits<double>::lowest(), std::numeric_limits<double>::max(),
                                "a finite number"};
// The lower bound keeps the weights and their squares in range.
inline constexpr Domain kSigma{1e-30, std::numeric_limits<double>::infinity(),
                               R"(a positive number (at least 1e-30), or "inf" to disable the sensor)"};
// Validation checks that every attribute with this domain refers to a node.
inline constexpr Domain kNodeId{std::numeric_limits<Id>::min(), std::numeric_limits<Id>::max(), "a node ID"};

using PhaseMembers = std::array<std::optional<double>*, kPhaseCount>;
using Member = std::variant<int*, bool*, double*, Winding*, LoadType*, AngleType*, TerminalType*, std::optional<int>*,
                            std::optional<bool>*, std::optional<double>*, PhaseMembers>;

enum class Presence : std::uint8_t { kRequired, kOptional };

struct Attribute {
  std::string_view name;
  Member member;
  const Domain* domain = &kFinite;
  Presence presence = Presence::kRequired;
};

inline constexpr std::size_t kMaxAttributeCount = 64;
// The first attribute is always `id`. The list points into the element.
using Attributes = boost::container::static_vector<Attribute, kMaxAttributeCount>;

Attributes bind_attributes(Node& node);
Attributes bind_attributes(Line& line);
Attributes bind_attributes(AsymLine& line);
Attributes bind_attributes(Link& link);
Attributes bind_attributes(GenericBranch& branch);
Attributes bind_attributes(Transformer& transformer);
Attributes bind_attributes(ThreeWindingTransformer& transformer);
Attributes bind_attributes(Shunt& shunt);
Attributes bind_attributes(Source& source);
Attributes bind_attributes(SymLoadOrGenerator& appliance);
Attributes bind_attributes(AsymLoadOrGenerator& appliance);

// A sensor's element in a scenario.
struct SensorUpdateWithStatus : SensorUpdate {
  std::optional<bool> status;
};

// These four depend on the element's `component`. The first three resize its `phases` to match.
Attributes bind_attributes(Sensor& sensor);
Attributes bind_attributes(SensorUpdate& update);
Attributes bind_attributes(SensorUpdateWithStatus& update);
Attributes bind_attributes(ElementChange& change);

// An element with its attributes. Assigning it each element of a list in turn is much faster than binding each.
template <typename Element>
class BoundElement {
 public:
  explicit BoundElement(Component component) {
    if constexpr (requires { element_.component; }) {
      element_.component = component;
    }
    attributes_ = bind_attributes(element_);
  }
  BoundElement(const BoundElement&) = delete;
  BoundElement& operator=(const BoundElement&) = delete;
  ~BoundElement() = default;

  // `element` must have the same component and phase count, so that the assignment reuses the bound storage.
  void set_element(const Element& element) { element_ = element; }
  [[nodiscard]] const Element& get_element() const { return element_; }
  [[nodiscard]] const Attributes& get_attributes() const { return attributes_; }

 private:
  Element element_;
  Attributes attributes_;
};

bool is_attribute_name(Component component, std::string_view name);

// The members of SensorValues as columns: both measured values, sigma, and both component sigmas.
inline constexpr std::size_t kSensorColumnCount = 5;
inline constexpr std::size_t kSigmaColumn = 2;

template <typename MaybeConstSensorValues>
auto& get_column(MaybeConstSensorValues& values, std::size_t column) {
  if (column == kSigmaColumn) {
    return values.sigma;
  }
  return column < kSigmaColumn ? values.measured[column] : values.component_sigma[column - kSigmaColumn - 1];
}

// Returns an empty name if the component lacks that column.
std::string_view get_column_name(Component sensor_component, std::size_t column);

constexpr const Domain& get_column_domain(std::size_t column) { return column < kSigmaColumn ? kFinite : kSigma; }

constexpr std::size_t get_phase_count(Component sensor_component) {
  return is_asymmetric_sensor(sensor_component) ? kPhaseCount : 1;
}

// Returns how many values one sensor has in that column.
constexpr std::size_t get_column_width(Component sensor_component, std::size_t column) {
  const bool is_per_phase =
      column < kSigmaColumn || (column > kSigmaColumn && get_quantity(sensor_component) == Quantity::kPower);
  return is_per_phase ? get_phase_count(sensor_component) : 1;
}

}  // namespace gridse::grid
