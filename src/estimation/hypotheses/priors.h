#pragma once

// The prior odds and sizes of the hypotheses, per element and snapshot, and the thresholds of their publication.

namespace gridse::estimation {

// ---- Topology

inline constexpr double kOpeningOdds = 1e-4;
inline constexpr double kClosureOdds = 3e-4;
// Of each branch of the loop that an unreported closure forms. Both together are a load transfer.
inline constexpr double kTransferOdds = 0.3;
// Readings support or refute an outage from this log likelihood ratio on.
inline constexpr double kSupportingLogRatio = 1;

// ---- Anomalies

// A learned fault probability is an average over a few snapshots, which may have had no fault at all.
inline constexpr double kLowestFaultOdds = 3e-3;
inline constexpr double kLowestLearnedOdds = 0.9e-5;
inline constexpr double kLowestDeclaredOdds = 1e-12;
// The share of the faulty sensors that read 0.
inline constexpr double kZeroFaultShare = 0.2;
inline constexpr double kJointOdds = 3e-4;
// That a wire of a lateral starts at one particular other conductor of its bus.
inline constexpr double kLateralPhaseOdds = 1e-3;
inline constexpr double kLoadChangeOdds = 0.005;
inline constexpr double kLargeLoadOdds = 1e-4;
// The standard deviations of a feeder's load level and of its difference from a neighbor's, and the odds of a far
// larger error.
inline constexpr double kLoadLevelSigma = 0.25;
inline constexpr double kLevelDifferenceSigma = 0.2;
inline constexpr double kLoadLevelOdds = 0.02;
// That what the rest of the network says about a border is wrong, and the error of a potential if it is.
inline constexpr double kWrongBorderOdds = 0.01;
inline constexpr double kWrongPotentialSigma = 0.03;
// A wrong switch state distorts the estimate of a feeder's head, so it has at least these standard deviations.
inline constexpr double kHeadMagnitudeSigma = 0.002;
inline constexpr double kHeadAngleSigma = 0.003;
// How far a wrong switch state may have moved it.
inline constexpr double kHeadDistortion = 0.015;
// That of both, at a level that knows the head only from a lower one's sweeps.
inline constexpr double kForwardedHeadSigma = 0.005;

// ---- Arithmetic

// Potentials are small against this.
inline constexpr double kPotentialRange = 0.3;
// The smallest standard deviation of an equation that holds exactly: in a potential, and as a share of a capacity.
inline constexpr double kPotentialFloor = 1e-4;
inline constexpr double kPowerFloor = 1e-4;
// A float holds these odds.
inline constexpr double kLargestLogOdds = 60;

// ---- Search

// The log odds below which an anomaly is no candidate.
inline constexpr double kAdditionLogOdds = -4.5;

// ---- Publication

// The error bars cover the shift of a hypothesis with this probability, and less of a rarer one's. An outage that zero
// readings show is covered at any probability, and makes its buses suspect from this one.
inline constexpr double kCoveredProbability = 0.01;
inline constexpr double kListedProbability = 0.05;
inline constexpr double kSuspectProbability = 0.2;
inline constexpr double kSuspectHarmlessProbability = 0.8;  // of a topology that moves no voltage far
inline constexpr double kRejectedProbability = 0.8;
// One voltage reading cannot tell a wrong tap from its own fault, whatever their prior odds.
inline constexpr double kRejectedTapProbability = 0.999;
// A less probable hypothesis has no effect.
inline constexpr double kNegligibleProbability = 3e-4;

}  // namespace gridse::estimation
