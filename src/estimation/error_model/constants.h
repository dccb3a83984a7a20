#pragma once

// Every number that shapes an estimate, except the learned ones of grid/tolerances.h. Voltages are per unit.

namespace gridse::estimation {

// ---- The grid

// Below this voltage a bus is dead, and above that one no equipment lasts. Readings outside are faulty.
inline constexpr double kDeadVoltage = 0.05;
inline constexpr double kHighestVoltage = 1.5;
// The current, in A, that a branch without a rating can carry, and that no rating exceeds.
inline constexpr double kDefaultAmpacity = 1000;
inline constexpr double kHighestAmpacity = 30'000;
// No line has a smaller rating in A, and none has a larger one in kA.
inline constexpr double kLowestAmpacity = 10;
// A transformer's impedance is measured at the factory, so it has this fraction of a line's tolerance.
inline constexpr double kTransformerImpedanceShare = 0.5;
// The standard deviation of P and Q in a closed tie, as a fraction of its capacity.
inline constexpr double kTypicalTieFlow = 0.1;
// That of its prior, which must also cover an overload.
inline constexpr double kTiePriorSigma = 0.4;
// The power of an appliance as a fraction of its specified power, and the standard deviation of that fraction, where no
// neighbor is metered. However alike the neighbors are, the deviation is at least kSmallestLoadSpread.
inline constexpr double kDefaultLoadLevel = 0.7;
inline constexpr double kDefaultLoadSpread = 1;
inline constexpr double kSmallestLoadSpread = 0.25;
// The standard deviation of the difference between the level of one section's loads and that of its feeder's.
inline constexpr double kSectionLevelSigma = 0.15;
// No equipment carries the first multiple of its rating for long. Above the second, protection trips within seconds.
inline constexpr double kHighestLoading = 3;
inline constexpr double kHighestMeteredLoading = 5;
// An appliance with a larger multiple of its specified power is no evidence of an overload.
inline constexpr double kLargestLoadRatio = 20;
// The largest change of a voltage that a wrong tap, a bad joint or another error of the model causes.
inline constexpr double kLargestModelError = 0.3;
// The largest standard deviation of an injection reading, in those of its prior. A forecast's is about 1.
inline constexpr double kWidestReadingSpread = 2;
// The probability that an energized load takes no power at all.
inline constexpr double kIdleLoadProbability = 0.15;
// Readings that deviate by this multiple of their specified powers show that those are arbitrary.
inline constexpr double kArbitraryLoadRatio = 4;
// How much the power of a shunt varies with its voltage.
inline constexpr double kShuntPowerSpread = 0.1;

// The standard deviation of a phase of a source about the balanced voltage, behind its impedance, in pu and rad.
inline constexpr double kSourceUnbalance = 0.01;
// A conductor's admittance to ground has this fraction of a line's tolerance.
inline constexpr double kGroundAdmittanceShare = 1.0 / 3;

// ---- Faults

// A sensor's range, in standard deviations of its readings.
inline constexpr double kSensorRange = 50;
// The size of a small fault of a voltage sensor, in pu and rad.
inline constexpr double kVoltageFaultSize = 0.05;
// An error of this fraction of a reading is no fault, however precise the sensor claims to be.
inline constexpr double kFaultResolution = 1e-3;
// The lowest fault probability that is learned.
inline constexpr double kRarestFault = 1e-5;
// The probability that the state of a switch is wrong.
inline constexpr double kSwitchFaultProbability = 1e-4;
// The smallest change of a flow that a sensor can show, as a fraction of the capacity of its branch.
inline constexpr double kVisibleFlow = 0.01;
// A sensor with lower odds of being faulty keeps its full weight.
inline constexpr double kNegligibleFaultOdds = 0.05;
// The highest odds of a fault that a physically possible reading has before any other reading contradicts it.
// A contradiction that leaves both readings in doubt has a likelihood ratio of about 1.6, which then rejects it.
inline constexpr double kHighestPriorOdds = 0.75;
// The same for evidence of an overload. They leave the error bars narrow enough for it to be published.
inline constexpr double kPlausibleOdds = 0.05;
// The same for an overload above kLargestLoadRatio. It is rejected with wide error bars, until any reading confirms it.
inline constexpr double kImplausibleOdds = 1 / kHighestPriorOdds;
// An explanation that no independent reading refutes stays within this many standard deviations of the estimate.
inline constexpr double kAlternativeSigmaCount = 4.5;
// A less precise voltage reading refutes no such explanation.
inline constexpr double kConfirmingVoltageSigma = 0.01;
// A pseudo observation with a larger chi-square would put a measured reading that it contradicts in doubt.
inline constexpr double kPseudoChiSquare = 9;
// A difference of this many standard deviations is visible.
inline constexpr double kVisibleSigmaCount = 4;

// ---- The linearization point. These do not enter a factor.

// In the first sweep, a reading is uncertain by this fraction of its distance from the start point.
inline constexpr double kStartUncertainty = 0.1;
// What a zone or a feeder assumes of its voltage level, and of the flow through a tie as a fraction of its capacity.
inline constexpr double kVoltageLevelSigma = 0.05;
inline constexpr double kTieFlowSigma = 0.25;
// The sweeps of a level end when no voltage moves by more than this and no verdict changes, or at the limit.
inline constexpr double kLinearStep = 0.01;
inline constexpr int kSweepLimit = 6;
// In rad. A rectangular step that rotates a voltage by this angle adds 0.00125 pu to its magnitude.
inline constexpr double kLargeRotation = 0.05;
// No linearization holds for a larger change of a voltage.
inline constexpr double kNonlinearStep = 0.25;

// In plain least squares, this damps the step of a source's unbalance.
inline constexpr double kFreeUnbalance = 10;

// ---- Publication

// With a larger standard deviation, the 95% interval is wider than the usual voltage band of ±10%.
inline constexpr double kSigmaLimit = 0.05;
// Below this fraction of a branch's capacity, the standard deviation of its current includes every meter's fault.
inline constexpr double kHighLoading = 0.5;
// A good row exceeds this leave-one-out chi-square once in 500 million tests.
inline constexpr double kSuspectChiSquare = 40;

// ---- Arithmetic

// The smallest standard deviations: of a voltage reading, and as fractions of a capacity, of a power reading, of a zero
// injection and of the current in Ohm's law. They keep the residual of each row above its rounding error.
inline constexpr double kReadingFloor = 1e-6;
inline constexpr double kBalanceFloor = 1e-5;
inline constexpr double kDropFloor = 1e-4;
// That of a conductor's zero injection must be far below the stray currents, which alone define the voltages to ground
// behind a delta winding.
inline constexpr double kConductorBalanceFloor = 1e-9;
// The rounding error of a leverage.
inline constexpr double kLeverageError = 1e-8;

}  // namespace gridse::estimation
