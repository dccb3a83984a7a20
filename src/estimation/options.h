#pragma once

namespace gridse::estimation {

struct EstimatorOptions {
  // When false, no reading is rejected; zones are still marked suspect.
  bool reject_bad_data = true;
  // A bus whose voltage magnitude has a larger standard deviation is unobservable.
  double sigma_limit_pu = 0.1;
};

}  // namespace gridse::estimation
