#include "net/frame_decoder.h"

#include <boost/endian/conversion.hpp>
#include <utility>

namespace twinstore {
namespace {

// The size of the frame that starts at `data`, header included, as far as `data` reveals it.
size_t get_frame_size(std::string_view data) {
  if (data.size() < kFrameHeaderBytes) return kFrameHeaderBytes;
  return kFrameHeaderBytes +
         boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(data.data()));
}

}  // namespace

void encode_frame_header(size_t payload_size, char* output) {
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(output), payload_size);
}

Result<> FrameDecoder::decode(std::string_view data, FrameHandler handler) {
  while (true) {
    const size_t size = get_frame_size(partial_frame_.empty() ? data : partial_frame_);
    if (size > kFrameHeaderBytes + kMaxFrameBytes) {
      return make_error(ErrorCode::kInvalidArgument, "a frame of {} bytes exceeds the limit of {}",
                        size - kFrameHeaderBytes, kMaxFrameBytes);
    }
    if (partial_frame_.size() == size) {
      const std::string frame = std::exchange(partial_frame_, {});
      if (!handler(std::string_view(frame).substr(kFrameHeaderBytes))) return {};
    } else if (partial_frame_.empty() && data.size() >= size) {
      if (!handler(data.substr(kFrameHeaderBytes, size - kFrameHeaderBytes))) return {};
      data.remove_prefix(size);
    } else if (data.empty()) {
      return {};
    } else {
      const size_t byte_count = std::min(data.size(), size - partial_frame_.size());
      partial_frame_.reserve(size);
      partial_frame_.append(data.substr(0, byte_count));
      data.remove_prefix(byte_count);
    }
  }
}

}  // namespace twinstore
