#include "bench/density/process_usage.h"

#include <ctime>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace twinstore {
namespace {

// `path` has lines of the form "name: number".
std::map<std::string, double> read_counters(const char* path) {
  std::map<std::string, double> counters;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    if (std::string name; fields >> name) fields >> counters[name];
  }
  return counters;
}

double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

}  // namespace

ProcessUsage ProcessUsage::operator-(const ProcessUsage& earlier) const {
  return {.read_count = read_count - earlier.read_count,
          .read_bytes = read_bytes - earlier.read_bytes,
          .written_bytes = written_bytes - earlier.written_bytes,
          .own_cpu_seconds = own_cpu_seconds - earlier.own_cpu_seconds,
          .other_cpu_seconds = other_cpu_seconds - earlier.other_cpu_seconds,
          .wall_seconds = wall_seconds - earlier.wall_seconds};
}

ProcessUsage measure_process_usage() {
  const auto process = read_counters("/proc/self/io");
  // The calling thread does no disk I/O, but it reads these counters.
  const auto thread = read_counters("/proc/thread-self/io");
  const auto count_for_others = [&](const char* name) { return process.at(name) - thread.at(name); };
  const double own_cpu_seconds = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
  return {.read_count = count_for_others("syscr:"),
          .read_bytes = count_for_others("rchar:"),
          .written_bytes = count_for_others("wchar:"),
          .own_cpu_seconds = own_cpu_seconds,
          .other_cpu_seconds = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID) - own_cpu_seconds,
          .wall_seconds = read_clock_seconds(CLOCK_MONOTONIC)};
}

double measure_anonymous_bytes() { return 1024 * read_counters("/proc/self/status").at("RssAnon:"); }

int64_t count_descriptors() {
  const std::filesystem::directory_iterator entries("/proc/self/fd");
  return std::distance(begin(entries), end(entries));
}

}  // namespace twinstore
