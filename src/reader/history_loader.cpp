#include "reader/history_loader.h"

#include "cluster/record_codec.h"
#include "reader/unknown_switches.h"
#include "results/feeder_result.pb.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

ElementFilter make_filter(std::initializer_list<int> field_numbers, Id element_id) {
  ElementFilter filter;
  filter.mutable_field_numbers()->Assign(field_numbers.begin(), field_numbers.end());
  filter.set_element_id(element_id);
  return filter;
}

}  // namespace

struct HistoryLoader::BusLocation {
  BusLocation(Id bus_id, Digest digest, const SelectedPlan& selected)
      : layout_digest(std::move(digest)), feeder(selected.get_layout()), group(selected.plan) {
    const EstimateFilter filter{.bus_ids = {bus_id}};
    const auto& zones = selected.plan->zones;
    zone = &*std::ranges::find_if(zones, std::bind_front(&EstimateFilter::matches_zone, &filter));
    const auto first = std::ranges::find(zone->nodes, bus_id, &grid::PlanNode::id);
    nodes = {first, first + std::ranges::count(zone->nodes, bus_id, &grid::PlanNode::id)};
  }

  // `buses` are those of the zone's result, so a stale zone has none.
  [[nodiscard]] BusValues select_values(const estimation::ZoneResult& result) const {
    const bool is_suspect = result.suspicion.has_value();
    if (zone->couplings) return {results::collect_phases(*zone, nodes, result.buses), is_suspect};
    const estimation::BusEstimate stale_bus{.status = estimation::BusStatus::kStale};
    return {result.buses.empty() ? stale_bus : result.buses.at(nodes[0].bus), is_suspect};
  }

  Digest layout_digest;
  FeederLayout feeder;
  std::shared_ptr<const GroupPlan> group;
  // These point into `group`.
  const grid::ZonePlan* zone = nullptr;
  std::span<const grid::PlanNode> nodes;
};

// The path from one publication to the bus. It ends without `bus` unless `location` is known to be valid there.
struct HistoryLoader::Lookup {
  void visit_manifest(std::string_view content) {
    const auto manifest = decode_record<Manifest>(content);
    unknown_switches = manifest.unknown_switches();
    if (const auto area = static_cast<int>(location->feeder.area()); area < manifest.areas_size()) {
      next_blob = manifest.areas(area).manifest();
    }
  }

  void visit_area_manifest(std::string_view content) {
    const auto manifest = decode_record<AreaManifest>(content);
    if (manifest.feeders().empty()) {
      return;
    }
    if (const FeederManifest& feeder = manifest.feeders(0); feeder.has_shard()) {
      next_blob = feeder.shard();
    } else if (has_same_layout()) {
      bus = location->select_values({});
    }
  }

  void visit_shard(std::string_view content) {
    const auto shard = decode_record<Shard>(content);
    if (has_same_layout() || shard.plan_digest() == location->feeder.plan().digest()) {
      estimation::ZoneResult result = std::move(results::decode_feeder_result(shard.result()).zones.at(0));
      if (const auto suspicion = find_switch_suspicion(unknown_switches, *location->zone, result))
        result.suspicion = suspicion;
      bus = location->select_values(result);
    }
  }

  [[nodiscard]] bool needs_read(Id element_id) const {
    return next_blob && !contents.contains({next_blob->digest(), element_id});
  }
  [[nodiscard]] bool has_same_layout() const { return publication.layout().digest() == location->layout_digest; }

  Publication publication;
  // By digest and filtered element ID. A repeated lookup usually needs the same ones.
  std::map<std::pair<Digest, Id>, std::string> contents;
  std::shared_ptr<const BusLocation> location;
  google::protobuf::RepeatedPtrField<UnknownSwitches> unknown_switches;  // of its manifest
  std::optional<BlobReference> next_blob;
  std::optional<BusValues> bus;
};

Future<HistoryLoader::BusEstimates> HistoryLoader::load_bus_estimates(Id bus_id,
                                                                      const std::vector<Publication>& publications) {
  const auto lookups = std::make_shared<std::vector<Lookup>>();
  for (const Publication& publication : publications) {
    lookups->push_back({publication});
  }
  return run_lookups(bus_id, lookups);
}

