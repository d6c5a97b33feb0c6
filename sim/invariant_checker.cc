#include "sim/invariant_checker.h"

#include <algorithm>

#include "cluster/generation.h"
#include "cluster/status.h"
#include "common/check.h"
#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/staging/staged_value.h"

namespace twinstore::sim {
namespace {

constexpr Duration kSampleInterval = 100ms;
// An undecided attempt asks its commit log more often than this.
constexpr Duration kMaxQueryInterval = 600ms;

v1::Mutation make_mutation(const RecordOperation& operation) {
  v1::Mutation mutation;
  mutation.set_key(std::string(operation.key));
  if (operation.is_add()) {
    mutation.mutable_add()->set_delta(operation.delta);
  } else if (operation.kind == RecordOperation::Kind::kPut) {
    *mutation.mutable_put() = decode_record(make_cell(1, operation.value)).value();
  } else {
    mutation.mutable_delete_();
  }
  return mutation;
}

// Each part with the volume that voted for it, and again with each volume that was split off since.
auto list_volume_parts(const ClusterMap& map, const wire::CommitRecord& record) {
  std::vector<std::pair<VolumeId, const wire::CommitRecord::Part&>> parts;
  for (const wire::CommitRecord::Part& part : record.parts()) parts.emplace_back(part.volume(), part);
  for (size_t index = 0; index < parts.size(); ++index) {
    const wire::CommitRecord::Part& part = parts[index].second;
    for (const VolumeId child : map.get_splits().get_children(parts[index].first)) {
      if (part.vote_epoch() < map.get_volume(child).origin().epoch()) parts.emplace_back(child, part);
    }
  }
  return parts;
}

}  // namespace

InvariantChecker::InvariantChecker(World& world, const ClusterMap& map, const std::deque<Disk>& disks)
    : world_(world), map_(map), disks_(disks) {
  world_.repeat(kSampleInterval, [this] { record_in_sync_members(); });
}

void InvariantChecker::observe_metadata(VolumeId volume, const std::string& metadata) {
  if (has_accepted_loss_) return;
  if (!volumes_[volume].history.add_lineage(parse_stored<wire::Lineage>(metadata))) {
    world_.report_violation("one history: an epoch of volume {} has two different starts", volume);
  }
}

void InvariantChecker::observe_durable_entry(DiskId disk, VolumeId volume, const LogEntry& entry) {
  if (has_accepted_loss_) return;
  for (const VolumeId child : map_.get_splits().get_children(volume)) {
    if (!map_.get_splits().has_inherited_epoch(child, volume, entry.epoch)) continue;
    volumes_[child].history.inherit_branch(volumes_[volume].history, entry.epoch);
    observe_durable_entry(disk, child, entry);
  }
  Entry& known = volumes_[volume].entries[{entry.epoch, entry.index}];
  known.disks.insert(disk);
  if (!known.payload) {
    known.payload = entry.payload;
    index_entry(volume, entry);
  } else if (*known.payload != *entry.payload) {
    world_.report_violation("one history: entry {}/{} of volume {} has another payload on disk {}",
                            entry.epoch, entry.index, volume, disk);
  }
}

void InvariantChecker::index_entry(VolumeId volume, const LogEntry& entry) {
  const LogPosition position{entry.epoch, entry.index};
  const EntryBody body = decode_entry_body(*entry.payload);
  add_committed(volume, volumes_[volume].history.get_ancestor(position, body.commit_index));
  visit_commands(body.command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kRecord) {
      const auto record = parse_stored<wire::CommitRecord>(message);
      LoggedRecord& logged = records_[{volume, record.timestamp()}];
      const bool is_repeated = logged.record.attempt_id() == record.attempt_id();
      logged = {position, record, is_repeated ? logged.time : world_.now()};
      discarded_records_.erase({volume, record.timestamp()});
      transaction_records_[record.transaction_id()].emplace(volume, record.timestamp());
    } else if (kind == CommandKind::kCommit) {
      const auto commit = parse_stored<wire::Commit>(message);
      if (commit.log() == 0 && !commit.has_format2_decision())
        return index_direct_commit(volume, position, commit);
      part_positions_[{{commit.log(), commit.timestamp()}, volume}].insert(position);
      check_discard({commit.log(), commit.timestamp()});
      check_mutation_count(volume, commit);
    } else if (kind == CommandKind::kStagedValue) {
      const auto [id, bytes] = decode_staging_command(message);
      if (bytes.empty()) return;
      staged_values_[id].bytes = bytes;
      staged_values_[id].positions.insert(position);
    } else if (kind == CommandKind::kRelease) {
      const auto release = parse_stored<wire::Release>(message);
      const bool is_epoch_start =
          volumes_[volume].history.get_ancestor(position, entry.index - 1).epoch != entry.epoch;
      for (const Timestamp timestamp : release.timestamps()) {
        const RecordId id{volume, timestamp};
        if (is_epoch_start) discarded_records_.insert(id);
        is_epoch_start ? check_discard(id) : check_release(id);
      }
    }
  });
}

