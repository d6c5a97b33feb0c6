#include "transaction/command_codec.h"

#include <zstd.h>

#include <memory>

#include "storage/disk_store.h"

namespace twinstore {
namespace {

static_assert(static_cast<char>(CommandKind::kCompressed) == kAwaitedEntryKind);

constexpr int kCompressionLevel = 1;
// Replays, fetches and feeds limit their work by the size of the entries, so a frame is padded to this ratio.
constexpr size_t kMaxCompressionRatio = 5;

}  // namespace

std::string compress_commands(std::string_view commands) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(ZSTD_createCCtx(),
                                                                                   &ZSTD_freeCCtx);
  constexpr size_t kHeadBytes = 1 + sizeof(uint32_t);
  std::string command(kHeadBytes + ZSTD_compressBound(commands.size()), '\0');
  const size_t frame_bytes =
      ZSTD_compressCCtx(kContext.get(), &command[kHeadBytes], command.size() - kHeadBytes, commands.data(),
                        commands.size(), kCompressionLevel);
  TWINSTORE_CHECK(ZSTD_isError(frame_bytes) == 0);
  const size_t message_bytes = std::max(frame_bytes, commands.size() / kMaxCompressionRatio);
  command.resize(kHeadBytes + frame_bytes);
  command.resize(kHeadBytes + message_bytes);
  command[0] = static_cast<char>(CommandKind::kCompressed);
  store_integer<uint32_t>(&command[1], message_bytes);
  return command;
}

std::string expand_commands(std::string_view message) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(ZSTD_createDCtx(),
                                                                                   &ZSTD_freeDCtx);
  const size_t frame_bytes = ZSTD_findFrameCompressedSize(message.data(), message.size());
  const uint64_t size = ZSTD_getFrameContentSize(message.data(), message.size());
  TWINSTORE_CHECK(ZSTD_isError(frame_bytes) == 0 && size / kMaxCompressionRatio <= message.size());
  std::string commands(size, '\0');
  TWINSTORE_CHECK(ZSTD_decompressDCtx(kContext.get(), commands.data(), size, message.data(), frame_bytes) ==
                  size);
  return commands;
}

}  // namespace twinstore
