#include "lab/workload/spec.h"

#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <variant>

#include "common/keys.h"

namespace twinstore {
namespace {

constexpr int64_t kFormatVersion = 1;
constexpr double kMaxRate = 1e6;

struct Field {
  std::variant<uint32_t*, uint64_t*, double*, Duration*> target;
  double minimum;
  double maximum;
};

// The numeric fields of `spec`, by their path in the TOML file. A Duration is in milliseconds there.
std::map<std::string, Field> list_fields(WorkloadSpec& spec) {
  std::map<std::string, Field> fields = {
      {"seed", {&spec.seed, 0, 0x1p64}},
      {"connection_count", {&spec.connection_count, 1, 1e5}},
      {"thread_count", {&spec.thread_count, 1, 256}},
      {"office_count", {&spec.office_count, 1, 1e4}},
      {"office_skew", {&spec.office_skew, 0, 4}},
      {"customer_count", {&spec.customer_count, 4, 1e9}},
      {"cross_site_fraction", {&spec.cross_site_fraction, 0, 1}},
      {"lookup_skew", {&spec.lookup_skew, 0, 4}},
      {"photo_fraction", {&spec.photo_fraction, 0, 1}},
      {"min_photo_bytes", {&spec.min_photo_bytes, 100, kMaxValueBytes}},
      {"max_photo_bytes", {&spec.max_photo_bytes, static_cast<double>(spec.min_photo_bytes), kMaxValueBytes}},
      {"min_batch_records", {&spec.min_batch_records, 1, kMaxOperationCount / 2.0}},
      {"max_batch_records",
       {&spec.max_batch_records, static_cast<double>(spec.min_batch_records), kMaxOperationCount / 2.0}},
      {"report_page_count", {&spec.report_page_count, 1, 1e6}},
      {"counter_timeout_ms", {&spec.counter_timeout, 1, 6e5}},
      {"background_timeout_ms", {&spec.background_timeout, 1, 6e5}},
      {"preload_bytes", {&spec.preload_bytes, 0, 1e13}},
      {"misbehaving_fraction", {&spec.misbehaving_fraction, 0, 1}},
      {"plain_commit_fraction", {&spec.plain_commit_fraction, 0, 1}},
  };
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    fields[fmt::format("rates.{}", get_traffic_class_name(static_cast<TrafficClass>(index)))] = {
        &spec.rates[index], 0, kMaxRate};
  }
  constexpr std::array<const char*, kCounterKindCount> kKindNames = {
      "license_issue", "license_renewal", "id_issue", "vehicle_registration", "title_transfer"};
  for (size_t index = 0; index < kCounterKindCount; ++index) {
    fields[fmt::format("mix.{}", kKindNames[index])] = {&spec.mix[index], 0, 1e6};
  }
  return fields;
}

double get_number(const Duration* target) {
  return std::chrono::duration<double, std::milli>(*target).count();
}
double get_number(const auto* target) { return static_cast<double>(*target); }

bool read_number(const toml::node& node, auto* target) {
  const auto value = node.value<std::remove_pointer_t<decltype(target)>>();
  if (value) *target = *value;
  return value && node.is_number();
}

bool read_number(const toml::node& node, Duration* target) {
  uint32_t milliseconds = 0;
  const bool is_valid = read_number(node, &milliseconds);
  *target = std::chrono::milliseconds(milliseconds);
  return is_valid;
}

Result<> read_table(const toml::table& table, const std::string& prefix,
                    const std::map<std::string, Field>& fields) {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (name == "version") continue;
    if (node.is_table() && (name == "rates" || name == "mix")) {
      if (auto result = read_table(*node.as_table(), name + ".", fields); !result) return result;
      continue;
    }
    const auto field = fields.find(name);
    if (field == fields.end()) return make_error(ErrorCode::kInvalidArgument, "unknown field {}", name);
    if (!std::visit([&](auto* target) { return read_number(node, target); }, field->second.target)) {
      return make_error(ErrorCode::kInvalidArgument, "{} must be a non-negative {}", name,
                        std::holds_alternative<double*>(field->second.target) ? "number" : "integer");
    }
  }
  return {};
}

}  // namespace

std::string_view get_traffic_class_name(TrafficClass traffic_class) {
  constexpr std::array<std::string_view, kTrafficClassCount> kNames = {"counter", "lookup", "batch",
                                                                       "report"};
  return kNames[static_cast<size_t>(traffic_class)];
}

Result<> validate_workload_spec(const WorkloadSpec& spec) {
  WorkloadSpec copy = spec;
  for (const auto& [name, field] : list_fields(copy)) {
    const double value = std::visit([](const auto* target) { return get_number(target); }, field.target);
    if (value >= field.minimum && value <= field.maximum) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be from {} to {}", name, value,
                      field.minimum, field.maximum);
  }
  if (std::reduce(spec.mix.begin(), spec.mix.end()) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "mix needs at least one weight above 0");
  }
  if (spec.run_id.size() > 32 ||
      !std::ranges::all_of(spec.run_id, [](unsigned char c) { return std::isalnum(c); })) {
    return make_error(ErrorCode::kInvalidArgument, "run_id must be at most 32 letters and digits");
  }
  return {};
}

Result<WorkloadSpec> load_workload_spec(const std::string& path) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                      error.description());
  }
  if (table["version"].value<int64_t>() != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "{}: version must be {}", path, kFormatVersion);
  }
  WorkloadSpec spec;
  const auto result =
      read_table(table, "", list_fields(spec)).and_then([&] { return validate_workload_spec(spec); });
  if (!result) return make_error(result.error().code, "{}: {}", path, result.error().message);
  return spec;
}

}  // namespace twinstore
