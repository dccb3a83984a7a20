#include "grid/element_matching.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "common/digest.h"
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
  // It is stored, so it must not change between releases.
  [[nodiscard]] std::uint64_t compute_hash() const {
    const std::string digest = compute_digest(
        fmt::format("{} {} {} {} {}{}", static_cast<int>(get_component_family(component)), fmt::join(terminals, " "),
                    static_cast<int>(terminal_type), name.size(), name, external_id));
    std::uint64_t hash = 0;
    for (const char byte : digest.substr(0, sizeof(hash))) hash = (hash << 8U) | static_cast<std::uint8_t>(byte);
    return hash;
  }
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
  [[nodiscard]] bool has_one_component() const {
    const auto has_first = [this](const Identity* member) { return member->component == current.front()->component; };
    return std::ranges::all_of(current, has_first) && std::ranges::all_of(next, has_first);
  }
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
constexpr std::array kLayers{Layer::kNodes, Layer::kEquipment, Layer::kSensors};

// Whether elements of different components may be matched, if those have one family.
enum class Conversions : std::uint8_t { kExcluded, kIncluded };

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

// Returns the order that keeps the most sides of `next` at their nodes.
SideOrder find_side_order(const Identity& current, const Identity& next) {
  const auto count_common_nodes = [&](const SideOrder& sides) {
    return std::ranges::count_if(
        kSameSides, [&](std::uint8_t side) { return next.terminals.at(side) == current.terminals.at(sides.at(side)); });
  };
  const auto side_count = std::ssize(next.terminals) - std::ranges::count(next.terminals, kNoTerminal);
  SideOrder best = kSameSides;
  for (SideOrder sides = kSameSides; std::next_permutation(sides.begin(), sides.begin() + side_count);) {
    best = count_common_nodes(sides) > count_common_nodes(best) ? sides : best;
  }
  return best;
}

// `sides` are those of the measured object.
TerminalType translate_terminal_type(TerminalType type, const SideOrder& sides) {
  for (const auto& [first, last] : {std::pair(TerminalType::kBranchFrom, TerminalType::kBranchTo),
                                    std::pair(TerminalType::kSide1, TerminalType::kSide3)}) {
    if (first <= type && type <= last) {
      return static_cast<TerminalType>(static_cast<int>(first) +
                                       sides.at(static_cast<int>(type) - static_cast<int>(first)));
    }
  }
  return type;
}

// Equal external IDs are matched before any other evidence is used.
bool are_declared_distinct(const Identity& current, const Identity& next) {
  return !current.external_id.empty() && !next.external_id.empty() && current.external_id != next.external_id;
}

class Matcher {
 public:
  Matcher(const ElementIndex& current_index, const ElementIndex& next_index, bool trusts_parallel_ids)
      : current_index_(&current_index), next_index_(&next_index), trusts_parallel_ids_(trusts_parallel_ids) {}

  // Whether a match rests on the IDs in a group that has lost or gained one, although other IDs have moved.
  [[nodiscard]] bool has_doubtful_parallel_match() const { return has_resized_group_ && has_moved_id_; }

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
    doubt_ids_after_moves();
    pair_unlabelled_remainder(&Group::current);
    pair_unlabelled_remainder(&Group::next);
    if (layer == Layer::kNodes) {
      has_same_node_ids_ = std::ranges::equal(current_, next_, {}, &Identity::id, &Identity::id);
      for (const Identity& node : current_) {
        if (!node.is_matched) removed_node_ids_.insert(node.id);
      }
    } else if (layer == Layer::kEquipment) {
      match_split_branches();
    }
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

  ElementMatching finish_matching(const Network& current, const Network& next, RemovedElements removed) && {
    std::vector<RenumberedRange> ranges;
    boost::unordered_flat_set<Id> used_ids(matches_.size());
    for (const Layer layer : kLayers) {
      for (const Identity& element : list_identities(next, layer)) {
        const Id id = element.id;
        const auto earlier = removed.extract(id);
        used_ids.insert(id);
        if (const std::optional<MappedElement>& predecessor = matches_.at(id).predecessor) {
          used_ids.insert(predecessor->id);
          if (*predecessor != MappedElement{id}) ranges.push_back({id, id, predecessor->id, predecessor->sides});
        } else if (current_index_->find_element(id) || (earlier && earlier.mapped() != element.compute_hash())) {
          ranges.push_back({id, id});
        }
      }
    }
    for (const Layer layer : kLayers) {
      for (const Identity& element : list_identities(current, layer)) {
        if (!used_ids.contains(element.id)) removed[element.id] = element.compute_hash();
      }
    }
    std::ranges::sort(ranges, {}, &RenumberedRange::first_id);
    for (const RenumberedRange& range : ranges) append_range(range, result_.renumbering);
    result_.removed_elements = std::move(removed);
    result_.has_declared_feeders = !current.feeders.empty() || !next.feeders.empty();
    return std::move(result_);
  }

