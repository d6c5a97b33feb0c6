#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "disk/aligned_buffer.h"
#include "storage/disk_store.h"

// The byte formats of the log. docs/formats.md describes them.

namespace twinstore {

using SegmentId = uint64_t;

inline constexpr uint32_t kDiskFormatVersion = 5;
// Opening a disk of an earlier version, from this one on, migrates it.
inline constexpr uint32_t kOldestDiskFormatVersion = 2;
// A segment's first block is its header. The second holds the sync mark: an empty frame whose sequence
// number is known to be synced.
inline constexpr uint64_t kSyncMarkOffset = kBlockBytes;
inline constexpr uint64_t kFirstFrameOffset = 2 * kBlockBytes;
inline constexpr size_t kFrameHeaderBytes = 32;
inline constexpr size_t kRecordHeaderBytes = 25;

enum class RecordType : uint8_t { kEntry = 1, kMetadata = 2, kRemoval = 3 };

struct LogRecord {
  RecordType type = RecordType::kEntry;
  VolumeId volume = 0;
  Epoch epoch = 0;
  LogIndex index = 0;
  // Not owned.
  std::string_view payload;
};

// The records of one group commit, which are recovered together or not at all.
struct LogFrame {
  uint64_t sequence = 0;
  uint64_t end_offset = 0;
  std::vector<LogRecord> records;
};

uint64_t compute_checksum(std::string_view data, uint64_t seed = 0);

// An envelope adds a magic string, the format version and a checksum to `body`.
std::string encode_envelope(std::string_view magic, std::string_view body);
// Ignores trailing bytes. Fails with kDataLoss if damaged, and kFailedPrecondition for a version that
// this build does not read.
Result<std::string_view> decode_envelope(std::string_view magic, std::string_view data);

// `data` has passed decode_envelope().
uint32_t get_envelope_version(std::string_view data);

// The salt is random. It seeds frame checksums, so that no payload can imitate a frame.
std::string encode_segment_header(SegmentId segment, uint64_t salt);
Result<uint64_t> decode_segment_salt(SegmentId segment, std::string_view data);

size_t get_frame_size(std::span<const LogRecord> records);
// Writes get_frame_size() bytes, which are valid only at `offset` of a segment with `salt`.
void encode_frame(char* output, uint64_t salt, uint64_t offset, uint64_t sequence,
                  std::span<const LogRecord> records);
// Replaces `records` with those of a part of a frame's body. Returns false if it is malformed.
bool decode_records(std::string_view data, std::vector<LogRecord>& records);
// Visits the valid frames of `data`, which starts at `offset` of its segment, and skips all other bytes.
void scan_frames(std::string_view data, uint64_t salt, uint64_t offset,
                 absl::FunctionRef<void(const LogFrame&)> visit);

}  // namespace twinstore
