#include "transaction/direct/direct_committer.h"

#include "common/check.h"
#include "transaction/attempt.h"
#include "transaction/commit_coordinator.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr size_t kMaxCallCount = 1024;
constexpr uint32_t kBusyRetryMs = 100;
// An older request does not start, so its result need not be remembered for longer.
constexpr Duration kMaxRequestAge = 10s;
// The load ends after this long without a call.
constexpr Duration kLoadIdleTimeout = 500ms;

wire::CommitResult make_busy_result(VolumeId volume) {
  return make_failed_result(
      {ErrorCode::kResourceExhausted,
       fmt::format("volume {} has too many writes, locks or disk reads in progress", volume), kBusyRetryMs});
}

}  // namespace

class DirectCommitter::Call final : public LockRequest {
 public:
  Call(DirectCommitter& committer, CallId id, wire::ForwardedCommit& request)
      : committer_(committer),
        owner_(committer.owner_),
        id_(id),
        plan_(std::move(*request.mutable_plan())),
        lock_(*plan_.mutable_parts(0)),
        lock_deadline_(owner_.node.runtime.now() + request.timeout_ms() * 1ms) {
    lock_.set_transaction_id(plan_.transaction_id());
    lock_.set_priority(request.priority());
    lock_.set_lock_timeout_ms(request.timeout_ms());
    rank = {request.priority(), plan_.age(), id.second};
  }

  void tick(Time now) {
    if (stage_ == Stage::kWaitingForCredit &&
        committer_.can_start(static_cast<WorkClass>(lock_.priority()))) {
      stage_ = Stage::kLocking;
      records_.add_locks(*this);
      if (owner_.locks.acquire(*this)) handle_grant();
    } else if (stage_ <= Stage::kLocking && now >= lock_deadline_) {
      finish(make_busy_result(owner_.volume));
    } else if (stage_ == Stage::kLocking) {
      owner_.locks.recheck_waiter(*this);
    }
  }

  [[nodiscard]] bool is_finished() const { return stage_ == Stage::kFinished; }

  void handle_grant() override {
    stage_ = Stage::kChecking;
    records_.check([this] { finish_check(); });
  }
  // It waits in no other volume.
  void handle_wound() override {}

 private:
  enum class Stage : uint8_t { kWaitingForCredit, kLocking, kChecking, kLogged, kFinished };

  void finish_check() {
    const std::optional<wire::Vote> refusal = records_.take_refusal();
    StagedValueSet::Pins pins;
    if (refusal && refusal->has_earlier_outcome()) {
      wire::CommitResult result;
      result.set_earlier_outcome(refusal->earlier_outcome());
      finish(std::move(result));
    } else if (refusal ? refusal->is_overloaded()
                       : !committer_.writer_.get_staged_values().try_pin(lock_.mutations(), pins)) {
      finish(make_busy_result(owner_.volume));
    } else if (refusal || LockTable::has_predecessor(*this) || !owner_.can_log() ||
               !check_restores(owner_.node.map, lock_)) {
      TWINSTORE_PROBE("direct.use_commit_log");
      finish({});
    } else {
      log_commit();
    }
  }

  void log_commit() {
    TWINSTORE_PROBE("direct.log_commit");
    stage_ = Stage::kLogged;
    has_voted = true;
    wire::StoredOutcome& outcome = *plan_.mutable_outcome();
    outcome.clear_request_hash();
    v1::CommitResponse& response = *outcome.mutable_response();
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(owner_.clock.generate_timestamp());
    // The entry may commit in a later epoch, whose members are in one site.
    response.set_durability(v1::DURABILITY_TWO_DISK_GROUPS);
    wire::Commit commit;
    commit.set_timestamp(response.version());
    commit.set_outcome(outcome.SerializeAsString());
    copy_outcome_suffixes(lock_, commit);
    commit.set_transaction_id(plan_.transaction_id());
    commit.set_author(plan_.author());
    commit.set_allocated_mutations(lock_.release_mutations());
    // A released lock may let another transaction log, which must not happen while an entry is being applied.
    committer_.writer_.write_direct_commit(std::move(commit), lifetime_.bind([this] {
      owner_.node.runtime.post(lifetime_.bind([this] { report_commit(); }));
    }));
  }

