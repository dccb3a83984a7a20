#include "alarms/exposure.h"

#include <fmt/format.h>

#include <cstring>
#include <unordered_set>

#include "common/digest.h"
#include "estimation/error_model/constants.h"
#include "estimation/rows/feeder_tree.h"
#include "grid/planning/branch_model.h"
#include "protocol/slices.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

using estimation::FeederTree;
using estimation::kNoIndex;
using grid::SensorKind;

// These three are part of the stored format.
constexpr double kCodesPerDoubling = 8;
constexpr double kCodeOfOne = 160;
constexpr double kUnboundedCode = 255;

// What has a reading that is measured and not rejected.
struct MeasuredElements {
  std::unordered_set<Id> voltage_bus_ids;
  // The absolute active power, by node or appliance ID.
  std::unordered_map<Id, double> powers;
  std::set<std::pair<Id, grid::BranchKind>> branches;

  void add_zone(const grid::ZonePlan& plan, const estimation::ZoneResult& result, std::span<grid::Reading> readings) {
    for (const estimation::RejectedValue& rejected : result.rejected_values) {
      readings[rejected.sensor] = {};
    }
    for (std::size_t index = 0; const grid::PlanSensor& sensor : plan.sensors) {
      const grid::Reading& reading = readings[index++];
      if (!reading.is_usable(0) || reading.origin != grid::Origin::kMeasured) {
        continue;
      }
      if (sensor.kind == SensorKind::kVoltage) {
        voltage_bus_ids.insert(plan.buses[plan.nodes[sensor.object].bus].id);
      } else if (sensor.kind == SensorKind::kNodePower) {
        powers[plan.nodes[sensor.object].id] = std::abs(reading.value[0]);
      } else if (sensor.kind == SensorKind::kAppliancePower) {
        powers[plan.appliances[sensor.object].id] = std::abs(reading.value[0]);
      } else {
        branches.emplace(plan.branches[sensor.object].id, plan.branches[sensor.object].kind);
      }
    }
  }
};

MeasuredElements find_measured_elements(const protocol::Estimate& estimate) {
  MeasuredElements measured;
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    if (!feeder.inputs) {
      continue;
    }
    std::vector<grid::Reading> readings = protocol::assemble_readings(*feeder.inputs, feeder.plan->zones);
    std::span remaining(readings);
    for (std::size_t index = 0; const grid::ZonePlan& plan : feeder.plan->zones) {
      const estimation::ZoneResult& result = feeder.shard->result.zones.at(index++);
      if (result.status != estimation::ZoneStatus::kStale) {
        measured.add_zone(plan, result, remaining);
      }
      remaining = remaining.subspan(plan.sensors.size());
    }
  }
  return measured;
}

class FeederExposure {
 public:
  FeederExposure(const grid::FeederPlan& plan, const MeasuredElements& measured)
      : plan_(plan), tree_(plan), vertices_(tree_.vertices.size()) {
    for (std::size_t zone = 0; zone < plan.zones.size(); ++zone) {
      add_sensors(zone, measured);
      add_appliances(zone, measured);
    }
    sum_subtrees();
    compute_flow_exposures();
    compute_voltage_exposures();
  }

