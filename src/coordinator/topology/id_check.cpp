#include "coordinator/topology/id_check.h"

#include "common/input_error.h"
#include "grid/model_transition.h"

namespace gridse::protocol {
namespace {

bool has_same_meaning(const grid::ElementChange& element, const grid::ElementMapping& mapping) {
  const std::optional<grid::MappedElement> predecessor = mapping.find_predecessor(element.id);
  return predecessor && predecessor->id == element.id &&
         grid::transfer_state(element, *predecessor, element).statuses == element.statuses;
}

}  // namespace

void check_element_ids(const grid::TopologyChange& change, TopologyVersion named_version,
                       const ModelMappings& mappings) {
  const std::span candidates =
      named_version == 0 ? mappings.get_earlier_mappings() : std::span(&mappings.get_named_mapping(named_version), 1);
  for (const grid::ElementChange& element : change) {
    if (std::ranges::all_of(candidates, std::bind_front(has_same_meaning, std::cref(element)))) {
      continue;
    }
    throw InputError(
        "model_version: in {} the ID {} stood for another element, or its sides had another order; take the ID from "
        "the active model, and send model_version {}",
        named_version == 0 ? "an earlier model" : fmt::format("model {}", named_version), element.id,
        mappings.get_newest_model_version());
  }
}

}  // namespace gridse::protocol
