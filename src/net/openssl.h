#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace twinstore {

template <auto FreeFunction>
struct OpenSslDeleter {
  void operator()(auto* object) const { FreeFunction(object); }
};

template <typename T, auto FreeFunction>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<FreeFunction>>;

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "unspecified TLS error";
}

}  // namespace twinstore
