#pragma once

#include <filesystem>

namespace gridse::cli {

// For a command after which the site's files replace those of the machines. Throws InputError if that would revert a
// change, such as the revocation of a token. Warns if the cluster does not answer.
void check_site_is_current(const std::filesystem::path& site);

}  // namespace gridse::cli
