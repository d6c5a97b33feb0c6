#include "transaction/attempt_records.h"

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// Work that holds locks may block a counter, so its reads are not left behind in the disk's queue.
constexpr WorkClass kWorkClass = WorkClass::kCounter;

}  // namespace

void AttemptRecords::add_locks(LockRequest& request) {
  for (const RecordOperation& condition : decode_operations(prepare_.conditions()))
    request.add_lock(condition.key, LockMode::kShared);
  for (const RecordOperation& mutation : decode_operations(prepare_.mutations())) {
    if (!mutation.is_add()) {
      request.add_lock(mutation.key, LockMode::kOverwrite);
      continue;
    }
    adds_.push_back(mutation);
    // The former owner may have shown an inherited add at its commit timestamp. A new add that ran beside
    // it could get a lower timestamp, and change the value without changing that version (C8).
    const bool commutes = mutation.kind == RecordOperation::Kind::kAdd && !is_inherited_;
    request.add_lock(mutation.key, commutes ? LockMode::kAdd : LockMode::kExclusive);
  }
  if (!prepare_.transaction_id().empty()) {
    outcome_key_ = make_outcome_key(prepare_.transaction_id());
    request.add_lock(outcome_key_, LockMode::kExclusive);
  }
}

void AttemptRecords::load(Task done) {
  on_loaded_ = std::move(done);
  pending_load_count_ = 1;
  has_begun_adds_ = true;
  for (const RecordOperation& add : adds_) {
    ++pending_load_count_;
    view_.begin_add(add.key, add.delta, kWorkClass, lifetime_.bind([this] { finish_load(); }));
  }
  if (!is_inherited_) load_checked_records();
  finish_load();
}

void AttemptRecords::load_checked_records() {
  for (const RecordOperation& condition : decode_operations(prepare_.conditions())) {
    ++pending_load_count_;
    view_.read(condition.key, kWorkClass, lifetime_.bind([this, condition](v1::Record record) {
      check_condition(condition, std::move(record));
      finish_load();
    }));
  }
  if (outcome_key_.empty()) return;
  ++pending_load_count_;
  view_.read(outcome_key_, kWorkClass, lifetime_.bind([this](const v1::Record& record) {
    if (auto outcome = decode_outcome(record)) {
      TWINSTORE_PROBE("attempt.find_earlier_outcome");
      *get_refusal_reason().mutable_earlier_outcome() = std::move(*outcome);
    }
    finish_load();
  }));
}

void AttemptRecords::finish_load() {
  if (--pending_load_count_ > 0) return;
  if (!is_inherited_ && !refusal_reason_) check_adds();
  on_loaded_();
}

void AttemptRecords::check_condition(const RecordOperation& condition, v1::Record record) {
  if (record.version() == condition.version || conflict_bytes_ >= kMaxValueBytes) return;
  record.set_key(std::string(condition.key));
  conflict_bytes_ += record.ByteSizeLong();
  *get_refusal_reason().add_conflicts() = std::move(record);
}

void AttemptRecords::check_adds() {
  for (const RecordOperation& add : adds_) {
    const Result<wire::Sum> sum = view_.compute_sum(add.key, add.delta, true);
    if (!sum) {
      get_refusal_reason().set_error(sum.error().message);
    } else if (add.kind == RecordOperation::Kind::kAddReturningValue) {
      v1::AddResult& result = *prepare_.add_results();
      result.set_key(std::string(add.key));
      result.set_value(sum->value());
    }
  }
}

void AttemptRecords::apply_decision(wire::Decision& decision) {
  lifetime_.reset();
  if (decision.commit_timestamp() != 0) {
    for (const RecordOperation& add : adds_) {
      wire::Sum& sum = *decision.add_sums();
      sum = view_.compute_sum(add.key, add.delta, false).value();
      sum.set_version(std::max(sum.version(), decision.commit_timestamp()));
    }
    view_.add_writes(writes_.emplace(prepare_, decision));
  }
  if (has_begun_adds_) {
    for (const RecordOperation& add : adds_) view_.end_add(add.key, add.delta);
  }
}

void AttemptRecords::remove_writes() {
  if (writes_) view_.remove_writes(*writes_);
}

wire::Vote& AttemptRecords::get_refusal_reason() {
  if (!refusal_reason_) refusal_reason_ = std::make_unique<wire::Vote>();
  return *refusal_reason_;
}

}  // namespace twinstore
