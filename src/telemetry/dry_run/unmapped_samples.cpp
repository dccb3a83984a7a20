#include "telemetry/dry_run/unmapped_samples.h"

#include <csv.h>
#include <fmt/format.h>

#include <cstring>

#include "common/file_io.h"

namespace gridse::telemetry {
namespace {

struct KindText {
  std::string_view description;
  std::string_view unit;
};

// By SampleKind.
constexpr auto kKindTexts = std::to_array<KindText>({{"value"},
                                                     {"voltage phasor"},
                                                     {"current phasor"},
                                                     {"value", "status"},
                                                     {"value"},
                                                     {"single point", "status"},
                                                     {"double point", "status"},
                                                     {"step position", "tap"}});

std::string quote_cell(std::string_view text) {
  if (text.find_first_of(",;|\"\t\r\n") == std::string_view::npos) return std::string(text);
  std::string cell(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(cell.data(), cell.size(), text.data(), text.size());
  return cell;
}

}  // namespace

void report_unmapped_samples(const std::map<std::string, Sample>& samples, const std::filesystem::path& draft_path) {
  std::vector<std::pair<std::string, Sample>> entries(samples.begin(), samples.end());
  std::ranges::stable_sort(entries, [](const auto& first, const auto& second) {
    return strverscmp(first.first.c_str(), second.first.c_str()) < 0;
  });
  std::string draft = "address,sensor,unit,ratio,note\n";
  for (const auto& [address, sample] : entries) {
    const KindText& text = kKindTexts.at(static_cast<std::size_t>(sample.kind));
    const std::string note = fmt::format("{} {}", text.description, describe_value(sample));
    fmt::print("unmapped: {:?}: {}\n", address, note);
    draft += fmt::format("{},,{},,{}\n", quote_cell(address), text.unit, quote_cell(note));
  }
  if (!draft_path.empty()) write_file_atomically(draft_path, draft);
}

}  // namespace gridse::telemetry
