#include "transaction/foreign_cell_purger.h"

#include "cluster/key_share.h"
#include "transaction/purged_keys.h"

namespace twinstore {
namespace {

// One event selects a page's keys, and one event on each copy deletes them.
constexpr size_t kPageCellCount = 4096;
constexpr size_t kPageBytes = size_t{4} << 20;

}  // namespace

bool ForeignCellPurger::has_foreign_cells() const {
  return !is_purge_finished(owner_.state.get_purge_progress(), share_);
}

void ForeignCellPurger::tick() {
  if (!has_foreign_cells() || is_reading_ || owner_.state.get_applied_purge_count() < awaited_count_ ||
      !owner_.can_log() || owner_.mirror.is_backlogged())
    return;
  if (awaited_count_ == 0) {
    // Once this has committed, so have the takeover's writes.
    const wire::ForeignCellPurge::Progress& progress = owner_.state.get_purge_progress();
    const bool is_resumed = progress.split_count() == share_.split_count();
    return log_purge({}, is_resumed ? std::string_view(progress.next_key()) : kFirstRecordKey);
  }
  is_reading_ = true;
  if (std::exchange(has_written_checkpoint_, true)) return read_page();
  replica_.write_checkpoint(lifetime_.bind([this] { read_page(); }));
}

void ForeignCellPurger::read_page() {
  const auto purge_page = [this](const CellPage& page) {
    is_reading_ = false;
    wire::ForeignCellPurge purge;
    std::string_view previous_key;
    for (const auto& [key, cell] : page.cells) {
      if (!contains_cell(share_, key)) add_purged_key(key, std::exchange(previous_key, key), purge);
    }
    if (!purge.suffixes().empty()) TWINSTORE_PROBE("split.purge_foreign_cells");
    log_purge(std::move(purge), page.is_last ? "" : page.cells.back().first + '\0');
  };
  replica_.get_disk().store.scan({.space = replica_.get_cells().get_space(),
                                  .start_key = owner_.state.get_purge_progress().next_key(),
                                  .end_key = std::string(kEndRecordKey),
                                  .max_bytes = kPageBytes,
                                  .max_count = kPageCellCount,
                                  .cancellation = lifetime_.make_token(),
                                  .summarizes_large_cells = true},
                                 WorkClass::kResync, lifetime_.bind(purge_page));
}

void ForeignCellPurger::log_purge(wire::ForeignCellPurge purge, std::string_view next_key) {
  purge.mutable_progress()->set_split_count(share_.split_count());
  purge.mutable_progress()->set_next_key(std::string(next_key));
  awaited_count_ = owner_.state.get_applied_purge_count() + 1;
  owner_.log.add_command(CommandKind::kForeignCellPurge, purge);
  owner_.log.flush_soon();
}

}  // namespace twinstore
