#include "grid/element_matching.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <utility>

#include "grid/network.h"

namespace gridse::grid {
namespace {

// Each is an ID of the current model, kNoTerminal, or kAddedTerminal plus an ID of the new model.
using Terminals = std::array<std::int64_t, 3>;

constexpr std::int64_t kNoTerminal = std::int64_t{1} << 40;
constexpr std::int64_t kAddedTerminal = std::int64_t{1} << 36;

// What identifies one element of either model.
struct Identity {
  Id id = 0;
  Component component = Component::kNode;
  std::string_view external_id;
  std::string_view name;
  // The nodes of a branch or an appliance, or the measured object of a sensor.
  Terminals terminals{kNoTerminal, kNoTerminal, kNoTerminal};
  TerminalType terminal_type = TerminalType::kNode;
  // In the new model: a name or an external ID has identified each terminal.
  bool has_named_terminals = true;
  bool is_matched = false;
  bool is_ambiguous = false;

  [[nodiscard]] bool is_two_sided() const { return terminals[1] != kNoTerminal && terminals[2] == kNoTerminal; }
  [[nodiscard]] std::pair<Terminals, TerminalType> get_location() const {
    Terminals sorted = terminals;
    std::ranges::sort(sorted);
    return {sorted, terminal_type};
  }
};

// The unmatched elements that share a key, each side ascending by ID.
struct Group {
  using Members = boost::container::small_vector<Identity*, 1>;

  Members current;
  Members next;

  [[nodiscard]] bool is_one_to_one() const { return current.size() == 1 && next.size() == 1; }
};

// Whether each model has a value of `member` that the other lacks.
template <typename Value>
bool has_lost_and_gained(Group group, Value Identity::* member) {
  std::ranges::sort(group.current, {}, member);
  std::ranges::sort(group.next, {}, member);
  return !std::ranges::includes(group.current, group.next, {}, member, member) &&
         !std::ranges::includes(group.next, group.current, {}, member, member);
}

// The terminals of an element belong to an earlier layer.
enum class Layer : std::uint8_t { kNodes, kEquipment, kSensors };

std::string_view find_text(const std::map<Id, std::string>& texts, Id id) {
  const auto entry = texts.find(id);
  return entry == texts.end() ? std::string_view() : entry->second;
}

// Returns the elements ascending by ID, with the terminals' IDs of `network`.
std::vector<Identity> list_identities(const Network& network, Layer layer) {
  std::vector<Identity> identities;
  const auto add_element = [&](Component component, const auto& element) {
    Identity& identity = identities.emplace_back(Identity{
        element.id, component, find_text(network.external_ids, element.id), find_text(network.names, element.id)});
    if constexpr (requires { element.sides; }) {
      identity.terminals = {element.sides[0].node, element.sides[1].node, element.sides[2].node};
    } else if constexpr (requires { element.from_node; }) {
      identity.terminals = {element.from_node, element.to_node, kNoTerminal};
    } else if constexpr (requires { element.node; }) {
      identity.terminals[0] = element.node;
    } else if constexpr (requires { element.measured_object; }) {
      identity.terminals[0] = element.measured_object;
      identity.terminal_type = element.measured_terminal_type;
    }
  };
  if (layer == Layer::kSensors) {
    for (const Sensor& sensor : network.sensors) add_element(sensor.component, sensor);
  } else {
    visit_equipment(network, [&](Component component, const auto& elements) {
      if ((component == Component::kNode) == (layer == Layer::kNodes)) {
        for (const auto& element : elements) add_element(component, element);
      }
    });
  }
  std::ranges::sort(identities, {}, &Identity::id);
  return identities;
}

// Whether `next` may be `current` after a split, an extension or a move.
bool has_common_terminal(const Identity& current, const Identity& next) {
  return next.terminals[1] == kNoTerminal || current.terminals[0] == next.terminals[0] ||
         current.terminals[1] == next.terminals[1];
}

// Equal external IDs are matched before any other evidence is used.
bool are_declared_distinct(const Identity& current, const Identity& next) {
  return !current.external_id.empty() && !next.external_id.empty() && current.external_id != next.external_id;
}

class Matcher {
 public:
  // Uses the strongest evidence first.
  void match_layer(const Network& current, const Network& next, Layer layer) {
    current_ = list_identities(current, layer);
    next_ = list_identities(next, layer);
    std::ranges::for_each(next_, std::bind_front(&Matcher::translate_terminals, this));
    match_by_external_id();
    if (layer != Layer::kNodes) {
      doubt_shifted_names();
    }
    match_by_name_and_terminals();
    if (layer != Layer::kNodes) {
      match_by_terminals();
    }
    match_by_id();
    match_by_name();
    pair_unlabelled_remainder(&Group::current);
    pair_unlabelled_remainder(&Group::next);
    for (const Identity& element : next_) {
      Match& match = matches_[element.id];
      if (match.is_named || !element.name.empty() || element.has_named_terminals) continue;
      if (match.predecessor && renumbered_components_.contains(element.component)) {
        result_.ambiguous_pairs.push_back({std::exchange(match.predecessor, std::nullopt).value().id, element.id});
      }
      // Its pairs may all be wrong, so only equal states of all such elements are safe.
      if (const auto moved = moved_ids_.find(element.component); moved != moved_ids_.end()) {
        result_.ambiguous_pairs.push_back({moved->second, element.id});
      }
    }
  }

