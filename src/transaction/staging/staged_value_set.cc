#include "transaction/staging/staged_value_set.h"

#include "transaction/record_operation.h"

namespace twinstore {
namespace {

// The rest of a request's time is kept for its commit.
constexpr int kStagingTimePercent = 80;
// Bounds how long the value of a node that has failed takes memory and space.
constexpr Duration kMaxRetention = 60s;
// The sweep does not compete with the reads that follow a failover.
constexpr Duration kSweepDelay = 3s;
constexpr size_t kSweepPageBytes = size_t{1} << 20;

}  // namespace

StagedValueSet::StagedValueSet(OwnerContext& owner, Replica& replica)
    : owner_(owner), replica_(replica), sweep_time_(owner.node.runtime.now() + kSweepDelay) {
  owner_.state.set_staging_observer(std::bind_front(&StagedValueSet::handle_applied_command, this));
}

StagedValueSet::~StagedValueSet() { owner_.state.set_staging_observer(nullptr); }

void StagedValueSet::inherit_values(std::vector<wire::Commit> commits,
                                    std::function<void(std::vector<wire::Commit>)> done) {
  const auto shared = std::make_shared<std::vector<wire::Commit>>(std::move(commits));
  loader_.emplace().load_values(replica_.get_cells(), *shared, [this, shared, done = std::move(done)] {
    for (const auto& [id, bytes] : loader_->get_values()) values_[id] = std::make_shared<Value>(bytes);
    for (wire::Commit& commit : *shared) {
      if (loader_->lacks_value(commit)) loader_->resolve_commit(commit);
    }
    loader_.reset();
    done(std::move(*shared));
  });
}

void StagedValueSet::handle_request(NodeId sender, const wire::StageRequest& request) {
  const Time now = owner_.node.runtime.now();
  const Duration timeout = request.timeout_ms() * 1ms;
  const auto known = std::ranges::find_if(requests_, [&](const Request& other) {
    return other.sender == sender && other.call_id == request.call_id();
  });
  Request& added =
      known != requests_.end()
          ? *known
          : requests_.emplace_back(Request{.sender = sender,
                                           .call_id = request.call_id(),
                                           .priority = static_cast<WorkClass>(request.priority()),
                                           .refusal_time = now + timeout * kStagingTimePercent / 100});
  added.expiry = now + std::min(timeout, kMaxRetention);
  added.ids.clear();
  for (const std::string& id : request.ids()) {
    if (const auto value = values_.find(added.ids.emplace_back(decode_value_id(id))); value != values_.end())
      value->second->expiry = added.expiry;
  }
  advance_requests();
}

bool StagedValueSet::is_staged(const ValueId& id) const {
  const auto found = values_.find(id);
  return found != values_.end() && found->second->epoch == owner_.mirror.get_config().epoch();
}

void StagedValueSet::advance_requests() {
  requests_.remove_if([this](const Request& request) {
    if (owner_.node.runtime.now() >= request.expiry) return true;
    const std::optional<wire::StageReply::Status> status = advance_request(request);
    if (!status && owner_.node.runtime.now() < request.refusal_time) return false;
    wire::PeerMessage message;
    message.set_required_revision(owner_.mirror.get_config().revision());
    wire::StageReply& reply = *message.mutable_stage_reply();
    reply.set_volume(owner_.volume);
    reply.set_call_id(request.call_id);
    reply.set_status(status.value_or(wire::StageReply::STATUS_BUSY));
    reply.set_epoch(owner_.mirror.get_config().epoch());
    owner_.node.transport.send(request.sender, Lane::kData, message);
    return true;
  });
}

std::optional<wire::StageReply::Status> StagedValueSet::advance_request(const Request& request) {
  const NodeContext& node = owner_.node;
  const size_t credit_bytes =
      node.commit_limits.get_budget(request.priority != WorkClass::kCounter).credit_bytes;
  bool is_waiting = false;
  for (const ValueId& id : request.ids) {
    if (is_staged(id)) continue;
    is_waiting = true;
    auto value = values_.find(id);
    if (value != values_.end() && value->second->is_uncommitted) continue;
    if (uncommitted_bytes_ >= credit_bytes || owner_.mirror.is_backlogged()) {
      TWINSTORE_PROBE("values.wait_for_credit");
      return std::nullopt;
    }
    if (value == values_.end()) {
      Value added{node.values.find_value(id), node.memory.make_reservation(request.priority)};
      if (!added.bytes) return wire::StageReply::STATUS_MISSING;
      if (!added.memory.try_resize(id.size)) return wire::StageReply::STATUS_BUSY;
      value = values_.emplace(id, std::make_shared<Value>(std::move(added))).first;
    }
    value->second->expiry = request.expiry;
    log_value(id, *value->second);
  }
  return is_waiting ? std::nullopt : std::optional(wire::StageReply::STATUS_STAGED);
}

void StagedValueSet::log_value(const ValueId& id, Value& value) {
  value.epoch = 0;
  value.is_uncommitted = true;
  uncommitted_bytes_ += id.size;
  owner_.log.add_entry(make_staging_entry(id, *value.bytes));
  owner_.node.values.add_members_as_holders(id);
}

void StagedValueSet::handle_applied_command(std::string_view message) {
  const auto [id, bytes] = decode_staging_command(message);
  if (bytes.empty()) return;
  Value& value = *values_.at(id);
  value.is_uncommitted = false;
  value.epoch = owner_.mirror.get_config().epoch();
  uncommitted_bytes_ -= id.size;
  // A request may log a value, which must not happen while an entry is being applied.
  if (std::exchange(is_advance_posted_, true)) return;
  owner_.node.runtime.post(lifetime_.bind([this] {
    is_advance_posted_ = false;
    advance_requests();
  }));
}

bool StagedValueSet::try_pin(std::string_view mutations, Pins& pins) const {
  for (const ValueId& id : list_value_references(mutations)) {
    if (!is_staged(id)) {
      TWINSTORE_PROBE("values.refuse_unstaged_reference");
      return false;
    }
    pins.push_back(values_.at(id));
  }
  return true;
}

ValueOffsets StagedValueSet::resolve_references(wire::Commit& commit) {
  if (list_value_references(commit.mutations()).empty()) return {};
  return replace_value_references(commit, [this](const ValueId& id) {
    Value& value = *values_.at(id);
    value.expiry = {};
    return value.bytes;
  });
}

void StagedValueSet::tick() {
  const Time now = owner_.node.runtime.now();
  advance_requests();
  std::erase_if(values_, [&](const auto& entry) {
    const auto& [id, value] = entry;
    if (now < value->expiry || value->is_uncommitted || value.use_count() > 1) return false;
    owner_.log.add_encoded_command(make_deletion_command(id));
    return true;
  });
  if (now < sweep_time_) return;
  sweep_time_ = Time::max();
  // The store must first show the entries of earlier owners.
  replica_.write_checkpoint(lifetime_.bind([this] { sweep_cells({kStagedKeyPrefix}); }));
}

void StagedValueSet::sweep_cells(std::string start_key) {
  replica_.get_disk().store.scan({.space = replica_.get_cells().get_space(),
                                  .start_key = std::move(start_key),
                                  .max_bytes = kSweepPageBytes},
                                 WorkClass::kScrub, lifetime_.bind([this](const CellPage& page) {
                                   for (const auto& [key, cell] : page.cells) {
                                     const ValueId id = decode_value_id(key.substr(1));
                                     if (values_.contains(id)) continue;
                                     TWINSTORE_PROBE("values.delete_abandoned_cell");
                                     owner_.log.add_encoded_command(make_deletion_command(id));
                                   }
                                   if (!page.is_last) sweep_cells(page.cells.back().first + '\0');
                                 }));
}

}  // namespace twinstore
