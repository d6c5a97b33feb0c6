#include "transaction/command_log.h"

#include "common/batching_interval.h"

namespace twinstore {
namespace {

// Each log proposes at its own phase of this. Applying all volumes' entries at once would hold up commits.
constexpr Duration kLazyFlushInterval = 60ms;
// Applying an entry of this size takes about 100 us.
constexpr size_t kMaxBatchBytes = 32 << 10;

}  // namespace

CommandLog::CommandLog(Runtime& runtime, Mirror& mirror, Proposer propose)
    : runtime_(runtime),
      propose_(propose ? std::move(propose)
                       : [&mirror](std::string commands) { mirror.propose(std::move(commands)); }),
      phase_(kTickInterval * (mirror.get_volume() % (kLazyFlushInterval / kTickInterval))) {}

void CommandLog::open_batch() {
  if (!batch_.empty()) return;
  const Time now = runtime_.get_task_time();
  flush_time_ = now + kLazyFlushInterval - (now + phase_) % kLazyFlushInterval;
}

void CommandLog::add_command(CommandKind kind, const google::protobuf::MessageLite& message) {
  open_batch();
  append_command(batch_, kind, message);
  if (batch_.size() >= kMaxBatchBytes) flush();
}

void CommandLog::start_entry(CommandKind kind) {
  if (!batch_.starts_with(static_cast<char>(kind))) flush();
}

void CommandLog::add_encoded_command(std::string_view command) {
  open_batch();
  batch_ += command;
}

void CommandLog::add_entry(std::string commands) {
  flush();
  propose_(std::move(commands));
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
  last_proposal_time_ = runtime_.get_task_time();
  const size_t size = batch_.size();
  propose_(std::exchange(batch_, {}));
  // The next batch is likely to be of a similar size.
  batch_.reserve(std::min(size, kMaxBatchBytes) * 5 / 4);
}

void CommandLog::tick() {
  if (!batch_.empty() && runtime_.now() >= flush_time_) flush();
}

}  // namespace twinstore
