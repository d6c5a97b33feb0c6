#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace twinstore {

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

// Counts one pass through a rare branch. Thread-safe.
void count_probe(const char* name);
std::map<std::string, uint64_t> get_probe_counts();

}  // namespace twinstore

// Stops the process, in release builds too, when an invariant is broken.
#define TWINSTORE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::twinstore::fail_check(#condition, __FILE__, __LINE__))

// Marks a rare branch, so that the simulator can report whether it was reached. `name` is a literal.
#define TWINSTORE_PROBE(name) ::twinstore::count_probe(name)
