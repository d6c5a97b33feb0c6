#include "transaction/lock_message.h"

namespace twinstore {

wire::PeerMessage& make_lock_message(const NodeContext& context, const AttemptHeader& header,
                                     const wire::TransactionPlan& plan, const wire::Lock& part) {
  // The rest of the time is kept for the record to commit.
  constexpr int kLockTimePercent = 70;
  const wire::VolumeConfig& log_config = context.map.get_volume(header.log).config();
  wire::PeerMessage& message = context.reset_message(wire::PeerMessage::kLock);
  message.set_required_revision(log_config.revision());
  wire::Lock& lock = *message.mutable_lock();
  lock.MergeFrom(part);
  if (!lock.mutations().empty() || !lock.outcome_suffixes().empty())
    lock.set_transaction_id(plan.transaction_id());
  if (!lock.mutations().empty()) lock.set_author(plan.author());
  lock.set_attempt_id(static_cast<uint64_t>(header.attempt));
  lock.set_log(header.log);
  lock.set_log_tenure(log_config.owner_since_epoch());
  lock.set_priority(static_cast<uint32_t>(header.priority));
  lock.set_age(plan.age());
  const Duration remaining = header.deadline - context.runtime.get_task_time();
  lock.set_lock_timeout_ms(std::max<int64_t>(0, remaining / 1ms * kLockTimePercent / 100));
  return message;
}

}  // namespace twinstore
