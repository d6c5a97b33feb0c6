#include "transaction/split_outcome.h"

#include <algorithm>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

// Of the results in all copies but the first.
constexpr size_t kMaxRepeatedResultBytes = size_t{1} << 20;
constexpr size_t kResultOverheadBytes = 17;
constexpr size_t kMaxNameFieldBytes = kMaxNameBytes + 2;

}  // namespace

size_t estimate_result_bytes(std::string_view key) { return kResultOverheadBytes + key.size(); }

size_t estimate_result_bytes(const v1::CommitResponse& response) {
  size_t bytes = 0;
  for (const v1::AddResult& result : response.results()) bytes += estimate_result_bytes(result.key());
  return bytes;
}

size_t estimate_stored_result_bytes(size_t result_bytes, size_t copy_count) {
  const size_t name_bytes = copy_count * copy_count * kMaxNameFieldBytes;
  return std::min(result_bytes * copy_count, result_bytes + std::max(kMaxRepeatedResultBytes, name_bytes));
}

std::optional<wire::StoredOutcome> split_outcome(const wire::StoredOutcome& outcome, size_t copy_count) {
  const size_t result_bytes = estimate_result_bytes(outcome.response());
  if (estimate_stored_result_bytes(result_bytes, copy_count) == result_bytes * copy_count)
    return std::nullopt;
  wire::StoredOutcome shared = outcome;
  google::protobuf::RepeatedPtrField<v1::AddResult> results;
  results.Swap(shared.mutable_response()->mutable_results());
  for (const v1::AddResult& result : results) {
    const std::string_view keyspace = get_keyspace_name(result.key());
    if (shared.result_keyspaces().empty() || *shared.result_keyspaces().rbegin() != keyspace)
      shared.add_result_keyspaces(std::string(keyspace));
  }
  return shared;
}

void add_keyspace_results(const wire::StoredOutcome& source, std::string_view keyspace,
                          wire::StoredOutcome& target) {
  const std::string prefix = std::string(keyspace) + '/';
  const auto& results = source.response().results();
  for (auto result = std::ranges::lower_bound(results, prefix, {}, &v1::AddResult::key);
       result != results.end() && result->key().starts_with(prefix); ++result) {
    *target.mutable_response()->add_results() = *result;
  }
}

}  // namespace twinstore
