#include "transaction/lock_table.h"

#include <algorithm>
#include <ranges>

#include "common/check.h"

namespace twinstore {
namespace {

// Followers keep their other keys locked until their predecessors are decided, so their number is bounded.
constexpr size_t kMaxHolderCountToFollow = 64;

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
    const HashedKey key(lock.key);
    Queue& queue = **queues_.lazy_emplace(key, [&](const auto& construct) {
      auto added = std::make_unique<Queue>();
      added->key.assign(key.key.begin(), key.key.end());
      added->key_hash = key.hash;
      add_implied_locks(*added);
      construct(std::move(added));
    });
    locks[count++] = {.key = queue.get_key(), .mode = lock.mode, .queue = &queue};
  }
  locks.resize(count, {});
}

void LockTable::add_used_range_keys(LockRequest& request) const {
  // A write in the request's own range depends on the record, and so becomes exclusive.
  for (size_t index = request.locks_.size(); index-- > 0;) {
    const std::string_view key = request.locks_[index].key;
    if (request.has_range_lock(key)) request.add_lock(key, LockMode::kShared);
  }
  for (const std::unique_ptr<Queue>& queue : queues_) {
    if (request.has_range_lock(queue->get_key())) request.add_lock(queue->get_key(), LockMode::kShared);
  }
}

void LockTable::add_implied_locks(Queue& new_queue) const {
  for (LockRequest* request : range_requests_) {
    if (!request->has_range_lock(new_queue.get_key())) continue;
    request->locks_.push_back(
        {.key = new_queue.get_key(), .mode = LockMode::kShared, .is_implied = true, .queue = &new_queue});
    if (request->state_ == LockRequest::State::kHolding) {
      new_queue.holders.push_back({request, LockMode::kShared, true});
    } else {
      add_waiter_entry(*request, request->locks_.back());
    }
  }
}

void LockTable::remove_unused_implied_locks(Queue& queue) {
  if (queue.waiters || !std::ranges::all_of(queue.holders, &Queue::Entry::is_implied)) return;
  for (const Queue::Entry& holder : queue.holders) {
    auto& locks = holder.request->locks_;
    std::swap(*std::ranges::find(locks | std::views::reverse, &queue, &LockRequest::Lock::queue),
              locks.back());
    locks.pop_back();
  }
  queue.holders.clear();
}

size_t LockTable::get_waiter_index(const LockRequest& request, const LockRequest::Lock& lock) {
  return request.is_brief ? 0 : 1 + static_cast<size_t>(lock.mode);
}

void LockTable::add_waiter_entry(LockRequest& request, LockRequest::Lock& lock) {
  auto& waiters = lock.queue->waiters;
  if (!waiters) waiters = std::make_unique<Queue::Waiters>();
  lock.waiter_entry = waiters->all.at(get_waiter_index(request, lock)).emplace(request.rank, &request);
}

bool LockTable::are_compatible(LockMode mode, const LockRequest::Lock& lock) const {
  if (mode != lock.mode) return false;
  return mode == LockMode::kShared ||
         (mode == LockMode::kAdd && !(needs_add_order_ && needs_add_order_(lock.key)));
}

bool LockTable::can_grant(const LockRequest& request, const LockRequest::Lock& lock) const {
  const Queue& queue = *lock.queue;
  if (queue.waiters && !request.is_brief) {
    // A waiting read precedes an overwrite even if that locks first.
    for (size_t index = lock.mode == LockMode::kOverwrite ? 1 : 0; index < queue.waiters->all.size();
         ++index) {
      const LockRequest::WaiterMap& waiters = queue.waiters->all.at(index);
      const LockMode mode = index == 0 ? LockMode::kShared : static_cast<LockMode>(index - 1);
      if (!waiters.empty() && waiters.begin()->first < request.rank && !are_compatible(mode, lock))
        return false;
    }
  }
  // Holders are compatible with each other, unless the last is compatible with nothing.
  if (queue.holders.empty() || are_compatible(queue.holders.back().mode, lock)) return true;
  const auto is_ordered_add = [](const Queue::Entry& holder) {
    return holder.mode == LockMode::kAdd && (!holder.request->has_voted || holder.request->is_ordered_);
  };
  if (lock.mode == LockMode::kAdd) return std::ranges::all_of(queue.holders, is_ordered_add);
  if (request.is_brief) return can_precede_holders(request, queue);
  return lock.mode == LockMode::kOverwrite && can_follow_holders(queue);
}

