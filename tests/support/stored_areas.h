#pragma once

// Reads the records that are stored in one blob per area. `read_blob` maps a BlobReference to its content.

#include <algorithm>

#include "cluster/record_codec.h"

namespace gridse::protocol {

// Ascending by feeder ID.
template <typename AreaRecord>
auto read_area_feeders(const auto& areas, const auto& get_reference, const auto& read_blob) {
  std::vector<std::remove_cvref_t<decltype(AreaRecord().feeders(0))>> feeders;
  for (const auto& area : areas) {
    const auto record = decode_record<AreaRecord>(read_blob(std::invoke(get_reference, area)));
    feeders.insert(feeders.end(), record.feeders().begin(), record.feeders().end());
  }
  std::ranges::sort(feeders, {}, [](const auto& feeder) { return feeder.feeder_id(); });
  return feeders;
}

std::vector<FeederManifest> read_feeder_manifests(const Manifest& manifest, const auto& read_blob) {
  return read_area_feeders<AreaManifest>(manifest.areas(), &Manifest::Entry::manifest, read_blob);
}

std::vector<FeederLayout> read_feeder_layouts(const BlobReference& layout, const auto& read_blob) {
  return read_area_feeders<Layout>(decode_record<LayoutIndex>(read_blob(layout)).areas(), &LayoutIndex::Entry::layout,
                                   read_blob);
}

}  // namespace gridse::protocol
