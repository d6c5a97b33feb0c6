#pragma once

// The unary Connect protocol (https://connectrpc.com/docs/protocol), for servers and clients.

#include <string_view>

#include "common/http.h"
#include "common/ids.h"
#include "common/message_codec.h"
#include "common/result.h"

namespace twinstore {

// Nodes reduce a longer Connect-Timeout-Ms to this.
inline constexpr Duration kMaxTimeout = 60s;

inline constexpr std::string_view kRecordServicePath = "/twinstore.v1.RecordService/";
inline constexpr std::string_view kMonitorServicePath = "/twinstore.v1.MonitorService/";
inline constexpr std::string_view kAdminServicePath = "/twinstore.v1.AdminService/";
inline constexpr std::string_view kRestoreServicePath = "/twinstore.v1.RestoreService/";
inline constexpr std::string_view kHealthPath = "/healthz";
// A slow node adds this header to its responses, so that the client sends later calls to another node.
inline constexpr std::string_view kSlowNodeHeader = "twinstore-slow-node";
// In the response to a Get whose first key another node owns.
inline constexpr std::string_view kNotOwnerHeader = "twinstore-not-owner";
// In the responses of a node at which counters queue. The client then throttles after a busy reply, and sends
// no hedge.
inline constexpr std::string_view kOverloadedHeader = "twinstore-overloaded";

// Such as "resource_exhausted".
std::string_view get_error_code_name(ErrorCode code);
// Sets the Twinstore-Not-Applied header unless is_outcome_unknown(error).
HttpResponse make_error_response(const Error& error);
// Decodes a response whose status is not 200. A refusal without Twinstore-Not-Applied may come from a proxy
// that forwarded the request, so its code is kUnknown.
Error parse_error_response(const HttpResponse& response);

// False if a request that failed with `error` certainly applied nothing.
bool is_outcome_unknown(const Error& error);

// True for the AdminService methods that change nothing: those named Get* or List*.
bool is_read_only_admin_method(std::string_view method);

// The values of the Twinstore-Priority header: "counter", "batch" and "report".
std::string_view get_priority_name(WorkClass priority);
Result<WorkClass> parse_priority(std::string_view name);

}  // namespace twinstore