bool LockTable::find_blocked_lock(LockRequest& request) const {
  for (size_t count = 0; count < request.locks_.size(); ++count) {
    if (!can_grant(request, request.locks_[request.blocked_index_])) return true;
    if (++request.blocked_index_ == request.locks_.size()) request.blocked_index_ = 0;
  }
  return false;
}

// A writer that locked after the read arrived had not committed by then, and only overwrites are behind it.
bool LockTable::can_precede_holders(const LockRequest& request, const Queue& queue) {
  const Queue::Entry& writer = *std::ranges::find_if(
      queue.holders, [](const Queue::Entry& holder) { return holder.mode != LockMode::kShared; });
  return writer.mode == LockMode::kOverwrite && writer.request->sequence_ > request.sequence_;
}

bool LockTable::can_follow_holders(const Queue& queue) const {
  return is_following_allowed_ && queue.holders.size() < kMaxHolderCountToFollow &&
         std::ranges::all_of(queue.holders, [](const auto& holder) { return holder.request->is_ordered_; });
}

void LockTable::add_holder(LockRequest& request) {
  request.state_ = LockRequest::State::kHolding;
  if (request.is_brief) {
    auto& holders = request.locks_.front().queue->holders;
    if (!holders.empty() && holders.front().mode == LockMode::kOverwrite) {
      TWINSTORE_PROBE("read.precede_overwrite");
      ++holders.front().request->followed_key_count_;
    }
    holders.insert(holders.begin(), {&request, LockMode::kShared});
    return;
  }
  request.sequence_ = ++last_sequence_;
  for (const LockRequest::Lock& lock : request.locks_) {
    if (lock.mode == LockMode::kOverwrite && !lock.queue->holders.empty()) ++request.followed_key_count_;
    lock.queue->holders.push_back({&request, lock.mode, lock.is_implied});
  }
}

LockRequest::WaiterMap& LockTable::get_blocked_map(const LockRequest& request) {
  const LockRequest::Lock& lock = request.locks_[request.blocked_index_];
  return lock.queue->waiters->blocked.at(get_waiter_index(request, lock));
}

void LockTable::add_blocked_entry(LockRequest& request) {
  request.blocked_entry_ = get_blocked_map(request).emplace(
      request.is_brief ? LockRank{.id = request.sequence_} : request.rank, &request);
}

void LockTable::remove_waiter_entries(const LockRequest& request) {
  for (const LockRequest::Lock& lock : request.locks_) {
    auto& all = lock.queue->waiters->all;
    all.at(get_waiter_index(request, lock)).erase(lock.waiter_entry);
    if (std::ranges::all_of(all, [](const auto& waiters) { return waiters.empty(); }))
      lock.queue->waiters.reset();
  }
}

bool LockTable::acquire(LockRequest& request) {
  if (!request.ranges_.empty()) add_used_range_keys(request);
  find_queues(request);
  if (!request.ranges_.empty()) range_requests_.push_back(&request);
  request.blocked_index_ = 0;
  request.sequence_ = ++last_sequence_;
  if (!find_blocked_lock(request)) {
    add_holder(request);
    return true;
  }
  request.state_ = LockRequest::State::kWaiting;
  for (LockRequest::Lock& lock : request.locks_) {
    add_waiter_entry(request, lock);
    if (lock.mode != LockMode::kOverwrite || lock.queue->holders.empty()) continue;
    for (const Queue::Entry& holder : lock.queue->holders) holder.request->handle_contention();
    // Further overwrites are likely to queue behind this one.
    request.handle_contention();
  }
  add_blocked_entry(request);
  for (const LockRequest::Lock& lock : request.locks_) wound_holders(request, lock);
  return false;
}

void LockTable::wound_holders(const LockRequest& request, const LockRequest::Lock& lock) const {
  const auto& holders = lock.queue->holders;
  if (holders.empty() || are_compatible(holders.back().mode, lock)) return;
  for (const Queue::Entry& holder : holders) {
    if (request.rank < holder.request->rank && !are_compatible(holder.mode, lock))
      holder.request->handle_wound();
  }
}

void LockTable::recheck_waiter(LockRequest& request) {
  if (request.state_ != LockRequest::State::kWaiting) return;
  // In any other mode, no incompatible request of higher rank has passed it, except a brief one.
  for (const LockRequest::Lock& lock : request.locks_) {
    if (lock.mode == LockMode::kAdd && !are_compatible(LockMode::kAdd, lock)) wound_holders(request, lock);
  }
  grant_waiters(*request.locks_[request.blocked_index_].queue);
  send_notifications();
}

