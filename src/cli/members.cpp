#include "cli/members.h"

namespace gridse::cli {

node::Members fetch_members(client::ClusterClient& client) {
  node::Members members;
  for (const api::Json response = client.fetch_json("/v1/nodes"); const api::Json& entry : response.at("nodes")) {
    node::Member& member = members[entry.at("name")];
    member.is_joining = entry.at("state") == "joining";
    member.is_removed = entry.at("state") == "removed";
    if (entry.contains("host")) {
      member.added_node = {entry.at("name"),
                           entry.at("role") == "store" ? node::NodeRole::kStore : node::NodeRole::kWorker,
                           entry.at("machine"), entry.at("host"), entry.at("port")};
      member.added_node->site = entry.value("site", "");
    }
  }
  return members;
}

void register_node(client::ClusterClient& client, const node::NodeConfig& node) {
  api::Json body = {
      {"role", get_role_name(node.role)}, {"machine", node.machine}, {"host", node.host}, {"port", node.port}};
  if (!node.site.empty()) {
    body["site"] = node.site;
  }
  client.send_request({.method = "PUT", .target = "/v1/nodes/" + node.name, .body = net::share_bytes(body.dump())});
}

}  // namespace gridse::cli
