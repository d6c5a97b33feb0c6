#pragma once

#include <list>
#include <map>

#include "common/keys.h"
#include "transaction/owner_context.h"

namespace twinstore {

// An owner's side of linearizable reads. Each key is read under a brief shared lock, which makes it wait
// for earlier undecided writes, and the reply leaves only under leases that are checked after the read.
class ReadServer {
 public:
  explicit ReadServer(OwnerContext& owner) : owner_(owner) {}

  // With `are_sums_final` false, a read that finds an integer gets no reply, and its coordinator resends it.
  void handle_read(NodeId sender, wire::Read& read, bool are_sums_final = true);
  void tick(Time now);

 private:
  // The sender and its id for the read.
  using ReadId = std::pair<NodeId, uint64_t>;
  struct PendingRead;

  struct KeyRead final : LockRequest {
    KeyRead(ReadServer& server, PendingRead& read, int index) : server(server), read(read), index(index) {}
    void handle_grant() override { server.read_key(*this); }
    void handle_wound() override {}

    ReadServer& server;
    PendingRead& read;
    const int index;
    bool keeps_lock = false;
    // It found an integer without its lock, and reads it again under the lock.
    bool is_reread = false;
    // Set while it waits for its lock below the priority of counters.
    std::optional<Time> promotion_time;
  };

  struct PendingRead {
    ReadId id;
    Time expiry{};
    wire::Read request;
    wire::PeerMessage message;
    std::list<KeyRead> keys;
    // The earliest of the keys' promotion times, or a time before it.
    Time promotion_time = Time::max();
    LockRank rank;
    // Keys that are waiting for a lock or the disk.
    int active_count = 0;
    bool is_advancing = false;
    size_t bytes = 0;
    MemoryBudget::Reservation memory;
    // The records did not fit in the node's memory budget.
    bool is_refused = false;
    bool is_disk_busy = false;
    bool are_sums_final = true;
    Lifetime lifetime;
  };

  [[nodiscard]] InFlightMessages::Id make_reply_id(ReadId id) const;
  // Answers a read that waits for nothing, without the state that waiting needs.
  bool try_answer_at_once(NodeId sender, const wire::Read& read);
  void lock_key(KeyRead& key);
  void read_key(KeyRead& key);
  void read_record(KeyRead& key, WorkClass work_class);
  void finish_key(KeyRead& key);
  // Lets overdue keys wait in the order of a counter's read. It may finish and erase `read`.
  void promote_keys(PendingRead& read, Time now);
  // Starts further keys, and replies once none is left.
  void advance_read(PendingRead& read);
  // Returns false if the reply must wait for a lease.
  bool try_reply(PendingRead& read);

  OwnerContext& owner_;
  std::map<ReadId, PendingRead> reads_;
};

}  // namespace twinstore
