#include "storage/log_catalog.h"

#include <algorithm>
#include <tuple>

#include "storage/encoding.h"

namespace twinstore {
namespace {

constexpr std::string_view kManifestMagic = "TWINDISK";

// Whether `index` lies within `run` or directly after it.
bool can_extend(const LogRun& run, Epoch epoch, LogIndex index) {
  return run.epoch == epoch && index >= run.first && (index <= run.last || index - 1 == run.last);
}

}  // namespace

void add_entry_to_runs(std::vector<SegmentRun>& runs, SegmentId segment, Epoch epoch, LogIndex index) {
  // Live writes and resynchronization interleave a few ascending streams.
  constexpr int kMaxStreamCount = 8;
  for (auto item = runs.rbegin();
       item != runs.rend() && item->segment == segment && item - runs.rbegin() < kMaxStreamCount; ++item) {
    if (can_extend(item->run, epoch, index)) {
      item->run.last = std::max(item->run.last, index);
      return;
    }
  }
  runs.push_back({segment, {epoch, index, index}});
}

void LogCatalog::apply_frame(SegmentId segment, const LogFrame& frame) {
  sequence = frame.sequence;
  segment_ends[segment] = frame.end_offset;
  for (const LogRecord& record : frame.records) {
    switch (record.type) {
      case RecordType::kEntry:
        add_entry_to_runs(volumes[record.volume].runs, segment, record.epoch, record.index);
        break;
      case RecordType::kMetadata:
        volumes[record.volume].metadata = record.payload;
        break;
      case RecordType::kRemoval:
        volumes.erase(record.volume);
        break;
    }
  }
}

void LogCatalog::add_entries(SegmentId segment, const LogFrame& frame) {
  for (const LogRecord& record : frame.records) {
    if (record.type != RecordType::kEntry) continue;
    add_entry_to_runs(volumes[record.volume].runs, segment, record.epoch, record.index);
  }
}

void LogCatalog::remove_entries(VolumeId volume, LogRun range) {
  const auto found = volumes.find(volume);
  if (found == volumes.end()) return;
  std::vector<SegmentRun>& kept = found->second.runs;
  for (const auto& [segment, run] : std::exchange(kept, {})) {
    if (!overlaps_range(run, range)) {
      kept.push_back({segment, run});
      continue;
    }
    if (run.first < range.first) kept.push_back({segment, {run.epoch, run.first, range.first - 1}});
    if (run.last > range.last) kept.push_back({segment, {run.epoch, range.last + 1, run.last}});
  }
}

std::set<VolumeId> LogCatalog::remove_unreadable_entries(SegmentId segment, const LogCatalog& readable) {
  std::set<VolumeId> damaged;
  for (auto& [id, volume] : volumes) {
    const std::vector<LogRun> readable_runs = readable.get_runs(id);
    std::vector<SegmentRun> kept;
    for (const SegmentRun& item : volume.runs) {
      if (item.segment != segment) {
        kept.push_back(item);
        continue;
      }
      bool is_complete = false;
      for (const LogRun& run : readable_runs) {
        const LogRun overlap{run.epoch, std::max(run.first, item.run.first),
                             std::min(run.last, item.run.last)};
        if (run.epoch != item.run.epoch || overlap.first > overlap.last) continue;
        kept.push_back({segment, overlap});
        is_complete = overlap.first == item.run.first && overlap.last == item.run.last;
      }
      if (!is_complete) damaged.insert(id);
    }
    volume.runs = std::move(kept);
  }
  return damaged;
}

LogCatalog LogCatalog::select_segment(SegmentId segment) const {
  LogCatalog selected;
  if (const auto end = segment_ends.find(segment); end != segment_ends.end())
    selected.segment_ends.insert(*end);
  for (const auto& [id, volume] : volumes) {
    for (const SegmentRun& item : volume.runs) {
      if (item.segment == segment) selected.volumes[id].runs.push_back(item);
    }
  }
  return selected;
}

void LogCatalog::remove_segments(const std::set<SegmentId>& segments) {
  for (const SegmentId segment : segments) segment_ends.erase(segment);
  for (auto& [id, volume] : volumes) {
    std::erase_if(volume.runs, [&](const SegmentRun& item) { return segments.contains(item.segment); });
  }
}

void LogCatalog::merge_into_successor(SegmentId predecessor) {
  const SegmentId successor = segment_ends.upper_bound(predecessor)->first;
  segment_ends.erase(predecessor);
  for (auto& [id, volume] : volumes) {
    for (auto [segment, run] : std::exchange(volume.runs, {})) {
      if (segment == predecessor) segment = successor;
      SegmentRun* last = volume.runs.empty() ? nullptr : &volume.runs.back();
      if (last != nullptr && last->segment == segment && can_extend(last->run, run.epoch, run.first)) {
        last->run.last = std::max(last->run.last, run.last);
      } else {
        volume.runs.push_back({segment, run});
      }
    }
  }
}

std::vector<LogRun> LogCatalog::get_runs(VolumeId volume) const {
  const auto found = volumes.find(volume);
  if (found == volumes.end()) return {};
  std::vector<LogRun> sorted;
  sorted.reserve(found->second.runs.size());
  for (const SegmentRun& item : found->second.runs) sorted.push_back(item.run);
  std::ranges::sort(sorted, {}, [](const LogRun& run) { return std::tuple(run.epoch, run.first); });
  std::vector<LogRun> merged;
  for (const LogRun& run : sorted) {
    if (!merged.empty() && can_extend(merged.back(), run.epoch, run.first)) {
      merged.back().last = std::max(merged.back().last, run.last);
    } else {
      merged.push_back(run);
    }
  }
  return merged;
}

std::optional<SegmentRun> LogCatalog::find_prefix(VolumeId volume, LogRun run) const {
  const auto found = volumes.find(volume);
  if (found == volumes.end() || run.first > run.last) return std::nullopt;
  std::optional<SegmentRun> prefix;
  for (const auto& [segment, stored] : found->second.runs) {
    if (stored.epoch != run.epoch || stored.first > run.first || stored.last < run.first) continue;
    const LogIndex last = std::min(run.last, stored.last);
    if (!prefix || last >= prefix->run.last) prefix = SegmentRun{segment, {run.epoch, run.first, last}};
  }
  return prefix;
}

Result<> check_readable_entries(SegmentId segment, LogCatalog expected, const LogCatalog& readable) {
  const std::set<VolumeId> damaged = expected.remove_unreadable_entries(segment, readable);
  if (damaged.empty()) return {};
  return make_error(ErrorCode::kDataLoss, "entries of volume {} fail their checksum", *damaged.begin());
}

std::string encode_manifest(const LogCatalog& catalog) {
  std::string body;
  append_sized_bytes(body, catalog.uuid);
  append_integer(body, catalog.sequence);
  append_integer(body, catalog.cell_sequence);
  append_integer<uint32_t>(body, catalog.segment_ends.size());
  for (const auto& [segment, end_offset] : catalog.segment_ends) {
    append_integer(body, segment);
    append_integer(body, end_offset);
  }
  for (const auto& [id, volume] : catalog.volumes) {
    append_integer(body, id);
    append_sized_bytes(body, volume.metadata);
    append_integer<uint32_t>(body, volume.runs.size());
    for (const auto& [segment, run] : volume.runs) {
      for (const uint64_t field : {segment, run.epoch, run.first, run.last}) append_integer(body, field);
    }
  }
  return encode_envelope(kManifestMagic, body);
}

Result<LogCatalog> decode_manifest(std::string_view data) {
  const auto body = decode_envelope(kManifestMagic, data);
  if (!body) return tl::unexpected(body.error());
  ByteReader reader(*body);
  const auto read_field = [&] { return reader.read_integer<uint64_t>(); };
  LogCatalog catalog{.uuid = std::string(reader.read_sized_bytes()),
                     .sequence = read_field(),
                     .cell_sequence = read_field()};
  bool is_consistent = true;
  for (auto count = reader.read_integer<uint32_t>(); count > 0 && reader.is_valid(); --count) {
    const SegmentId segment = read_field();
    is_consistent &= (catalog.segment_ends[segment] = read_field()) >= kFirstFrameOffset;
  }
  while (!reader.get_remainder().empty()) {
    VolumeLog& volume = catalog.volumes[reader.read_integer<VolumeId>()];
    volume.metadata = reader.read_sized_bytes();
    for (auto count = reader.read_integer<uint32_t>(); count > 0 && reader.is_valid(); --count) {
      const SegmentRun item{read_field(), {read_field(), read_field(), read_field()}};
      is_consistent &= catalog.segment_ends.contains(item.segment) && item.run.first <= item.run.last;
      volume.runs.push_back(item);
    }
  }
  if (!reader.is_valid() || !is_consistent) return make_error(ErrorCode::kDataLoss, "malformed contents");
  return catalog;
}

}  // namespace twinstore
