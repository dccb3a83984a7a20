#pragma once

namespace gridse::estimation {

struct EstimatorOptions {
  // When false, no reading is rejected; zones are still marked suspect.
  bool reject_bad_data = true;
  // A magnitude in pu, or an angle in rad, with a larger standard deviation is not published.
  double sigma_limit_pu = 0.2;
};

}  // namespace gridse::estimation
