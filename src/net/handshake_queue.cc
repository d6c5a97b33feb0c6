#include "net/handshake_queue.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "common/cpu_affinity.h"

namespace twinstore {
namespace {

// Handshakes get as much time as the rest of the turn took, within these bounds.
constexpr Duration kMinHandshakeTime = 500us;
constexpr Duration kMaxHandshakeTime = 20ms;
// Sources that keep reconnecting get less.
constexpr int kRankedTimeDivisor = 4;
// Between the handshakes of those sources under congestion, and of the others under overload.
constexpr Duration kRankedInterval = 50ms;
constexpr Duration kLightInterval = 10ms;
constexpr Duration kCongestionPollInterval = 1ms;
// A worker's step costs about twice the loop's part of a handshake, so more workers would wait for the loop.
constexpr size_t kMaxWorkerCount = 2;
// About kMaxHandshakeTime of work, which keeps a worker busy through a long turn.
constexpr size_t kMaxWorkCountPerWorker = 48;

}  // namespace

HandshakeQueue::HandshakeQueue(EventLoop& loop, std::function<HandlerLoad()> get_load)
    : loop_(loop), get_load_(std::move(get_load)), accept_backlog_(loop), worker_cpus_(get_cpu_affinity()) {}

HandshakeQueue::~HandshakeQueue() = default;

size_t HandshakeQueue::get_worker_count() const {
  return std::clamp<size_t>(worker_cpus_.size() / 2, 1, kMaxWorkerCount);
}

void HandshakeQueue::run_in_worker(Task work, Task done) {
  if (!workers_) workers_ = std::make_unique<boost::asio::thread_pool>(get_worker_count());
  ++unfinished_work_count_;
  Task finish = lifetime_.bind([this, done = std::move(done)] {
    --unfinished_work_count_;
    schedule_tasks();
    done();
  });
  boost::asio::post(*workers_, [this, work = std::move(work), finish = std::move(finish)]() mutable {
    thread_local bool has_affinity = false;
    if (!std::exchange(has_affinity, true)) std::ignore = set_cpu_affinity(worker_cpus_);
    std::exchange(work, nullptr)();
    loop_.post(std::exchange(finish, nullptr));
  });
}

void HandshakeQueue::push_task(Task task) {
  tasks_.push_back(std::move(task));
  schedule_tasks();
}

void HandshakeQueue::push_accept_task(uint32_t source_hash, Task task, std::function<bool()> is_abandoned) {
  accept_backlog_.push_task(source_hash, std::move(task), std::move(is_abandoned));
  schedule_tasks();
}

void HandshakeQueue::schedule_tasks() {
  if (is_scheduled_) return;
  if (!has_ready_task()) {
    if (accept_backlog_.is_empty() || std::exchange(is_polling_, true)) return;
    return loop_.schedule(kCongestionPollInterval, lifetime_.bind([this] {
      is_polling_ = false;
      schedule_tasks();
    }));
  }
  is_scheduled_ = true;
  loop_.post(lifetime_.bind([this, post_time = loop_.now()] {
    run_tasks(std::clamp(loop_.now() - post_time, kMinHandshakeTime, kMaxHandshakeTime));
  }));
}

void HandshakeQueue::run_tasks(Duration budget) {
  const Time start = loop_.now();
  while (has_ready_task()) {
    run_next_task();
    const bool is_ranked = tasks_.empty() && !accept_backlog_.has_light_task();
    if (loop_.now() - start >=
        (is_ranked ? std::max(budget / kRankedTimeDivisor, kMinHandshakeTime) : budget))
      break;
  }
  is_scheduled_ = false;
  schedule_tasks();
}

bool HandshakeQueue::has_ready_task() const {
  if (!tasks_.empty()) return true;
  if (accept_backlog_.is_empty() || unfinished_work_count_ >= kMaxWorkCountPerWorker * get_worker_count())
    return false;
  if (accept_backlog_.has_light_task()) {
    // Time in which other threads had the CPU does not count, so that handshakes take the same share of what
    // is left.
    const Duration elapsed = loop_.now() - last_light_time_;
    return get_load_() != HandlerLoad::kOverloaded || elapsed >= kRankedInterval ||
           elapsed * (1 - loop_.get_load().run_queue_fraction) >= kLightInterval;
  }
  return get_load_() == HandlerLoad::kNormal || loop_.now() - last_ranked_time_ >= kRankedInterval;
}

void HandshakeQueue::run_next_task() {
  if (tasks_.empty()) {
    (accept_backlog_.has_light_task() ? last_light_time_ : last_ranked_time_) = loop_.now();
    return accept_backlog_.run_next_task();
  }
  const Task task = std::move(tasks_.front());
  tasks_.pop_front();
  task();
}

}  // namespace twinstore
