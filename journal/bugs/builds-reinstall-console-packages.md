# Concurrent builds removed each other's npm packages

**Found by** a full CI run in a new clone: the TSan build failed in esbuild, which found no executable for its platform.

**Cause.** All build directories share `console/node_modules`. Ninja runs a command once per build directory even if its output exists, so the two sanitizer builds each ran `npm ci`, which first deletes the packages.

**Fix.** The command takes a lock, and installs only if the packages are older than `package-lock.json`.

**Test.** `.ci/run` in a new clone.
