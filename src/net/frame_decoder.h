#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

// A frame is a 32-bit little-endian payload size followed by the payload.
inline constexpr size_t kFrameHeaderBytes = 4;
inline constexpr size_t kMaxFrameBytes = size_t{64} << 20;

void encode_frame_header(size_t payload_size, char* output);

// Splits a byte stream into frames. It copies only a frame that spans two calls.
class FrameDecoder {
 public:
  // Returns false to stop decoding for good.
  using FrameHandler = absl::FunctionRef<bool(std::string_view payload)>;

  // Fails if a frame exceeds kMaxFrameBytes.
  Result<> decode(std::string_view data, FrameHandler handler);
  [[nodiscard]] bool has_partial_frame() const { return !partial_frame_.empty(); }

 private:
  std::string partial_frame_;
};

}  // namespace twinstore