// The volume's entry stands for the record of a commit log.
void InvariantChecker::index_direct_commit(VolumeId volume, LogPosition position,
                                           const wire::Commit& commit) {
  wire::CommitRecord record;
  record.set_timestamp(commit.timestamp());
  record.set_transaction_id(commit.transaction_id());
  *record.mutable_outcome() = parse_stored<wire::StoredOutcome>(commit.outcome());
  wire::CommitRecord::Part& part = *record.add_parts();
  part.set_volume(volume);
  part.set_mutations(commit.mutations());
  records_[{volume, commit.timestamp()}] = {position, std::move(record), world_.now()};
  transaction_records_[commit.transaction_id()].emplace(volume, commit.timestamp());
}

void InvariantChecker::check_mutation_count(VolumeId volume, const wire::Commit& commit) {
  const auto logged = records_.find({commit.log(), commit.timestamp()});
  // A forced recovery may have dropped the volume.
  const wire::VolumeInfo* row = map_.find_volume(volume);
  if (logged == records_.end() || row == nullptr || row->salvage_epoch() != 0) return;
  for (const auto& [part_volume, part] : list_volume_parts(map_, logged->second.record)) {
    if (part_volume == volume &&
        decode_operations(part.mutations()).size() != decode_operations(commit.mutations()).size()) {
      world_.report_violation("durability: volume {} lost a staged value of transaction {}", volume,
                              commit.transaction_id());
    }
  }
}

void InvariantChecker::check_staged_values(const wire::CommitRecord& record, v1::Durability durability) {
  for (const wire::CommitRecord::Part& part : record.parts()) {
    const auto is_durable = [&](LogPosition position) {
      return volumes_[part.volume()].history.can_commit(position) &&
             measure_durability(part.volume(), position) >= durability;
    };
    for (const ValueId& id : list_value_references(part.mutations())) {
      if (std::ranges::any_of(staged_values_[id].positions, is_durable)) continue;
      world_.report_violation(
          "durability: transaction {} was acknowledged with {}, but volume {} has not synced its value that "
          "widely",
          record.transaction_id(), v1::Durability_Name(durability), part.volume());
    }
  }
}

void InvariantChecker::check_discard(RecordId id) {
  if (!discarded_records_.contains(id)) return;
  const wire::CommitRecord& record = records_.at(id).record;
  const auto is_logged = [&](const wire::CommitRecord::Part& part) {
    return !part_positions_[{id, part.volume()}].empty();
  };
  if (acknowledged_durabilities_.contains(id) || std::ranges::any_of(record.parts(), is_logged)) {
    world_.report_violation("durability: commit log {} discarded transaction {}, which took effect", id.first,
                            record.transaction_id());
  }
}

