#include "protocol/reader/history_loader.h"

#include <ranges>

#include "protocol/reader/split_message.h"
#include "protocol/record_codec.h"
#include "results/shard_codec.h"

namespace gridse::protocol {

struct HistoryLoader::BusLocation {
  BusLocation(Id bus_id, Digest digest, const SelectedPlan& selected)
      : layout_digest(std::move(digest)), feeder(selected.get_layout()) {
    const EstimateFilter filter{.bus_ids = {bus_id}};
    const std::vector<grid::ZonePlan>& zones = selected.plan->zones;
    zone_index = std::ranges::find_if(zones, std::bind_front(&EstimateFilter::matches_zone, &filter)) - zones.begin();
    bus_index = std::ranges::find(zones.at(zone_index).nodes, bus_id, &grid::PlanNode::id)->bus;
  }

  Digest layout_digest;
  FeederLayout feeder;
  std::size_t zone_index = 0;
  Index bus_index = 0;
};

// The path from one publication to the bus. It ends without `bus` unless `location` is known to be valid there.
struct HistoryLoader::Lookup {
  void visit_manifest(std::string_view content) {
    const auto manifest = decode_record<Manifest>(content);
    if (const auto area = static_cast<int>(location->feeder.area()); area < manifest.areas_size()) {
      next_blob = manifest.areas(area).manifest();
    }
  }

  void visit_area_manifest(std::string_view content) {
    const SplitMessage manifest(content);
    const auto parse_entry = [&manifest](Index index) {
      return decode_record<AreaManifest>(manifest.select_element(index)).feeders().at(0);
    };
    const auto entries = std::ranges::equal_range(
        std::views::iota(Index{0}, static_cast<Index>(manifest.get_element_count())), location->feeder.feeder_id(), {},
        [&](Index index) { return parse_entry(index).feeder_id(); });
    if (entries.empty()) {
      return;
    }
    if (const FeederManifest feeder = parse_entry(entries.front()); feeder.has_shard()) {
      next_blob = feeder.shard();
    } else if (has_same_layout()) {
      bus = {.status = estimation::BusStatus::kStale};
    }
  }

  void visit_shard(std::string_view content) {
    const auto shard = decode_record<Shard>(content);
    if (has_same_layout() || shard.plan_digest() == location->feeder.plan().digest()) {
      const estimation::FeederResult result =
          results::decode_feeder_result(SplitMessage(shard.result()).select_element(location->zone_index));
      const estimation::ZoneResult& zone = result.zones.at(0);
      bus = zone.status == estimation::ZoneStatus::kStale
                ? estimation::BusEstimate{.status = estimation::BusStatus::kStale}
                : zone.buses.at(location->bus_index);
    }
  }

  [[nodiscard]] bool has_same_layout() const { return publication.layout().digest() == location->layout_digest; }

  std::shared_ptr<const BusLocation> location;
  Publication publication;
  std::optional<BlobReference> next_blob;
  std::optional<estimation::BusEstimate> bus;
};

Future<HistoryLoader::BusEstimates> HistoryLoader::load_bus_estimates(Id bus_id,
                                                                      const std::vector<Publication>& publications) {
  if (publications.empty()) {
    return Future(BusEstimates());
  }
  const auto start_lookups = [bus_id, publications](const PlanList& plans) {
    const auto location =
        std::make_shared<const BusLocation>(bus_id, publications.back().layout().digest(), plans.at(0));
    auto lookups = std::make_shared<std::vector<Lookup>>();
    for (const Publication& publication : publications) {
      lookups->push_back({location, publication, publication.manifest()});
    }
    return lookups;
  };
  return plans_.load_plans(publications.back().layout(), {.bus_ids = {bus_id}})
      .then(start_lookups)
      .then(std::bind_front(&HistoryLoader::advance_lookups, this, &Lookup::visit_manifest))
      .then(std::bind_front(&HistoryLoader::advance_lookups, this, &Lookup::visit_area_manifest))
      .then(std::bind_front(&HistoryLoader::advance_lookups, this, &Lookup::visit_shard))
      .then(std::bind_front(&HistoryLoader::complete_lookups, this, bus_id));
}

Future<HistoryLoader::Lookups> HistoryLoader::advance_lookups(Step step, const Lookups& lookups) {
  std::vector<BlobReference> references;
  for (const Lookup& lookup : *lookups) {
    if (lookup.next_blob) {
      references.push_back(*lookup.next_blob);
    }
  }
  return read_and_decode_blobs(blobs_, tasks_, std::move(references), [step, lookups](const BlobContents& contents) {
    auto next_content = contents.begin();
    for (Lookup& lookup : *lookups) {
      if (const std::optional<BlobReference> reference = std::exchange(lookup.next_blob, std::nullopt)) {
        const std::optional<std::string>& content = *next_content++;
        if (!content) {
          throw_missing_blob(*reference);
        }
        (lookup.*step)(*content);
      }
    }
    return lookups;
  });
}

Future<HistoryLoader::BusEstimates> HistoryLoader::complete_lookups(Id bus_id, const Lookups& lookups) {
  if (!lookups->back().bus) {
    throw std::runtime_error(fmt::format("the manifest of snapshot {} lacks the feeder of bus {}",
                                         lookups->back().publication.snapshot_id(), bus_id));
  }
  BusEstimates estimates;
  std::vector<Publication> remaining;
  for (const Lookup& lookup : *lookups) {
    if (lookup.bus) {
      estimates[lookup.publication.snapshot_id()] = *lookup.bus;
    } else {
      remaining.push_back(lookup.publication);
    }
  }
  // Bisection keeps the number of rounds logarithmic, even if the plan changes in every snapshot.
  const auto middle = remaining.begin() + (std::ssize(remaining) / 2);
  return join_futures<BusEstimates>({load_bus_estimates(bus_id, {remaining.begin(), middle}),
                                     load_bus_estimates(bus_id, {middle, remaining.end()})})
      .then([estimates = std::move(estimates)](const std::vector<BusEstimates>& halves) mutable {
        for (const BusEstimates& half : halves) {
          estimates.insert(half.begin(), half.end());
        }
        return std::move(estimates);
      });
}

}  // namespace gridse::protocol
