#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <compare>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace twinstore {

// Two holders are compatible only if both are shared or both are add. An overwrite does not depend on the
// record, so it may also follow holders that are ordered; see LockTable::mark_ordered().
enum class LockMode : uint8_t { kShared, kAdd, kOverwrite, kExclusive };

// Lower goes first. Every volume orders two requests alike, which is what prevents deadlock.
struct LockRank {
  uint32_t priority = 0;
  Timestamp age = 0;
  uint64_t id = 0;

  auto operator<=>(const LockRank&) const = default;
};

// A set of locks that is granted as a whole. It must be released before it is destroyed, unless the table
// is destroyed too.
class LockRequest {
 public:
  virtual ~LockRequest() = default;

  // Before acquire(). A key may be added twice.
  void add_lock(std::string_view key, LockMode mode) { locks_.push_back({.key = key, .mode = mode}); }
  // Before acquire(). A shared lock on every key of `range`, whether or not it has a record (R1).
  void add_range_lock(KeyRange range) { ranges_.push_back(std::move(range)); }

  // None of these may release another request.
  virtual void handle_grant() = 0;
  // This request holds a lock that a request of lower rank waits for, so it must not wait elsewhere.
  virtual void handle_wound() = 0;
  // An overwrite waits for a key of this request, and could proceed if the key's holders were ordered.
  virtual void handle_contention() {}
  // This request followed other holders of its keys, and they have all released them.
  virtual void handle_predecessor_release() {}

  LockRank rank;
  // A read of one key, which releases its shared lock without waiting for anything else. It passes earlier
  // waiters, and waits only for the holders that it finds: later overwrites lock meanwhile, and take effect
  // after it (H1).
  bool is_brief = false;
  // The holder has voted, so its transaction may already have been acknowledged.
  bool has_voted = false;

 private:
  friend class LockTable;
  struct Queue;
  using WaiterMap = std::multimap<LockRank, LockRequest*>;
  struct Lock {
    // The caller keeps the text alive until acquire() returns.
    std::string_view key;
    LockMode mode;
    // It stands for a range lock on a key that another request has used since acquire().
    bool is_implied = false;
    Queue* queue = nullptr;
    // While the request waits: its entry in Waiters::all.
    WaiterMap::iterator waiter_entry;
  };
  enum class State : uint8_t { kIdle, kWaiting, kHolding };

  [[nodiscard]] bool has_range_lock(std::string_view key) const {
    return std::ranges::any_of(ranges_, [key](const KeyRange& range) { return range.contains(key); });
  }

  absl::InlinedVector<Lock, 2> locks_;
  std::vector<KeyRange> ranges_;
  State state_ = State::kIdle;
  bool is_ordered_ = false;
  // Orders the arrival of a brief request and the grant of any other.
  uint64_t sequence_ = 0;
  // While it waits: one lock that cannot be granted, and the entry in that key's Waiters::blocked.
  size_t blocked_index_ = 0;
  WaiterMap::iterator blocked_entry_;
  // The keys that it holds behind another holder.
  size_t followed_key_count_ = 0;
  size_t notification_count_ = 0;
  // Set while it holds its locks, once a HolderWatch refers to it.
  std::shared_ptr<bool> watch_token_;
};

// Some holders of locks at one moment.
class HolderWatch {
 public:
  [[nodiscard]] bool are_all_released() const {
    return std::ranges::all_of(tokens_, &std::weak_ptr<bool>::expired);
  }

 private:
  friend class LockTable;
  std::vector<std::weak_ptr<bool>> tokens_;
};

struct LockRequest::Queue {
  struct Entry {
    LockRequest* request;
    LockMode mode;
    bool is_implied = false;
  };
  struct Waiters {
    static constexpr size_t kModeCount = 4;
    // The brief requests, then the others by LockMode.
    using Maps = std::array<WaiterMap, 1 + kModeCount>;
    Maps all;
    // Those whose `blocked_index_` names this key, with the brief ones in order of arrival. If the key blocks
    // the first of a map, it blocks the rest too.
    Maps blocked;
  };

  [[nodiscard]] std::string_view get_key() const { return {key.data(), key.size()}; }

  // Inline, since almost every lock creates and destroys a queue.
  absl::InlinedVector<char, 88> key;
  size_t key_hash = 0;
  // The brief requests, then the others in order of grant.
  absl::InlinedVector<Entry, 1> holders;
  // Null if there are none.
  std::unique_ptr<Waiters> waiters;
};

