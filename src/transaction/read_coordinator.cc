#include "transaction/read_coordinator.h"

#include "common/keys.h"
#include "common/request_trace.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// Each volume may reply with up to kMaxRequestBytes before the total is known to be too large.
constexpr int kMaxActivePartCount = 12;

// Replaces each conflict with its record in `current`, unless that satisfies the condition by now.
void update_conflicts(wire::StoredOutcome& outcome, v1::GetResponse& current) {
  google::protobuf::RepeatedPtrField<v1::Record> stored;
  stored.Swap(outcome.mutable_response()->mutable_conflicts());
  auto record = current.mutable_records()->begin();
  for (int index = 0; index < stored.size(); ++index) {
    if (stored[index].key() < kFirstRecordKey) continue;
    const bool is_satisfied =
        index < outcome.condition_versions_size() && record->version() == outcome.condition_versions(index);
    *outcome.mutable_response()->add_conflicts() = std::move(is_satisfied ? stored[index] : *record);
    ++record;
  }
}

}  // namespace

void ReadCoordinator::get(RequestContext request, v1::GetRequest keys, Completion<v1::GetResponse> done) {
  if (keys.keys().empty()) return done(v1::GetResponse());
  PendingRead read{.request = request};
  read.office_hash = hash_office(request.trace);
  for (std::string& key : *keys.mutable_keys()) {
    add_to_part(read, context_.map.find_key_volume(key), read.response.records_size()).may_use_copy =
        keys.nearest_copy();
    read.response.add_records()->set_key(std::move(key));
  }
  read.done = std::move(done);
  start(std::move(read));
}

void ReadCoordinator::read_outcomes(RequestContext request, const std::vector<OutcomeQuery>& queries,
                                    Completion<std::vector<OutcomeCell>> done) {
  if (queries.empty()) return done(std::vector<OutcomeCell>());
  PendingRead read{.request = request};
  for (const OutcomeQuery& query : queries) {
    std::string key = make_outcome_key(query.cell_id);
    add_to_part(read, context_.map.find_related_volume(query.volume, key), read.response.records_size());
    read.response.add_records()->set_key(std::move(key));
  }
  read.done = [this, request, queries, done = std::move(done)](const Result<v1::GetResponse>& response) {
    if (!response && response.error().code == ErrorCode::kInvalidArgument && queries.size() > 1)
      return read_outcomes_in_halves(request, queries, done);
    if (!response) return done(tl::unexpected(response.error()));
    std::vector<OutcomeCell> cells;
    for (const v1::Record& record : response->records())
      cells.push_back({record.version(), decode_outcome(record)});
    done(std::move(cells));
  };
  start(std::move(read));
}

void ReadCoordinator::read_outcomes_in_halves(RequestContext request,
                                              const std::vector<OutcomeQuery>& queries,
                                              Completion<std::vector<OutcomeCell>> done) {
  const auto middle = queries.begin() + std::ssize(queries) / 2;
  read_outcomes(request, {queries.begin(), middle},
                [this, request, rest = std::vector(middle, queries.end()),
                 done = std::move(done)](Result<std::vector<OutcomeCell>> first) {
                  if (!first) return done(std::move(first));
                  read_outcomes(request, rest,
                                [first = std::move(*first), done](Result<std::vector<OutcomeCell>> cells) {
                                  if (cells) cells->insert(cells->begin(), first.begin(), first.end());
                                  done(std::move(cells));
                                });
                });
}

void ReadCoordinator::report_outcome(RequestContext request, wire::StoredOutcome outcome,
                                     Completion<v1::CommitResponse> done) {
  if (!outcome.error().empty()) return done(make_error(ErrorCode::kInvalidArgument, "{}", outcome.error()));
  v1::CommitResponse& response = *outcome.mutable_response();
  if (response.outcome() == v1::OUTCOME_COMMITTED) return done(std::move(response));
  v1::GetRequest keys;
  for (const v1::Record& conflict : response.conflicts()) {
    // A condition on an outcome cell has no record to report.
    if (conflict.key() >= kFirstRecordKey) keys.add_keys(conflict.key());
  }
  auto report_conflicts = [this, request, outcome,
                           done = std::move(done)](Result<v1::GetResponse> current) mutable {
    auto& conflicts = *outcome.mutable_response()->mutable_conflicts();
    if (current) {
      update_conflicts(outcome, *current);
      return done(std::move(*outcome.mutable_response()));
    }
    if (current.error().code == ErrorCode::kInvalidArgument && conflicts.size() > 1) {
      // The records have grown beyond one reply. A single record always fits.
      conflicts.DeleteSubrange(1, conflicts.size() - 1);
      return report_outcome(request, std::move(outcome), std::move(done));
    }
    done(make_error(ErrorCode::kUnavailable, "reading conflicts: {}", current.error().message));
  };
  get(request, std::move(keys), std::move(report_conflicts));
}

