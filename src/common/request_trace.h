#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

// Names the node that answered and the time of the arrival, so it leads to the right lines of the right log.
struct RequestId {
  NodeId node = 0;
  // Microseconds since 1970, raised where that makes it unique.
  uint64_t micros = 0;

  // Such as "17-66467a3f1c2d8".
  [[nodiscard]] std::string format() const;
  static std::optional<RequestId> parse(std::string_view text);
};

// Who sent a client request, and where its time went.
struct RequestTrace {
  RequestId id;
  // The text has static storage.
  std::string_view method;
  // A call that needs admission. No other counts as load, or as slow.
  bool is_record_call = false;
  std::string address;
  // These are empty until the token has been accepted. They are valid UTF-8.
  std::string token_name;
  std::string office;
  std::string actor;
  WorkClass priority = WorkClass::kCounter;

  std::string first_key;
  uint32_t operation_count = 0;
  size_t body_bytes = 0;
  bool has_outcome = false;
  bool has_failed_condition = false;
  // A write of this request has committed or has no result, so a later refusal must not say that the request
  // applied nothing (L5). make_reply_error() applies that rule.
  bool may_have_applied = false;

  // The ends of the stages that the request has passed.
  Time arrival_time{};
  std::optional<Time> body_time;
  std::optional<Time> start_time;
  std::optional<Time> result_time;
  // Of a commit: as in wire::LockTiming.
  std::optional<Duration> lock_duration;
  Duration lock_wait{};
  VolumeId last_voting_volume = 0;

  // Set for a Commit. Call it, before the reply, if the reply is delayed on purpose. That is no backlog.
  std::function<void()> release_admission;
};

// Identifies the office of `trace` to other nodes. It is 0 if `trace` is null.
uint32_t hash_office(const RequestTrace* trace);

// The value of the header Twinstore-Actor is percent-encoded UTF-8.
inline constexpr std::string_view kActorHeader = "twinstore-actor";
inline constexpr size_t kMaxActorBytes = 64;
std::string encode_actor(std::string_view actor);
// Fails with kInvalidArgument.
Result<std::string> decode_actor(std::string_view header_value);

inline constexpr std::string_view kRequestIdHeader = "twinstore-request-id";

}  // namespace twinstore