void InvariantChecker::check_release(RecordId id) {
  released_records_.insert(id);
  const wire::CommitRecord& record = records_.at(id).record;
  const auto acknowledged = acknowledged_durabilities_.find(id);
  for (const auto& [volume, part] : list_volume_parts(map_, record)) {
    v1::Durability durability = v1::DURABILITY_UNSPECIFIED;
    for (const LogPosition position : part_positions_[{id, volume}]) {
      if (volumes_[volume].history.can_commit(position))
        durability = std::max(durability, measure_durability(volume, position));
    }
    const bool is_promised = acknowledged != acknowledged_durabilities_.end() &&
                             (!part.mutations().empty() || part.stores_outcome());
    if (durability >= (is_promised ? acknowledged->second : v1::DURABILITY_TWO_DISK_GROUPS)) continue;
    world_.report_violation(
        "durability: commit log {} released transaction {}, which volume {} holds with {}", id.first,
        record.transaction_id(), volume, v1::Durability_Name(durability));
  }
}

void InvariantChecker::observe_batch(DiskId disk, const StoreBatch& batch) {
  if (has_accepted_loss_) return;
  const auto header = parse_stored<wire::ReplicaHeader>(batch.header);
  const wire::Checkpoint& checkpoint = header.checkpoint();
  if (checkpoint.index() == 0) return;
  add_committed(batch.space.volume, {checkpoint.epoch(), checkpoint.index()});
  const size_t hash = std::hash<std::string>{}(checkpoint.state());
  if (volumes_[batch.space.volume].state_hashes.emplace(checkpoint.index(), hash).first->second != hash) {
    world_.report_violation("one history: disk {} has another state of volume {} at index {}", disk,
                            batch.space.volume, checkpoint.index());
  }
}

void InvariantChecker::observe_durable_batch(DiskId disk, const StoreBatch& batch) {
  LogIndex& index = volumes_[batch.space.volume].flushed_indexes[disk];
  index = std::max(index, batch.applied_index);
}

void InvariantChecker::add_committed(VolumeId volume, LogPosition position) {
  if (position.index == 0) return;
  VolumeHistory& history = volumes_[volume].history;
  const LogPosition known = history.get_committed();
  if (!history.add_committed(position)) {
    world_.report_violation("one history: volume {} committed {}/{} and {}/{} on different branches", volume,
                            known.epoch, known.index, position.epoch, position.index);
  } else if (measure_durability(volume, position) == v1::DURABILITY_UNSPECIFIED) {
    world_.report_violation("durability: volume {} committed {}/{} before two failure domains had synced it",
                            volume, position.epoch, position.index);
  }
}

v1::Durability InvariantChecker::measure_durability(VolumeId volume, LogPosition position) const {
  const Volume& state = volumes_.at(volume);
  const auto entry = state.entries.find(position);
  if (entry == state.entries.end()) return v1::DURABILITY_UNSPECIFIED;
  std::set<std::string_view> groups;
  std::set<MachineId> machines;
  std::array<bool, 2> has_site{};
  const auto add_disk = [&](DiskId disk) {
    groups.insert(map_.get_disk(disk).group());
    machines.insert(map_.get_machines().get_machine(map_.get_disk(disk).node()));
    has_site.at(map_.get_disk_site(disk)) = true;
  };
  std::ranges::for_each(entry->second.disks, add_disk);
  // A disk may have received the entry's effect in a snapshot.
  if (state.history.get_ancestor(state.history.get_committed(), position.index) == position) {
    for (const auto& [disk, index] : state.flushed_indexes) {
      if (index >= position.index) add_disk(disk);
    }
  }
  if (has_site[0] && has_site[1]) return v1::DURABILITY_TWO_SITES;
  return groups.size() >= 2 && machines.size() >= 2 ? v1::DURABILITY_TWO_DISK_GROUPS
                                                    : v1::DURABILITY_UNSPECIFIED;
}