 private:
  struct Match {
    std::optional<MappedElement> predecessor;
    bool is_named = false;
  };

  void translate_terminals(Identity& element) const {
    for (std::int64_t& terminal : element.terminals) {
      if (terminal != kNoTerminal) {
        const Match& match = matches_.at(static_cast<Id>(terminal));
        element.has_named_terminals &= match.is_named;
        terminal = match.predecessor ? match.predecessor->id : kAddedTerminal + terminal;
        if (match.predecessor) {
          element.terminal_type = translate_terminal_type(element.terminal_type, match.predecessor->sides);
        }
      }
    }
  }

  // Visits the groups that have elements of both models, in an order that depends only on the IDs.
  template <typename KeyFunction, typename Visitor>
  void visit_groups(KeyFunction get_key, Visitor visit, Conversions conversions = Conversions::kIncluded) {
    for (const Group& group : list_groups(get_key, std::identity())) {
      visit(group);
    }
    if (conversions == Conversions::kIncluded) {
      for (const Group& group : list_groups(get_key, get_component_family)) {
        if (!group.has_one_component()) visit(group);
      }
    }
  }

  template <typename KeyFunction, typename Classifier>
  std::vector<Group> list_groups(KeyFunction get_key, Classifier classify) {
    using Key = std::pair<Component, std::invoke_result_t<KeyFunction, const Identity&>>;
    boost::unordered_flat_map<Key, std::size_t> indices;
    std::vector<Group> groups;
    for (Identity& element : current_) {
      if (!element.is_matched) {
        const std::size_t index =
            indices.try_emplace({classify(element.component), get_key(element)}, groups.size()).first->second;
        (index == groups.size() ? groups.emplace_back() : groups[index]).current.push_back(&element);
      }
    }
    for (Identity& element : next_) {
      if (element.is_matched) continue;
      if (const auto entry = indices.find({classify(element.component), get_key(element)}); entry != indices.end()) {
        groups[entry->second].next.push_back(&element);
      }
    }
    std::erase_if(groups, [](const Group& group) { return group.next.empty(); });
    return groups;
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

  // Whether the group has both lost and gained IDs, as a renumbered one has. Members were merely replaced if another
  // has kept its ID, and each lost or gained ID exists in only one model.
  [[nodiscard]] bool may_be_renumbered(const Group& group) const {
    if (!has_lost_and_gained(group, &Identity::id)) return false;
    const auto count_ids_in = [](const Group::Members& members, const ElementIndex& index) {
      return std::ranges::count_if(members,
                                   [&](const Identity* member) { return index.find_element(member->id).has_value(); });
    };
    const auto kept_count = std::ranges::count_if(group.current, [&group](const Identity* member) {
      return std::ranges::binary_search(group.next, member->id, {}, &Identity::id);
    });
    return !trusts_parallel_ids_ || kept_count == 0 || count_ids_in(group.current, *next_index_) > kept_count ||
           count_ids_in(group.next, *current_index_) > kept_count;
  }

  // Names that a converter numbers by position shift with the IDs, so one can pass to a parallel element.
  void doubt_shifted_names() {
    const auto doubt_group = [this](const Group& group) {
      if (!has_lost_and_gained(group, &Identity::name) || !has_lost_and_gained(group, &Identity::id)) return;
      if (!may_be_renumbered(group)) {
        has_resized_group_ = true;
        return;
      }
      for (const auto& members : {group.current, group.next}) {
        for (Identity* member : members) member->is_ambiguous = true;
      }
    };
    visit_groups([](const Identity& element) { return element.get_location(); }, doubt_group, Conversions::kExcluded);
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

  // Their IDs tell them apart, unless the group may be renumbered. A member may
  // also inherit the ID of a removed one, or pass its own to an added one.
  void match_parallel_elements(const Group& group) {
    const bool is_resized = group.current.size() != group.next.size();
    const bool is_renumbered = may_be_renumbered(group);
    has_resized_group_ |= is_resized || (!is_renumbered && has_lost_and_gained(group, &Identity::id));
    if (is_renumbered || (is_resized && !trusts_parallel_ids_)) {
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
    visit_groups([](const Identity& element) { return element.id; }, match_group, Conversions::kExcluded);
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

  // A branch that keeps its ID and one node, but not its name, is the same if a node was inserted into it or taken out.
  void match_split_branches() {
    // Those of the branches between an added or removed node and a node of both models.
    std::set<std::pair<std::int64_t, std::int64_t>> joined_nodes;
    const auto is_changed = [this](std::int64_t node) {
      return node >= kAddedTerminal / 2 || removed_node_ids_.contains(node);
    };
    for (const std::vector<Identity>* elements : {&current_, &next_}) {
      for (const Identity& branch : *elements) {
        for (std::size_t side = 0; branch.is_two_sided() && side < 2; ++side) {
          if (is_changed(branch.terminals.at(side))) {
            joined_nodes.emplace(branch.terminals.at(side), branch.terminals.at(1 - side));
          }
        }
      }
    }
    const auto match_group = [&](const Group& group) {
      Identity& current = *group.current.front();
      Identity& next = *group.next.front();
      if (!next.is_two_sided() || has_moved_id_ || are_declared_distinct(current, next) ||
          !has_common_terminal(current, next)) {
        return;
      }
      const std::size_t side = current.terminals[0] == next.terminals[0] ? 1 : 0;
      const std::pair nodes(current.terminals.at(side), next.terminals.at(side));
      if (joined_nodes.contains(nodes) || joined_nodes.contains({nodes.second, nodes.first})) {
        current.is_ambiguous = next.is_ambiguous = false;
        record_pair(current, next, /*is_certain=*/true);
      }
    };
    visit_groups([](const Identity& element) { return element.id; }, match_group, Conversions::kExcluded);
  }

  // An ID whose element seems to have moved may have gone to another element. That takes a
  // renumbering, which adds or removes the ID of a node, or else changes the network in two locations.
  void doubt_ids_after_moves() {
    if (!has_same_node_ids_ || moved_element_ids_.size() > 1) renumbered_components_.merge(moved_components_);
    moved_components_.clear();
    moved_element_ids_.clear();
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
    visit_groups([](const Identity& element) { return element.name.empty(); }, pair_group, Conversions::kExcluded);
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
    const bool has_moved = current.id == next.id && current.get_location() != next.get_location();
    if (has_moved) moved_element_ids_.insert(next.id);
    if (!is_certain || current.is_ambiguous || next.is_ambiguous) {
      has_moved_id_ |= current.id != next.id && std::ranges::binary_search(next_, current.id, {}, &Identity::id);
      if (has_moved && !current.is_ambiguous && !next.is_ambiguous) {
        moved_components_.insert(next.component);
      } else if (current.id == next.id || std::ranges::binary_search(current_, next.id, {}, &Identity::id) ||
                 std::ranges::binary_search(next_, current.id, {}, &Identity::id)) {
        renumbered_components_.insert(next.component);
        if (current.id != next.id && !next.has_named_terminals) moved_ids_.try_emplace(next.component, current.id);
      }
      current.is_ambiguous = next.is_ambiguous = true;
      result_.ambiguous_pairs.push_back({current.id, next.id});
      return;
    }
    current.is_matched = next.is_matched = true;
    has_moved_id_ |= current.id != next.id;
    matches_[next.id] = {MappedElement{current.id, find_side_order(current, next)}, is_named};
  }

  const ElementIndex* current_index_;
  const ElementIndex* next_index_;
  bool trusts_parallel_ids_;
  bool has_resized_group_ = false;
  bool has_moved_id_ = false;
  std::set<std::int64_t> removed_node_ids_;
  // Of the current layer.
  std::vector<Identity> current_;
  std::vector<Identity> next_;
  // Those of which an ID may have gone to another element. Then any match that rests on IDs alone may be a coincidence.
  std::set<Component> renumbered_components_;
  // Of the current layer: the IDs that have other terminals, and the components in which that leaves a match in doubt.
  std::set<Id> moved_element_ids_;
  std::set<Component> moved_components_;
  bool has_same_node_ids_ = false;
  // By component, an element of the current model that has no labelled terminals and may have got another ID.
  std::map<Component, Id> moved_ids_;
  // False if the models share no external ID, as when each export generates new ones.
  bool has_stable_external_ids_ = false;
  // By ID in the new model.
  boost::unordered_flat_map<Id, Match> matches_;
  ElementMatching result_;
};

}  // namespace

std::vector<Id> ElementMatching::list_unidentified_ids() const {
  const ElementMapping mapping = make_mapping();
  std::set<Id> ids;
  for (const auto& [id, next_id] : ambiguous_pairs) {
    if (!mapping.find_successor(id) || removed_elements.contains(id)) ids.insert(id);
  }
  return {ids.begin(), ids.end()};
}

ElementMatching match_elements(const Network& current, const Network& next, RemovedElements removed_elements) {
  const ElementIndex current_index(current);
  const ElementIndex next_index(next);
  const auto match_layers = [&](bool trusts_parallel_ids) {
    Matcher matcher(current_index, next_index, trusts_parallel_ids);
    for (const Layer layer : kLayers) {
      matcher.match_layer(current, next, layer);
    }
    return matcher;
  };
  Matcher matcher = match_layers(/*trusts_parallel_ids=*/true);
  if (matcher.has_doubtful_parallel_match()) {
    matcher = match_layers(/*trusts_parallel_ids=*/false);
  }
  return std::move(matcher).finish_matching(current, next, std::move(removed_elements));
}

}  // namespace gridse::grid
