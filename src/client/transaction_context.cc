#include "client/transaction_context.h"

#include <set>

#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kPageRecordCount = 1000;

// An absent record counts as 0.
Result<int64_t> compute_sum(const std::string& key, const v1::Value& value, int64_t delta) {
  if (value.has_text() || value.has_data()) {
    return make_error(ErrorCode::kInvalidArgument, "add to key {}: the record holds {}, not an integer",
                      quote_text(key), value.has_text() ? "text" : "data");
  }
  int64_t sum = 0;
  if (!__builtin_add_overflow(value.integer(), delta, &sum)) return sum;
  return make_error(ErrorCode::kInvalidArgument,
                    "add to key {}: delta {} takes the sum out of the 64-bit integer range", quote_text(key),
                    delta);
}

}  // namespace

// The node that has handled a commit sends the next reads of its keys to their owners, so transactions that
// start with the same tag use the same node.
CallOptions TransactionContext::make_call_options(std::string_view key) {
  if (!options_.node_affinity)
    options_.node_affinity = static_cast<uint32_t>(compute_placement_hash(key) >> 32);
  options_.timeout = deadline_ - client_.get_runtime().now();
  // A read can outlive its transaction.
  options_.request_id = nullptr;
  return options_;
}

bool TransactionContext::is_known(const std::string& key) const {
  return reads_.contains(key) || std::ranges::any_of(ranges_, [&](const v1::Condition& range) {
           return key.starts_with(range.prefix()) && key >= range.start_key() &&
                  (range.end_key().empty() || key < range.end_key());
         });
}

bool TransactionContext::needs_read(const std::string& key) const {
  const auto write = writes_.find(key);
  return write == writes_.end() || write->second.has_add();
}

Result<v1::Record> TransactionContext::get_visible_record(const std::string& key) const {
  v1::Record record;
  if (const auto read = reads_.find(key); read != reads_.end() && needs_read(key)) record = read->second;
  record.set_key(key);
  const auto write = writes_.find(key);
  if (write == writes_.end() || write->second.has_delete_()) return record;
  record.set_version(kUncommittedVersion);
  if (write->second.has_put()) {
    *record.mutable_value() = write->second.put();
    return record;
  }
  return compute_sum(key, record.value(), write->second.add().delta()).map([&](int64_t sum) {
    record.mutable_value()->set_integer(sum);
    return record;
  });
}

Result<TransactionContext::Records> TransactionContext::list_visible_records(const v1::Condition& range,
                                                                             size_t limit) const {
  const KeyRange bounds = KeyRange::from_bounds(range);
  std::set<std::string> keys;
  const auto add_keys = [&](const auto& entries) {
    for (auto entry = entries.lower_bound(bounds.start); entry != entries.end() && entry->first < bounds.end;
         ++entry)
      keys.insert(entry->first);
  };
  add_keys(reads_);
  add_keys(writes_);
  Records records;
  for (auto key = keys.begin(); key != keys.end() && records.size() < limit; ++key) {
    Result<v1::Record> record = get_visible_record(*key);
    if (!record) return tl::unexpected(record.error());
    if (record->version() != 0) records.push_back(std::move(*record));
  }
  return records;
}

// A later read may contradict an earlier one. The commit validates only the earlier, so the function must not
// see the later (R4).
void TransactionContext::add_reads(google::protobuf::RepeatedPtrField<v1::Record>& records) {
  for (v1::Record& record : records) {
    if (!is_known(record.key())) reads_[record.key()].Swap(&record);
  }
  if (reads_.size() > kMaxOperationCount) {
    record_error({ErrorCode::kInvalidArgument,
                  fmt::format("the transaction has read more than {} records", kMaxOperationCount)});
  }
}

void TransactionContext::record_error(const Error& error) {
  if (status_) status_ = tl::unexpected(error);
}

void TransactionContext::finish_call(Result<Records> records, Completion<Records> done) {
  if (!records) record_error(records.error());
  if (!status_) records = tl::unexpected(status_.error());
  client_.get_runtime().post(
      [records = std::move(records), done = std::move(done)]() mutable { done(std::move(records)); });
}

