#include "transaction/write_list.h"

#include "common/check.h"
#include "common/keys.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {

WriteList::WriteList(const wire::Commit& commit) {
  const std::string& id = commit.transaction_id();
  // The views stay valid because the buffer never grows.
  size_t capacity = commit.sums_size() * (1 + sizeof(int64_t));
  if (!commit.outcome().empty()) {
    capacity += 1 + commit.outcome().size() + (1 + commit.outcome_suffixes_size()) * (1 + id.size());
    for (const std::string& suffix : commit.outcome_suffixes()) capacity += suffix.size();
  }
  if (capacity != 0) generated_bytes_.reserve(capacity);
  const auto generate_bytes = [&](const auto& append) {
    const size_t offset = generated_bytes_.size();
    append(generated_bytes_);
    TWINSTORE_CHECK(generated_bytes_.size() <= capacity);
    return std::string_view(generated_bytes_).substr(offset);
  };

  int sum_index = 0;
  for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
    if (!mutation.is_add()) {
      writes_.push_back({mutation.key, commit.timestamp(), mutation.value});
      continue;
    }
    const wire::Sum& sum = commit.sums().at(sum_index++);
    v1::Value value;
    value.set_integer(sum.value());
    writes_.push_back({mutation.key, sum.version(),
                       generate_bytes([&](std::string& bytes) { append_value(bytes, value); })});
  }
  if (commit.outcome().empty()) return;
  const std::string_view outcome =
      generate_bytes([&](std::string& bytes) { append_data_value(bytes, commit.outcome()); });
  const auto add_cell = [&](std::string_view suffix) {
    const auto append_key = [&](std::string& bytes) {
      bytes.append(kFirstOutcomeKey).append(id).append(suffix);
    };
    writes_.push_back({generate_bytes(append_key), commit.timestamp(), outcome, true});
  };
  if (commit.outcome_suffixes().empty()) add_cell("");
  for (const std::string& suffix : commit.outcome_suffixes()) add_cell(suffix);
}

}  // namespace twinstore