  ElementMatching finish_matching(const Network& current) && {
    std::vector<Id> ids;
    for (const auto& [id, match] : matches_) ids.push_back(id);
    std::ranges::sort(ids);
    const ElementIndex current_index(current);
    for (const Id id : ids) {
      const std::optional<Predecessor>& predecessor = matches_.at(id).predecessor;
      if (predecessor ? predecessor->id != id || predecessor->is_reversed
                      : current_index.find_element(id).has_value()) {
        append_to_renumbering(id, predecessor);
      }
    }
    return std::move(result_);
  }

 private:
  struct Match {
    std::optional<Predecessor> predecessor;
    bool is_named = false;
  };

  void translate_terminals(Identity& element) const {
    for (std::int64_t& terminal : element.terminals) {
      if (terminal != kNoTerminal) {
        const Match& match = matches_.at(static_cast<Id>(terminal));
        element.has_named_terminals &= match.is_named;
        terminal = match.predecessor ? match.predecessor->id : kAddedTerminal + terminal;
      }
    }
  }

  // Visits the groups that have elements of both models, in an order that depends only on the IDs.
  template <typename KeyFunction, typename Visitor>
  void visit_groups(KeyFunction get_key, Visitor visit) {
    using Key = std::pair<Component, std::invoke_result_t<KeyFunction, const Identity&>>;
    boost::unordered_flat_map<Key, std::size_t> indices;
    std::vector<Group> groups;
    for (Identity& element : current_) {
      if (!element.is_matched) {
        const std::size_t index =
            indices.try_emplace({element.component, get_key(element)}, groups.size()).first->second;
        (index == groups.size() ? groups.emplace_back() : groups[index]).current.push_back(&element);
      }
    }
    for (Identity& element : next_) {
      if (element.is_matched) continue;
      if (const auto entry = indices.find({element.component, get_key(element)}); entry != indices.end()) {
        groups[entry->second].next.push_back(&element);
      }
    }
    for (const Group& group : groups) {
      if (!group.next.empty()) visit(group);
    }
  }

  void match_by_external_id() {
    visit_groups([](const Identity& element) { return element.external_id; },
                 [this](const Group& group) {
                   if (!group.next.front()->external_id.empty() && group.is_one_to_one()) {
                     record_pair(*group.current.front(), *group.next.front(), /*is_certain=*/true, /*is_named=*/true);
                     has_stable_external_ids_ = true;
                   }
                 });
  }

