#include "backup/stored_record_reader.h"

namespace twinstore {

v1::ScanRequest make_range_scan(const v1::Restore& restore) {
  v1::ScanRequest request;
  request.set_prefix(restore.prefix());
  request.set_start_key(restore.start_key());
  request.set_end_key(restore.end_key());
  return request;
}

v1::ScanRequest make_outcome_scan(const std::string& keyspace) {
  v1::ScanRequest request;
  request.set_outcome_keyspace(keyspace);
  return request;
}

StoredRecordReader::~StoredRecordReader() {
  if (!request_.page_token().empty()) unused_tokens_.push_back(request_.page_token());
  request_.set_release_snapshot(true);
  for (const std::string& token : unused_tokens_) {
    request_.set_page_token(token);
    // After a failure, the snapshots expire.
    if (!client_.scan_page(request_, {options_.priority, BlockingClient::kReleaseTimeout},
                           [](const Error&) { return false; }))
      return;
  }
}

Result<const v1::Record*> StoredRecordReader::peek_record() {
  while (index_ >= page_.records_size() && !is_last_page_) {
    if (Result<> fetched = fetch_page(); !fetched) return tl::unexpected(fetched.error());
  }
  return index_ < page_.records_size() ? &page_.records(index_) : nullptr;
}

Result<v1::ScanResponse> StoredRecordReader::send_request(v1::ScanRequest request) {
  request.set_limit(kBulkPageRecordCount);
  request.set_allow_stale_pages(true);
  // The node that served a page has read ahead for the next.
  if (!options_.node_affinity) options_.node_affinity = partition_index_;
  return guard_().and_then([&] {
    return client_.scan_page(request, options_, [this](const Error&) { return guard_().has_value(); });
  });
}

Result<v1::ScanResponse> StoredRecordReader::scan_page() {
  // A report may get another report's earlier snapshot, unless it asks for partitions.
  if (request_.page_token().empty() && (partition_count_ > 1 || options_.priority == WorkClass::kReport)) {
    v1::ScanRequest partitioned = request_;
    partitioned.set_partition_count(partition_count_);
    Result<v1::ScanResponse> snapshot = send_request(std::move(partitioned));
    if (!snapshot || snapshot->partition_tokens().empty()) return snapshot;
    if (snapshot->partition_tokens_size() != partition_count_) {
      return make_error(ErrorCode::kUnimplemented, "the cluster's scan has {} partitions instead of {}",
                        snapshot->partition_tokens_size(), partition_count_);
    }
    request_.set_page_token(snapshot->partition_tokens(partition_index_));
    unused_tokens_.clear();
    std::ranges::remove_copy(snapshot->partition_tokens(), std::back_inserter(unused_tokens_),
                             request_.page_token());
  }
  return send_request(request_);
}

Result<> StoredRecordReader::fetch_page() {
  if (!page_.records().empty()) last_key_ = page_.records().rbegin()->key();
  Result<v1::ScanResponse> page = scan_page();
  if (!page && page.error().code == ErrorCode::kAborted) {
    request_.clear_page_token();
    if (!last_key_.empty()) request_.set_start_key(last_key_);
    page = scan_page();
  }
  if (!page) return tl::unexpected(page.error());
  page_ = std::move(*page);
  index_ = !page_.records().empty() && page_.records(0).key() == last_key_ ? 1 : 0;
  is_last_page_ = page_.next_page_token().empty();
  // The cluster keeps the snapshot after its last page too, so the destructor needs that page's token.
  if (!is_last_page_) request_.set_page_token(page_.next_page_token());
  return {};
}

}  // namespace twinstore