ReadCoordinator::Part& ReadCoordinator::add_to_part(PendingRead& read, VolumeId volume, int index) const {
  Part& part = read.parts[volume];
  part.split_count = context_.map.get_splits().get_split_count(volume);
  part.indexes.push_back(index);
  return part;
}

bool ReadCoordinator::follow_splits(PendingRead& read) const {
  const auto is_current = [this](const auto& entry) {
    return entry.second.split_count == context_.map.get_splits().get_split_count(entry.first);
  };
  if (std::ranges::all_of(read.parts, is_current)) return false;
  TWINSTORE_PROBE("split.divide_read_again");
  for (const auto& [volume, part] : std::exchange(read.parts, {})) {
    for (const int index : part.indexes)
      add_to_part(read, context_.map.find_related_volume(volume, read.response.records(index).key()), index);
  }
  return true;
}

void ReadCoordinator::start(PendingRead read) {
  for (const auto& [volume, part] : read.parts) {
    if (const Result<> available = check_volume_available(context_, volume, false); !available) {
      return read.done(tl::unexpected(available.error()));
    }
  }
  read.memory = context_.memory.make_reservation(read.request.priority);
  const uint64_t id = ++next_id_;
  PendingRead& pending = reads_.emplace(id, std::move(read)).first->second;
  send_parts(id, pending, context_.runtime.get_task_time());
}

void ReadCoordinator::send_parts(uint64_t id, PendingRead& read, Time now) {
  int count = 0;
  for (auto& [volume, part] : read.parts) {
    if (++count > kMaxActivePartCount) break;
    if (std::exchange(part.may_use_copy, false)) part.is_at_copy = try_ask_copy(id, read, volume, part);
    if (part.is_at_copy) continue;
    if (!part.is_sent || part.call.needs_resend(context_, volume, now)) send_part(id, read, volume, part);
  }
}

bool ReadCoordinator::try_ask_copy(uint64_t id, const PendingRead& read, VolumeId volume, const Part& part) {
  wire::CopyRead request;
  request.set_volume(volume);
  for (const int index : part.indexes) request.add_keys(read.response.records(index).key());
  return copies_.try_read(read.request, std::move(request),
                          std::bind_front(&ReadCoordinator::handle_copy_reply, this, id, volume));
}

void ReadCoordinator::handle_copy_reply(uint64_t id, VolumeId volume,
                                        std::optional<wire::CopyReadReply> copy_reply) {
  const auto entry = reads_.find(id);
  if (entry == reads_.end()) return;
  PendingRead& read = entry->second;
  if (!copy_reply) {
    read.parts.at(volume).is_at_copy = false;
    return send_parts(id, read, context_.runtime.get_task_time());
  }
  read.response.set_may_be_stale(true);
  wire::ReadReply reply;
  reply.set_volume(volume);
  reply.set_read_id(id);
  reply.mutable_records()->Swap(copy_reply->mutable_records());
  handle_reply(reply);
}

void ReadCoordinator::send_part(uint64_t id, PendingRead& read, VolumeId volume, Part& part) {
  const NodeId owner = context_.map.find_owner_node(volume);
  const InFlightMessages::Id message_id{owner, wire::PeerMessage::kRead, volume, id};
  if (part.is_sent && !part.call.has_owner_changed(context_, volume) &&
      context_.in_flight.contains(message_id))
    return;
  wire::PeerMessage& message = context_.reset_message(wire::PeerMessage::kRead);
  wire::Read& request = *message.mutable_read();
  request.set_volume(volume);
  request.set_read_id(id);
  request.set_split_count(part.split_count);
  request.set_is_repeated(std::exchange(part.is_sent, true));
  request.set_priority(static_cast<uint32_t>(read.request.priority));
  message.set_work_class(request.priority());
  request.set_timeout_ms(
      std::max<int64_t>(0, (read.request.deadline - context_.runtime.get_task_time()) / 1ms));
  for (const int index : part.indexes) request.add_keys(read.response.records(index).key());
  // Shares matter only while the owner has a queue for this node.
  if (context_.fragments.is_receiving(owner)) request.set_office_hash(read.office_hash);
  if (!context_.link.is_paced(owner, message)) return part.call.send(context_, volume, message);
  const LinkScheduler::Route route{owner, Lane::kData, read.request.priority, read.office_hash,
                                   read.request.deadline};
  read.is_link_busy = read.is_link_busy || !context_.link.has_room(route, message);
  if (read.is_link_busy) return;
  message.set_required_revision(context_.map.get_volume(volume).config().revision());
  context_.link.send_message(route, {&message_id, 1}, message);
  part.call.record_send(context_, volume);
}

