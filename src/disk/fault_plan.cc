#include "disk/fault_plan.h"

#include <absl/strings/numbers.h>

#include <boost/json.hpp>

#include "common/files.h"

namespace twinstore {
namespace {

namespace json = boost::json;

constexpr int kFaultPlanVersion = 1;
constexpr double kMaxLatencyMs = 3'600'000;
constexpr double kMaxSlowdown = 1'000'000;

void visit_fields(NodeFaults& faults, const auto& visit) {
  visit("peer_delay_ms", faults.peer_delay_ms);
  visit("loop_delay_ms", faults.loop_delay_ms);
}

void visit_fields(DiskFaults& faults, const auto& visit) {
  visit("is_failed", faults.is_failed);
  visit("is_hung", faults.is_hung);
  visit("error_probability", faults.error_probability);
  visit("bit_flip_probability", faults.bit_flip_probability);
  visit("latency_ms", faults.latency_ms);
  visit("slowdown", faults.slowdown);
  visit("bytes_per_second", faults.bytes_per_second);
  visit("operations_per_second", faults.operations_per_second);
  visit("capacity_bytes", faults.capacity_bytes);
  visit("unreadable_inode", faults.unreadable_inode);
  visit("unreadable_offset", faults.unreadable_offset);
}

void visit_ranges(const NodeFaults& faults, const auto& check_range) {
  check_range("peer_delay_ms", faults.peer_delay_ms, 0, kMaxLatencyMs);
  check_range("loop_delay_ms", faults.loop_delay_ms, 0, kMaxLatencyMs);
}

void visit_ranges(const DiskFaults& faults, const auto& check_range) {
  check_range("error_probability", faults.error_probability, 0, 1);
  check_range("bit_flip_probability", faults.bit_flip_probability, 0, 1);
  check_range("latency_ms", faults.latency_ms, 0, kMaxLatencyMs);
  check_range("slowdown", faults.slowdown, 1, kMaxSlowdown);
}

json::object format_faults(auto faults) {
  json::object fields;
  visit_fields(faults, [&](const char* name, auto field) { fields[name] = field; });
  return fields;
}

template <typename Faults>
Result<Faults> parse_faults(std::string_view subject, json::object fields) {
  Faults faults;
  std::string problem;
  visit_fields(faults, [&]<typename T>(const char* name, T& field) {
    const json::value* value = fields.if_contains(name);
    if (value == nullptr) return;
    if (const auto parsed = json::try_value_to<T>(*value)) {
      field = *parsed;
    } else {
      problem = fmt::format("{} has invalid value {}", name, json::serialize(*value));
    }
    fields.erase(name);
  });
  if (!fields.empty()) problem = fmt::format("unknown field '{}'", std::string(fields.begin()->key()));
  const auto check_range = [&](const char* name, double value, double minimum, double maximum) {
    if (value < minimum || value > maximum) {
      problem = fmt::format("{} is {}, expected {} to {}", name, value, minimum, maximum);
    }
  };
  visit_ranges(faults, check_range);
  if (problem.empty()) return faults;
  return make_error(ErrorCode::kInvalidArgument, "fault plan, {}: {}", subject, problem);
}

}  // namespace

Result<FaultPlan> parse_fault_plan(std::string_view text) {
  json::error_code error;
  const json::value root = json::parse(text, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "fault plan is not JSON: {}", error.message());
  const json::object* fields = root.if_object();
  const json::value* node = fields == nullptr ? nullptr : fields->if_contains("node");
  if (fields == nullptr || fields->size() != (node != nullptr && node->is_object() ? 3 : 2) ||
      !fields->contains("version") || fields->at("version") != kFaultPlanVersion ||
      !fields->contains("disks") || !fields->at("disks").is_object()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "fault plan must have exactly the fields \"version\": {} and \"disks\": an object, and "
                      "may have \"node\": an object",
                      kFaultPlanVersion);
  }
  FaultPlan plan;
  if (node != nullptr) {
    const auto faults = parse_faults<NodeFaults>("node", node->as_object());
    if (!faults) return tl::unexpected(faults.error());
    plan.node = *faults;
  }
  for (const auto& member : fields->at("disks").as_object()) {
    const std::string name(member.key());
    DiskId disk = 0;
    if (!absl::SimpleAtoi(name, &disk) || !member.value().is_object()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "fault plan: '{}' must be a disk id whose value is an object", name);
    }
    const auto faults = parse_faults<DiskFaults>(fmt::format("disk {}", disk), member.value().as_object());
    if (!faults) return tl::unexpected(faults.error());
    plan.disks[disk] = *faults;
  }
  return plan;
}

std::string format_fault_plan(const FaultPlan& plan) {
  json::object disks;
  for (const auto& [disk, faults] : plan.disks) disks[std::to_string(disk)] = format_faults(faults);
  json::object root{{"version", kFaultPlanVersion}, {"disks", disks}};
  if (plan.node != NodeFaults{}) root["node"] = format_faults(plan.node);
  return json::serialize(root) + "\n";
}

Result<FaultPlan> read_fault_plan(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path);
  if (!text && text.error().code == ErrorCode::kNotFound) return FaultPlan{};
  return text.and_then(parse_fault_plan);
}

Result<> write_fault_plan(const std::filesystem::path& path, const FaultPlan& plan) {
  return write_file_atomically(path, format_fault_plan(plan));
}

}  // namespace twinstore
