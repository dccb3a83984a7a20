#pragma once

// Samples of the errors of a base case's loads and generators. They have the variances of the readings and priors, and
// the total of those between measured flows errs only as much as these do.

#include "study/base_case.h"
#include "study/sign_samples.h"

namespace gridse::study {

class PowerErrorSampler {
 public:
  PowerErrorSampler(const BaseCase& base, SignGenerator& generator);

  // Returns BaseCase::inputs with the errors of one sample.
  [[nodiscard]] power_flow::Inputs perturb_inputs(int sample) const;

 private:
  // In VA.
  struct LegError {
    std::array<double, 2> own_sigmas{};  // of P and Q
    double common_sigma = 0;
    SignSamples own_signs;
    SignSamples common_signs;
    Index group = 0;
    // The share of the error of its group's total that it cancels.
    std::array<double, 2> gains{};
  };

  void set_sigmas(SignGenerator& generator);
  void set_gains();

  const BaseCase& base_;
  std::vector<LegError> legs_;  // by index into Circuit::loads
  std::size_t group_count_ = 0;
};

}  // namespace gridse::study
