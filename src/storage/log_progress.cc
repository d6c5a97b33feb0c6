#include "storage/log_progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace twinstore {
namespace {

// Asking the kernel takes about 20 us, and a shorter stall has no consequence.
constexpr Duration kMinCheckedStall = 30ms;

// Whether the thread runs, or waits for a CPU. The state follows the parenthesized name; see
// proc_pid_stat(5).
bool is_thread_runnable(int thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  const size_t name_end = line.rfind(')');
  return name_end != std::string::npos && line.compare(name_end, 3, ") R") == 0;
}

}  // namespace

void LogProgress::record_start() {
  thread_local const int thread_id = gettid();
  thread_id_ = thread_id;
  stall_start_ = SteadyClock::now();
}

Duration LogProgress::get_stall() const {
  const auto now = SteadyClock::now();
  const Duration age = now - std::min(now, stall_start_.load());
  if (age < kMinCheckedStall || age >= kMaxThreadWait) return age;
  if (is_thread_runnable(thread_id_)) runnable_time_ = now;
  return std::min<Duration>(age, now - std::min(now, runnable_time_.load()));
}

}  // namespace twinstore
