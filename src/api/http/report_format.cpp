#include "api/http/report_format.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "api/http/request.h"
#include "wire/binary_report.h"

namespace gridse::api {
namespace {

constexpr std::array<ReportFormat, 3> kFormats = {
    {kJsonFormat, {"text/csv", encode_csv_report}, {kBinaryMediaType, encode_binary_report}}};

struct Preference {
  double quality = 0;
  std::size_t specificity = 0;

  auto operator<=>(const Preference&) const = default;
};

double parse_quality(const std::vector<std::string>& parameters) {
  double quality = 1;
  for (const std::string_view parameter : parameters) {
    if (parameter.starts_with("q=")) {
      std::from_chars(parameter.begin() + 2, parameter.end(), quality);
    }
  }
  return quality;
}

// The most specific range that matches `media_type` gives its quality.
Preference compute_preference(std::string_view accept, std::string_view media_type) {
  const std::array<std::string, 3> matching_ranges = {
      "*/*", fmt::format("{}/*", media_type.substr(0, media_type.find('/'))), std::string(media_type)};
  Preference preference;
  for (const std::string& entry : split_text(accept, ',')) {
    const std::vector<std::string> parts = split_text(entry, ';');
    const std::size_t specificity = std::ranges::find(matching_ranges, parts.front()) - matching_ranges.begin();
    if (specificity < matching_ranges.size() && specificity >= preference.specificity) {
      preference = {parse_quality(parts), specificity};
    }
  }
  return preference;
}

}  // namespace

ReportFormat negotiate_format(const net::HttpHeaders& headers) {
  const std::string accept = boost::to_lower_copy(std::string(net::find_header(headers, "Accept").value_or("")));
  if (accept.empty()) {
    return kJsonFormat;
  }
  const auto get_preference = [&](const ReportFormat& format) { return compute_preference(accept, format.media_type); };
  const ReportFormat best = std::ranges::max(kFormats, {}, get_preference);
  if (get_preference(best).quality <= 0) {
    throw HttpError(406, fmt::format("Accept: expected {}, {} or {}, got \"{}\"", kFormats[0].media_type,
                                     kFormats[1].media_type, kFormats[2].media_type, accept));
  }
  return best;
}

}  // namespace gridse::api