Future<HistoryLoader::BusEstimates> HistoryLoader::run_lookups(Id bus_id, const Lookups& lookups) {
  if (lookups->empty()) {
    return Future(BusEstimates());
  }
  const BlobReference& layout = lookups->back().publication.layout();
  const auto start_lookups = [this, bus_id, lookups, layout_digest = layout.digest()](const PlanList& plans) {
    const auto location = std::make_shared<const BusLocation>(bus_id, layout_digest, plans.at(0));
    for (Lookup& lookup : *lookups) {
      lookup.location = location;
      lookup.next_blob = lookup.publication.manifest();
    }
    const ElementFilter feeder_filter = make_filter({AreaManifest::kFeedersFieldNumber}, location->feeder.feeder_id());
    const ElementFilter zone_filter =
        make_filter({Shard::kResultFieldNumber, results::stored::FeederResult::kZonesFieldNumber}, location->zone->id);
    return advance_lookups(&Lookup::visit_manifest, std::nullopt, lookups)
        .then(std::bind_front(&HistoryLoader::advance_lookups, this, &Lookup::visit_area_manifest, feeder_filter))
        .then(std::bind_front(&HistoryLoader::advance_lookups, this, &Lookup::visit_shard, zone_filter));
  };
  return plans_.load_plans(layout, {.bus_ids = {bus_id}})
      .then(start_lookups)
      .then(std::bind_front(&HistoryLoader::complete_lookups, this, bus_id));
}

Future<HistoryLoader::Lookups> HistoryLoader::advance_lookups(Step step, const std::optional<ElementFilter>& filter,
                                                              const Lookups& lookups) {
  const Id element_id = filter ? filter->element_id() : 0;
  std::vector<BlobReference> references;
  for (const Lookup& lookup : *lookups) {
    if (lookup.needs_read(element_id)) {
      references.push_back(lookup.next_blob.value());
    }
  }
  const auto visit_contents = [step, element_id, lookups](const BlobContents& contents) {
    auto next_content = contents.begin();
    for (Lookup& lookup : *lookups) {
      if (lookup.needs_read(element_id)) {
        const std::optional<std::string>& content = *next_content++;
        if (!content) {
          throw_missing_blob(lookup.next_blob.value());
        }
        lookup.contents[{lookup.next_blob.value().digest(), element_id}] = *content;
      }
      if (const std::optional<BlobReference> reference = std::exchange(lookup.next_blob, std::nullopt)) {
        (lookup.*step)(lookup.contents.at({reference->digest(), element_id}));
      }
    }
    return lookups;
  };
  return read_and_decode_blobs(blobs_, tasks_, std::move(references), visit_contents, filter);
}

Future<HistoryLoader::BusEstimates> HistoryLoader::complete_lookups(Id bus_id, const Lookups& lookups) {
  if (!lookups->back().bus) {
    throw std::runtime_error(fmt::format("the manifest of snapshot {} lacks the feeder of bus {}",
                                         lookups->back().publication.snapshot_id(), bus_id));
  }
  BusEstimates estimates;
  std::vector<Lookup> remaining;
  for (Lookup& lookup : *lookups) {
    if (lookup.bus) {
      estimates[lookup.publication.snapshot_id()] = *lookup.bus;
    } else {
      remaining.push_back(std::move(lookup));
    }
  }
  // Bisection keeps the number of rounds logarithmic, even if the plan changes in every snapshot.
  const auto middle = remaining.begin() + (std::ssize(remaining) / 2);
  const auto run_half = [&](auto first, auto last) {
    return run_lookups(bus_id,
                       std::make_shared<std::vector<Lookup>>(std::move_iterator(first), std::move_iterator(last)));
  };
  return join_futures<BusEstimates>({run_half(remaining.begin(), middle), run_half(middle, remaining.end())})
      .then([estimates = std::move(estimates)](const std::vector<BusEstimates>& halves) mutable {
        for (const BusEstimates& half : halves) {
          estimates.insert(half.begin(), half.end());
        }
        return std::move(estimates);
      });
}

}  // namespace gridse::protocol
