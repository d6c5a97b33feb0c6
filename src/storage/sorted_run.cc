#include "storage/sorted_run.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

struct RowSizes {
  uint32_t key_bytes = 0;
  uint32_t value_bytes = 0;
};

constexpr uint32_t kDeletionSize = UINT32_MAX;
// The offset and the filter's share.
constexpr size_t kIndexBytesPerRow = 6;

}  // namespace

class SortedRun::Cursor final : public RowCursor {
 public:
  Cursor(const SortedRun& run, std::span<const uint32_t> offsets) : run_(run), offsets_(offsets) {
    Cursor::advance();
  }

  void advance() override {
    if (offsets_.empty()) return finish();
    set_row(run_.decode_row(offsets_.front()));
    offsets_ = offsets_.subspan(1);
    // A merge returns to this run only after it has copied rows of the others.
    if (!offsets_.empty()) __builtin_prefetch(&run_.bytes_[offsets_.front()]);
  }

 private:
  const SortedRun& run_;
  std::span<const uint32_t> offsets_;
};

SortedRun::SortedRun(std::atomic<uint64_t>& total_bytes, size_t expected_row_count, size_t expected_bytes)
    : total_bytes_(total_bytes), filter_(expected_row_count) {
  bytes_.reserve(expected_bytes + (expected_row_count * (sizeof(RowSizes) + 1)));
  offsets_.reserve(expected_row_count);
}

std::shared_ptr<const SortedRun> SortedRun::merge_runs(
    std::span<const std::shared_ptr<const SortedRun>> runs) {
  RowCursors cursors;
  size_t row_count = 0;
  size_t byte_count = 0;
  for (const auto& run : runs) {
    cursors.push_back(std::make_unique<Cursor>(*run, run->offsets_));
    row_count += run->offsets_.size();
    byte_count += run->bytes_.size();
  }
  auto merged = std::make_shared<SortedRun>(runs.front()->total_bytes_, row_count, byte_count);
  for (MergingCursor cursor(std::move(cursors), true); cursor.is_valid(); cursor.advance()) {
    const Row& row = cursor.get_row();
    merged->add_row(row.key.front(), row.key.substr(1), row.value);
  }
  merged->depth_ = runs.front()->depth_ + 1;
  merged->finish();
  return merged;
}

void SortedRun::add_row(char tag, std::string_view key, std::optional<std::string_view> value) {
  TWINSTORE_CHECK(bytes_.size() < UINT32_MAX);
  offsets_.push_back(bytes_.size());
  const RowSizes sizes{static_cast<uint32_t>(key.size() + 1),
                       value ? static_cast<uint32_t>(value->size()) : kDeletionSize};
  bytes_.append(reinterpret_cast<const char*>(&sizes), sizeof(sizes));
  bytes_.push_back(tag);
  bytes_.append(key).append(value.value_or(""));
  filter_.add_hash(compute_checksum(key));
  deletion_count_ += value ? 0 : 1;
}

void SortedRun::finish() {
  // Overwritten rows leave a merged run shorter than its sources.
  if (bytes_.capacity() > bytes_.size() + (bytes_.size() / 4)) bytes_.shrink_to_fit();
  counted_bytes_ = bytes_.size() + (offsets_.size() * kIndexBytesPerRow);
  total_bytes_ += counted_bytes_;
}

Row SortedRun::decode_row(uint32_t offset) const {
  RowSizes sizes;
  std::memcpy(&sizes, &bytes_[offset], sizeof(sizes));
  const char* key = &bytes_[offset + sizeof(sizes)];
  Row row{.key = {key, sizes.key_bytes}};
  if (sizes.value_bytes != kDeletionSize) row.value.emplace(key + sizes.key_bytes, sizes.value_bytes);
  return row;
}

std::span<const uint32_t> SortedRun::find_suffix(std::string_view key) const {
  return {
      std::ranges::lower_bound(offsets_, key, {}, [this](uint32_t offset) { return decode_row(offset).key; }),
      offsets_.end()};
}

std::optional<Row> SortedRun::find_row(std::string_view key, uint64_t cell_key_hash) const {
  if (!filter_.may_contain(cell_key_hash)) return std::nullopt;
  const std::span<const uint32_t> suffix = find_suffix(key);
  if (suffix.empty() || decode_row(suffix.front()).key != key) return std::nullopt;
  return decode_row(suffix.front());
}

std::unique_ptr<RowCursor> SortedRun::create_cursor(const EncodedKeyRange& range) const {
  const std::span<const uint32_t> suffix = find_suffix(range.start);
  const size_t later_count = std::min(suffix.size(), find_suffix(range.end).size());
  return std::make_unique<Cursor>(*this, suffix.first(suffix.size() - later_count));
}

uint64_t SortedRun::measure_range(const EncodedKeyRange& range) const {
  const auto find_offset = [this](std::string_view key) -> uint64_t {
    const std::span<const uint32_t> suffix = find_suffix(key);
    return suffix.empty() ? bytes_.size() : suffix.front();
  };
  return find_offset(range.end) - find_offset(range.start);
}

}  // namespace twinstore
