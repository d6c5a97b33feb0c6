#include "transaction/staging/value_stager.h"

#include <xxhash.h>

#include <algorithm>

#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/staging/staged_value.h"

namespace twinstore {
namespace {

// A smaller cell could not adopt the log's copy of its value.
static_assert(CommitLimits().min_staged_bytes >= kMinLargeValueBytes);

constexpr Duration kResendInterval = 300ms;
constexpr uint32_t kBusyRetryMs = 100;

tl::unexpected<Error> make_busy_error(std::string message) {
  return tl::unexpected(Error{ErrorCode::kResourceExhausted, std::move(message), kBusyRetryMs});
}

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kResourceExhausted;
}

}  // namespace

bool ValueStager::should_stage(const v1::Mutation& mutation) const {
  return mutation.has_put() && get_encoded_size(mutation.put()) >= context_.commit_limits.min_staged_bytes &&
         !parse_outcome_mutation_key(mutation.key());
}

bool ValueStager::is_paced(const Call& call) const {
  return call.charge.bytes > context_.commit_limits.max_unpaced_bytes;
}

bool ValueStager::is_outdated(VolumeId volume, const Part& part) const {
  const wire::VolumeInfo* info = context_.map.find_volume(volume);
  return info == nullptr || part.epoch != info->config().epoch();
}

void ValueStager::commit(RequestContext request, const v1::CommitRequest& body, const CommitOptions& options,
                         CommitCompletion done) {
  if (std::ranges::none_of(body.mutations(), std::bind_front(&ValueStager::should_stage, this)))
    return router_.commit(request, body, options, std::move(done));
  // Another process of this node may have used any id.
  if (next_call_id_ == 0) next_call_id_ = context_.runtime.generate_random() / 2;
  Call& call = calls_[++next_call_id_] = {
      .request = request, .body = body, .options = options, .done = std::move(done)};
  call.charge.is_deferrable = request.priority != WorkClass::kCounter;
  for (int index = 0; index < body.mutations_size(); ++index) {
    if (should_stage(body.mutations(index))) add_value(call, index);
  }
  advance_call(next_call_id_);
}

void ValueStager::add_value(Call& call, int mutation_index) {
  v1::Mutation& mutation = *call.body.mutable_mutations(mutation_index);
  std::string bytes;
  append_operation(bytes, mutation);
  StagedPut& put = call.options.staged_puts[mutation_index];
  put.operation_hash = hash_operation(bytes);
  bytes.erase(0, bytes.size() - get_encoded_size(mutation.put()));
  v1::Value().Swap(mutation.mutable_put());
  const ValueId id{context_.runtime.generate_random(), static_cast<uint32_t>(bytes.size()),
                   XXH3_64bits(bytes.data(), bytes.size())};
  append_operation(put.operation,
                   RecordOperation{RecordOperation::Kind::kPut, mutation.key(), make_value_reference(id)});
  call.charge.bytes += id.size;
  const VolumeId volume = context_.map.find_key_volume(mutation.key());
  call.split_counts[volume] = context_.map.get_splits().get_split_count(volume);
  call.parts[volume].values.push_back({id, std::make_shared<const std::string>(std::move(bytes))});
}

bool ValueStager::try_reserve_space(Call& call) {
  const auto has_room = [&](const auto& part) { return space_.has_volume_room(part.first, call.charge); };
  if (!space_.has_room(call.charge) || !std::ranges::all_of(call.parts, has_room)) return false;
  space_.add_bytes(call.charge.bytes);
  for (const auto& [volume, part] : call.parts) space_.charge_volume(volume, call.charge);
  call.stage = Stage::kStaging;
  return true;
}

void ValueStager::advance_call(uint64_t call_id) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end() || entry->second.stage == Stage::kCommitting) return;
  Call& call = entry->second;
  for (const auto& [volume, part] : call.parts) {
    if (const Result<> current = check_split_count(context_.map, volume, call.split_counts.at(volume));
        !current)
      return finish_call(call_id, tl::unexpected(current.error()));
    if (const Result<> available = check_volume_available(context_, volume, true); !available)
      return finish_call(call_id, tl::unexpected(available.error()));
  }
  if (call.stage == Stage::kWaitingForSpace && !try_reserve_space(call))
    return TWINSTORE_PROBE("values.wait_for_space");
  const Time now = context_.runtime.now();
  // The request follows the fragments on their lane.
  const auto is_ready =
      is_paced(call) ? &ValueSender::Transfer::is_finished : &ValueSender::Transfer::is_sent;
  bool is_staged = true;
  for (auto& [volume, part] : call.parts) {
    if (is_outdated(volume, part)) send_values(call_id, call, volume, part);
    is_staged &= part.is_staged;
    if (part.is_staged || now < part.resend_time || !std::ranges::all_of(part.transfers, is_ready)) continue;
    part.resend_time = now + kResendInterval;
    send_request(call_id, call, volume, std::max<Duration>(call.request.deadline - now, 1ms));
  }
  if (!is_staged) return;
  call.stage = Stage::kCommitting;
  // The result may destroy the call before the router returns.
  router_.commit(call.request, v1::CommitRequest(call.body), CommitOptions(call.options),
                 std::bind_front(&ValueStager::handle_result, this, call_id));
}

