#pragma once

// Loads what a study of one estimate starts from.

#include "calibration/calibration.h"
#include "reader/reader.h"
#include "study/base_case.h"

namespace gridse::api {

// The equipment of one model in the states of its file, with the calibrated impedances.
struct StudyModel {
  grid::Network network;
  std::shared_ptr<const grid::ElementIndex> index;
  calibration::Calibration calibration;
};

struct StudySources {
  // Slow, so it belongs in a task.
  [[nodiscard]] study::BaseCase build_base_case() const;

  std::shared_ptr<const StudyModel> model;
  std::vector<std::string> updates;  // as in protocol::NetworkSources
  protocol::Estimate estimate;
  grid::Tolerances tolerances;
  std::shared_ptr<const protocol::Proposals> load_priors;
};

class StudyLoader {
 public:
  explicit StudyLoader(protocol::Reader& reader) : reader_(reader) {}

  protocol::Future<StudySources> load_sources(const protocol::Publication& publication);

 private:
  using ModelPointer = std::shared_ptr<const StudyModel>;

  protocol::Future<ModelPointer> load_model(const protocol::TopologyRecord& record);
  protocol::Future<ModelPointer> load_calibrated_model(const protocol::TopologyRecord& record);

  protocol::Reader& reader_;
  // With a capacity of 0, each keeps only its last model.
  protocol::FutureCache<ModelPointer> models_{reader_.environment, 0};
  protocol::FutureCache<ModelPointer> calibrated_models_{reader_.environment, 0};
};

}  // namespace gridse::api
