// A preloaded library in which the lookup of the name stalled.invalid never ends. No query for it is sent.

#define _GNU_SOURCE  // NOLINT
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

typedef int (*Lookup)(const char*, const char*, const struct addrinfo*, struct addrinfo**);

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  while (name != NULL && strcmp(name, "stalled.invalid") == 0) pause();
  return ((Lookup)dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, result);
}