  // Names that a converter numbers by position shift with the IDs, so one can pass to a parallel element.
  void doubt_shifted_names() {
    const auto doubt_group = [](const Group& group) {
      if (has_lost_and_gained(group, &Identity::name) && has_lost_and_gained(group, &Identity::id)) {
        for (const auto& members : {group.current, group.next}) {
          for (Identity* member : members) member->is_ambiguous = true;
        }
      }
    };
    visit_groups([](const Identity& element) { return element.get_location(); }, doubt_group);
  }

  void match_by_name_and_terminals() {
    const auto match_group = [this](const Group& group) {
      const Identity& first = *group.next.front();
      const bool is_node = first.component == Component::kNode;
      if (is_node && first.name.empty()) return;
      const bool is_replaced = has_stable_external_ids_ && are_declared_distinct(*group.current.front(), first);
      if (group.is_one_to_one() && (!first.name.empty() || (first.has_named_terminals && !is_replaced))) {
        record_pair(*group.current.front(), *group.next.front(), /*is_certain=*/true, /*is_named=*/true);
      } else if (!is_node) {
        match_parallel_elements(group);
        // Their names have identified them as a group, so their IDs say nothing about its members.
        for (const auto& members : {group.current, group.next}) {
          for (Identity* member : members) member->is_matched |= member->is_ambiguous && first.has_named_terminals;
        }
      }
    };
    visit_groups([](const Identity& element) { return std::pair(element.name, element.get_location()); }, match_group);
  }

  // The same terminals under another name and another ID contradict what the later rules would conclude.
  void match_by_terminals() {
    visit_groups([](const Identity& element) { return element.get_location(); },
                 std::bind_front(&Matcher::match_parallel_elements, this));
  }

  // Their IDs tell them apart, unless the group has both lost and gained IDs, as a renumbered one has.
  void match_parallel_elements(const Group& group) {
    if (has_lost_and_gained(group, &Identity::id)) {
      record_ambiguous_group(group);
      return;
    }
    for (Identity* next : group.next) {
      const auto current = std::ranges::lower_bound(group.current, next->id, {}, &Identity::id);
      if (current != group.current.end() && (*current)->id == next->id && !are_declared_distinct(**current, *next)) {
        record_pair(**current, *next, /*is_certain=*/true);
      }
    }
  }

  void match_by_id() {
    const auto match_group = [this](const Group& group) {
      Identity& current = *group.current.front();
      Identity& next = *group.next.front();
      const bool have_names = !current.name.empty() && !next.name.empty();
      if (!are_declared_distinct(current, next)) {
        record_pair(current, next,
                    next.component == Component::kNode ||
                        (have_names ? current.name == next.name : has_common_terminal(current, next)));
      }
    };
    visit_groups([](const Identity& element) { return element.id; }, match_group);
  }

  void match_by_name() {
    const auto match_group = [this](const Group& group) {
      Identity& current = *group.current.front();
      Identity& next = *group.next.front();
      if (next.name.empty()) return;
      if (!group.is_one_to_one()) {
        record_ambiguous_group(group);
      } else if (!are_declared_distinct(current, next)) {
        record_pair(current, next, has_common_terminal(current, next));
      }
    };
    visit_groups([](const Identity& element) { return element.name; }, match_group);
  }

  // After a renumbering, an element that seems to exist only in the model of `side` may be any unlabelled one.
  void pair_unlabelled_remainder(Group::Members Group::* side) {
    const auto pair_group = [this, side](Group group) {
      const auto erase_members = [](auto& members, auto predicate) {
        members.erase(std::remove_if(members.begin(), members.end(), predicate), members.end());
      };
      erase_members(group.*side, [](const Identity* element) { return element->is_ambiguous; });
      erase_members(group.next, [](const Identity* element) { return element->has_named_terminals; });
      if (!group.current.empty() && !group.next.empty() && group.next.front()->name.empty() &&
          renumbered_components_.contains(group.next.front()->component)) {
        record_ambiguous_group(group);
      }
    };
    visit_groups([](const Identity& element) { return element.name.empty(); }, pair_group);
  }

