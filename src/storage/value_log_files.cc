#include "storage/value_log_files.h"

#include <algorithm>

#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kLastIndexesMagic = "TWINVALS";
constexpr size_t kVerificationReadBytes = size_t{1} << 20;

std::string get_last_indexes_path(Disk& disk) { return get_log_value_directory(disk).path + "/last-indexes"; }

// The file only saves entries from an early trim, so a damaged one counts as empty.
Result<std::map<ValueFileNumber, LogIndex>> read_last_indexes(Disk& disk) {
  const Result<std::string> data = read_whole_file(disk, get_last_indexes_path(disk));
  if (!data && data.error().code != ErrorCode::kNotFound && data.error().code != ErrorCode::kDataLoss)
    return tl::unexpected(data.error());
  const std::string envelope = data.value_or("");
  std::map<ValueFileNumber, LogIndex> indexes;
  for (ByteReader reader(decode_envelope(kLastIndexesMagic, envelope).value_or(""));
       !reader.get_remainder().empty();) {
    const auto number = reader.read_integer<ValueFileNumber>();
    indexes[number] = reader.read_integer<LogIndex>();
  }
  return indexes;
}

Result<> write_file(const ValueDirectory& directory, VolumeId volume, std::span<const ValueSpan> spans) {
  const uint64_t offset = spans.front().file_offset - kLoggedValuePrefixBytes;
  if (offset == 0) TWINSTORE_TRY_IO(directory.disk.create_directory(directory.path));
  Result<ValueWriter> writer = ValueWriter::open(directory, {volume}, spans.front().file,
                                                 offset == 0 ? FileAccess::kCreate : FileAccess::kUpdate);
  TWINSTORE_TRY_IO(writer);
  if (writer->get_size() != offset) {
    return make_error(ErrorCode::kDataLoss, "{} has {} bytes; expected {}",
                      directory.get_file_path({volume}, spans.front().file), writer->get_size(), offset);
  }
  for (const ValueSpan& span : spans) {
    TWINSTORE_TRY_IO(writer->append(encode_integer(span.id.nonce), 0));
    TWINSTORE_TRY_IO(writer->append(span.bytes, 0));
  }
  // No later write then repeats a synced block.
  TWINSTORE_TRY_IO(writer->append(std::string(align_up(writer->get_size()) - writer->get_size(), '\0'), 0));
  return writer->sync();
}

Result<bool> has_readable_values(Disk& disk, VolumeId volume, const SpannedEntry& entry) {
  const Result<std::string> payload = read_logged_values(disk, volume, entry, nullptr);
  if (!payload && payload.error().code == ErrorCode::kDataLoss) return false;
  return payload.map([](const std::string&) { return true; });
}

}  // namespace

Result<LoggedValueFiles> list_logged_value_files(Disk& disk, const LogCatalog& catalog) {
  const ValueDirectory directory = get_log_value_directory(disk);
  LoggedValueFiles listed;
  const auto names = disk.list_directory(directory.path);
  if (!names && names.error().code == ErrorCode::kNotFound) return listed;
  TWINSTORE_TRY_IO(names);
  const auto last_indexes = read_last_indexes(disk);
  TWINSTORE_TRY_IO(last_indexes);
  // It also lists released files, whose last index a new file must not inherit.
  if (!last_indexes->empty()) listed.last_number = last_indexes->rbegin()->first;
  for (const std::string& name : *names) {
    const auto id = parse_value_file_name(name);
    if (!id) continue;
    const Result<FileSize> size = disk.measure_file(directory.path + '/' + name);
    TWINSTORE_TRY_IO(size);
    LoggedValueFile& file = listed.files.emplace_back(id->second, id->first.volume, size->logical_bytes);
    listed.last_number = std::max(listed.last_number, file.number);
    if (const auto stored = last_indexes->find(file.number); stored != last_indexes->end()) {
      file.last_index = stored->second;
      continue;
    }
    for (const LogRun& run : catalog.get_runs(file.volume))
      file.last_index = std::max(file.last_index, run.last);
  }
  std::ranges::sort(listed.files, {}, &LoggedValueFile::number);
  return listed;
}

Result<> write_last_indexes(Disk& disk, const std::vector<LoggedValueFile>& files) {
  std::string body;
  for (const LoggedValueFile& file : files) {
    append_integer(body, file.number);
    append_integer(body, file.last_index);
  }
  TWINSTORE_TRY_IO(disk.create_directory(get_log_value_directory(disk).path));
  return disk.replace_file(get_last_indexes_path(disk), encode_envelope(kLastIndexesMagic, body));
}

Result<> write_logged_values(Disk& disk, VolumeId volume, std::span<const ValueSpan> spans) {
  while (!spans.empty()) {
    const auto end =
        std::ranges::find_if(spans, [&](const ValueSpan& span) { return span.file != spans.front().file; });
    TWINSTORE_TRY_IO(write_file(get_log_value_directory(disk), volume, {spans.begin(), end}));
    spans = {end, spans.end()};
  }
  return {};
}

Result<std::string> read_logged_values(Disk& disk, VolumeId volume, SpannedEntry entry,
                                       ValueLogIndex* index) {
  const ValueDirectory directory = get_log_value_directory(disk);
  // Each holds the bytes of one span.
  std::deque<ValueReader> readers;
  for (ValueSpan& span : entry.spans) {
    if (span.file != 0) {
      const auto read_value = [&] {
        return readers.emplace_back(directory, CellSpace{volume})
            .read_uncached({span.file, span.file_offset, span.id.size, span.id.checksum});
      };
      Result<std::string_view> bytes = read_value();
      // A transient read error is not taken for damage.
      if (!bytes && bytes.error().code == ErrorCode::kDataLoss) bytes = read_value();
      TWINSTORE_TRY_IO(bytes);
      readers.back().close_file();
      span.bytes = *bytes;
      if (index != nullptr) index->add_value(volume, span);
    }
    span.file = span.file_offset = 0;
  }
  return entry.encode();
}

Result<> verify_logged_values(Disk& disk, RecoveredLog& log) {
  SegmentReader reader(disk);
  std::vector<std::pair<VolumeId, LogRun>> damaged;
  // In the order of the segments, which the reader indexes one at a time.
  for (const auto& [segment, end_offset] : log.catalog.segment_ends) {
    for (const auto& [volume, stored] : log.catalog.select_segment(segment).volumes) {
      if (is_commit_log(volume)) continue;
      for (SegmentRun location : stored.runs) {
        while (location.run.first <= location.run.last) {
          const auto entries = reader.read_entries(volume, location, end_offset, kVerificationReadBytes);
          TWINSTORE_TRY_IO(entries);
          location.run.first += entries->size();
          for (const LogEntry& entry : *entries) {
            const std::optional<SpannedEntry> spanned = decode_spanned_entry(*entry.payload);
            const Result<bool> is_readable = spanned ? has_readable_values(disk, volume, *spanned) : true;
            TWINSTORE_TRY_IO(is_readable);
            if (!*is_readable) damaged.emplace_back(volume, LogRun{entry.epoch, entry.index, entry.index});
          }
        }
      }
    }
  }
  for (const auto& [volume, run] : damaged) {
    log.catalog.remove_entries(volume, run);
    log.damage.push_back(fmt::format("log entry {} of volume {} lost a value", run.first, volume));
  }
  return {};
}

}  // namespace twinstore
