// A page token is either refused as an invalid argument, or resumes inside the requested range.

#include <absl/strings/escaping.h>

#include "common/check.h"
#include "scan/scan_request.h"

namespace twinstore {
namespace {

void check_token(const std::string& token) {
  const ClusterMap map;
  v1::ScanRequest request;
  request.set_start_key("cars/b");
  request.set_end_key("cars/x");
  const uint64_t range_hash = plan_scan(map, request).value().range_hash;

  Result<wire::ScanPosition> position = parse_page_token(token);
  if (!position) return TWINSTORE_CHECK(position.error().code == ErrorCode::kInvalidArgument);
  const std::string canonical_token = format_page_token(*position);
  TWINSTORE_CHECK(format_page_token(parse_page_token(canonical_token).value()) == canonical_token);
  request.set_page_token(token);
  TWINSTORE_CHECK(!plan_scan(map, request) || position->range_hash() == range_hash);

  position->set_range_hash(range_hash);
  request.set_page_token(format_page_token(*position));
  const Result<ScanPlan> plan = plan_scan(map, request);
  if (!plan) return TWINSTORE_CHECK(plan.error().code == ErrorCode::kInvalidArgument);
  TWINSTORE_CHECK(request.start_key() <= plan->start_key && plan->start_key < request.end_key());
}

}  // namespace
}  // namespace twinstore

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  const std::string input(reinterpret_cast<const char*>(data), size);
  twinstore::check_token(input);
  twinstore::check_token(absl::WebSafeBase64Escape(input));
  return 0;
}
