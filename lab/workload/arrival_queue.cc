#include "lab/workload/arrival_queue.h"

namespace twinstore {
namespace {

// Once the oldest arrival has waited this long, the newest starts first. In order of arrival, a growing
// backlog would start each with too little time left.
constexpr Duration kMaxOrderedWait = 100ms;

}  // namespace

void ArrivalQueue::push_arrival(Time scheduled_start, Task start) {
  entries_.push_back({scheduled_start, std::move(start)});
  post_next_start();
}

void ArrivalQueue::post_next_start() {
  if (entries_.empty() || std::exchange(is_posted_, true)) return;
  runtime_.post_background(WorkClass::kBatch, lifetime_.bind([this] {
    is_posted_ = false;
    start_next_arrival();
    post_next_start();
  }));
}

void ArrivalQueue::start_next_arrival() {
  const Duration longest_wait = runtime_.now() - entries_.front().scheduled_start;
  const bool takes_oldest = longest_wait < kMaxOrderedWait || longest_wait >= timeout_;
  const Task start = std::move((takes_oldest ? entries_.front() : entries_.back()).start);
  takes_oldest ? entries_.pop_front() : entries_.pop_back();
  start();
}

}  // namespace twinstore