  void report_commit() {
    wire::CommitResult result;
    *result.mutable_response() = plan_.outcome().response();
    finish(std::move(result));
    committer_.on_release_();
  }

  void finish(wire::CommitResult result) {
    stage_ = Stage::kFinished;
    records_.cancel();
    owner_.locks.release(*this);
    committer_.record_result(id_, std::move(result));
  }

  DirectCommitter& committer_;
  OwnerContext& owner_;
  const CallId id_;
  wire::TransactionPlan plan_;
  wire::Lock& lock_;
  AttemptRecords records_{owner_.records, owner_.overwrites, lock_};
  const Time lock_deadline_;
  Stage stage_ = Stage::kWaitingForCredit;
  Lifetime lifetime_;
};

DirectCommitter::DirectCommitter(OwnerContext& owner, CommitWriter& writer, Task on_release)
    : owner_(owner), writer_(writer), on_release_(std::move(on_release)) {}

DirectCommitter::~DirectCommitter() = default;

void DirectCommitter::handle_request(NodeId sender, wire::ForwardedCommit& request) {
  const CallId id{sender, request.call_id()};
  // Another tenure has no record of the refused calls, and may have other keys.
  if (Tenure{request.log_tenure()} != get_tenure(owner_.node.map, owner_.volume)) return;
  if (const auto known = results_.find(id); known != results_.end()) return send_result(id, known->second);
  if (calls_.contains(id)) return;
  owner_.clock.observe(request.plan().age());
  if (owner_.clock.generate_timestamp() >= request.plan().age() + kMaxRequestAge / 1us) {
    TWINSTORE_PROBE("direct.refuse_old_request");
    return send_result(
        id, make_failed_result(
                {ErrorCode::kUnknown,
                 fmt::format("the request reached volume {} late; resend the same request", owner_.volume)}));
  }
  // The two volumes of a split may keep different uncommitted entries (S8).
  if (owner_.node.map.is_split_pending(owner_.volume)) return record_result(id, {});
  if (calls_.size() >= kMaxCallCount) return record_result(id, make_busy_result(owner_.volume));
  (calls_[id] = std::make_unique<Call>(*this, id, request))->tick(owner_.node.runtime.now());
  log_load_state(true);
}

bool DirectCommitter::can_start(WorkClass work_class) const {
  return has_logged_load_ && owner_.state.is_loading() && writer_.has_credit(work_class);
}

void DirectCommitter::log_load_state(bool is_loading) {
  if (is_loading == has_logged_load_ || has_logged_load_ != owner_.state.is_loading()) return;
  wire::LoadState state;
  state.set_is_loading(has_logged_load_ = is_loading);
  owner_.log.add_command(CommandKind::kLoadState, state);
  owner_.log.flush_soon();
}

void DirectCommitter::record_result(CallId id, wire::CommitResult result) {
  expiries_.emplace_back(owner_.clock.generate_timestamp() + kMaxRequestAge / 1us, id);
  send_result(id, results_[id] = std::move(result));
}

void DirectCommitter::send_result(CallId id, wire::CommitResult result) const {
  wire::PeerMessage message;
  result.set_call_id(id.second);
  *message.mutable_commit_result() = std::move(result);
  // A node that has staged values must learn of the epoch for which it has to stage them again.
  message.set_required_revision(owner_.mirror.get_config().revision());
  owner_.node.transport.send(id.first, Lane::kData, message);
}

void DirectCommitter::tick(Time now) {
  if (!calls_.empty()) load_end_time_ = now + kLoadIdleTimeout;
  log_load_state(now < load_end_time_);
  std::erase_if(calls_, [](const auto& entry) { return entry.second->is_finished(); });
  for (const auto& [id, call] : calls_) call->tick(now);
  for (; !expiries_.empty() && expiries_.front().first <= owner_.clock.generate_timestamp();
       expiries_.pop_front())
    results_.erase(expiries_.front().second);
}

}  // namespace twinstore
