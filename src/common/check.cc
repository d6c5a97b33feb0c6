#include "common/check.h"

#include <fmt/format.h>

#include <cstdlib>
#include <mutex>

namespace twinstore {
namespace {

std::mutex probe_mutex;
std::map<const char*, uint64_t> probe_counts;

}  // namespace

void fail_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

void count_probe(const char* name) {
  const std::lock_guard lock(probe_mutex);
  ++probe_counts[name];
}

std::map<std::string, uint64_t> get_probe_counts() {
  const std::lock_guard lock(probe_mutex);
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, count] : probe_counts) counts[name] += count;
  return counts;
}

}  // namespace twinstore
