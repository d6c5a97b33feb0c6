#pragma once

#include "cluster/cluster_map.h"
#include "common/request_context.h"
#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Executes requests that are authenticated, admitted and valid: keys name existing keyspaces, sizes are
// within the limits, only adds share a key. Each completion runs by the deadline, possibly inline.
class RecordBackend {
 public:
  virtual ~RecordBackend() = default;

  // Revision 0 until the node has received a map.
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;
  // Whether other nodes have lately confirmed that the map is current.
  [[nodiscard]] virtual bool is_map_recent() { return true; }
  // Succeeds once the map is known to hold every keyspace that had a commit before this call.
  virtual void confirm_map(RequestContext /*context*/, Completion<> done) { done({}); }
  // Succeeds once no node's confirm_map() can succeed with a map before `revision`.
  virtual void wait_for_map_propagation(RequestContext /*context*/, Revision /*revision*/,
                                        Completion<> done) {
    done({});
  }
  // A suspended or removed node is about to stop. It takes no record calls, so it leaves no orphaned prepare.
  [[nodiscard]] virtual bool is_suspended() const { return false; }
  // A slow node serves every call, and asks clients and load balancers to use another node.
  [[nodiscard]] virtual bool is_slow() const { return false; }
  [[nodiscard]] virtual bool owns_key(std::string_view /*key*/) const { return true; }
  // Why counters should use another node, if this one cannot serve most volumes.
  virtual std::optional<std::string> find_service_obstacle() { return std::nullopt; }

  virtual void get(RequestContext context, v1::GetRequest request, Completion<v1::GetResponse> done) = 0;
  virtual void commit(RequestContext context, v1::CommitRequest request,
                      Completion<v1::CommitResponse> done) = 0;
  // Validates `request` itself.
  virtual void scan(RequestContext context, v1::ScanRequest request, Completion<v1::ScanResponse> done) = 0;
  // Validates `request` itself.
  virtual void read_changes(RequestContext context, v1::ReadChangesRequest request,
                            Completion<v1::ReadChangesResponse> done) = 0;
  // `may_read_keyspace` says whether the caller may read the whole keyspace of the request's `key`.
  virtual void get_transaction(RequestContext context, v1::GetTransactionRequest request,
                               bool may_read_keyspace, Completion<v1::CommitResponse> done) = 0;
  virtual void put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                            Completion<v1::PutOutcomesResponse> done) = 0;
};

}  // namespace twinstore