void LockTable::release(LockRequest& request) {
  const LockRequest::State state = std::exchange(request.state_, LockRequest::State::kIdle);
  if (state == LockRequest::State::kIdle) return;
  request.watch_token_.reset();
  if (!request.ranges_.empty()) std::erase(range_requests_, &request);
  if (std::exchange(request.notification_count_, 0) > 0)
    std::erase_if(notifications_, [&](const auto& entry) { return entry.first == &request; });
  if (state == LockRequest::State::kHolding) {
    for (const LockRequest::Lock& lock : request.locks_) {
      auto& holders = lock.queue->holders;
      const auto* next = holders.erase(std::ranges::find(holders, &request, &Queue::Entry::request));
      if (next == holders.begin() && !holders.empty() && next->mode == LockMode::kOverwrite &&
          --next->request->followed_key_count_ == 0) {
        add_notification(*next->request, &LockRequest::handle_predecessor_release);
      }
    }
  } else {
    get_blocked_map(request).erase(request.blocked_entry_);
    remove_waiter_entries(request);
  }
  for (const LockRequest::Lock& lock : request.locks_) {
    if (lock.queue->waiters) grant_waiters(*lock.queue);
    if (!range_requests_.empty()) remove_unused_implied_locks(*lock.queue);
    if (lock.queue->holders.empty() && !lock.queue->waiters)
      queues_.erase(queues_.find(HashedKey(*lock.queue)));
  }
  request.locks_.clear();
  request.ranges_.clear();
  request.followed_key_count_ = 0;
  send_notifications();
}

void LockTable::mark_ordered(LockRequest& request) {
  request.is_ordered_ = true;
  for (const LockRequest::Lock& lock : request.locks_) grant_waiters(*lock.queue);
  send_notifications();
}

bool LockTable::has_predecessor(const LockRequest& request) { return request.followed_key_count_ > 0; }

void LockTable::add_notification(LockRequest& request, void (LockRequest::*handler)()) {
  ++request.notification_count_;
  notifications_.emplace_back(&request, handler);
}

void LockTable::send_notifications() {
  if (std::exchange(is_notifying_, true)) return;
  while (!notifications_.empty()) {
    const auto [request, handler] = notifications_.front();
    notifications_.pop_front();
    --request->notification_count_;
    (request->*handler)();
  }
  is_notifying_ = false;
}

HolderWatch LockTable::watch_writers(std::string_view start_key, std::string_view end_key) const {
  HolderWatch watch;
  for (const std::unique_ptr<Queue>& queue : queues_) {
    if (queue->get_key() < start_key || queue->get_key() >= end_key) continue;
    for (const auto& [holder, mode, is_implied] : queue->holders) {
      if (mode == LockMode::kShared) continue;
      if (!holder->watch_token_) holder->watch_token_ = std::make_shared<bool>();
      watch.tokens_.push_back(holder->watch_token_);
    }
  }
  return watch;
}

void LockTable::grant_waiters(Queue& queue) {
  absl::InlinedVector<Queue*, 4> changed_queues = {&queue};
  while (!changed_queues.empty()) {
    const Queue& changed = *changed_queues.back();
    changed_queues.pop_back();
    for (size_t index = 0; changed.waiters && index < changed.waiters->blocked.size();) {
      LockRequest::WaiterMap& blocked = changed.waiters->blocked.at(index);
      LockRequest* waiter = blocked.empty() ? nullptr : blocked.begin()->second;
      if (waiter == nullptr || !can_grant(*waiter, waiter->locks_[waiter->blocked_index_])) {
        ++index;
        continue;
      }
      blocked.erase(blocked.begin());
      if (find_blocked_lock(*waiter)) {
        add_blocked_entry(*waiter);
        continue;
      }
      remove_waiter_entries(*waiter);
      add_holder(*waiter);
      add_notification(*waiter, &LockRequest::handle_grant);
      // An add that needs an order waits for an earlier waiter, but not for a holder that has not voted.
      for (const LockRequest::Lock& lock : waiter->locks_) {
        if (lock.mode == LockMode::kAdd && lock.queue->waiters) changed_queues.push_back(lock.queue);
      }
    }
  }
}

}  // namespace twinstore
