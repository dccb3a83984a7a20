#include "api/routes/routes.h"
#include "cluster/membership/membership_change.h"
#include "grid/json/document.h"

namespace gridse::api {
namespace {

using protocol::MembershipRecord;
using protocol::NodeState;

template <typename Value>
Value read_field(grid::JsonValue object, std::string_view key, std::string_view expected) {
  const std::optional<grid::JsonValue> member = grid::find_member(object, key);
  const std::optional<Value> value = member ? grid::get_as<Value>(*member) : std::nullopt;
  if (!value || *value == Value()) {
    throw InputError("{}: {}", key, member ? grid::describe_mismatch(expected, *member) : "the field is required");
  }
  return *value;
}

MembershipRecord::Member parse_member(const std::string& name, std::string_view body) {
  protocol::check_node_name(name);
  const grid::JsonDocument document(body);
  const auto read_text = [&](std::string_view key) {
    return std::string(read_field<std::string_view>(document.get_root(), key, "a non-empty string"));
  };
  const std::string role = read_text("role");
  if (role != "worker" && role != "store") {
    throw InputError(R"(role: expected "worker" or "store", got {:?})", role);
  }
  const auto port = read_field<std::uint64_t>(document.get_root(), "port", "1 to 65535");
  if (!std::in_range<std::uint16_t>(port)) {
    throw InputError("port: expected 1 to 65535, got {}", port);
  }
  MembershipRecord::Member member;
  member.set_name(name);
  member.set_is_store(role == "store");
  member.set_machine(read_text("machine"));
  member.set_host(read_text("host"));
  member.set_port(port);
  if (grid::find_member(document.get_root(), "site")) {
    member.set_site(read_text("site"));
    protocol::check_site_name(member.site());
  }
  net::check_host(member.host());
  return member;
}

Future<net::HttpResponse> change_node(Services& services, const std::string& name,
                                      const std::function<void(MembershipRecord&)>& edit) {
  return protocol::change_membership(services.reader.environment, edit).then([name](const MembershipRecord& record) {
    return make_json_response({{"name", name}, {"state", get_state_name(protocol::get_member_state(record, name))}});
  });
}

Future<net::HttpResponse> add_node(Services& services, const Request& request) {
  const MembershipRecord::Member member = parse_member(request.find_text("name").value(), *request.message.body);
  if (member.site().empty() && !services.cluster.nodes.front().site.empty()) {
    throw InputError("site: the field is required, because the cluster has sites");
  }
  return change_node(services, member.name(), std::bind_front(protocol::add_member, services.cluster.nodes, member));
}

template <NodeState kState>
Future<net::HttpResponse> advance_node(Services& services, const Request& request) {
  const std::string name = request.find_text("name").value();
  const std::vector<std::string> other_names = split_text(request.find_text("with").value_or(name), ',');
  return change_node(services, name, [cluster = services.cluster, name, other_names](MembershipRecord& record) {
    protocol::advance_member(cluster, name, kState, record);
    for (const std::string& other_name : other_names) {
      protocol::advance_member(cluster, other_name, kState, record);
    }
  });
}

net::HttpResponse describe_members(const Services& services, const MembershipRecord& record) {
  Json nodes = Json::array();
  for (const protocol::NodeDescription& node : services.cluster.nodes) {
    if (std::ranges::count(record.members(), node.name, &MembershipRecord::Member::name) == 0) {
      nodes.push_back({{"name", node.name}, {"state", get_state_name(node.state)}});
    }
  }
  for (const MembershipRecord::Member& member : record.members()) {
    nodes.push_back({{"name", member.name()}, {"state", get_state_name(static_cast<NodeState>(member.state()))}});
    if (!member.host().empty()) {
      nodes.back().update({{"role", member.is_store() ? "store" : "worker"},
                           {"machine", member.machine()},
                           {"host", member.host()},
                           {"port", member.port()}});
    }
    if (!member.site().empty()) {
      nodes.back()["site"] = member.site();
    }
  }
  return make_json_response({{"nodes", nodes}});
}

Future<net::HttpResponse> list_nodes(Services& services, const Request& /*request*/) {
  return protocol::change_membership(services.reader.environment, [](const MembershipRecord&) {})
      .then(std::bind_front(describe_members, std::cref(services)));
}

}  // namespace

std::string_view get_state_name(NodeState state) {
  return std::array{"joining", "active", "draining", "removed"}.at(static_cast<std::size_t>(state));
}

void add_node_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/nodes", AccessRole::kAdmin, {}, bind_services(list_nodes, services)});
  router.add_route({"PUT", "/v1/nodes/{name}", AccessRole::kAdmin, {}, bind_services(add_node, services)});
  router.add_route({"POST",
                    "/v1/nodes/{name}/drain",
                    AccessRole::kAdmin,
                    {"with"},
                    bind_services(advance_node<NodeState::kDraining>, services)});
  router.add_route({"DELETE",
                    "/v1/nodes/{name}",
                    AccessRole::kAdmin,
                    {},
                    bind_services(advance_node<NodeState::kRemoved>, services)});
}

}  // namespace gridse::api
