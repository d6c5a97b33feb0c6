#pragma once

#include <map>
#include <set>

#include "cluster/cluster_map.h"
#include "common/runtime.h"
#include "storage/value_spans.h"
#include "twinstore/wire/replication.pb.h"
#include "twinstore/wire/staging.pb.h"

namespace twinstore {

// The staged values that this node has lately received, so that log entries need not carry them again. No
// guarantee depends on it: a node that lacks an omitted value asks for the complete entry.
class ValueCache {
 public:
  using Entries = google::protobuf::RepeatedPtrField<std::string>;

  ValueCache(Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  // Returns how many bytes of the value have arrived.
  size_t add_fragment(const wire::ValueFragment& fragment);
  // Null unless the whole value is here.
  [[nodiscard]] Payload find_value(const ValueId& id) const;
  // The value has been sent to the volume's current members.
  void add_members_as_holders(const ValueId& id);

  // Leaves only the values that `receiver` is not known to have. It may follow a call for another receiver.
  void omit_held_values(wire::Append& append, NodeId receiver);
  // For a relay: adds the omitted values that `receiver` is not known to have.
  void add_lacking_values(wire::Append& append, NodeId receiver) const;
  // These complete the received entries, and remember their values. They return false if one is unknown.
  bool try_restore_values(wire::Append& append);
  bool try_restore_values(wire::FetchReply& reply);
  // Lists the values of the fetch's volume whose commits may follow.
  void list_held_values(wire::Fetch& fetch) const;

  void tick();

 private:
  struct Item {
    VolumeId volume = 0;
    // Replaced by `bytes` once it is complete.
    std::string received;
    Payload bytes;
    // The nodes that have probably received the value.
    std::set<NodeId> holders;
    Time expiry{};
    // An entry with its commit has passed.
    bool is_committed = false;
  };

  // Adds the item if it is missing, and renews its expiry.
  Item& renew_item(const ValueId& id, VolumeId volume, bool is_committed);
  bool try_restore_entries(VolumeId volume, Entries& entries, bool is_sent_to_members);

  Runtime& runtime_;
  const ClusterMap& map_;
  std::map<ValueId, Item> items_;
  std::set<std::pair<Time, ValueId>> expiries_;
  size_t byte_count_ = 0;
};

// Accepts each value once, unless the sender of `fetch` holds it.
ValueFilter make_fetch_filter(const wire::Fetch& fetch);

}  // namespace twinstore
