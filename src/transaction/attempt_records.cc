#include "transaction/attempt_records.h"

#include "common/check.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

// A vote carries at most this many bytes of conflicting records. The client's node reads larger ones.
constexpr size_t kMaxConflictBytes = 64 << 10;

void add_conflict(wire::Vote& refusal, const RecordOperation& condition, Timestamp version) {
  v1::Record& conflict = *refusal.add_conflicts();
  conflict.set_key(std::string(condition.key));
  conflict.set_version(version);
  refusal.add_condition_versions(condition.version);
}

}  // namespace

std::optional<wire::Vote> AttemptRecords::find_outdated_condition(const LockTable& locks) const {
  for (const RecordOperation& condition : decode_operations(lock_.conditions())) {
    // An undecided delete may satisfy a condition on version 0.
    if (condition.version == 0 || !locks.is_in_use(condition.key)) continue;
    const std::optional<RecordHead> head = view_.try_read_head(condition.key);
    if (!head || head->version <= condition.version) continue;
    TWINSTORE_PROBE("attempt.refuse_outdated_condition");
    wire::Vote refusal;
    add_conflict(refusal, condition, head->version);
    // The record may lack an acknowledged write, so the entry node reads it for the reply.
    refusal.set_omits_conflict_values(true);
    return refusal;
  }
  return std::nullopt;
}

void AttemptRecords::add_locks(LockRequest& request) {
  for (const RecordOperation& condition : decode_operations(lock_.conditions())) {
    if (condition.kind == RecordOperation::Kind::kCondition) {
      request.add_lock(condition.key, LockMode::kShared);
    } else if (condition.key < condition.end_key) {
      ranges_.push_back({std::string(condition.key), std::string(condition.end_key)});
      request.add_range_lock(ranges_.back());
    }
  }
  for (const RecordOperation& mutation : decode_operations(lock_.mutations())) {
    if (!mutation.is_add()) {
      request.add_lock(mutation.key, LockMode::kOverwrite);
      has_value_reference_ |= mutation.has_value_reference();
      continue;
    }
    adds_.push_back(mutation);
    const bool commutes = mutation.kind == RecordOperation::Kind::kAdd && !lock_.locks_adds_exclusively();
    request.add_lock(mutation.key, commutes ? LockMode::kAdd : LockMode::kExclusive);
  }
  for (const std::string& suffix : lock_.outcome_suffixes())
    outcome_keys_.push_back(make_outcome_key(lock_.transaction_id()).append(suffix));
  for (const std::string& key : outcome_keys_) request.add_lock(key, LockMode::kExclusive);
}

bool AttemptRecords::needs_busy_disk() const {
  const auto needs_disk = [this](const RecordOperation& operation) {
    return view_.needs_disk_for_head(operation.key);
  };
  return view_.is_disk_busy(lock_.lock_timeout_ms() * 1ms) &&
         (!ranges_.empty() || std::ranges::any_of(adds_, needs_disk) ||
          std::ranges::any_of(decode_operations(lock_.conditions()), needs_disk));
}

// Work that holds locks may block a counter, so its reads have a counter's priority.
void AttemptRecords::check(Task done) {
  if (needs_busy_disk()) {
    TWINSTORE_PROBE("attempt.refuse_for_disk_backlog");
    get_refusal().set_is_overloaded(true);
    return done();
  }
  on_checked_ = std::move(done);
  pending_load_count_ = 1;
  has_begun_adds_ = true;
  for (const RecordOperation& add : adds_) {
    ++pending_load_count_;
    view_.begin_add(add.key, add.delta, lifetime_.bind([this] { finish_load(); }));
  }
  for (const RecordOperation& condition : decode_operations(lock_.conditions())) {
    if (condition.kind != RecordOperation::Kind::kCondition) continue;
    if (!ranges_.empty()) condition_keys_.push_back(condition.key);
    ++pending_load_count_;
    load_condition(condition);
  }
  if (lock_.undo_feed_version() != 0) check_undo_overwrites();
  std::ranges::sort(condition_keys_);
  for (const KeyRange& range : ranges_) {
    ++pending_load_count_;
    check_range(range);
  }
  for (const std::string& key : outcome_keys_) {
    if (is_copy_cell(key)) continue;
    ++pending_load_count_;
    view_.read(key, WorkClass::kCounter, lifetime_.bind([this](const v1::Record& cell) {
      check_name(cell);
      finish_load();
    }),
               lifetime_.make_token());
  }
  finish_load();
}

void AttemptRecords::load_condition(const RecordOperation& condition) {
  view_.read_head(condition.key, lifetime_.bind([this, condition](const RecordHead& head) {
    check_condition(condition, head);
    finish_load();
  }),
                  lifetime_.make_token());
}

