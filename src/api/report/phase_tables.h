#pragma once

// The voltage tables of a per-phase estimate (docs/three-phase.md#on-a-cluster).

#include "api/report/voltage_tables.h"
#include "results/phase_values.h"

namespace gridse::api {

inline bool has_phases(const std::vector<SelectedZone>& zones) {
  return !zones.empty() && zones.front().plan->couplings != nullptr;
}

// Returns `buses`, `zones` and `phases`. `includes_overlap` selects the rows and columns of make_overlap_tables.
std::vector<Table> make_phase_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter,
                                     bool includes_overlap);

// Adds the lowest and the highest phase. A Row has the members `node` and `summary`.
template <typename Row>
void add_extreme_phase_columns(TableBuilder<Row>& table) {
  using results::PhaseSummary;
  for (const auto& [name, member] :
       {std::pair("min", &PhaseSummary::lowest_phase), std::pair("max", &PhaseSummary::highest_phase)}) {
    table.add_column(fmt::format("u_{}_pu", name), [selected = member](const Row& row) {
      const std::optional<std::uint8_t> phase = row.summary.*selected;
      return phase ? std::optional(row.node.phases[*phase]->u_pu) : std::nullopt;
    });
    table.add_column(fmt::format("{}_phase", name), [selected = member](const Row& row) {
      const std::optional<std::uint8_t> phase = row.summary.*selected;
      return phase ? std::optional(*phase + 1) : std::nullopt;
    });
  }
}

// Returns the table `phases`, with one row for each phase of the member `node` of `rows`. Its first column is `key`.
template <typename Row, typename Key>
Table make_conductor_table(const std::vector<Row>& rows, std::string key_name, Key Row::* key) {
  struct PhaseRow {
    const Row* row = nullptr;
    Id phase = 0;

    [[nodiscard]] const estimation::BusEstimate& get_bus() const { return *row->node.phases[phase]; }
  };
  std::vector<PhaseRow> phase_rows;
  phase_rows.reserve(3 * rows.size());
  for (const Row& row : rows) {
    for (Id phase = 0; phase < std::ssize(row.node.phases); ++phase) {
      if (row.node.phases[phase]) phase_rows.push_back({&row, phase});
    }
  }
  TableBuilder table("phases", phase_rows);
  table.add_column(std::move(key_name), [key](const PhaseRow& entry) { return entry.row->*key; });
  table.add_column("phase", [](const PhaseRow& entry) { return entry.phase + 1; });
  table.add_column("status", [](const PhaseRow& entry) { return results::get_status_name(entry.get_bus().status); });
  add_voltage_columns(table, &PhaseRow::get_bus);
  table.add_column("u_line_pu",
                   [](const PhaseRow& entry) { return entry.row->node.compute_line_voltage(entry.phase); });
  return table.take_table();
}

}  // namespace gridse::api