void InvariantChecker::check_acknowledgement(const std::string& transaction_id,
                                             const v1::CommitResponse& response,
                                             const std::optional<std::string>& outcome_key) {
  if (has_accepted_loss_) return;
  for (const RecordId& id : transaction_records_[transaction_id]) {
    if (outcome_key && std::ranges::count(records_.at(id).record.outcome().names(), *outcome_key) == 0)
      continue;
    const auto [log, timestamp] = id;
    const LogPosition position = records_.at(id).position;
    // A fenced owner may have logged another attempt with the same timestamp.
    if (timestamp != response.version() || response.durability() == v1::DURABILITY_UNSPECIFIED ||
        !volumes_[log].history.can_commit(position) ||
        measure_durability(log, position) < response.durability()) {
      continue;
    }
    acknowledged_durabilities_[id] = std::max(acknowledged_durabilities_[id], response.durability());
    if (released_records_.contains(id)) check_release(id);
    check_discard(id);
    check_staged_values(records_.at(id).record, response.durability());
    add_committed(log, position);
    check_in_sync_members(log);
    for (const wire::CommitRecord::Part& part : records_.at(id).record.parts())
      check_in_sync_members(part.volume());
    return;
  }
  world_.report_violation(
      "durability: transaction {} was acknowledged with {}, but is not synced that widely on the committed "
      "branch",
      transaction_id, v1::Durability_Name(response.durability()));
}

std::vector<LoggedCommit> InvariantChecker::list_commits() const {
  std::vector<LoggedCommit> commits;
  for (const auto& [id, logged] : records_) {
    const VolumeHistory& history = volumes_.at(id.first).history;
    // The start of an activated epoch has committed, even if no later entry says so. After a forced
    // recovery, the map may count an epoch as activated that never started.
    const Epoch epoch = map_.get_volume(id.first).activated_epoch();
    const auto [record_epoch, index] = logged.position;
    if (discarded_records_.contains(id) || !history.can_commit(logged.position) ||
        (record_epoch < epoch && history.has_epoch(epoch) &&
         history.get_ancestor({epoch, index}, index) != logged.position))
      continue;
    LoggedCommit& commit = commits.emplace_back(logged.time, id.second, logged.record.transaction_id());
    for (const wire::CommitRecord::Part& part : logged.record.parts()) {
      for (RecordOperation operation : decode_operations(part.mutations())) {
        if (operation.has_value_reference())
          operation.value = staged_values_.at(decode_value_id(operation.value.substr(1))).bytes;
        commit.mutations.push_back(make_mutation(operation));
      }
    }
  }
  return commits;
}

KeyVersions InvariantChecker::list_logged_versions() const {
  KeyVersions versions;
  for (const auto& [id, logged] : records_) {
    for (const wire::CommitRecord::Part& part : logged.record.parts()) {
      for (const RecordOperation& operation : decode_operations(part.mutations()))
        versions[std::string(operation.key)].insert(id.second);
    }
  }
  return versions;
}

std::optional<VolumeId> InvariantChecker::find_volume_with_undecided_attempt() const {
  if (!last_query_ || world_.now() - last_query_->second > kMaxQueryInterval) return std::nullopt;
  return last_query_->first;
}

void InvariantChecker::observe_message(const wire::PeerMessage& message) {
  if (message.has_holder_notice() && message.holder_notice().kind() == wire::HolderNotice::KIND_QUERY)
    last_query_ = {message.holder_notice().volume(), world_.now()};
  for (const wire::DiskReport& report : message.node_report().disks()) {
    auto& known = incarnations_[report.id()];
    const uint64_t open_count = disks_[report.id() - 1].get_open_count();
    if (report.incarnation() != 0 && known.first != report.incarnation())
      known = {report.incarnation(), open_count};
    if (is_current(report.id(), report.incarnation())) {
      usable_times_[report.incarnation()] =
          disks_[report.id() - 1].get_hang_start_time().value_or(world_.now());
    }
  }
}

bool InvariantChecker::is_current(DiskId disk, Incarnation incarnation) const {
  const auto known = incarnations_.find(disk);
  return disks_[disk - 1].is_open() && known != incarnations_.end() &&
         known->second == std::pair(incarnation, disks_[disk - 1].get_open_count());
}

