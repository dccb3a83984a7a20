#include "records/calibration/tolerance_translation.h"

#include "calibration/codec.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "common/compression.h"
#include "records/calibration/kept_causes.h"
#include "records/calibration/load_priors.h"
#include "records/calibration/metered_intervals.pb.h"

namespace gridse::protocol {
namespace {

class BlobTranslator {
 public:
  BlobTranslator(const ModelContents& contents, const calibration::Translation& translation, const StorePool& stores,
                 const std::set<std::string>& unwritable_stores)
      : contents_(contents), translation_(translation), stores_(stores), unwritable_stores_(unwritable_stores) {}

  void translate_index(BlobReference& reference) {
    auto index = decode_record<CalibrationIndex>(get_content(reference));
    for (CalibrationIndex::Entry& entry : *index.mutable_entries()) {
      translate_index_entry(entry);
    }
    replace_content(reference, encode_record(std::move(index)));
  }

  void translate_causes(BlobReference& reference) {
    auto causes = decode_record<KeptCauses>(get_content(reference));
    for (KeptCauses::Group& group : *causes.mutable_groups()) {
      encode_causes(translate_calibration({.causes = decode_causes(group)}, translation_).causes, group);
    }
    replace_content(reference, encode_record(std::move(causes)));
  }

  void translate_profiles(BlobReference& reference) {
    auto profiles = decode_record<LoadProfiles>(get_content(reference));
    std::set<Id> load_ids;
    for (int index = 0; BlobReference & day : *profiles.mutable_days()) {
      if (index++ >= kDaysPerWeek) {
        translate_intervals(day);
        continue;
      }
      const MeteredDay record = translate_day(decode_record<MeteredDay>(decompress_content(get_content(day))));
      load_ids.insert(record.ids().begin(), record.ids().end());
      replace_content(day, compress_content(encode_record(record)));
    }
    profiles.set_load_count(load_ids.size());
    std::ranges::for_each(*profiles.mutable_priors(), std::bind_front(&BlobTranslator::translate_priors, this));
    replace_content(reference, encode_record(std::move(profiles)));
  }

  void translate_priors(BlobReference& reference) {
    Proposals priors = decode_load_priors(get_content(reference));
    replace_content(reference,
                    encode_load_priors(translate_calibration(std::move(priors.at(0).calibration), translation_).loads));
  }

  std::vector<Blob> take_blobs() { return std::move(blobs_); }

 private:
  [[nodiscard]] const std::string& get_content(const BlobReference& reference) const {
    return contents_.at(reference.digest());
  }

  void replace_content(BlobReference& reference, std::string content, std::int64_t placement_key = kManifestKey) {
    if (content == get_content(reference)) {
      return;
    }
    Blob blob =
        make_blob(std::move(content), kPermanentSnapshotId, select_stores(stores_, placement_key, unwritable_stores_));
    const auto [entry, is_new] = references_.try_emplace(blob.reference().digest(), blob.reference());
    reference = entry->second;
    if (is_new) {
      blobs_.push_back(std::move(blob));
    }
  }

  void translate_index_entry(CalibrationIndex::Entry& entry) {
    const grid::ElementMapping& mapping = translation_.mapping;
    std::set<Id> feeder_ids;
    for (const Id id : entry.feeder_ids()) {
      if (mapping.has_declared_feeders() || mapping.find_successor(id)) {
        feeder_ids.insert(mapping.map_feeder_id(id));
      }
    }
    entry.mutable_feeder_ids()->Assign(feeder_ids.begin(), feeder_ids.end());
    const std::vector<Id> tie_ids =
        calibration::translate_ids({entry.tie_ids().data(), static_cast<std::size_t>(entry.tie_ids_size())}, mapping);
    entry.mutable_tie_ids()->Assign(tie_ids.begin(), tie_ids.end());

    const std::int64_t placement_key = feeder_ids.empty() ? kManifestKey : *feeder_ids.begin();
    Proposals proposals = decode_proposals(get_content(entry.proposals()));
    for (calibration::Proposal& proposal : proposals) {
      proposal = translate_proposal(std::move(proposal), translation_);
    }
    replace_content(*entry.mutable_proposals(), encode_proposals(proposals), placement_key);
    if (!entry.has_findings()) {
      return;
    }
    const calibration::Calibration findings =
        translate_calibration(calibration::decode_calibration(get_content(entry.findings())), translation_);
    entry.set_finding_count(findings.findings.size());
    if (findings.findings.empty()) {
      entry.clear_findings();
    } else {
      replace_content(*entry.mutable_findings(), calibration::encode_calibration(findings), placement_key);
    }
  }

