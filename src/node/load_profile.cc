#include "node/load_profile.h"

#include <algorithm>

#include "node/access_policy.h"
#include "node/token_scope.h"

namespace twinstore {
namespace {

template <typename Row>
using Rows = google::protobuf::RepeatedPtrField<Row>;

const std::string& get_name(const v1::OfficeLoad& row) { return row.office(); }
const std::string& get_name(const v1::KeyLoad& row) { return row.key(); }

double get_weight(const v1::OfficeLoad& row) {
  return row.requests_per_second() + row.operations_per_second() +
         row.bytes_per_second() / kBytesPerUnitOfLoad;
}
double get_weight(const v1::KeyLoad& row) {
  return row.reads_per_second() + row.writes_per_second() + row.conflicts_per_second();
}
double get_weight(const v1::SlowRequest& row) { return static_cast<double>(row.time_micros()); }

// Every floating-point field of a row or a profile is a rate.
void add_rates(const google::protobuf::Message& part, google::protobuf::Message& sum) {
  const google::protobuf::Reflection& reflection = *sum.GetReflection();
  for (int index = 0; index < sum.GetDescriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = sum.GetDescriptor()->field(index);
    if (field->type() == google::protobuf::FieldDescriptor::TYPE_DOUBLE)
      reflection.SetDouble(&sum, field, reflection.GetDouble(sum, field) + reflection.GetDouble(part, field));
  }
}

template <typename Row>
void keep_heaviest(Rows<Row>& rows) {
  std::stable_sort(rows.pointer_begin(), rows.pointer_end(),
                   [](const Row* left, const Row* right) { return get_weight(*left) > get_weight(*right); });
  if (rows.size() > kMaxLoadListLength)
    rows.DeleteSubrange(kMaxLoadListLength, rows.size() - kMaxLoadListLength);
}

template <typename Row>
void sum_rows_by_name(Rows<Row>& rows) {
  Rows<Row> sums;
  std::map<std::string_view, Row*> sums_by_name;
  for (const Row& row : rows) {
    const auto [entry, is_new] = sums_by_name.try_emplace(get_name(row));
    is_new ? (entry->second = sums.Add())->CopyFrom(row) : add_rates(row, *entry->second);
  }
  keep_heaviest(sums);
  rows.Swap(&sums);
}

}  // namespace

void merge_load_profiles(v1::GetStatisticsResponse& response) {
  v1::LoadProfile& load = *response.mutable_load();
  for (v1::NodeStatistics& node : *response.mutable_nodes()) {
    add_rates(node.load(), load);
    load.mutable_offices()->MergeFrom(node.load().offices());
    load.mutable_hot_keys()->MergeFrom(node.load().hot_keys());
    load.mutable_contended_keys()->MergeFrom(node.load().contended_keys());
    load.mutable_slow_requests()->MergeFrom(node.load().slow_requests());
    node.clear_load();
  }
  sum_rows_by_name(*load.mutable_offices());
  sum_rows_by_name(*load.mutable_hot_keys());
  sum_rows_by_name(*load.mutable_contended_keys());
  keep_heaviest(*load.mutable_slow_requests());
}

void hide_unreadable_keys(const Credential& credential, v1::LoadProfile& load) {
  const bool can_read = check_access(credential, "Get").has_value();
  const auto hide_keys = [&](auto& rows) {
    for (auto& row : rows) {
      if (!can_read || !is_key_readable(credential, row.key())) row.clear_key();
    }
  };
  hide_keys(*load.mutable_hot_keys());
  hide_keys(*load.mutable_contended_keys());
  hide_keys(*load.mutable_slow_requests());
}

}  // namespace twinstore