void AttemptRecords::check_undo_overwrites() {
  absl::flat_hash_set<std::string_view> versioned_keys;
  for (const RecordOperation& condition : decode_operations(lock_.conditions())) {
    if (condition.version != 0) versioned_keys.insert(condition.key);
  }
  for (const RecordOperation& mutation : decode_operations(lock_.mutations())) {
    if (versioned_keys.contains(mutation.key) ||
        !overwrites_.may_have_overwrite(mutation.key, lock_.undo_feed_version()))
      continue;
    ++pending_load_count_;
    // No record has this version, so the key becomes a conflict.
    load_condition({.kind = RecordOperation::Kind::kCondition, .key = mutation.key, .version = UINT64_MAX});
  }
}

// It reads at most the keys that have conditions and one more, whatever the size of the range.
void AttemptRecords::check_range(const KeyRange& range) {
  if (refusal_) return finish_load();
  const size_t max_count = std::ranges::lower_bound(condition_keys_, range.end) -
                           std::ranges::lower_bound(condition_keys_, range.start) + 1;
  view_.list_keys(range, max_count, lifetime_.make_token(), [this, end_key = range.end](RangeKeyPage page) {
    const auto phantom = std::ranges::find_if(page.keys, [this](std::string_view key) {
      return !std::ranges::binary_search(condition_keys_, key);
    });
    if (phantom == page.keys.end())
      return page.next_key.empty() ? finish_load() : check_range({page.next_key, end_key});
    TWINSTORE_PROBE("attempt.find_phantom");
    view_.read_head(*phantom, lifetime_.bind([this, key = *phantom](const RecordHead& head) {
      TWINSTORE_CHECK(head.version != 0);
      check_condition({.kind = RecordOperation::Kind::kCondition, .key = key}, head);
      finish_load();
    }),
                    lifetime_.make_token());
  });
}

void AttemptRecords::check_name(const v1::Record& cell) {
  const std::optional<wire::StoredOutcome> outcome = decode_outcome(cell);
  if (!outcome || allows_request(*outcome, lock_)) return;
  TWINSTORE_PROBE("attempt.find_earlier_outcome");
  get_refusal().set_earlier_outcome(outcome->response().outcome());
}

void AttemptRecords::check_condition(const RecordOperation& condition, const RecordHead& head) {
  if (head.version < condition.version && condition.key == make_outcome_key(kUndoFenceId)) return;
  if (head.version == condition.version || conflict_bytes_ > kMaxConflictBytes) return;
  const size_t bytes = condition.key.size() + head.cell_bytes;
  if (conflict_bytes_ > 0 && conflict_bytes_ + bytes > kMaxConflictBytes) return;
  conflict_bytes_ += bytes;
  add_conflict(get_refusal(), condition, head.version);
}

void AttemptRecords::finish_load() {
  if (--pending_load_count_ > 0) return;
  if (!refusal_) {
    check_adds();
  } else if (conflict_bytes_ > kMaxConflictBytes) {
    refusal_->set_omits_conflict_values(true);
  } else if (!std::exchange(has_loaded_conflicts_, true)) {
    return load_conflicts();
  }
  on_checked_();
}

void AttemptRecords::load_conflicts() {
  pending_load_count_ = 1 + refusal_->conflicts_size();
  for (v1::Record& conflict : *refusal_->mutable_conflicts()) {
    view_.read(conflict.key(), WorkClass::kCounter,
               lifetime_.bind([this, &conflict](const v1::Record& record) {
                 conflict.MergeFrom(record);
                 if (is_value_damaged(record)) refusal_->set_omits_conflict_values(true);
                 finish_load();
               }),
               lifetime_.make_token());
  }
  finish_load();
}

void AttemptRecords::check_adds() {
  for (const RecordOperation& add : adds_) {
    if (const Result<> valid = view_.check_add(add.key, add.delta); !valid) {
      // Concurrent adds may abort, or bring the record back into range.
      if (!lock_.locks_adds_exclusively()) return get_refusal().set_needs_exclusive_adds(true);
      error_ = valid.error().message;
      return;
    }
    if (add.kind == RecordOperation::Kind::kAddReturningValue) {
      v1::AddResult& result = *results_.Add();
      result.set_key(std::string(add.key));
      result.set_value(view_.compute_sum(add.key, add.delta).value());
    }
  }
}

void AttemptRecords::cancel() {
  lifetime_.reset();
  if (!std::exchange(has_begun_adds_, false)) return;
  for (const RecordOperation& add : adds_) view_.end_add(add.key, add.delta);
}

std::optional<wire::Vote> AttemptRecords::take_refusal() {
  return refusal_ ? std::optional(std::move(*refusal_)) : std::nullopt;
}

wire::Vote& AttemptRecords::get_refusal() {
  if (!refusal_) refusal_ = std::make_unique<wire::Vote>();
  return *refusal_;
}

}  // namespace twinstore