void TransactionContext::get(std::vector<std::string> keys, Completion<Records> done) {
  v1::GetRequest request;
  request.set_nearest_copy(uses_nearest_copy_);
  for (const std::string& key : keys) {
    if (needs_read(key) && !is_known(key)) request.add_keys(key);
  }
  auto handle_response = [this, self = shared_from_this(), keys = std::move(keys),
                          done = std::move(done)](Result<v1::GetResponse> response) {
    if (!response) return finish_call(tl::unexpected(response.error()), done);
    may_be_stale_ |= response->may_be_stale();
    add_reads(*response->mutable_records());
    Records records;
    for (const std::string& key : keys) {
      Result<v1::Record> record = get_visible_record(key);
      if (!record) return finish_call(tl::unexpected(record.error()), done);
      records.push_back(std::move(*record));
    }
    finish_call(std::move(records), done);
  };
  if (!status_ || request.keys().empty()) return handle_response(v1::GetResponse());
  if (const Result<> allowed = check_deadline_(); !allowed)
    return handle_response(tl::unexpected(allowed.error()));
  client_.get(request, make_call_options(request.keys(0)), std::move(handle_response));
}

void TransactionContext::scan(const v1::ScanRequest& range, Completion<Records> done) {
  if (!is_tagged_prefix(range.prefix())) {
    record_error(
        {ErrorCode::kInvalidArgument,
         fmt::format("prefix is {}; a scan in a transaction needs a keyspace and a whole {{tag}}, so "
                     "that the commit can validate it",
                     quote_text(range.prefix()))});
  }
  if (!status_ || KeyRange::from_bounds(range).is_empty()) return finish_call(Records(), std::move(done));
  v1::ScanRequest page;
  page.set_prefix(range.prefix());
  page.set_start_key(range.start_key());
  page.set_end_key(range.end_key());
  page.set_single_page(true);
  page.set_nearest_copy(uses_nearest_copy_);
  const size_t limit = range.limit() == 0 ? SIZE_MAX : range.limit();
  page.set_limit(std::min(limit, kPageRecordCount));
  scan_page(std::move(page), limit, std::nullopt, std::move(done));
}

void TransactionContext::scan_page(v1::ScanRequest page, size_t limit, std::optional<size_t> range_index,
                                   Completion<Records> done) {
  if (const Result<> allowed = check_deadline_(); !allowed)
    return finish_call(tl::unexpected(allowed.error()), std::move(done));
  const CallOptions options = make_call_options(page.prefix());
  client_.scan(page, options,
               [this, self = shared_from_this(), page, limit, range_index,
                done = std::move(done)](Result<v1::ScanResponse> response) mutable {
                 if (!response) return finish_call(tl::unexpected(response.error()), done);
                 may_be_stale_ |= response->may_be_stale();
                 add_reads(*response->mutable_records());
                 if (!range_index) {
                   range_index = ranges_.size();
                   ranges_.emplace_back().set_prefix(page.prefix());
                   ranges_.back().set_start_key(page.start_key());
                 }
                 const std::string& next_key = response->next_start_key();
                 ranges_[*range_index].set_end_key(next_key.empty() ? page.end_key() : next_key);
                 Result<Records> records = list_visible_records(ranges_[*range_index], limit);
                 if (!status_ || !records || next_key.empty() || records->size() == limit)
                   return finish_call(std::move(records), done);
                 page.set_start_key(next_key);
                 page.set_limit(std::min(limit - records->size(), kPageRecordCount));
                 scan_page(std::move(page), limit, range_index, done);
               });
}

void TransactionContext::put(const std::string& key, v1::Value value) {
  *writes_[key].mutable_put() = std::move(value);
}

void TransactionContext::remove(const std::string& key) { writes_[key].mutable_delete_(); }

void TransactionContext::add(const std::string& key, int64_t delta, bool return_value) {
  v1::Mutation& write = writes_[key];
  const bool is_overwritten = write.has_put() || write.has_delete_();
  if (is_overwritten && return_value) {
    return record_error({ErrorCode::kInvalidArgument,
                         fmt::format("add to key {} with return_value follows a put or delete of it; use get",
                                     quote_text(key))});
  }
  v1::Value base = write.put();
  if (write.has_add()) base.set_integer(write.add().delta());
  const Result<int64_t> sum = compute_sum(key, base, delta);
  if (!sum) return record_error(sum.error());
  if (is_overwritten) return write.mutable_put()->set_integer(*sum);
  write.mutable_add()->set_delta(*sum);
  if (return_value) write.mutable_add()->set_return_value(true);
}

void TransactionContext::copy_conditions(v1::CommitRequest& request) const {
  for (const auto& [key, record] : reads_) {
    v1::Condition& condition = *request.add_conditions();
    condition.set_key(key);
    condition.set_version(record.version());
  }
  request.mutable_conditions()->Add(ranges_.begin(), ranges_.end());
}

void TransactionContext::move_mutations(v1::CommitRequest& request) {
  for (auto& [key, mutation] : std::exchange(writes_, {})) {
    mutation.set_key(key);
    *request.add_mutations() = std::move(mutation);
  }
}

}  // namespace twinstore
