#include "common/connect_protocol.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <boost/json.hpp>

#include "common/text.h"

namespace twinstore {
namespace {

struct ErrorCodeInfo {
  ErrorCode code;
  std::string_view name;
  int http_status;
};

constexpr auto kErrorCodes = std::to_array<ErrorCodeInfo>({
    {ErrorCode::kUnknown, "unknown", 500},
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kDeadlineExceeded, "deadline_exceeded", 504},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kAlreadyExists, "already_exists", 409},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kResourceExhausted, "resource_exhausted", 429},
    {ErrorCode::kFailedPrecondition, "failed_precondition", 400},
    {ErrorCode::kAborted, "aborted", 409},
    {ErrorCode::kUnimplemented, "unimplemented", 501},
    {ErrorCode::kInternal, "internal", 500},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kDataLoss, "data_loss", 500},
    {ErrorCode::kUnauthenticated, "unauthenticated", 401},
});

constexpr std::array<std::string_view, 3> kPriorityNames = {"counter", "batch", "report"};

// Retry-After holds whole seconds, which is too coarse for a counter's 3 s timeout.
constexpr std::string_view kRetryAfterMsHeader = "twinstore-retry-after-ms";
constexpr std::string_view kDiskFullHeader = "twinstore-disk-full";
// A proxy or a client library can report any code for a request that a node has applied, but never this
// header.
constexpr std::string_view kNotAppliedHeader = "twinstore-not-applied";

const ErrorCodeInfo& get_error_code_info(ErrorCode code) {
  const auto* info = std::ranges::find(kErrorCodes, code, &ErrorCodeInfo::code);
  return info == kErrorCodes.end() ? kErrorCodes.front() : *info;
}

std::optional<uint32_t> find_number_header(const HttpHeaders& headers, std::string_view name) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(std::string(find_header(headers, name).value_or("")), &number)) return std::nullopt;
  return number;
}

}  // namespace

std::string_view get_error_code_name(ErrorCode code) { return get_error_code_info(code).name; }

HttpResponse make_error_response(const Error& error) {
  const ErrorCodeInfo& info = get_error_code_info(error.code);
  const boost::json::object body{
      {"code", info.name},
      {"message", is_valid_utf8(error.message) ? error.message : absl::CHexEscape(error.message)}};
  HttpResponse response{.status = info.http_status,
                        .headers = {{"content-type", std::string(get_content_type(Codec::kJson))}},
                        .body = boost::json::serialize(body)};
  if (!is_outcome_unknown(error)) response.headers.emplace_back(kNotAppliedHeader, "true");
  if (error.code == ErrorCode::kResourceExhausted) {
    const uint64_t delay_ms = error.retry_after_ms == 0 ? 1000 : error.retry_after_ms;
    response.headers.emplace_back("retry-after", std::to_string((delay_ms + 999) / 1000));
    response.headers.emplace_back(kRetryAfterMsHeader, std::to_string(delay_ms));
    if (error.is_disk_full) response.headers.emplace_back(kDiskFullHeader, "true");
  } else if (error.code == ErrorCode::kUnauthenticated) {
    response.headers.emplace_back("www-authenticate", "Bearer");
  }
  return response;
}

Error parse_error_response(const HttpResponse& response) {
  Error error{ErrorCode::kUnknown, fmt::format("HTTP status {}", response.status)};
  boost::json::error_code parse_error;
  const boost::json::value body = boost::json::parse(response.body, parse_error);
  const auto find_string = [&](std::string_view name) -> const boost::json::string* {
    const boost::json::value* field = body.is_object() ? body.get_object().if_contains(name) : nullptr;
    return field == nullptr ? nullptr : field->if_string();
  };
  if (const auto* code = find_string("code")) {
    const auto* info = std::ranges::find(kErrorCodes, std::string_view(*code), &ErrorCodeInfo::name);
    if (info != kErrorCodes.end()) error.code = info->code;
  }
  if (const auto* message = find_string("message")) error.message = std::string_view(*message);
  if (!is_outcome_unknown(error) && find_header(response.headers, kNotAppliedHeader) != "true")
    return {ErrorCode::kUnknown, fmt::format("{}: {}", get_error_code_name(error.code), error.message)};
  constexpr uint32_t kMaxRetryAfterSeconds = 86400;
  const uint32_t seconds = find_number_header(response.headers, "retry-after").value_or(0);
  error.retry_after_ms = find_number_header(response.headers, kRetryAfterMsHeader)
                             .value_or(std::min(seconds, kMaxRetryAfterSeconds) * 1000);
  error.is_disk_full = find_header(response.headers, kDiskFullHeader).has_value();
  return error;
}

bool is_outcome_unknown(const Error& error) {
  return error.code == ErrorCode::kUnknown || error.code == ErrorCode::kDeadlineExceeded ||
         error.code == ErrorCode::kInternal || error.code == ErrorCode::kDataLoss;
}

bool is_read_only_admin_method(std::string_view method) {
  return method.starts_with("Get") || method.starts_with("List");
}

std::string_view get_priority_name(WorkClass priority) {
  return kPriorityNames.at(static_cast<size_t>(priority));
}

Result<WorkClass> parse_priority(std::string_view name) {
  const auto* found = std::ranges::find(kPriorityNames, name);
  if (found != kPriorityNames.end()) return static_cast<WorkClass>(found - kPriorityNames.begin());
  return make_error(ErrorCode::kInvalidArgument,
                    "Twinstore-Priority is {}; expected counter, batch or report", quote_text(name));
}

}  // namespace twinstore