void ValueStager::send_values(uint64_t call_id, const Call& call, VolumeId volume, Part& part) {
  const ClusterMap& map = context_.map;
  const wire::VolumeConfig& config = map.get_volume(volume).config();
  if (part.epoch != 0) TWINSTORE_PROBE("values.stage_again");
  part = {.values = std::move(part.values), .epoch = config.epoch()};
  std::vector<NodeId> nodes{map.find_owner_node(volume)};
  for (const wire::Member& member : config.members()) {
    const NodeId node = map.get_disk(member.disk()).node();
    // A remote owner would send the value back across the link.
    const bool saves_crossing =
        map.are_in_different_sites(node, nodes.front()) && !map.are_in_different_sites(node, context_.node);
    if (node != nodes.front() && (is_paced(call) || saves_crossing) &&
        context_.leases.get_unreachable_duration(node) == 0ns)
      nodes.push_back(node);
  }
  for (const ValueSender::Value& value : part.values) {
    sender_.send_value(
        value, volume, call.request.priority, nodes, [this, call_id] { advance_call(call_id); },
        part.transfers);
  }
}

void ValueStager::send_request(uint64_t call_id, const Call& call, VolumeId volume, Duration timeout) const {
  const wire::VolumeInfo* info = context_.map.find_volume(volume);
  if (info == nullptr || info->config().owner() == 0) return;
  wire::PeerMessage message;
  message.set_required_revision(info->config().revision());
  wire::StageRequest& request = *message.mutable_stage_request();
  request.set_volume(volume);
  request.set_call_id(call_id);
  request.set_priority(static_cast<uint32_t>(call.request.priority));
  request.set_timeout_ms(timeout / 1ms);
  for (const ValueSender::Value& value : call.parts.at(volume).values)
    request.add_ids(encode_value_id(value.id));
  context_.send_to_disk(info->config().owner(), choose_bulk_lane(call.request.priority), std::move(message));
}

void ValueStager::handle_message(NodeId sender, wire::PeerMessage& message) {
  if (message.has_value_fragment()) return sender_.handle_fragment(message);
  if (message.has_value_ack()) return sender_.handle_ack(sender, message.value_ack());
  handle_reply(message.stage_reply());
}

void ValueStager::handle_reply(const wire::StageReply& reply) {
  const auto call = calls_.find(reply.call_id());
  if (call == calls_.end() || call->second.stage != Stage::kStaging) return;
  Part& part = call->second.parts.at(reply.volume());
  if (part.is_staged || reply.epoch() != part.epoch) return;
  if (reply.status() == wire::StageReply::STATUS_BUSY) {
    return finish_call(reply.call_id(), make_busy_error(fmt::format(
                                            "volume {} has too many writes in progress", reply.volume())));
  }
  part.is_staged = reply.status() == wire::StageReply::STATUS_STAGED;
  if (!part.is_staged) {
    TWINSTORE_PROBE("values.send_missing_value");
    part.epoch = 0;
  }
  advance_call(reply.call_id());
}

void ValueStager::handle_result(uint64_t call_id, Result<v1::CommitResponse> result, bool is_stored) {
  Call& call = calls_.at(call_id);
  const bool is_unknown = !result && result.error().code == ErrorCode::kUnknown;
  // An owner refuses a reference to a value of an earlier epoch (V1).
  const bool needs_staging = (is_unknown || (!result && is_refusal(result.error()))) &&
                             std::ranges::any_of(call.parts, [this](const auto& part) {
                               return is_outdated(part.first, part.second);
                             });
  if (!needs_staging || is_due(call.request, context_.runtime.now()))
    return finish_call(call_id, std::move(result), is_stored);
  call.stage = Stage::kStaging;
  context_.runtime.post(lifetime_.bind([this, call_id] { advance_call(call_id); }));
}

void ValueStager::finish_call(uint64_t call_id, Result<v1::CommitResponse> result, bool is_stored) {
  const Call call = std::move(calls_.extract(call_id).mapped());
  if (call.stage != Stage::kWaitingForSpace) {
    space_.remove_bytes(call.charge.bytes);
    for (const auto& [volume, part] : call.parts) {
      space_.refund_volume(volume, call.charge);
      if (!result || is_stored || result->outcome() != v1::OUTCOME_COMMITTED)
        send_request(call_id, call, volume, 0ns);
    }
    const auto is_waiting = [](const auto& other) { return other.second.stage == Stage::kWaitingForSpace; };
    if (std::ranges::any_of(calls_, is_waiting)) context_.runtime.post(lifetime_.bind([this] { tick(); }));
  }
  call.done(std::move(result), is_stored);
}

void ValueStager::tick() {
  sender_.tick();
  std::vector<std::pair<WorkClass, uint64_t>> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.stage != Stage::kCommitting) call_ids.emplace_back(call.request.priority, call_id);
  }
  std::ranges::sort(call_ids);
  for (const auto& [priority, call_id] : call_ids) {
    const Call& call = calls_.at(call_id);
    if (!is_due(call.request, context_.runtime.now())) {
      advance_call(call_id);
      continue;
    }
    const auto requested = std::ranges::find_if(call.parts, [](const auto& part) {
      return !part.second.is_staged && part.second.resend_time != 0ns;
    });
    finish_call(call_id,
                requested == call.parts.end()
                    ? make_busy_error(fmt::format(
                          "{} bytes of values were not transferred before the deadline", call.charge.bytes))
                    : make_error(ErrorCode::kUnavailable,
                                 "volume {} did not store a value before the deadline", requested->first));
  }
}

}  // namespace twinstore
