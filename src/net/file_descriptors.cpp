#include "net/file_descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace gridse::net {

void reserve_file_descriptors() {
  constexpr rlim_t kReservedCount = 16'384;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto last_descriptor = static_cast<int>(std::min(kReservedCount, limit.rlim_cur) - 1);
  if (const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor); descriptor >= 0) {
    close(descriptor);  // The table never shrinks.
  }
}

}  // namespace gridse::net
