#include "transaction/lock_table.h"

#include <algorithm>

namespace twinstore {
namespace {

bool are_compatible(LockMode first, LockMode second) {
  return first == second && first != LockMode::kExclusive;
}

absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

void LockTable::find_queues(LockRequest& request) {
  auto& locks = request.locks_;
  std::ranges::sort(locks, {}, &LockRequest::Lock::key);
  size_t count = 0;
  for (LockRequest::Lock& lock : locks) {
    if (count > 0 && locks[count - 1].key == lock.key) {
      if (locks[count - 1].mode != lock.mode) locks[count - 1].mode = LockMode::kExclusive;
      continue;
    }
    const auto entry = queues_.try_emplace(to_absl(lock.key)).first;
    locks[count++] = {entry->first, lock.mode, &entry->second};
  }
  locks.resize(count, {});
}

bool LockTable::can_grant(const LockRequest& request) {
  for (const LockRequest::Lock& lock : request.locks_) {
    // Holders are compatible with each other, or were forced and are exclusive, so one stands for all.
    if (!lock.queue->holders.empty() && !are_compatible(lock.queue->holders.front().mode, lock.mode))
      return false;
    if (request.is_brief) continue;
    for (const Queue::Entry& waiter : lock.queue->waiters) {
      if (waiter.request->rank >= request.rank) break;
      if (!are_compatible(waiter.mode, lock.mode)) return false;
    }
  }
  return true;
}

void LockTable::add_holder(LockRequest& request) {
  request.state_ = LockRequest::State::kHolding;
  for (const LockRequest::Lock& lock : request.locks_) lock.queue->holders.push_back({&request, lock.mode});
}

bool LockTable::acquire(LockRequest& request) {
  find_queues(request);
  if (can_grant(request)) {
    add_holder(request);
    return true;
  }
  request.state_ = LockRequest::State::kWaiting;
  for (const LockRequest::Lock& lock : request.locks_) {
    auto& waiters = lock.queue->waiters;
    waiters.insert(std::ranges::upper_bound(waiters, request.rank, {},
                                            [](const Queue::Entry& entry) { return entry.request->rank; }),
                   {&request, lock.mode});
    for (const Queue::Entry& holder : lock.queue->holders) {
      if (request.rank < holder.request->rank && !are_compatible(holder.mode, lock.mode)) {
        holder.request->handle_wound();
      }
    }
  }
  return false;
}

void LockTable::acquire_by_force(LockRequest& request) {
  find_queues(request);
  add_holder(request);
}

void LockTable::release(LockRequest& request) {
  const LockRequest::State state = std::exchange(request.state_, LockRequest::State::kIdle);
  if (state == LockRequest::State::kIdle) return;
  if (is_notifying_) std::erase(granted_, &request);
  const auto is_own = [&](const Queue::Entry& entry) { return entry.request == &request; };
  for (const LockRequest::Lock& lock : request.locks_) {
    if (state == LockRequest::State::kHolding) {
      lock.queue->holders.erase(std::ranges::find_if(lock.queue->holders, is_own));
    } else {
      std::erase_if(lock.queue->waiters, is_own);
    }
  }
  for (const LockRequest::Lock& lock : request.locks_) {
    grant_waiters(*lock.queue);
    if (lock.queue->holders.empty() && lock.queue->waiters.empty())
      queues_.erase(queues_.find(to_absl(lock.key)));
  }
  request.locks_.clear();

  if (std::exchange(is_notifying_, true)) return;
  while (!granted_.empty()) {
    LockRequest* next = granted_.front();
    granted_.pop_front();
    next->handle_grant();
  }
  is_notifying_ = false;
}

bool LockTable::has_writer(std::string_view start_key, std::string_view end_key) const {
  return std::ranges::any_of(queues_, [&](const auto& entry) {
    const auto& [key, queue] = entry;
    return start_key <= key && key < end_key && !queue.holders.empty() &&
           queue.holders.front().mode != LockMode::kShared;
  });
}

void LockTable::grant_waiters(Queue& queue) {
  for (const bool is_brief : {true, false}) {
    for (size_t index = 0; index < queue.waiters.size();) {
      if (!queue.holders.empty() && queue.holders.front().mode == LockMode::kExclusive) return;
      LockRequest& waiter = *queue.waiters[index].request;
      if (waiter.is_brief != is_brief || !can_grant(waiter)) {
        ++index;
        continue;
      }
      for (const LockRequest::Lock& lock : waiter.locks_) {
        std::erase_if(lock.queue->waiters,
                      [&](const Queue::Entry& entry) { return entry.request == &waiter; });
      }
      add_holder(waiter);
      granted_.push_back(&waiter);
    }
  }
}

}  // namespace twinstore