  void insert_exposures(std::unordered_map<Id, Exposure>& exposures) const {
    // Arbitrary specified powers bound nothing.
    if (measured_power_ > estimation::kArbitraryLoadRatio * metered_power_) {
      return;
    }
    const std::uint32_t topology_hash = compute_topology_hash();
    for (std::size_t index = 0; index < plan_.zones.size(); ++index) {
      const grid::ZonePlan& zone = plan_.zones[index];
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        exposures[node.id] = {vertices_[tree_.bus_vertices[index][node.bus]].voltage_exposure, topology_hash};
      }
      for (std::size_t branch_index = 0; const grid::PlanBranch& branch : zone.branches) {
        const Index vertex = tree_.branch_vertices[index][branch_index++];
        if (branch.rating && branch.is_closed() && results::reports_loading(zone, branch)) {
          const double base =
              branch.kind == grid::BranchKind::kLine ? grid::compute_base_current(branch.ends[1].u_rated) : kBasePower;
          Exposure& exposure = exposures.try_emplace(branch.id, Exposure{0, topology_hash}).first->second;
          // The legs of a three-winding transformer share one ID.
          exposure.value +=
              vertex == kNoIndex ? kUnboundedExposure : vertices_[vertex].flow_exposure * base / *branch.rating;
        }
      }
    }
  }

 private:
  // Per unit. Its flow is that from its parent, or from the source of a root.
  struct Vertex {
    bool has_measured_flow = false;
    // The specified power of its subtree, and the part of that which no reading inside the subtree covers.
    double specified_power = 0;
    double unmeasured_power = 0;
    // The unmeasured_power of the nearest measured flow at or above it.
    double section_power = kUnboundedExposure;
    double flow_exposure = 0;
    double voltage_exposure = kUnboundedExposure;
  };

  [[nodiscard]] std::uint32_t compute_topology_hash() const {
    std::string text;
    for (std::size_t index = 0; const FeederTree::Vertex& vertex : tree_.vertices) {
      fmt::format_to(std::back_inserter(text), "{} {} {:d}{:d} {};", vertex.parent,
                     vertex.branch == nullptr ? 0 : vertex.branch->id, vertex.is_owned, vertex.is_in_loop,
                     vertices_[index++].specified_power);
    }
    std::uint32_t hash = 0;
    std::memcpy(&hash, compute_digest(text).data(), sizeof(hash));
    return hash | 1U;
  }

  void add_sensors(std::size_t zone, const MeasuredElements& measured) {
    const grid::ZonePlan& plan = plan_.zones[zone];
    for (std::size_t index = 0; index < plan.buses.size(); ++index) {
      if (measured.voltage_bus_ids.contains(plan.buses[index].id)) {
        vertices_[tree_.bus_vertices[zone][index]].voltage_exposure = 0;
      }
    }
    for (std::size_t index = 0; const grid::PlanBranch& branch : plan.branches) {
      if (const Index vertex = tree_.branch_vertices[zone][index++]; vertex != kNoIndex) {
        vertices_[vertex].has_measured_flow =
            !tree_.vertices[vertex].is_in_loop && measured.branches.contains({branch.id, branch.kind});
      }
    }
  }

  void add_appliances(std::size_t zone, const MeasuredElements& measured) {
    for (const grid::PlanAppliance& appliance : plan_.zones[zone].appliances) {
      if (!appliance.is_connected || appliance.kind == grid::ApplianceKind::kShunt) {
        continue;
      }
      const grid::PlanNode& node = plan_.zones[zone].nodes[appliance.node];
      const Index index = tree_.bus_vertices[zone][node.bus];
      const auto reading = measured.powers.find(appliance.id);
      const bool is_measured = reading != measured.powers.end() || measured.powers.contains(node.id);
      const double power = std::abs(appliance.specified_power.value_or(0));
      vertices_[index].specified_power += power;
      if (appliance.kind == grid::ApplianceKind::kSource && tree_.vertices[index].parent == kNoIndex) {
        vertices_[index].has_measured_flow = is_measured;
      } else if (!is_measured) {
        vertices_[index].unmeasured_power += power > 0 ? power : kUnboundedExposure;
        unmetered_power_ += power;
      } else if (power > 0) {
        metered_power_ += power;
        measured_power_ += reading == measured.powers.end() ? 0 : reading->second;
      }
    }
  }

  void sum_subtrees() {
    for (std::size_t index = vertices_.size(); index-- > 0;) {
      Vertex& vertex = vertices_[index];
      if (!tree_.vertices[index].is_owned) {
        vertex.unmeasured_power = kUnboundedExposure;
      }
      if (const Index parent = tree_.vertices[index].parent; parent != kNoIndex) {
        vertices_[parent].specified_power += vertex.specified_power;
        vertices_[parent].unmeasured_power += vertex.has_measured_flow ? 0 : vertex.unmeasured_power;
      }
    }
  }

  void compute_flow_exposures() {
    // The meters of a feeder also give the level of its other appliances.
    const double level_factor = unmetered_power_ > 0 ? 1 + (unmetered_power_ / (unmetered_power_ + metered_power_)) : 1;
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      Vertex& vertex = vertices_[index];
      double power = vertex.unmeasured_power;
      if (vertex.has_measured_flow) {
        vertex.section_power = power;
      } else if (const Index parent = tree_.vertices[index].parent; parent != kNoIndex) {
        vertex.section_power = vertices_[parent].section_power;
        // A measured flow above constrains this one, unless unmeasured appliances lie between them. Its sigma may
        // exceed this branch's rating, so it removes at most half: the loss of either reading raises the exposure.
        if (power > 0 && std::isfinite(vertex.section_power)) {
          power *= 1 - (power / vertex.section_power / 2);
        }
        vertex.flow_exposure = tree_.vertices[index].is_in_loop
                                   ? kUnboundedExposure
                                   : estimation::kArbitraryLoadRatio * level_factor * power;
      }
    }
  }

  // Of the voltage across the branch from vertex `index` to its parent.
  [[nodiscard]] double compute_drop_exposure(std::size_t index) const {
    const FeederTree::Vertex& vertex = tree_.vertices[index];
    const double power = vertices_[index].flow_exposure + vertices_[index].specified_power;
    return std::isfinite(power) ? (std::abs(vertex.impedance) * power) + std::abs(vertex.branch->tap_step) : power;
  }

  // Finds the shortest path from a measured voltage to each vertex.
  void compute_voltage_exposures() {
    const auto relax_edge = [this](std::size_t index) {
      if (const Index parent = tree_.vertices[index].parent; parent != kNoIndex) {
        double& lower = vertices_[index].voltage_exposure;
        double& upper = vertices_[parent].voltage_exposure;
        const double limit = std::min(lower, upper) + compute_drop_exposure(index);
        lower = std::min(lower, limit);
        upper = std::min(upper, limit);
      }
    };
    for (std::size_t index = vertices_.size(); index-- > 0;) {
      relax_edge(index);
    }
    for (std::size_t index = 0; index < vertices_.size(); ++index) {
      relax_edge(index);
    }
  }

  const grid::FeederPlan& plan_;
  FeederTree tree_;
  std::vector<Vertex> vertices_;
  // The specified powers of the appliances with and without a measured reading, and the sum of those readings.
  double metered_power_ = 0;
  double unmetered_power_ = 0;
  double measured_power_ = 0;
};

}  // namespace

std::unordered_map<Id, Exposure> compute_exposures(const protocol::Estimate& estimate) {
  const MeasuredElements measured = find_measured_elements(estimate);
  std::unordered_map<Id, Exposure> exposures;
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    if (feeder.inputs) {
      for (const auto& member : feeder.plan->members) {
        FeederExposure(*member, measured).insert_exposures(exposures);
      }
    }
  }
  return exposures;
}

std::uint8_t encode_exposure(double exposure) {
  const double code = kCodeOfOne + std::ceil(kCodesPerDoubling * std::log2(exposure));
  return static_cast<std::uint8_t>(std::fmax(std::fmin(code, kUnboundedCode), 0));
}

double decode_exposure(std::uint8_t code) {
  return code == kUnboundedCode ? kUnboundedExposure : std::exp2((code - kCodeOfOne) / kCodesPerDoubling);
}

}  // namespace gridse::alarms
