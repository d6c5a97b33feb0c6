#include "transaction/write_list.h"

#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {

WriteList::WriteList(const wire::Commit& commit) {
  int sum_index = 0;
  v1::Value value;
  for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
    if (!mutation.is_add()) {
      writes_.push_back({mutation.key, commit.timestamp(), mutation.value});
      continue;
    }
    const wire::Sum& sum = commit.sums().at(sum_index++);
    value.set_integer(sum.value());
    writes_.push_back({mutation.key, sum.version(), store_value(value)});
  }
  if (commit.outcome().empty()) return;
  value.set_data(commit.outcome());
  const std::string_view outcome = store_value(value);
  const auto add_cell = [&](std::string_view suffix) {
    std::string& key = generated_bytes_.emplace_front(make_outcome_key(commit.transaction_id()));
    writes_.push_back({key.append(suffix), commit.timestamp(), outcome, true});
  };
  if (commit.outcome_suffixes().empty()) add_cell("");
  for (const std::string& suffix : commit.outcome_suffixes()) add_cell(suffix);
}

std::string_view WriteList::store_value(const v1::Value& value) {
  std::string& bytes = generated_bytes_.emplace_front();
  append_value(bytes, value);
  return bytes;
}

}  // namespace twinstore
