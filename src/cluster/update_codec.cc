#include "cluster/update_codec.h"

#include <zstd.h>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMinCompressedBytes = 2048;
constexpr size_t kMaxUpdateBytes = size_t{256} << 20;

}  // namespace

wire::MapUpdate pack_update(const wire::MapUpdate& update) {
  if (update.ByteSizeLong() < kMinCompressedBytes) return update;
  const std::string bytes = update.SerializeAsString();
  wire::MapUpdate packed;
  packed.set_revision(update.revision());
  std::string& frame = *packed.mutable_compressed();
  frame.resize(ZSTD_compressBound(bytes.size()));
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 3);
  TWINSTORE_CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  frame.shrink_to_fit();
  return packed;
}

bool unpack_update(const std::string& frame, wire::MapUpdate& update) {
  // The error values of this function exceed any size.
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxUpdateBytes) return false;
  std::string bytes(size, '\0');
  return ZSTD_decompress(bytes.data(), size, frame.data(), frame.size()) == size &&
         update.ParseFromString(bytes);
}

std::optional<wire::MapUpdate> unpack_if_compressed(const wire::MapUpdate& packed) {
  if (packed.compressed().empty()) return packed;
  wire::MapUpdate update;
  return unpack_update(packed.compressed(), update) ? std::optional(std::move(update)) : std::nullopt;
}

}  // namespace twinstore
