#include "study/error_bars.h"

#include "estimation/error_model/constants.h"
#include "power_flow/complex_math.h"
#include "study/model_errors.h"
#include "study/power_errors.h"

namespace gridse::study {
namespace {

using grid::Component;
using grid::Tolerance;
using power_flow::Circuit;
using power_flow::compute_voltage;
using power_flow::ElementRange;
using power_flow::kGroundIndex;
using power_flow::Port;

// The second iteration has the reaction of the loads' currents to the voltage error.
constexpr int kIterationCount = 2;
// As in the estimator, the error of an impedance's angle relative to that of its magnitude.
constexpr double kAngleErrorShare = 1.0 / 3;
// It keeps the response to any sigma linear.
constexpr double kLinearScale = 0.01;

// Of a branch or a source. The sigmas are relative.
struct ElementError {
  grid::ElementLocation element;
  double impedance_sigma = 0;
  double voltage_sigma = 0;  // of a transformer's ratio, or of a source's voltage
  SignSamples impedance_signs;
  SignSamples voltage_signs;
};

// Returns by source the smallest sigma in its island, which is that of the island's voltage level.
std::vector<double> find_level_sigmas(const BaseCase& base) {
  const std::vector<Index> islands = find_islands(base.circuit);
  std::vector<double> island_sigmas(islands.size(), estimation::kVoltageLevelSigma);
  for (Index conductor = 0; conductor < base.buses.size(); ++conductor) {
    const double sigma = base.buses[conductor].u_sigma_pu;
    double& smallest = island_sigmas[islands[conductor]];
    if (sigma > 0 && !base.is_neutral[conductor]) smallest = std::min(smallest, sigma);
  }
  std::vector<double> sigmas;
  for (const ElementRange& range : base.circuit.elements[static_cast<std::size_t>(Component::kSource)]) {
    const Index conductor = base.circuit.ports[range.first_port].conductors[0];
    sigmas.push_back(conductor == kGroundIndex ? estimation::kVoltageLevelSigma : island_sigmas[islands[conductor]]);
  }
  return sigmas;
}

std::vector<ElementError> list_element_errors(const BaseCase& base, SignGenerator& generator) {
  const std::vector<double> level_sigmas = find_level_sigmas(base);
  const grid::Tolerances& tolerances = base.priors.tolerances;
  std::vector<ElementError> errors;
  power_flow::visit_linear_elements(base.circuit, [&](grid::ElementLocation element) {
    if (element.component == Component::kShunt) return;
    const bool is_calibrated = base.priors.is_calibrated[base.circuit.get_range(element).first_port];
    ElementError& error = errors.emplace_back(
        ElementError{element, tolerances[is_calibrated ? Tolerance::kCalibratedImpedance : Tolerance::kImpedance], 0,
                     generator.draw_samples(), generator.draw_samples()});
    if (element.component == Component::kSource) error.voltage_sigma = level_sigmas[element.index];
    if (element.component == Component::kTransformer || element.component == Component::kThreeWindingTransformer) {
      error.impedance_sigma *= estimation::kTransformerImpedanceShare;
      error.voltage_sigma = tolerances[is_calibrated ? Tolerance::kCalibratedRatio : Tolerance::kRatio];
    }
  });
  return errors;
}

// Returns `errors` after the change. A tap moves from its actual position, so a doubt about that becomes a ratio error.
std::vector<ElementError> add_tap_errors(const BaseCase& base, const Update& update, std::vector<ElementError> errors) {
  for (const grid::ElementChange& change : update.change) {
    const auto sigma = base.priors.tap_sigmas.find(change.id);
    if (!change.tap_pos || sigma == base.priors.tap_sigmas.end()) continue;
    for (ElementError& error : errors) {
      grid::visit_element(base.network, error.element, [&](const auto& element) {
        if (element.id == change.id) error.voltage_sigma += sigma->second;
      });
    }
  }
  return errors;
}

// Returns the change of the magnitude of `value`, to first order.
double project_error(Complex error, Complex value) {
  return value == 0.0 ? 0 : (error * std::conj(value)).real() / power_flow::compute_magnitude(value);
}

// The response of one solved power flow to errors.
class ErrorResponse {
 public:
  ErrorResponse(const BaseCase& base, const power_flow::Solver& solver, const power_flow::CircuitState& state,
                std::span<const PowerChange> power_changes)
      : base_(base),
        solver_(solver),
        circuit_(solver.get_circuit()),
        state_(state),
        power_changes_(power_changes),
        unperturbed_voltages_(solve_voltages(base.inputs, {})),
        current_variances_(base.circuit.ports.size()) {}

