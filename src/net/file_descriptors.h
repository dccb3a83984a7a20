#pragma once

namespace gridse::net {

// Raises the soft limit on open files, which is usually 1,024, and allocates the descriptor table in advance. Call it
// before starting a thread: in a process with several threads, each doubling of the table blocks the call that opens
// the descriptor for tens of milliseconds (journal/gateway-memory-and-startup.md).
void reserve_file_descriptors();

}  // namespace gridse::net