void InvariantChecker::check_in_sync_members(VolumeId volume) {
  // A forced recovery may have dropped the volume, while its nodes still serve it.
  if (map_.find_volume(volume) == nullptr) return;
  for (const wire::Member& member : map_.get_volume(volume).config().members()) {
    if (!member.is_in_sync() || !is_current(member)) continue;
    const DiskImage& image = disks_[member.disk() - 1].get_image();
    // Until its fork has finished, a disk holds a volume in the copy of an ancestor.
    VolumeId stored = volume;
    while (map_.get_splits().get_parent(stored) != 0 &&
           (!image.logs.contains(stored) || image.logs.at(stored).metadata.empty()))
      stored = map_.get_splits().get_parent(stored);
    if (const auto index = volumes_[volume].history.find_missing_index(image, stored)) {
      world_.report_violation("in sync: disk {} is in sync for volume {} without committed entry {}",
                              member.disk(), volume, *index);
    }
  }
}

void InvariantChecker::inherit_history(VolumeId parent, VolumeId child) {
  volumes_[child] = volumes_[parent];
  for (const auto& [id, logged] : records_) {
    if (const auto positions = part_positions_.find({id, parent}); positions != part_positions_.end())
      part_positions_[{id, child}] = positions->second;
  }
}

void InvariantChecker::check_map_update(const wire::MapUpdate& update) {
  if (has_accepted_loss_) return record_in_sync_members();
  for (const wire::VolumeInfo& volume : update.volumes()) {
    // After a forced recovery, a split may reuse the id of a child that no node has seen.
    if (volume.origin().revision() == update.revision() && volume.origin().epoch() == volume.config().epoch())
      inherit_history(volume.origin().parent(), volume.id());
    // So may a new keyspace.
    if (!volume.has_origin() && volume.config().epoch() == update.revision() && volume.history().empty())
      volumes_.erase(volume.id());
  }
  const bool has_altered_cell = std::ranges::any_of(disks_, &Disk::has_altered_cell);
  for (const wire::VolumeInfo& volume : update.volumes()) {
    const wire::ScrubResult& scrub = volume.last_scrub();
    if (!has_altered_cell && scrub.are_all_misforked())
      world_.report_violation("one history: volume {} has foreign records after its purge", volume.id());
    if (!has_altered_cell && !scrub.mismatched_disks().empty())
      world_.report_violation("one history: a scrub found that the copies of volume {} differ", volume.id());
  }
  for (const wire::VolumeInfo& volume : update.volumes()) {
    const wire::VolumeConfig& config = volume.config();
    const Epoch previous = std::exchange(volumes_[volume.id()].epoch, config.epoch());
    // The recovered map regains a lost volume, or creates one with its id, in a later revision.
    const bool is_new = listed_volumes_.insert(volume.id()).second;
    const bool is_forced_recovery =
        (update.is_complete() || is_new) && is_of_earlier_generation(volume, previous);
    if (!is_forced_recovery &&
        config.epoch() != previous + (config.revision() == update.revision() ? 1 : 0)) {
      world_.report_violation("map: volume {} went from epoch {} to {}", volume.id(), previous,
                              config.epoch());
    }
    check_in_sync_members(volume.id());
  }
  std::erase_if(listed_volumes_, [&](VolumeId id) { return map_.find_volume(id) == nullptr; });
  record_in_sync_members();
}

void InvariantChecker::record_in_sync_members() {
  for (const auto& [id, volume] : map_.get_all_volumes()) {
    for (const wire::Member& member : volume.config().members()) {
      if (member.is_in_sync())
        volumes_[id].in_sync_times[{member.disk(), member.incarnation()}] = world_.now();
    }
  }
}

void InvariantChecker::check_status(const v1::GetStatusResponse& status, Time evidence_time) {
  record_in_sync_members();
  for (const v1::VolumeStatus& volume : list_all_volumes(status)) {
    std::set<DiskId> healthy_disks;
    for (const auto& [member, time] : volumes_[volume.id()].in_sync_times) {
      if (std::min(time, usable_times_[member.second]) >= evidence_time) healthy_disks.insert(member.first);
    }
    const size_t count = healthy_disks.size();
    const uint32_t claimed_count =
        status.health() == v1::HEALTH_OK ? volume.target_copies() : volume.healthy_copies();
    if (claimed_count > count) {
      world_.report_violation(
          "status: {} copies of volume {} are reported healthy, but only {} recently were", claimed_count,
          volume.id(), count);
    }
  }
}

}  // namespace twinstore::sim
