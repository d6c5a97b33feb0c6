#pragma once

#include "client/importer.h"

namespace twinstore {

// Tells the cluster about one run of a restore, so that it answers resends truthfully and keeps an audit
// event.
class RestoreSession {
 public:
  // Passes outcomes to its argument in key order.
  using OutcomeSource = std::function<Result<>(const std::function<Result<>(v1::Record&)>&)>;

  // `restore` needs no id, begin_version and end_version.
  RestoreSession(BlockingClient& client, CallOptions options, v1::Restore restore)
      : client_(client), options_(options), restore_(std::move(restore)) {}

  // Returns the request for the first page of the records that the restore must compare with.
  Result<v1::ScanRequest> begin_restore();
  // Stores the outcomes that the cluster lacks. Call it before writing records.
  Result<> restore_outcomes(const std::string& keyspace, const OutcomeSource& read_outcomes);
  Result<> finish_restore(const ImportCounts& counts);

 private:
  // Returns once every running node knows the change.
  Result<> change_map(std::string_view method, const google::protobuf::Message& request);

  BlockingClient& client_;
  CallOptions options_;
  v1::Restore restore_;
};

}  // namespace twinstore
