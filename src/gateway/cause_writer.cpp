#include "gateway/cause_writer.h"

#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"

namespace gridse::protocol {
namespace {

// Sets the blob of `change`, unless `causes` is empty. Every worker reads it within the next snapshot, and is connected
// to the stores of kManifestKey. If those fail, random ones take it.
Future<CalibrationChange> store_causes(Reader& reader, const KeptCauses& causes, std::int64_t key = kManifestKey) {
  CalibrationChange change;
  change.set_action(CalibrationChange::REPLACE_CAUSES);
  if (causes.groups().empty()) {
    return Future(change);
  }
  const Blob blob =
      make_blob(encode_record(causes), kPermanentSnapshotId, select_stores(reader.cluster.get_store_pool(), key));
  *change.mutable_calibration() = blob.reference();
  const Future<bool> written;
  reader.blobs.put_blobs({blob}, kBackgroundTransferTimeout,
                         [written](bool is_durable) { written.set_result(is_durable); });
  return written.then([&reader, causes, key, change](bool is_durable) {
    if (is_durable) {
      return Future(change);
    }
    if (key != kManifestKey) {
      throw UnavailableError("no majority of the stores has saved the kept causes");
    }
    return store_causes(reader, causes, static_cast<std::int64_t>(reader.environment.generate_random_number() >> 1U));
  });
}

}  // namespace

Future<bool> replace_kept_causes(Reader& reader, Ingest& ingest, TopologyVersion model_version,
                                 const std::function<void(KeptCauses&)>& update) {
  return reader.log.read_topology(std::nullopt).then([=, &reader, &ingest](const TopologyRecord& head) {
    if (model_version != 0 && model_version != head.model_version()) {
      return Future(false);
    }
    const auto append_version = [&reader, &ingest, version = head.tolerances().version()](CalibrationChange change) {
      change.set_source_version(version);
      const Future<bool> appended;
      ingest.submit_topology_change(
          {.request_id = fmt::format("gridse-causes-{:016x}", reader.environment.generate_random_number()),
           .author = "gridse",
           .calibration_change = change},
          [appended](const TopologyChangeResult& result) {
            appended.set_result(result.status == IngestStatus::kAccepted);
          });
      return appended;
    };
    return reader.calibrations.load_causes(head.tolerances()).then([=, &reader](const auto& current) {
      KeptCauses causes = *current;
      update(causes);
      return causes.SerializeAsString() == current->SerializeAsString()
                 ? Future(false)
                 : store_causes(reader, causes).then(append_version);
    });
  });
}

}  // namespace gridse::protocol