  void translate_intervals(BlobReference& reference) {
    auto record = decode_record<MeteredIntervals>(decompress_content(get_content(reference)));
    std::map<Id, MeteredIntervals::Load*> loads;
    for (MeteredIntervals::Load& load : *record.mutable_loads()) {
      if (const std::optional<Id> id = translation_.mapping.find_successor_id(load.id())) {
        load.set_id(*id);
        loads[*id] = &load;
      }
    }
    MeteredIntervals translated;
    for (const auto& [id, load] : loads) {
      translated.add_loads()->Swap(load);
    }
    replace_content(reference, compress_content(encode_record(std::move(translated))));
  }

  [[nodiscard]] MeteredDay translate_day(const MeteredDay& day) const {
    std::map<Id, int> indices;
    for (int index = 0; index < day.ids_size(); ++index) {
      if (const std::optional<Id> id = translation_.mapping.find_successor_id(day.ids(index))) {
        indices[*id] = index;
      }
    }
    MeteredDay translated;
    for (const auto& [id, index] : indices) {
      translated.add_ids(id);
      for (int hour = index * kHoursPerDay; hour < (index + 1) * kHoursPerDay; ++hour) {
        translated.add_days(day.days().at(hour));
        translated.add_p(day.p().at(hour));
        translated.add_q(day.q().at(hour));
        translated.add_deviations(day.deviations().at(hour));
      }
    }
    return translated;
  }

  const ModelContents& contents_;
  const calibration::Translation& translation_;
  const StorePool& stores_;
  const std::set<std::string>& unwritable_stores_;
  std::vector<Blob> blobs_;
  // Those of `blobs_`.
  std::map<Digest, BlobReference> references_;
};

}  // namespace

std::vector<BlobReference> list_missing_blobs(const ToleranceRecord& record, const ModelContents& contents) {
  std::vector references{record.calibration(), record.causes(), record.load_profiles(), record.load_priors()};
  if (const auto content = contents.find(record.calibration().digest()); content != contents.end()) {
    for (const auto index = decode_record<CalibrationIndex>(content->second); const auto& entry : index.entries()) {
      references.insert(references.end(), {entry.proposals(), entry.findings()});
    }
  }
  if (const auto content = contents.find(record.load_profiles().digest()); content != contents.end()) {
    const auto profiles = decode_record<LoadProfiles>(content->second);
    std::ranges::copy(profiles.days(), std::back_inserter(references));
    std::ranges::copy(profiles.priors(), std::back_inserter(references));
  }
  std::erase_if(references, [&contents](const BlobReference& reference) {
    return reference.digest().empty() || contents.contains(reference.digest());
  });
  return references;
}

TranslatedTolerances translate_tolerances(ToleranceRecord record, const ModelContents& contents,
                                          const calibration::Translation& translation, const StorePool& stores,
                                          const std::set<std::string>& unwritable_stores) {
  BlobTranslator translator(contents, translation, stores, unwritable_stores);
  if (record.has_calibration()) translator.translate_index(*record.mutable_calibration());
  if (record.has_causes()) translator.translate_causes(*record.mutable_causes());
  if (record.has_load_profiles()) translator.translate_profiles(*record.mutable_load_profiles());
  if (record.has_load_priors()) translator.translate_priors(*record.mutable_load_priors());
  return {std::move(record), translator.take_blobs()};
}

}  // namespace gridse::protocol
