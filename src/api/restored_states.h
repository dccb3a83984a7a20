#pragma once

// The states of the elements that a rollback brings back. They follow from the topology log alone.

#include "reader/reader.h"

namespace gridse::api {

// `model_json` is the file of `model_version`, which is at most that of `base`. Returns the change that gives each of
// its elements that `base` lacks the state of the last version that had the element. It also gives a tap that a later
// model's range has reset, and that no change has set since, its position from before that.
protocol::Future<grid::TopologyChange> load_restored_states(protocol::Reader& reader,
                                                            const std::shared_ptr<const std::string>& model_json,
                                                            protocol::TopologyVersion model_version,
                                                            const protocol::TopologyRecord& base);

}  // namespace gridse::api
