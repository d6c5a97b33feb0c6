#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <string>
#include <tl/expected.hpp>

namespace twinstore {

// The Connect protocol's error codes, with their gRPC numbers.
enum class ErrorCode : uint8_t {
  kUnknown = 2,
  kInvalidArgument = 3,
  kDeadlineExceeded = 4,
  kNotFound = 5,
  kAlreadyExists = 6,
  kPermissionDenied = 7,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kAborted = 10,
  kUnimplemented = 12,
  kInternal = 13,
  kUnavailable = 14,
  kDataLoss = 15,
  kUnauthenticated = 16,
};

struct Error {
  ErrorCode code = ErrorCode::kUnknown;
  std::string message;
  // With kResourceExhausted: how long the caller should wait before a retry.
  uint32_t retry_after_ms = 0;
  // With kResourceExhausted: the cause is a full disk, not load, so retries fail until an operator acts.
  bool is_disk_full = false;
  // The request names something that this node's cluster map lacks, so a later map may accept it.
  bool depends_on_map = false;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

// Receives the result of an asynchronous operation, once.
template <typename T = void>
using Completion = std::function<void(Result<T>)>;

template <typename... Args>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Like make_error(), for an error that is final only if this node's cluster map is current.
template <typename... Args>
tl::unexpected<Error> make_map_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  tl::unexpected<Error> error = make_error(code, format, std::forward<Args>(args)...);
  error.value().depends_on_map = true;
  return error;
}

}  // namespace twinstore
