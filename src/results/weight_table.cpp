#include "results/weight_table.h"

#include <ranges>

namespace gridse::results {

void write_weight_table(std::span<const estimation::FeederResult> feeders, JsonWriter& writer) {
  using estimation::RowWeight;
  const auto write_column = [&](std::string_view name, auto get_value) {
    writer.write_member(name, feeders | std::views::transform(&estimation::FeederResult::row_weights) |
                                  std::views::join | std::views::transform(get_value));
  };
  writer.begin_object();
  write_column("id", &RowWeight::id);
  write_column("leg", &RowWeight::leg);
  const auto has_conductors = [](const estimation::FeederResult& feeder) {
    return !feeder.row_weights.empty() && feeder.row_weights[0].conductor > 0;
  };
  if (std::ranges::any_of(feeders, has_conductors)) write_column("conductor", &RowWeight::conductor);
  write_column("mean_0", [](const RowWeight& row) { return row.mean[0]; });
  write_column("mean_1", [](const RowWeight& row) { return row.mean[1]; });
  write_column("variance_0", [](const RowWeight& row) { return double{row.covariance[0]}; });
  write_column("variance_1", [](const RowWeight& row) { return double{row.covariance[2]}; });
  write_column("covariance", [](const RowWeight& row) { return double{row.covariance[1]}; });
  write_column("fault_probability", [](const RowWeight& row) { return double{row.fault_probability}; });
  writer.end_object();
}

}  // namespace gridse::results
