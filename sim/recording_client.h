#pragma once

#include "lab/check/history.h"
#include "sim/cluster.h"

namespace twinstore::sim {

// A Client whose calls are traced, recorded in a history, and checked against the disks when they return.
class RecordingClient {
 public:
  RecordingClient(Cluster& cluster, History& history, Client& client)
      : cluster_(cluster), world_(cluster.get_world()), history_(history), client_(client) {}

  void get(const std::vector<std::string>& keys, CallOptions options, Completion<v1::GetResponse> done);
  void commit(const v1::CommitRequest& request, CallOptions options, Completion<v1::CommitResponse> done);
  // Asks for the stored outcome of `request`, which was sent before.
  void get_transaction(const v1::CommitRequest& request, CallOptions options,
                       Completion<v1::CommitResponse> done);
  // Follows the page tokens, and returns all records as one page.
  void scan(v1::ScanRequest request, CallOptions options, Completion<v1::ScanResponse> done);
  void get_status(CallOptions options, Completion<v1::GetStatusResponse> done);

  [[nodiscard]] Client& get_client() const { return client_; }

 private:
  void scan_pages(v1::ScanRequest request, CallOptions options, v1::ScanResponse pages,
                  Completion<v1::ScanResponse> done);
  void finish_commit(OperationIndex index, const std::string& transaction_id,
                     const Result<v1::CommitResponse>& response);
  template <typename Response>
  void trace_result(std::string_view call, Time start, const Result<Response>& result) const;

  Cluster& cluster_;
  World& world_;
  History& history_;
  Client& client_;
};

}  // namespace twinstore::sim
