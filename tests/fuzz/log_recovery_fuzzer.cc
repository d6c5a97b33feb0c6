// Writes a valid log, damages its files as the input directs, and recovers it. Recovery must report damage
// or return every entry, and each entry that it returns must be readable and correct.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "storage/disk_layout.h"
#include "storage/log_recovery.h"
#include "storage/segment_reader.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

constexpr VolumeId kVolumeCount = 3;

using Files = std::map<std::string, std::string>;

std::string create_payload(VolumeId volume, Epoch epoch, LogIndex index) {
  return fmt::format("{}/{}/{}{}", volume, epoch, index, std::string(index * 37 % 600, 'x'));
}

// Returns the catalog of all frames. The manifest is a checkpoint of an earlier or the same state.
LogCatalog generate_log(FuzzedDataProvider& input, const Disk& disk, Files& files) {
  LogCatalog catalog{.uuid = "uuid"};
  const auto segment_count = input.ConsumeIntegralInRange<SegmentId>(1, 3);
  for (SegmentId segment = 1; segment <= segment_count; ++segment) {
    const uint64_t salt = segment * 1'000'003;
    std::string& data = files[get_segment_path(disk, segment)] = encode_segment_header(segment, salt);
    data.resize(kFirstFrameOffset);
    catalog.segment_ends[segment] = kFirstFrameOffset;
    // Until a manifest names a segment, the loss of the whole file is not detectable.
    files[get_manifest_path(disk)] = encode_manifest(catalog);
    for (int count = input.ConsumeIntegralInRange(0, 8); count > 0; --count) {
      LogRecord record{.type = static_cast<RecordType>(std::max(1, input.ConsumeIntegralInRange(-4, 3))),
                       .volume = input.ConsumeIntegralInRange<VolumeId>(0, kVolumeCount - 1),
                       .epoch = input.ConsumeIntegralInRange<Epoch>(1, 2),
                       .index = input.ConsumeIntegralInRange<LogIndex>(1, 16)};
      const std::string payload = create_payload(record.volume, record.epoch, record.index);
      record.payload = payload;
      const uint64_t offset = data.size();
      data.resize(offset + get_frame_size({&record, 1}));
      const LogFrame frame{catalog.sequence + 1, data.size(), {record}};
      encode_frame(&data[offset], salt, offset, frame.sequence, frame.records);
      catalog.apply_frame(segment, frame);
      if (input.ConsumeBool()) files[get_manifest_path(disk)] = encode_manifest(catalog);
    }
    encode_frame(&data[kSyncMarkOffset], salt, kSyncMarkOffset, catalog.sequence, {});
  }
  return catalog;
}

void damage_files(FuzzedDataProvider& input, Files& files) {
  while (input.remaining_bytes() > 0 && !files.empty()) {
    const auto file = std::next(files.begin(), input.ConsumeIntegralInRange<int>(0, std::ssize(files) - 1));
    std::string& data = file->second;
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, data.size());
    const int kind = input.ConsumeIntegralInRange(0, 9);
    if (kind == 0) {
      files.erase(file);
    } else if (kind == 1) {
      data.resize(offset);
    } else {
      const std::string bytes = kind == 2
                                    ? data.substr(input.ConsumeIntegralInRange<size_t>(0, data.size()), 512)
                                    : input.ConsumeRandomLengthString(64);
      data.replace(offset, bytes.size(), bytes);
    }
  }
}

void check_entries(Disk& disk, const LogCatalog& catalog) {
  SegmentReader reader(disk);
  for (const auto& [id, volume] : catalog.volumes) {
    for (const SegmentRun& item : volume.runs) {
      const auto entries =
          reader.read_entries(id, item, catalog.segment_ends.at(item.segment), SIZE_MAX).value();
      TWINSTORE_CHECK(entries.size() == item.run.last - item.run.first + 1);
      for (const LogEntry& entry : entries) {
        TWINSTORE_CHECK(*entry.payload == create_payload(id, entry.epoch, entry.index));
      }
    }
  }
}

void check_recovery(FuzzedDataProvider& input) {
  static const TemporaryDirectory kDirectory;
  Disk disk(kDirectory.get_path(), DiskMode::kReal, false);
  std::filesystem::remove_all(get_log_directory(disk));
  std::filesystem::remove(get_manifest_path(disk));
  std::filesystem::create_directory(get_log_directory(disk));

  Files files;
  const LogCatalog expected = generate_log(input, disk, files);
  const Files intact_files = files;
  damage_files(input, files);
  if (files.empty()) return;
  for (const auto& [path, data] : files)
    TWINSTORE_CHECK(disk.open_file(path, FileAccess::kCreate).value()->append(data));

  const RecoveredLog log = recover_log(disk, LogVerification::kAllSegments).value();
  check_entries(disk, log.catalog);
  if (files == intact_files) TWINSTORE_CHECK(log.damage.empty());
  if (!log.damage.empty()) return;
  // Without the sync mark, the loss of the last frames cannot be told from a torn tail.
  const std::string last_path = get_segment_path(disk, expected.segment_ends.rbegin()->first);
  const std::string_view mark =
      std::string_view(intact_files.at(last_path)).substr(kSyncMarkOffset, kFrameHeaderBytes);
  if (files.at(last_path).find(mark, kSyncMarkOffset) != kSyncMarkOffset) return;
  TWINSTORE_CHECK(encode_manifest(log.catalog) == encode_manifest(expected));
}

}  // namespace
}  // namespace twinstore

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // A valid envelope lets the input reach the manifest's parser.
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (const auto catalog = twinstore::decode_manifest(twinstore::encode_envelope("TWINDISK", bytes))) {
    TWINSTORE_CHECK(twinstore::decode_manifest(twinstore::encode_manifest(*catalog)));
  }
  FuzzedDataProvider input(data, size);
  twinstore::check_recovery(input);
  return 0;
}
