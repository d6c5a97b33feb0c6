#include "transaction/command_log.h"

#include "common/batching_interval.h"

namespace twinstore {
namespace {

// A node's logs propose together at multiples of this, so that they share packets and syncs.
constexpr Duration kLazyFlushInterval = 60ms;
constexpr size_t kInitialBatchBytes = 1000;
constexpr size_t kMaxBatchBytes = 256 << 10;

}  // namespace

void CommandLog::add_command(CommandKind kind, const google::protobuf::MessageLite& message) {
  if (batch_.empty()) {
    flush_time_ = (runtime_.now() / kLazyFlushInterval + 1) * kLazyFlushInterval;
    batch_.reserve(kInitialBatchBytes);
  }
  append_command(batch_, kind, message);
  if (batch_.size() >= kMaxBatchBytes) flush();
}

void CommandLog::flush_soon() {
  if (std::exchange(is_flush_posted_, true)) return;
  Task task = lifetime_.bind([this] {
    is_flush_posted_ = false;
    flush();
  });
  const Duration delay = last_proposal_time_ + get_batching_interval(runtime_) - runtime_.now();
  if (delay > 0ns) return runtime_.schedule(delay, std::move(task));
  runtime_.post(std::move(task));
}

void CommandLog::flush() {
  if (batch_.empty()) return;
  last_proposal_time_ = runtime_.now();
  mirror_.propose(std::exchange(batch_, {}));
}

void CommandLog::tick() {
  if (!batch_.empty() && runtime_.now() >= flush_time_) flush();
}

}  // namespace twinstore
