#pragma once

#include <string>

namespace gridse::telemetry::c37118 {

// Reads raw frames from the file `path`, or from standard input if it is "-". Prints one JSON line per data frame as
// soon as it is complete, and warnings on standard error. Throws InputError if the file cannot be read or no frame
// in it can be decoded.
void print_data_frames(const std::string& path);

}  // namespace gridse::telemetry::c37118
