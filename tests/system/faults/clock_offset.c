// A preloaded library that adds an offset to the wall clock. The offset in seconds is the 64-bit integer in the file
// CLOCK_OFFSET_FILE, and may change while the process runs.
//
// libfaketime cannot replace it: it also shifts absolute timerfd deadlines, after which Asio's timers never fire.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int offset_descriptor = -1;

__attribute__((constructor)) static void open_offset_file(void) {
  offset_descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
  if (offset_descriptor < 0) abort();
}

int clock_gettime(clockid_t clock_id, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, now);
  int64_t offset_s = 0;
  if (clock_id == CLOCK_REALTIME && pread(offset_descriptor, &offset_s, sizeof offset_s, 0) == sizeof offset_s) {
    now->tv_sec += offset_s;
  }
  return result;
}

int gettimeofday(struct timeval* result, __attribute__((unused)) void* time_zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *result = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