  // Pairs them in order, and the surplus of one model with the last element of the other.
  void record_ambiguous_group(const Group& group) {
    for (std::size_t index = 0; index < std::max(group.current.size(), group.next.size()); ++index) {
      Identity& current = *group.current[std::min(index, group.current.size() - 1)];
      Identity& next = *group.next[std::min(index, group.next.size() - 1)];
      if (!are_declared_distinct(current, next)) {
        record_pair(current, next, /*is_certain=*/false);
      }
    }
  }

  // Weaker evidence does not resolve an ambiguity.
  void record_pair(Identity& current, Identity& next, bool is_certain, bool is_named = false) {
    if (!is_certain || current.is_ambiguous || next.is_ambiguous) {
      if (current.id == next.id || std::ranges::binary_search(current_, next.id, {}, &Identity::id) ||
          std::ranges::binary_search(next_, current.id, {}, &Identity::id)) {
        renumbered_components_.insert(next.component);
        if (current.id != next.id && !next.has_named_terminals) moved_ids_.try_emplace(next.component, current.id);
      }
      current.is_ambiguous = next.is_ambiguous = true;
      result_.ambiguous_pairs.push_back({current.id, next.id});
      return;
    }
    current.is_matched = next.is_matched = true;
    const bool is_reversed = next.is_two_sided() && !has_common_terminal(current, next) &&
                             (current.terminals[0] == next.terminals[1] || current.terminals[1] == next.terminals[0]);
    matches_[next.id] = {Predecessor{current.id, is_reversed}, is_named};
  }

  void append_to_renumbering(Id id, const std::optional<Predecessor>& predecessor) {
    Renumbering& ranges = result_.renumbering;
    const RenumberedRange range{id, id, predecessor ? std::optional(predecessor->id) : std::nullopt,
                                predecessor && predecessor->is_reversed};
    const auto get_offset = [](const RenumberedRange& entry) {
      return entry.first_previous_id ? std::optional(std::int64_t{*entry.first_previous_id} - entry.first_id)
                                     : std::nullopt;
    };
    if (!ranges.empty() && ranges.back().last_id + 1 == id && get_offset(ranges.back()) == get_offset(range) &&
        ranges.back().is_reversed == range.is_reversed) {
      ranges.back().last_id = id;
    } else {
      ranges.push_back(range);
    }
  }

  // Of the current layer.
  std::vector<Identity> current_;
  std::vector<Identity> next_;
  // Those of which an ID may have gone to another element. Then any match that rests on IDs alone may be a coincidence.
  std::set<Component> renumbered_components_;
  // By component, an element of the current model that has no labelled terminals and may have got another ID.
  std::map<Component, Id> moved_ids_;
  // False if the models share no external ID, as when each export generates new ones.
  bool has_stable_external_ids_ = false;
  // By ID in the new model.
  boost::unordered_flat_map<Id, Match> matches_;
  ElementMatching result_;
};

}  // namespace

std::optional<Predecessor> find_predecessor(const Renumbering& renumbering, Id id) {
  const auto range = std::ranges::lower_bound(renumbering, id, {}, &RenumberedRange::last_id);
  if (range == renumbering.end() || id < range->first_id) {
    return Predecessor{id};
  }
  if (!range->first_previous_id) {
    return std::nullopt;
  }
  return Predecessor{*range->first_previous_id + (id - range->first_id), range->is_reversed};
}

ElementMatching match_elements(const Network& current, const Network& next) {
  Matcher matcher;
  for (const Layer layer : {Layer::kNodes, Layer::kEquipment, Layer::kSensors}) {
    matcher.match_layer(current, next, layer);
  }
  return std::move(matcher).finish_matching(current);
}

}  // namespace gridse::grid
