#include "transaction/intact_value_finder.h"

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "storage/log_format.h"
#include "storage/value_reference.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/staging/staged_value.h"
#include "transaction/write_list.h"

namespace twinstore {
namespace {

constexpr size_t kMaxSearchCount = 256;
// One event parses all that one read returns.
constexpr size_t kReadBytes = 256 << 10;
// Longer than the longest delay between two requests for one value.
constexpr Duration kIndexIdleTimeout = 60s;

using IndexInterval = boost::icl::interval<LogIndex>;

// The large cells that `entry` writes, by their checksums.
std::map<uint64_t, std::string> extract_large_cells(const LogEntry& entry) {
  std::map<uint64_t, std::string> cells;
  const auto add_cell = [&](Timestamp version, std::string_view value) {
    if (sizeof(version) + value.size() < kMinLargeValueBytes) return;
    std::string cell = make_cell(version, value).value_or("");
    const uint64_t checksum = compute_checksum(cell);
    cells.try_emplace(checksum, std::move(cell));
  };
  visit_commands(decode_entry_body(*entry.payload).command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kStagedValue) add_cell(0, decode_staging_command(message).second);
    if (kind != CommandKind::kCommit) return;
    const auto commit = parse_stored<wire::Commit>(message);
    for (const RecordWrite& write : WriteList(commit)) add_cell(write.version, write.value);
  });
  return cells;
}

}  // namespace

void IntactValueFinder::find_value(DamagedValue value, std::function<void(CellValue)> done) {
  get_store().read_intact_value(value, lifetime_.bind([this, value, done = std::move(done)](CellValue cell) {
    if (cell) return done(std::move(cell));
    if (searches_.size() < kMaxSearchCount) searches_.push_back({value, done});
    if (!is_searching_) start_searches();
  }));
}

void IntactValueFinder::start_searches() {
  index_expiry_.reset();
  is_searching_ = !searches_.empty();
  if (!is_searching_) {
    if (indexed_entries_.empty()) return;
    return runtime_.schedule(kIndexIdleTimeout, index_expiry_.bind([this] {
      positions_.clear();
      indexed_entries_.clear();
    }));
  }
  LogIndex last_index = 0;
  for (const LogRun& run : get_store().get_runs(replica_.get_volume()))
    last_index = std::max(last_index, run.last);
  extend_index(last_index, searches_.size());
}

std::optional<LogRun> IntactValueFinder::find_unindexed_run(LogIndex last_index) {
  const LogIndex applied_index = replica_.is_base_usable() ? replica_.get_applied().index : 0;
  for (const LogRun& run : get_store().get_runs(replica_.get_volume())) {
    const LogIndex first = std::max(run.first, applied_index + 1);
    const LogIndex last = std::min(run.last, last_index);
    if (first > last) continue;
    boost::icl::interval_set<LogIndex> indexes(IndexInterval::closed(first, last));
    indexes -= indexed_entries_[run.epoch];
    if (!indexes.empty())
      return LogRun{run.epoch, boost::icl::first(*indexes.begin()), boost::icl::last(*indexes.begin())};
  }
  return std::nullopt;
}

void IntactValueFinder::extend_index(LogIndex last_index, size_t search_count) {
  const std::optional<LogRun> run = find_unindexed_run(last_index);
  if (!run) return finish_searches(search_count);
  get_store().read_log(replica_.get_volume(), *run, kReadBytes, WorkClass::kBatch,
                       lifetime_.bind([this, last_index, search_count](const std::vector<LogEntry>& entries) {
                         for (const LogEntry& entry : entries) {
                           indexed_entries_[entry.epoch].add(entry.index);
                           for (const auto& [checksum, cell] : extract_large_cells(entry))
                             positions_[checksum] = {entry.epoch, entry.index};
                         }
                         extend_index(last_index, search_count);
                       }));
}

void IntactValueFinder::finish_searches(size_t search_count) {
  for (; search_count > 0; --search_count) {
    Search search = std::move(searches_.front());
    searches_.pop_front();
    const auto found = positions_.find(search.value.checksum);
    if (found == positions_.end()) {
      read_applied_value(std::move(search));
      continue;
    }
    const auto [epoch, index] = found->second;
    return get_store().read_log(
        replica_.get_volume(), {epoch, index, index}, kReadBytes, WorkClass::kBatch,
        lifetime_.bind([this, search, search_count](const std::vector<LogEntry>& entries) {
          if (entries.empty()) {
            read_applied_value(search);
          } else {
            search.done(std::move(extract_large_cells(entries.front()).at(search.value.checksum)));
          }
          finish_searches(search_count - 1);
        }));
  }
  start_searches();
}

// The replica may have applied the value's entry since the first read of its cells.
void IntactValueFinder::read_applied_value(Search search) {
  const CellList::Write* write = replica_.get_cells().find_recent_write(search.value.key);
  if (write != nullptr && write->value && compute_checksum(*write->value) == search.value.checksum)
    return search.done(std::string(*write->value));
  get_store().read_intact_value(std::move(search.value), std::move(search.done));
}

}  // namespace twinstore