// One volume's record locks, with wound-wait: a request waits for those of lower rank, and wounds holders
// of higher rank. A waiter is examined again only when the one key that blocks it changes, so the cost of a
// release does not grow with the requests that go on waiting.
//
// A request with a range lock is in the queue of each key of the range that has one: it joins the existing
// queues, and is the first entry of each new one. No other rule needs to know about ranges.
class LockTable {
 public:
  // Returns true if the locks are held now. Otherwise handle_grant() runs when they are.
  bool acquire(LockRequest& request);
  // Call it repeatedly while `request` waits, because adds may come to need an order, or cease to.
  void recheck_waiter(LockRequest& request);
  // Releases the locks or withdraws the request, and grants what can be granted. It may be repeated.
  void release(LockRequest& request);
  // Declares that the holder `request` needs no further lock in any volume, and that every later request gets
  // a higher timestamp than it can commit at. Overwrites may then hold its keys behind it.
  void mark_ordered(LockRequest& request);
  // For a key that `predicate` accepts, an add waits until the adds that have voted are ordered. Otherwise it
  // may commit below one that was acknowledged before it began, and a snapshot between the two would show it
  // alone.
  void set_add_ordering(std::function<bool(std::string_view key)> predicate) {
    needs_add_order_ = std::move(predicate);
  }
  // While false, an overwrite waits until the holders have released its keys.
  void set_following_allowed(bool is_allowed) { is_following_allowed_ = is_allowed; }
  // Whether any request holds or waits for `key`.
  [[nodiscard]] bool is_in_use(std::string_view key) const { return queues_.contains(HashedKey(key)); }
  // Whether `request` holds a key behind another holder, whose write must take effect first.
  [[nodiscard]] static bool has_predecessor(const LockRequest& request);

  // Watches the requests that now hold a write lock in [start_key, end_key). It blocks nobody.
  [[nodiscard]] HolderWatch watch_writers(std::string_view start_key, std::string_view end_key) const;

 private:
  using Queue = LockRequest::Queue;

  // Looks up a queue without copying its key, or hashing that again.
  struct HashedKey {
    explicit HashedKey(std::string_view text) : key(text), hash(absl::Hash<std::string_view>()(text)) {}
    explicit HashedKey(const Queue& queue) : key(queue.get_key()), hash(queue.key_hash) {}
    HashedKey(const std::unique_ptr<Queue>& queue) : HashedKey(*queue) {}

    std::string_view key;
    size_t hash;
  };
  struct KeyTraits {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(const HashedKey& key) const { return key.hash; }
    bool operator()(const HashedKey& left, const HashedKey& right) const { return left.key == right.key; }
  };

  void find_queues(LockRequest& request);
  void add_used_range_keys(LockRequest& request) const;
  void add_implied_locks(Queue& new_queue) const;
  // A range lock may be held for long, so it keeps no queue that no other request uses.
  static void remove_unused_implied_locks(Queue& queue);
  static void add_waiter_entry(LockRequest& request, LockRequest::Lock& lock);
  [[nodiscard]] bool are_compatible(LockMode mode, const LockRequest::Lock& lock) const;
  [[nodiscard]] bool can_grant(const LockRequest& request, const LockRequest::Lock& lock) const;
  // Sets `blocked_index_`, or returns false if every lock can be granted.
  bool find_blocked_lock(LockRequest& request) const;
  [[nodiscard]] bool can_follow_holders(const Queue& queue) const;
  [[nodiscard]] static bool can_precede_holders(const LockRequest& request, const Queue& queue);
  // Wounds the holders of higher rank that `lock` waits for.
  void wound_holders(const LockRequest& request, const LockRequest::Lock& lock) const;
  void add_holder(LockRequest& request);
  static size_t get_waiter_index(const LockRequest& request, const LockRequest::Lock& lock);
  static LockRequest::WaiterMap& get_blocked_map(const LockRequest& request);
  static void add_blocked_entry(LockRequest& request);
  static void remove_waiter_entries(const LockRequest& request);
  void grant_waiters(Queue& queue);
  void add_notification(LockRequest& request, void (LockRequest::*handler)());
  void send_notifications();

  absl::flat_hash_set<std::unique_ptr<Queue>, KeyTraits, KeyTraits> queues_;
  // The holders and waiters that have a range lock.
  std::vector<LockRequest*> range_requests_;
  // Draining these in a loop keeps long chains of grants off the stack.
  std::deque<std::pair<LockRequest*, void (LockRequest::*)()>> notifications_;
  std::function<bool(std::string_view)> needs_add_order_;
  uint64_t last_sequence_ = 0;
  bool is_notifying_ = false;
  bool is_following_allowed_ = true;
};

}  // namespace twinstore
