#include "api/report/flow_tables.h"

#include "api/report/phase_tables.h"
#include "api/report/sort_by_id.h"
#include "results/flows.h"

namespace gridse::api {
namespace {

using results::AppliancePower;
using results::BranchFlow;
using results::NodeInjection;
using results::TerminalFlow;
using results::ThreeWindingFlow;
using results::ZoneFlows;

// By enumerator of grid::BranchKind and grid::ApplianceKind.
constexpr std::array<std::string_view, 4> kBranchKindNames = {"line", "link", "generic_branch", "transformer"};
constexpr std::array<std::string_view, 4> kApplianceKindNames = {"source", "shunt", "load", "generator"};
constexpr std::array<std::pair<char, double TerminalFlow::*>, 4> kQuantities = {
    {{'p', &TerminalFlow::p}, {'q', &TerminalFlow::q}, {'i', &TerminalFlow::i}, {'s', &TerminalFlow::s}}};

template <typename Row>
std::vector<Row> merge_rows(const std::vector<ZoneFlows>& zones, std::vector<Row> ZoneFlows::* member) {
  std::vector<Row> rows;
  for (const ZoneFlows& zone : zones) {
    rows.insert(rows.end(), (zone.*member).begin(), (zone.*member).end());
  }
  sort_by_id(rows);
  return rows;
}

template <typename Row, typename Projection>
void add_terminal_columns(TableBuilder<Row>& table, std::string_view suffix, Projection get_flow) {
  for (const auto& [symbol, member] : kQuantities) {
    table.add_column(fmt::format("{}{}", symbol, suffix), [get_flow, quantity = member](const Row& row) {
      const std::optional<TerminalFlow>& flow = std::invoke(get_flow, row);
      return flow ? std::optional(*flow.*quantity) : std::nullopt;
    });
  }
}

Table make_branch_table(const std::vector<BranchFlow>& rows) {
  TableBuilder table("branches", rows);
  table.add_column("id", &BranchFlow::id);
  table.add_column("kind", [](const BranchFlow& row) { return kBranchKindNames.at(static_cast<Index>(row.kind)); });
  table.add_column("energized", &BranchFlow::is_energized);
  table.add_column("loading", &BranchFlow::loading);
  add_terminal_columns(table, "_from", [](const BranchFlow& row) { return row.ends[0]; });
  add_terminal_columns(table, "_to", [](const BranchFlow& row) { return row.ends[1]; });
  return table.take_table();
}

Table make_three_winding_table(const std::vector<ThreeWindingFlow>& rows) {
  TableBuilder table("three_winding_transformers", rows);
  table.add_column("id", &ThreeWindingFlow::id);
  table.add_column("energized", &ThreeWindingFlow::is_energized);
  table.add_column("loading", &ThreeWindingFlow::loading);
  for (const Index side : {0, 1, 2}) {
    const std::string suffix = fmt::format("_{}", side + 1);
    table.add_column("loading" + suffix, [side](const ThreeWindingFlow& row) { return row.side_loadings[side]; });
    add_terminal_columns(table, suffix, [side](const ThreeWindingFlow& row) { return row.sides[side]; });
  }
  return table.take_table();
}

Table make_injection_table(const std::vector<NodeInjection>& rows) {
  TableBuilder table("injections", rows);
  table.add_column("id", &NodeInjection::id);
  table.add_column("p", [](const auto& row) { return row.power ? std::optional(row.power->real()) : std::nullopt; });
  table.add_column("q", [](const auto& row) { return row.power ? std::optional(row.power->imag()) : std::nullopt; });
  return table.take_table();
}

Table make_appliance_table(const std::vector<AppliancePower>& rows) {
  TableBuilder table("appliances", rows);
  table.add_column("id", &AppliancePower::id);
  table.add_column("kind", [](const auto& row) { return kApplianceKindNames.at(static_cast<Index>(row.kind)); });
  table.add_column("energized", &AppliancePower::is_energized);
  add_terminal_columns(table, "", &AppliancePower::flow);
  return table.take_table();
}

Table make_phase_flow_table(std::vector<results::PhaseFlow> rows) {
  std::ranges::stable_sort(rows, {}, [](const auto& row) { return std::tuple(row.id, row.terminal, row.conductor); });
  TableBuilder table("phases", rows);
  table.add_column("id", &results::PhaseFlow::id);
  table.add_column("terminal", [](const auto& row) { return Id{row.terminal} + 1; });
  table.add_column("phase", [](const auto& row) { return Id{row.conductor}; });
  add_terminal_columns(table, "", &results::PhaseFlow::flow);
  return table.take_table();
}

}  // namespace

std::vector<Table> make_flow_tables(const std::vector<SelectedZone>& zones,
                                    const protocol::EstimateFilter& /*filter*/) {
  std::vector<ZoneFlows> flows(zones.size());
  std::ranges::transform(zones, flows.begin(), [](const SelectedZone& zone) {
    return results::compute_flows(*zone.plan, *zone.result, zone.readings);
  });
  std::vector<Table> tables =
      list_tables(make_branch_table(merge_rows(flows, &ZoneFlows::branches)),
                  make_three_winding_table(merge_rows(flows, &ZoneFlows::three_winding_transformers)),
                  make_injection_table(merge_rows(flows, &ZoneFlows::nodes)),
                  make_appliance_table(merge_rows(flows, &ZoneFlows::appliances)));
  if (has_phases(zones)) tables.push_back(make_phase_flow_table(merge_rows(flows, &ZoneFlows::phases)));
  return tables;
}

}  // namespace gridse::api
