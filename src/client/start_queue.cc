#include "client/start_queue.h"

namespace twinstore {
namespace {

// Once the oldest task has waited this long, the newest starts first. In order of arrival, a growing backlog
// would start each with too little time left.
constexpr Duration kMaxOrderedWait = 100ms;

}  // namespace

void StartQueue::push_task(Time arrival_time, Time expiry, Task start) {
  entries_.push_back({arrival_time, expiry, std::move(start)});
  post_next_start();
}

void StartQueue::post_next_start() {
  if (entries_.empty() || std::exchange(is_posted_, true)) return;
  runtime_.post_background(WorkClass::kBatch, lifetime_.bind([this] {
    is_posted_ = false;
    const Task start = take_next_task();
    post_next_start();
    // It may destroy this object.
    start();
  }));
}

Task StartQueue::take_next_task() {
  const Time now = runtime_.now();
  const Entry& oldest = entries_.front();
  const bool takes_oldest = now - oldest.arrival_time < kMaxOrderedWait || now >= oldest.expiry;
  Task start = std::move((takes_oldest ? entries_.front() : entries_.back()).start);
  takes_oldest ? entries_.pop_front() : entries_.pop_back();
  return start;
}

}  // namespace twinstore