  // Returns the errors of the magnitudes of BaseCase::buses.
  std::vector<double> add_sample(int sample, const power_flow::Inputs& inputs, std::span<const ElementError> elements) {
    std::vector<Complex> currents(base_.circuit.ports.size());
    for (const ElementError& error : elements) set_error_currents(sample, error, currents);
    const std::vector<Complex> errors = compute_voltage_errors(inputs, currents);
    for (const ElementError& error : elements) {
      const ElementRange& range = circuit_.get_range(error.element);
      for (Index row = 0; row < range.port_count; ++row) {
        const Index port = range.first_port + row;
        const Complex current = currents[port] + power_flow::compute_model_current(circuit_, range, row, errors);
        current_variances_[port] += std::norm(project_error(current, state_.currents[port])) / kSampleCount;
      }
    }
    return project_voltage_errors(errors);
  }

  // Returns the errors of the magnitudes, if they are `base_errors` before the change because of series voltages in the
  // elements. So a bus that gets another supply takes on the error of that.
  [[nodiscard]] std::vector<double> propagate_errors(std::span<const double> base_errors) const {
    std::vector<Complex> voltages(circuit_.get_conductor_count());
    for (Index conductor = 0; conductor < base_errors.size(); ++conductor) {
      const Complex voltage = state_.voltages[conductor];
      if (voltage != 0.0) voltages[conductor] = kLinearScale * base_errors[conductor] * voltage / std::abs(voltage);
    }
    std::vector<Complex> currents(base_.circuit.ports.size());
    power_flow::visit_linear_elements(base_.circuit, [&](grid::ElementLocation element) {
      const ElementRange& range = circuit_.get_range(element);
      if (is_switched(base_.circuit, circuit_, range)) return;
      for (Index row = 0; row < range.port_count; ++row) {
        currents[range.first_port + row] = -power_flow::compute_model_current(circuit_, range, row, voltages);
      }
    });
    std::vector<double> errors = project_voltage_errors(compute_voltage_errors(base_.inputs, currents));
    for (double& error : errors) error /= kLinearScale;
    return errors;
  }

  [[nodiscard]] std::vector<double> compute_current_sigmas() const {
    std::vector<double> sigmas = current_variances_;
    for (double& sigma : sigmas) sigma = std::sqrt(sigma);
    return sigmas;
  }

 private:
  // Sets the further currents into the element's ports at unchanged voltages.
  void set_error_currents(int sample, const ElementError& error, std::vector<Complex>& currents) const {
    const ElementRange& range = circuit_.get_range(error.element);
    const std::span<const Port> ports = circuit_.get_ports(range);
    const Complex admittance_error =
        error.impedance_sigma * Complex(error.impedance_signs.get_sign(sample, 0),
                                        kAngleErrorShare * error.impedance_signs.get_sign(sample, 1));
    const double voltage_error = error.voltage_sigma * error.voltage_signs.get_sign(sample);
    for (Index row = 0; row < ports.size(); ++row) {
      Complex& current = currents[range.first_port + row] = admittance_error * state_.currents[range.first_port + row];
      for (Index column = 0; voltage_error != 0 && column < ports.size(); ++column) {
        if (ports[column].terminal != 0) continue;
        current += voltage_error * circuit_.get_admittance(range, row, column) *
                   compute_voltage(ports[column].conductors, state_.voltages);
      }
    }
  }

  [[nodiscard]] std::vector<Complex> solve_voltages(power_flow::Inputs inputs,
                                                    std::span<const Complex> port_currents) const {
    for (const PowerChange& change : power_changes_) apply_power_change(change, circuit_, inputs.powers);
    std::vector<Complex> injections(circuit_.get_conductor_count());
    for (Index port = 0; port < port_currents.size(); ++port) {
      const auto [first, second] = circuit_.ports[port].conductors;
      if (first != kGroundIndex) injections[first] -= port_currents[port];
      if (second != kGroundIndex) injections[second] += port_currents[port];
    }
    return solver_.refine_voltages(inputs, injections, state_.voltages, kIterationCount);
  }

