#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"
#include "controller/etcd/etcd_client.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// etcd's --max-request-bytes. etcd 3.4 cannot reopen a write-ahead log that has an entry of 10 MiB.
inline constexpr size_t kMaxEtcdRequestBytes = size_t{8} << 20;

struct MapSummary {
  // 0 if the store is empty.
  Revision revision = 0;
  uint64_t hash = 0;
  std::optional<SiteId> winner_site;
  Revision controllers_revision = 0;
};

// The cluster map's layout in etcd. load(), commit() and compact() follow MetadataStore's contract.
//
//   twinstore/v1/summary/head       "REVISION HASH" of the latest update: what commit() compares
//   twinstore/v1/summary/winner     the winner site, or empty
//   twinstore/v1/summary/roster     the settings' controllers_revision; absent is 0
//   twinstore/v1/update/REVISION    a MapUpdate from pack_update(); the first one is complete
class MapStore {
 public:
  MapStore(Runtime& runtime, EtcdClient& client) : runtime_(runtime), client_(client) {}

  void load(Revision known, Completion<std::vector<wire::MapUpdate>> done);
  // Fails with kInvalidArgument, having sent nothing, if the compressed update exceeds etcd's request limit.
  void commit(const wire::MapUpdate& update, Completion<> done);
  void compact(const wire::MapUpdate& complete, Completion<> done);

  // Linearizable.
  void read_summary(Duration timeout, Completion<MapSummary> done);
  // For a forced recovery: replaces the map, if it still is `current`, with the later map `complete`.
  void restore_map(const MapSummary& current, const wire::MapUpdate& complete, Completion<> done);

 private:
  void load_page(Revision known, std::vector<wire::MapUpdate> updates,
                 Completion<std::vector<wire::MapUpdate>> done);
  // Adds `update` to `transaction` and commits it.
  void write_update(EtcdTransaction transaction, const wire::MapUpdate& update, Completion<> done);

  Runtime& runtime_;
  EtcdClient& client_;
  Lifetime lifetime_;
};

}  // namespace twinstore
