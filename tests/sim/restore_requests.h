#pragma once

// The requests of a restore of one key in the keyspace north.

#include "cluster/stored_outcome.h"
#include "node/node.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore::sim {

inline v1::BeginRestoreRequest make_begin_restore(const ClusterMap& map, const std::string& restore_id,
                                                  const std::string& key) {
  v1::BeginRestoreRequest begin;
  begin.mutable_restore()->set_id(restore_id);
  begin.mutable_restore()->set_prefix(key);
  begin.mutable_restore()->set_updates_outcomes(true);
  begin.mutable_restore()->set_source_cluster_id(map.get_settings().cluster_id());
  return begin;
}

// Gives `state` to the write of `commit`, the reply to `request`, which has one mutation.
inline v1::PutOutcomesRequest make_put_outcomes(const ClusterMap& map, const std::string& restore_id,
                                                const v1::CommitRequest& request,
                                                const v1::CommitResponse& commit, WriteState state) {
  wire::StoredOutcome outcome = make_transaction_plan(map, request, {{"north/"}}, 0).outcome();
  outcome.clear_request_hash();
  *outcome.mutable_response() = commit;
  outcome.set_key_spans(encode_spans({{KeyRange::from_key(request.mutations(0).key()), state}}));
  v1::PutOutcomesRequest put;
  put.set_keyspace("north");
  put.set_restore_id(restore_id);
  put.add_outcomes()->set_cell_id(request.transaction_id());
  put.mutable_outcomes(0)->set_value(outcome.SerializeAsString());
  return put;
}

}  // namespace twinstore::sim