  [[nodiscard]] std::vector<Complex> compute_voltage_errors(const power_flow::Inputs& inputs,
                                                            std::span<const Complex> port_currents) const {
    std::vector<Complex> errors = solve_voltages(inputs, port_currents);
    std::ranges::transform(errors, unperturbed_voltages_, errors.begin(), std::minus());
    return errors;
  }

  [[nodiscard]] std::vector<double> project_voltage_errors(std::span<const Complex> errors) const {
    std::vector<double> magnitudes(base_.buses.size());
    for (Index conductor = 0; conductor < magnitudes.size(); ++conductor) {
      if (circuit_.is_energized[conductor]) {
        magnitudes[conductor] = project_error(errors[conductor], state_.voltages[conductor]);
      }
    }
    return magnitudes;
  }

  const BaseCase& base_;
  const power_flow::Solver& solver_;
  const Circuit& circuit_;
  const power_flow::CircuitState& state_;
  std::span<const PowerChange> power_changes_;
  std::vector<Complex> unperturbed_voltages_;
  std::vector<double> current_variances_;
};

// Of the samples of one magnitude's error before the change, and of what the change adds to that.
struct ErrorMoments {
  double base_variance = 0;
  double change_variance = 0;
  double covariance = 0;
};

}  // namespace

ErrorBars compute_error_bars(const BaseCase& base, const Update& update, const power_flow::Solver& solver,
                             const power_flow::CircuitState& state) {
  ErrorBars bars;
  for (const estimation::BusEstimate& bus : base.buses) bars.voltage_sigmas.push_back(bus.u_sigma_pu);
  if (update.change.empty() && update.powers.empty()) {
    bars.current_sigmas = bars.base_current_sigmas = std::vector<double>(base.circuit.ports.size());
    return bars;
  }
  ErrorResponse before(base, *base.solver, base.state, {});
  ErrorResponse after(base, solver, state, update.powers);

  SignGenerator generator;
  const PowerErrorSampler powers(base, generator);
  const std::vector<ElementError> elements = list_element_errors(base, generator);
  const std::vector<ElementError> changed_elements = add_tap_errors(base, update, elements);
  std::vector<ErrorMoments> moments(base.buses.size());
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const power_flow::Inputs inputs = powers.perturb_inputs(sample);
    const std::vector<double> base_errors = before.add_sample(sample, inputs, elements);
    const std::vector<double> errors = after.add_sample(sample, inputs, changed_elements);
    for (Index conductor = 0; conductor < moments.size(); ++conductor) {
      const double change = errors[conductor] - base_errors[conductor];
      moments[conductor].base_variance += std::norm(base_errors[conductor]) / kSampleCount;
      moments[conductor].change_variance += change * change / kSampleCount;
      moments[conductor].covariance += change * base_errors[conductor] / kSampleCount;
    }
  }

  // The part of an estimated sigma that the samples lack, such as that of a possible fault of a sensor.
  std::vector<double> excesses;
  excesses.reserve(moments.size());
  for (const double sigma : bars.voltage_sigmas) {
    excesses.push_back(std::sqrt(std::max((sigma * sigma) - moments[excesses.size()].base_variance, 0.0)));
  }
  const std::vector<double> excesses_before = before.propagate_errors(excesses);
  const std::vector<double> excesses_after = after.propagate_errors(excesses);
  for (Index conductor = 0; conductor < moments.size(); ++conductor) {
    const auto [base_variance, change_variance, covariance] = moments[conductor];
    double& sigma = bars.voltage_sigmas[conductor];
    // The samples ignore the voltage readings, so their error before the change is scaled down to the estimated one.
    const double scale = base_variance > sigma * sigma ? sigma / std::sqrt(base_variance) : 1;
    const double variance = (scale * scale * base_variance) + (2 * scale * covariance) + change_variance;
    const double excess = excesses[conductor] + excesses_after[conductor] - excesses_before[conductor];
    sigma = std::sqrt(std::max(variance, 0.0) + (excess * excess));
  }
  bars.current_sigmas = after.compute_current_sigmas();
  bars.base_current_sigmas = before.compute_current_sigmas();
  return bars;
}

}  // namespace gridse::study
