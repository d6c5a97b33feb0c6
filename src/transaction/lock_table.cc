#include "transaction/lock_table.h"

#include <algorithm>

namespace twinstore {
namespace {

// Followers keep their other keys locked until their predecessors are decided, so their number is bounded.
constexpr size_t kMaxHolderCountToFollow = 64;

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

bool LockTable::are_compatible(LockMode mode, const LockRequest::Lock& lock) const {
  if (mode != lock.mode) return false;
  return mode == LockMode::kShared ||
         (mode == LockMode::kAdd && !(needs_add_order_ && needs_add_order_(lock.key)));
}

bool LockTable::can_grant(const LockRequest& request) const {
  for (const LockRequest::Lock& lock : request.locks_) {
    for (const Queue::Entry& waiter : lock.queue->waiters) {
      if (request.is_brief || waiter.request->rank >= request.rank) break;
      if (!are_compatible(waiter.mode, lock)) return false;
    }
    // Holders are compatible with each other, unless the last is compatible with nothing.
    if (lock.queue->holders.empty() || are_compatible(lock.queue->holders.back().mode, lock)) continue;
    const auto is_ordered_add = [](const Queue::Entry& holder) {
      return holder.mode == LockMode::kAdd && (!holder.request->has_voted || holder.request->is_ordered_);
    };
    if (lock.mode == LockMode::kAdd && std::ranges::all_of(lock.queue->holders, is_ordered_add)) continue;
    if (lock.mode != LockMode::kOverwrite || !can_follow_holders(request, *lock.queue)) return false;
  }
  return true;
}

bool LockTable::can_follow_holders(const LockRequest& request, const Queue& queue) const {
  // A read needs a moment without holders, which a chain of overwrites of higher priority would never leave.
  const auto is_earlier_read = [&](const Queue::Entry& waiter) {
    return waiter.request->is_brief && waiter.request->rank.age < request.rank.age;
  };
  return is_following_allowed_ && queue.holders.size() < kMaxHolderCountToFollow &&
         std::ranges::all_of(
             queue.holders, [](const auto& holder) { return holder.request->is_ordered_; }) &&
         std::ranges::none_of(queue.waiters, is_earlier_read);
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
    if (lock.mode != LockMode::kOverwrite || lock.queue->holders.empty()) continue;
    for (const Queue::Entry& holder : lock.queue->holders) holder.request->handle_contention();
    // Further overwrites are likely to queue behind this one.
    request.handle_contention();
  }
  wound_holders(request);
  return false;
}

void LockTable::wound_holders(const LockRequest& request) const {
  if (request.state_ != LockRequest::State::kWaiting) return;
  for (const LockRequest::Lock& lock : request.locks_) {
    for (const Queue::Entry& holder : lock.queue->holders) {
      if (request.rank < holder.request->rank && !are_compatible(holder.mode, lock))
        holder.request->handle_wound();
    }
  }
}

void LockTable::release(LockRequest& request) {
  const LockRequest::State state = std::exchange(request.state_, LockRequest::State::kIdle);
  if (state == LockRequest::State::kIdle) return;
  request.watch_token_.reset();
  if (is_notifying_)
    std::erase_if(notifications_, [&](const auto& entry) { return entry.first == &request; });
  const auto is_own = [&](const Queue::Entry& entry) { return entry.request == &request; };
  for (const LockRequest::Lock& lock : request.locks_) {
    if (state == LockRequest::State::kHolding) {
      auto& holders = lock.queue->holders;
      const auto* next = holders.erase(std::ranges::find_if(holders, is_own));
      if (next == holders.begin() && !holders.empty() && next->mode == LockMode::kOverwrite)
        notifications_.emplace_back(next->request, &LockRequest::handle_predecessor_release);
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
  send_notifications();
}

void LockTable::mark_ordered(LockRequest& request) {
  request.is_ordered_ = true;
  for (const LockRequest::Lock& lock : request.locks_) grant_waiters(*lock.queue);
  send_notifications();
}

bool LockTable::has_predecessor(const LockRequest& request) {
  return std::ranges::any_of(request.locks_, [&](const LockRequest::Lock& lock) {
    return lock.mode == LockMode::kOverwrite && lock.queue->holders.front().request != &request;
  });
}

void LockTable::send_notifications() {
  if (std::exchange(is_notifying_, true)) return;
  while (!notifications_.empty()) {
    const auto [request, handler] = notifications_.front();
    notifications_.pop_front();
    (request->*handler)();
  }
  is_notifying_ = false;
}

HolderWatch LockTable::watch_writers(std::string_view start_key, std::string_view end_key) const {
  HolderWatch watch;
  for (const auto& [key, queue] : queues_) {
    if (key < start_key || key >= end_key) continue;
    for (const auto& [holder, mode] : queue.holders) {
      if (mode == LockMode::kShared) continue;
      if (!holder->watch_token_) holder->watch_token_ = std::make_shared<bool>();
      watch.tokens_.push_back(holder->watch_token_);
    }
  }
  return watch;
}

void LockTable::grant_waiters(Queue& queue) {
  for (const bool is_brief : {true, false}) {
    for (size_t index = 0; index < queue.waiters.size();) {
      if (!queue.holders.empty() && queue.holders.back().mode >= LockMode::kOverwrite &&
          !queue.holders.back().request->is_ordered_) {
        return;
      }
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
      notifications_.emplace_back(&waiter, &LockRequest::handle_grant);
    }
  }
}

}  // namespace twinstore
