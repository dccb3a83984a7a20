#include "coordinator/placement/feeder_bundles.h"

#include <algorithm>

#include "cluster/placement/placement.h"

namespace gridse::protocol {

Layout bundle_feeders(const Layout& layout, int count_limit) {
  std::uint64_t hash_limit = std::uint64_t{1} << 32U;
  const auto starts_bundle = [&](const FeederLayout& feeder) {
    return &feeder == &layout.feeders(0) || hash_key(feeder.feeder_id()) < hash_limit;
  };
  while (std::ranges::count_if(layout.feeders(), starts_bundle) > count_limit) {
    hash_limit /= 2;
  }
  Layout bundles;
  for (const FeederLayout& feeder : layout.feeders()) {
    if (starts_bundle(feeder)) {
      FeederLayout& bundle = *bundles.add_feeders();
      bundle.set_feeder_id(feeder.feeder_id());
      bundle.set_area(feeder.area());
    }
    FeederLayout& bundle = *bundles.mutable_feeders()->rbegin();
    bundle.set_cost(bundle.cost() + feeder.cost());
  }
  return bundles;
}

}  // namespace gridse::protocol
