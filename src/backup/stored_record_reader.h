#pragma once

#include "client/blocking_client.h"
#include "import/call_guard.h"

namespace twinstore {

v1::ScanRequest make_range_scan(const v1::Restore& restore);
v1::ScanRequest make_outcome_scan(const std::string& keyspace);

// Reads the cluster's records in key order. It needs no single snapshot, so it may pause for any time.
// It sees every commit that was acknowledged before its first read.
class StoredRecordReader {
 public:
  // It reads one of `partition_count` partitions. If the scan has fewer, it fails with kUnimplemented.
  StoredRecordReader(BlockingClient& client, CallOptions options, v1::ScanRequest request,
                     int partition_count = 1, int partition_index = 0, CallGuard guard = allow_call)
      : client_(client),
        options_(options),
        request_(std::move(request)),
        partition_count_(partition_count),
        partition_index_(partition_index),
        guard_(std::move(guard)) {}
  StoredRecordReader(const StoredRecordReader&) = delete;
  StoredRecordReader& operator=(const StoredRecordReader&) = delete;
  // Releases its snapshots, which keep the space of the records that a restore deletes.
  ~StoredRecordReader();

  // Returns null at the end of the range.
  Result<const v1::Record*> peek_record();
  void skip_record() { ++index_; }

 private:
  // Waits for as long as the cluster is busy, and `guard_` agrees.
  Result<v1::ScanResponse> send_request(v1::ScanRequest request);
  Result<v1::ScanResponse> scan_page();
  Result<> fetch_page();

  BlockingClient& client_;
  CallOptions options_;
  v1::ScanRequest request_;
  int partition_count_;
  int partition_index_;
  CallGuard guard_;
  // Of the other partitions.
  std::vector<std::string> unused_tokens_;
  v1::ScanResponse page_;
  std::string last_key_;
  int index_ = 0;
  bool is_last_page_ = false;
};

}  // namespace twinstore