void ReadCoordinator::handle_reply(wire::ReadReply& reply) {
  const auto entry = reads_.find(reply.read_id());
  if (entry == reads_.end()) return;
  PendingRead& read = entry->second;
  const auto part = read.parts.extract(reply.volume());
  if (part.empty()) return;
  for (int position = 0; position < reply.records_size(); ++position) {
    v1::Record& source = *reply.mutable_records(position);
    v1::Record& record = *read.response.mutable_records(part.mapped().indexes.at(position));
    read.bytes += source.value().text().size() + source.value().data().size();
    record.set_version(source.version());
    record.set_allocated_value(source.release_value());
  }
  if (reply.is_too_large() || read.bytes > kMaxRequestBytes) {
    reads_.extract(entry).mapped().done(make_error(
        ErrorCode::kInvalidArgument,
        "keys: the records exceed the limit of {} bytes per reply; read fewer keys", kMaxRequestBytes));
  } else if (!reply.damaged_key().empty() && reply.is_disk_busy()) {
    reads_.extract(entry).mapped().done(
        make_error(ErrorCode::kUnavailable, "the value of key {:?} awaits its repair from another copy",
                   reply.damaged_key()));
  } else if (!reply.damaged_key().empty()) {
    reads_.extract(entry).mapped().done(make_damaged_value_error(reply.damaged_key()));
  } else if (reply.is_link_busy()) {
    cancel_parts(entry->first, read);
    reads_.extract(entry).mapped().done(tl::unexpected(LinkScheduler::make_refusal()));
  } else if (reply.is_disk_busy()) {
    reads_.extract(entry).mapped().done(tl::unexpected(ReadBacklog::make_refusal(reply.volume())));
  } else if (reply.is_busy() || !read.memory.try_resize(read.bytes)) {
    reads_.extract(entry).mapped().done(tl::unexpected(MemoryBudget::make_refusal()));
  } else if (read.parts.empty()) {
    const auto finished = reads_.extract(entry);
    finished.mapped().memory.resize(0);
    finished.mapped().done(std::move(finished.mapped().response));
  } else {
    if (read.parts.size() >= kMaxActivePartCount) send_parts(entry->first, read, context_.runtime.now());
  }
}

void ReadCoordinator::cancel_parts(uint64_t id, const PendingRead& read) const {
  for (const auto& [volume, part] : read.parts) {
    if (!part.is_sent ||
        !context_.map.are_in_different_sites(context_.node, context_.map.find_owner_node(volume)))
      continue;
    wire::PeerMessage message;
    // In the class of the request, which it must not overtake.
    message.set_work_class(static_cast<uint32_t>(read.request.priority));
    wire::Read& request = *message.mutable_read();
    request.set_volume(volume);
    request.set_read_id(id);
    request.set_split_count(part.split_count);
    request.set_is_repeated(true);
    context_.send_to_owner(volume, message);
  }
}

Result<> ReadCoordinator::check_progress(const PendingRead& read, Time now) const {
  if (read.is_link_busy) return tl::unexpected(LinkScheduler::make_refusal());
  for (const auto& [volume, part] : read.parts) {
    if (Result<> available = check_volume_available(context_, volume, false); !available) return available;
  }
  if (!is_due(read.request, now)) return {};
  return make_error(ErrorCode::kUnavailable, "volume {} did not answer the read before the deadline",
                    read.parts.begin()->first);
}

void ReadCoordinator::tick() {
  const Time now = context_.runtime.now();
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    auto& [id, read] = *entry;
    if (const Result<> progress = check_progress(read, now); !progress) {
      if (read.is_link_busy) cancel_parts(id, read);
      reads_.extract(entry++).mapped().done(tl::unexpected(progress.error()));
      continue;
    }
    if (follow_splits(read)) {
      // Under a new id, it receives no reply that was meant for the former parts.
      auto divided = reads_.extract(entry++);
      divided.key() = ++next_id_;
      send_parts(divided.key(), divided.mapped(), now);
      reads_.insert(std::move(divided));
      continue;
    }
    send_parts(id, read, now);
    ++entry;
  }
}

}  // namespace twinstore
