#include "storage/row_cursor.h"

#include <algorithm>

namespace twinstore {

MergingCursor::MergingCursor(RowCursors sources, bool yields_deletions, std::shared_ptr<const void> owner)
    : owner_(std::move(owner)), sources_(std::move(sources)), yields_deletions_(yields_deletions) {
  heap_.reserve(sources_.size());
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (!push_source(index)) return;
  }
  select_row();
}

bool MergingCursor::is_later(size_t first, size_t second) const {
  const int order = sources_[first]->get_row().key.compare(sources_[second]->get_row().key);
  return order != 0 ? order > 0 : first < second;
}

bool MergingCursor::push_source(size_t index) {
  const RowCursor& source = *sources_[index];
  if (!source.is_valid()) {
    if (!source.get_status()) finish(source.get_status());
    return source.get_status().has_value();
  }
  heap_.push_back(index);
  std::ranges::push_heap(heap_, [this](size_t first, size_t second) { return is_later(first, second); });
  return true;
}

size_t MergingCursor::pop_source() {
  std::ranges::pop_heap(heap_, [this](size_t first, size_t second) { return is_later(first, second); });
  const size_t index = heap_.back();
  heap_.pop_back();
  return index;
}

bool MergingCursor::skip_key() {
  // It advances last, because that invalidates the key.
  const size_t newest = pop_source();
  while (!heap_.empty() && sources_[heap_.front()]->get_row().key == sources_[newest]->get_row().key) {
    const size_t older = pop_source();
    sources_[older]->advance();
    if (!push_source(older)) return false;
  }
  sources_[newest]->advance();
  return push_source(newest);
}

void MergingCursor::select_row() {
  while (!heap_.empty()) {
    const Row& row = sources_[heap_.front()]->get_row();
    if (row.value || yields_deletions_) return set_row(row);
    ++thread_merged_deletion_count;
    if (!skip_key()) return;
  }
  finish();
}

void MergingCursor::advance() {
  if (skip_key()) select_row();
}

}  // namespace twinstore
