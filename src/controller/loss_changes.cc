#include "controller/loss_changes.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "cluster/disk_history.h"
#include "cluster/failure_domains.h"
#include "cluster/generation.h"
#include "cluster/health_findings.h"
#include "cluster/map_outline.h"
#include "cluster/outvoted_copy.h"
#include "cluster/placement.h"
#include "common/text.h"
#include "common/utc_time.h"
#include "controller/admin_checks.h"
#include "controller/fresh_evidence.h"
#include "controller/member_evidence.h"
#include "controller/revision_planner.h"
#include "controller/salvage_sources.h"
#include "controller/volume_planner.h"

namespace twinstore {
namespace {

// Ordered from best to worst.
enum class CopyState : uint8_t { kWorking, kMayReturn, kLost };

// What the map says about the copies of one volume.
class CopyEvidence {
 public:
  CopyEvidence(const ClusterMap& map, const ClusterView& view, const wire::VolumeInfo& volume)
      : map_(map), view_(view), volume_(volume), absent_disks_(list_absent_disks(map, volume)) {}

  [[nodiscard]] CopyState get_disk_state(DiskId id) const {
    const wire::DiskInfo& disk = map_.get_disk(id);
    if (is_fenced(disk, disk.uuid())) return CopyState::kLost;
    return view_.disks[id].condition >= DiskCondition::kCutOff ? CopyState::kWorking : CopyState::kMayReturn;
  }

  [[nodiscard]] Epoch get_last_full_epoch(DiskId disk) const {
    if (is_outvoted(volume_, disk)) return 0;
    return twinstore::get_last_full_epoch(map_.get_disk(disk), volume_);
  }

  // The map does not describe the content of the copies during a salvage.
  [[nodiscard]] bool has_unfinished_salvage() const {
    return volume_.salvage_epoch() > volume_.activated_epoch();
  }

  // Working disks whose earlier data may return.
  [[nodiscard]] const std::set<DiskId>& get_absent_disks() const { return absent_disks_; }

  // Whether each configuration that could commit has a member in state `worst` or better. The logs of those
  // hold every write since the activated epoch began.
  [[nodiscard]] bool has_latest_writes(CopyState worst) const {
    return check_committing_configs([&](const wire::VolumeConfig& config) {
      return std::ranges::any_of(config.members(), [&](const wire::Member& member) {
        return get_disk_state(member.disk()) <= worst && holds_data(map_.get_disk(member.disk()), config);
      });
    });
  }

  // Whether copies in state `worst` or better hold every acknowledged write.
  [[nodiscard]] bool is_covered(CopyState worst) const {
    const auto is_full = [&](DiskId disk) {
      return get_disk_state(disk) <= worst &&
             get_last_full_epoch(disk) >= std::max<Epoch>(volume_.activated_epoch(), 1);
    };
    return std::ranges::any_of(get_copy_disks(volume_), is_full) && has_latest_writes(worst);
  }

  // Whether a recovery would trust the working copies.
  [[nodiscard]] bool has_evidence() const {
    return check_committing_configs([&](const wire::VolumeConfig& config) {
      return tally_members(map_, view_, config).evidence != Evidence::kMissing;
    });
  }

  [[nodiscard]] bool is_recoverable() const { return is_covered(CopyState::kWorking) && has_evidence(); }

  [[nodiscard]] bool has_in_sync_member() const {
    return std::ranges::any_of(volume_.config().members(), [&](const wire::Member& member) {
      return is_usable_copy(volume_, member) && get_disk_state(member.disk()) == CopyState::kWorking &&
             view_.disks[member.disk()].incarnation == member.incarnation();
    });
  }

  // A disk that may return with data of the volume, or 0.
  [[nodiscard]] DiskId find_returning_disk() const {
    for (const DiskId disk : get_copy_disks(volume_)) {
      if (get_disk_state(disk) == CopyState::kMayReturn || absent_disks_.contains(disk)) return disk;
    }
    const std::set<DiskId> disks = list_disks_without_inventory(map_, volume_);
    return disks.empty() ? 0 : *disks.begin();
  }

  // Adds a line with `outcome`, and one for each listed copy and each of `sources`.
  void describe_volume(std::string_view outcome, v1::ChangeResponse& response,
                       const SalvageSources& sources = {}) const {
    constexpr std::array kStateNames = {"working", "out of service", "lost"};
    const std::string name =
        is_commit_log(volume_.id())
            ? fmt::format("commit log {} ({})", volume_.id(), map_.get_node(volume_.home_node()).name())
            : fmt::format("volume {} ({})", volume_.id(), map_.find_volume_keyspace(volume_.id())->name());
    response.add_evidence(
        fmt::format("{}, last served in epoch {}: {}", name, volume_.activated_epoch(), outcome));
    std::set<DiskId> disks = get_copy_disks(volume_);
    for (const auto& [disk, source] : sources) disks.insert(disk);
    for (const DiskId disk : disks) {
      const Epoch epoch = get_last_full_epoch(disk);
      std::string content = epoch == 0 ? "no full copy" : fmt::format("in sync in epoch {}", epoch);
      if (const auto source = sources.find(disk);
          epoch == 0 && source != sources.end() && source->second.complete_seconds)
        content = fmt::format("a full copy until {} UTC", format_utc_time(*source->second.complete_seconds));
      if (has_unfinished_salvage()) content = "in an unfinished salvage";
      response.add_evidence(fmt::format("  {}: {}, {}{}", map_.get_disk(disk).name(),
                                        kStateNames.at(static_cast<size_t>(get_disk_state(disk))),
                                        is_outvoted(volume_, disk) ? "outvoted by a scrub" : content,
                                        absent_disks_.contains(disk) ? ", its earlier data may return" : ""));
    }
  }

 private:
  [[nodiscard]] bool check_committing_configs(
      const std::function<bool(const wire::VolumeConfig&)>& predicate) const {
    const auto check_config = [&](const wire::VolumeConfig& config) {
      return !can_commit(map_, config) || predicate(config);
    };
    return check_config(volume_.config()) && std::ranges::all_of(volume_.history(), check_config);
  }

  const ClusterMap& map_;
  const ClusterView& view_;
  const wire::VolumeInfo& volume_;
  const std::set<DiskId> absent_disks_;
};

Result<AdminChange> check_confirmation(AdminChange change, const auto& request) {
  const std::string text =
      fmt::format("{}\n{}", change.description, fmt::join(change.response.evidence(), "\n"));
  change.response.set_confirmation_code(fmt::format("{:08x}", XXH32(text.data(), text.size(), 0)));
  if (request.is_dry_run() || request.confirmation_code() == change.response.confirmation_code())
    return change;
  return make_error(ErrorCode::kFailedPrecondition,
                    "refused: confirmation_code {} does not match the current evidence; review it again",
                    quote_text(request.confirmation_code()));
}

// Fails if a salvage of `volume` would omit a copy that is not declared lost.
Result<> check_copies_are_available(const ClusterMap& map, const ClusterView& view,
                                    const wire::VolumeInfo& volume, const CopyEvidence& evidence) {
  DiskId returning_disk = evidence.find_returning_disk();
  for (const wire::FormerCopy& copy : list_former_copies(map, view, volume)) {
    const bool is_available =
        view.disks[copy.disk()].condition >= DiskCondition::kSuspect &&
        locate_data(map.get_disk(copy.disk()), copy.revision()) == DataLocation::kPresent;
    if (returning_disk == 0 && !is_available) returning_disk = copy.disk();
  }
  if (returning_disk != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: disk {} may return with data of volume {}; bring it back or declare it lost",
                      map.get_disk(returning_disk).name(), volume.id());
  }
  // The map does not list a former member, so only a disk's own report shows that it has no copy.
  std::vector<std::string> working_names;
  std::vector<std::string> absent_names;
  for (const auto& [id, disk] : map.get_disks()) {
    if (!may_hide_copy(view, disk, volume)) continue;
    const DiskView& state = view.disks[id];
    if (state.condition >= DiskCondition::kSuspect || state.reason == kUnconfirmedDiskReason) {
      working_names.push_back(disk.name());
    } else if (!is_commit_log(volume.id())) {
      absent_names.push_back(disk.name());
    }
  }
  if (!absent_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: these disks are out of service, and may hold a former copy of volume {}; "
                      "bring them back or declare them lost: {}",
                      volume.id(), fmt::join(absent_names, ", "));
  }
  if (working_names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "refused: disk {} has not reported its copies yet; repeat the command",
                    summarize_names(working_names));
}

// A disk may have started on an empty mount point before it could report a former copy.
void describe_absent_data(const ClusterMap& map, v1::ChangeResponse& response) {
  for (const auto& [id, disk] : map.get_disks()) {
    const auto is_absent = [&](const wire::DiskPeriod& period) { return period.uuid() != disk.uuid(); };
    if (std::ranges::none_of(disk.earlier_periods(), is_absent)) continue;
    response.add_evidence(fmt::format(
        "disk {}: its directory had other data before; ANY FORMER COPY THERE IS DELETED IF IT RETURNS",
        disk.name()));
  }
}

// The working disk with the latest base; else one with part of the volume; else any.
DiskId choose_salvage_disk(const ClusterMap& map, const ClusterView& view, VolumeId volume,
                           const SalvageSources& sources, const std::string& required_name) {
  std::tuple<std::optional<uint64_t>, Epoch, bool, uint32_t, DiskId> best{};
  for (const auto& [id, disk] : map.get_disks()) {
    const DiskView& state = view.disks[id];
    if (state.condition != DiskCondition::kUp || state.incarnation != disk.incarnation() ||
        (!required_name.empty() && disk.name() != required_name)) {
      continue;
    }
    const SalvageSource source = sources.contains(id) ? sources.at(id) : SalvageSource();
    // The hash spreads empty volumes over the disks.
    best = std::max(best, {source.complete_seconds, source.last_full_epoch, sources.contains(id),
                           XXH32(&id, sizeof(id), volume), id});
  }
  return std::get<4>(best);
}

// A configuration in one disk group commits nothing. The planner adds members to it.
wire::VolumeInfo make_salvaged_row(const ClusterMap& map, wire::VolumeInfo row, const CopyEvidence& evidence,
                                   const SalvageSources& sources, DiskId disk) {
  // The salvage ends in an epoch of its own, which no configuration has.
  const Epoch epoch = row.config().epoch() + 2;
  const bool is_repeated = evidence.has_unfinished_salvage();
  if (!is_repeated) row.set_is_salvage_tail_complete(evidence.has_latest_writes(CopyState::kWorking));
  // The members of the lost configurations are unknown, so all of the last one's may be lost.
  if (row.forced_recovery_revision() != 0) row.clear_is_salvage_tail_complete();
  row.clear_forced_recovery_revision();
  row.clear_lost_period();
  if (!is_repeated) row.clear_presalvage_configs();
  *row.add_history() = row.config();
  for (const wire::VolumeConfig& config : row.history()) {
    if (config.first_absent_version() != 0) *row.add_presalvage_configs() = config;
  }
  row.clear_history();
  row.clear_stale();
  for (const auto& [other, source] : sources) {
    if (other != disk) row.add_stale()->set_disk(other);
  }
  row.set_salvage_epoch(epoch - 1);
  row.set_salvage_disk(disk);
  *row.mutable_config() = make_single_member_config(map, map.get_disk(disk), epoch);
  // The planner keeps recovery on the copy with the highest value.
  row.mutable_config()->mutable_members(0)->set_last_full_epoch(epoch - 1);
  return row;
}

// `disk_name` is empty, or names the disk that assembles the volume.
Result<> add_salvage(const ClusterMap& map, const ClusterView& view, const wire::VolumeInfo& volume,
                     const CopyEvidence& evidence, const std::string& disk_name, AdminChange& change) {
  const SalvageSources sources = list_salvage_sources(map, view, volume);
  const DiskId disk = choose_salvage_disk(map, view, volume.id(), sources, disk_name);
  if (disk == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "refused: no disk{} is up",
                      disk_name.empty() ? "" : " named " + quote_text(disk_name));
  }
  std::optional<uint64_t> complete_seconds;
  for (const auto& [copy, source] : sources)
    complete_seconds = std::max(complete_seconds, source.complete_seconds);
  const bool has_full_copy = complete_seconds.has_value();
  const std::string time = format_utc_time(complete_seconds.value_or(0)) + " UTC";
  const std::string reason =
      evidence.has_unfinished_salvage() ? "no disk is known to have a full copy" : "no disk has a full copy";
  std::string loss = has_full_copy ? fmt::format("WRITES AFTER {} MAY BE LOST", time)
                                   : reason + ", so ALL ITS RECORDS MAY BE LOST";
  if (is_commit_log(volume.id())) {
    loss = fmt::format("{} MAY BE MISSING OR HALF APPLIED IN ANY VOLUME",
                       has_full_copy ? fmt::format("TRANSACTIONS AFTER {}", time)
                                     : reason + ", so THE TRANSACTIONS THAT IT STILL HELD");
  }
  for (const auto& [copy, source] : sources) {
    if (is_outvoted(volume, copy))
      loss += fmt::format("; IT MAY TAKE WRONG RECORDS FROM {}", map.get_disk(copy).name());
  }
  evidence.describe_volume(fmt::format("restarts on {} with everything that the working disks hold; {}",
                                       map.get_disk(disk).name(), loss),
                           change.response, sources);
  *change.update.add_volumes() = make_salvaged_row(map, volume, evidence, sources, disk);
  return {};
}

// The disks of the disk, node, machine or site `name`. A machine may have the name of one of its nodes, which
// then stands for the whole machine, unless another of its nodes has a working disk.
Result<std::set<DiskId>> select_lost_disks(const ClusterMap& map, const ClusterView& view,
                                           const std::string& name) {
  if (auto disk = select_disks(map, "disk", name)) return disk;
  Result<std::set<DiskId>> node = select_disks(map, "node", name);
  Result<std::set<DiskId>> machine = select_disks(map, "machine", name);
  if (node && machine) {
    if (!std::ranges::includes(*machine, *node)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} names both a node and another node's machine; name the disks", name);
    }
    const bool has_working_sibling = std::ranges::any_of(*machine, [&](DiskId disk) {
      return !node->contains(disk) && (view.disks[disk].condition >= DiskCondition::kCutOff ||
                                       view.disks[disk].reason == kUnconfirmedDiskReason);
    });
    return has_working_sibling ? node : machine;
  }
  if (node || machine) return node ? node : machine;
  if (auto site = select_disks(map, "site", name)) return site;
  return make_error(ErrorCode::kNotFound, "there is no disk, node, machine or site named {}",
                    quote_text(name));
}

// Makes the empty `next_map` a copy of `map` with the disk and volume rows of `update`.
Result<> apply_rows(const ClusterMap& map, const wire::MapUpdate& update, ClusterMap& next_map) {
  wire::MapUpdate rows = map.make_complete_update();
  rows.mutable_disks()->MergeFrom(update.disks());
  rows.mutable_volumes()->MergeFrom(update.volumes());
  return next_map.apply(rows);
}

// Whether every volume keeps its acknowledged writes and takes new ones after the fences of `update`.
bool can_serve_after_fences(const ClusterMap& map, const ClusterView& view, const wire::MapUpdate& update) {
  ClusterMap next_map;
  if (!apply_rows(map, update, next_map)) return false;
  DiskList working_disks;
  for (const auto& [id, disk] : next_map.get_disks()) {
    if (!is_fenced(disk, disk.uuid()) && view.disks[id].condition >= DiskCondition::kSuspect)
      working_disks.push_back(id);
  }
  return count_failure_domains(map, working_disks) >= 2 &&
         std::ranges::all_of(map.get_all_volumes(), [&](const auto& entry) {
           return CopyEvidence(next_map, view, entry.second).is_recoverable();
         });
}

}  // namespace

std::optional<wire::MapUpdate> plan_deferred_fences(const ClusterMap& map, const ClusterView& view) {
  if (find_disk_without_inventory(map) != nullptr) return std::nullopt;
  wire::MapUpdate fences;
  wire::MapUpdate cancellation;
  std::vector<std::string> names;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.deferred_fence_uuid().empty()) continue;
    wire::DiskInfo& row = *fences.add_disks() = disk;
    row.clear_deferred_fence_uuid();
    *cancellation.add_disks() = row;
    if (disk.deferred_fence_uuid() != disk.uuid() || is_fenced(disk, disk.uuid())) continue;
    fence_disk(row, "declared lost");
    names.push_back(disk.name());
  }
  if (fences.disks().empty()) return std::nullopt;
  if (names.empty()) return cancellation;
  const bool should_fence = can_serve_after_fences(map, view, fences);
  wire::MapUpdate& update = should_fence ? fences : cancellation;
  add_event(update, "LOST_CHANGES_RECOVERED",
            fmt::format("{} disks that the lost map revisions declared lost {}: {}", names.size(),
                        should_fence ? "are fenced again" : "stay in use, because volumes need them",
                        summarize_names(names)));
  return std::move(update);
}

void add_deferred_fences(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update) {
  const auto has_deferred_fence = [](const auto& entry) {
    return !entry.second.deferred_fence_uuid().empty();
  };
  ClusterMap next_map;
  if (std::ranges::none_of(map.get_disks(), has_deferred_fence) || !apply_rows(map, update, next_map)) return;
  const std::optional<wire::MapUpdate> fences = plan_deferred_fences(next_map, view);
  if (!fences) return;
  for (const wire::DiskInfo& row : fences->disks()) {
    const auto earlier_row = std::ranges::find(*update.mutable_disks(), row.id(), &wire::DiskInfo::id);
    (earlier_row != update.mutable_disks()->end() ? *earlier_row : *update.add_disks()) = row;
  }
  update.mutable_events()->MergeFrom(fences->events());
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::DeclareLostRequest& request) {
  std::set<DiskId> disks;
  for (const std::string& name : request.names()) {
    Result<std::set<DiskId>> selected = select_lost_disks(map, view, name);
    if (!selected) return tl::unexpected(selected.error());
    disks.merge(*selected);
  }
  if (disks.empty()) return make_error(ErrorCode::kInvalidArgument, "names is empty");

  AdminChange change{.event_code = "DISKS_DECLARED_LOST"};
  std::vector<std::string> names;
  for (const DiskId id : disks) {
    const wire::DiskInfo& disk = map.get_disk(id);
    wire::DiskInfo& row = *change.update.add_disks() = disk;
    if (view.disks[id].reason == kUnconfirmedDiskReason) {
      return make_error(ErrorCode::kFailedPrecondition, "refused: disk {} may be working; repeat the command",
                        disk.name());
    }
    if (view.disks[id].condition < DiskCondition::kCutOff) {
      change.response.add_evidence(fmt::format("disk {}: {}", disk.name(), view.disks[id].reason));
      fence_disk(row, "declared lost");
    } else if (has_absent_data(disk)) {
      change.response.add_evidence(
          fmt::format("disk {}: stays in use; only the data that it had before map revision {}, and no "
                      "longer has, is lost",
                      disk.name(), disk.trusted_since_revision()));
      fence_absent_data(row);
    } else {
      return make_error(ErrorCode::kFailedPrecondition, "refused: disk {} is working", disk.name());
    }
    const std::string wildcard = make_wildcard_uuid(disk.inventory_revision());
    if (disk.inventory_revision() != 0 && !is_fenced(row, wildcard)) row.add_fenced_uuids(wildcard);
    names.push_back(disk.name());
  }
  ClusterMap next_map;
  if (const Result<> applied = apply_rows(map, change.update, next_map); !applied)
    return tl::unexpected(applied.error());
  std::set<VolumeId> losing_volumes;
  for (const auto& [id, volume] : map.get_all_volumes()) {
    const CopyEvidence evidence(next_map, view, volume);
    if (evidence.has_in_sync_member()) continue;
    std::vector<wire::FormerCopy> retained_copies = list_former_copies(map, view, volume);
    std::erase_if(retained_copies, [&](const wire::FormerCopy& copy) {
      return !disks.contains(copy.disk()) || get_copy_disks(volume).contains(copy.disk()) ||
             locate_data(next_map.get_disk(copy.disk()), copy.revision()) != DataLocation::kLost;
    });
    std::vector<std::string> unreported_names;
    for (const DiskId disk : disks) {
      if (!is_commit_log(id) && may_hide_copy(view, map.get_disk(disk), volume) &&
          !get_copy_disks(volume).contains(disk) &&
          std::ranges::count(retained_copies, disk, &wire::FormerCopy::disk) == 0)
        unreported_names.push_back(map.get_disk(disk).name());
    }
    if (!has_copy_on(map, volume, disks) && retained_copies.empty() && unreported_names.empty()) continue;
    if (volume.forced_recovery_revision() != 0 && evidence.is_covered(CopyState::kMayReturn)) {
      evidence.describe_volume(
          "MAY LOSE DATA; it restarts without any write that only the lost disks took before `controller "
          "recover`",
          change.response);
      losing_volumes.insert(id);
    } else if (evidence.is_recoverable()) {
      evidence.describe_volume(
          "recovers; it loses writes only if its working copies were rolled back unnoticed", change.response);
    } else if (evidence.is_covered(CopyState::kMayReturn) || !evidence.get_absent_disks().empty()) {
      evidence.describe_volume("keeps waiting for a disk that may return", change.response);
    } else {
      evidence.describe_volume(
          fmt::format("MAY LOSE DATA; unless its partial copies add up, {} until `volume accept-loss`",
                      is_commit_log(id) ? "its transactions keep their locks" : "it stays unavailable"),
          change.response);
      losing_volumes.insert(id);
    }
    for (const wire::FormerCopy& copy : retained_copies) {
      change.response.add_evidence(
          fmt::format("  {}: lost, retained as a former member", map.get_disk(copy.disk()).name()));
    }
    if (!unreported_names.empty()) {
      change.response.add_evidence(
          fmt::format("  {}: lost, may have held a former copy", fmt::join(unreported_names, ", ")));
    }
  }
  change.description =
      fmt::format("Declare {} disks lost for good: {}", names.size(), summarize_names(names));
  if (!losing_volumes.empty()) {
    change.description += fmt::format("; {} have no other current copy: {}",
                                      format_volume_count(losing_volumes), summarize_volumes(losing_volumes));
  }
  add_deferred_fences(map, view, change.update);
  return check_confirmation(std::move(change), request);
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::AcceptLossRequest& request) {
  if (request.volumes().empty()) return make_error(ErrorCode::kInvalidArgument, "volumes is empty");
  AdminChange change{.event_code = "DATA_LOSS_ACCEPTED"};
  std::set<VolumeId> ids(request.volumes().begin(), request.volumes().end());
  for (const VolumeId id : ids) {
    const wire::VolumeInfo* volume = map.find_volume(id);
    if (volume == nullptr) return make_error(ErrorCode::kNotFound, "there is no volume {}", id);
    const CopyEvidence evidence(map, view, *volume);
    // The operator may choose another disk if the first choice cannot be used.
    const bool is_salvaging = evidence.has_unfinished_salvage() && !request.disk().empty();
    if (evidence.has_in_sync_member() || (evidence.is_covered(CopyState::kWorking) && !is_salvaging))
      return make_error(ErrorCode::kFailedPrecondition, "refused: volume {} has a working current copy", id);
    if (auto checked = check_copies_are_available(map, view, *volume, evidence); !checked)
      return tl::unexpected(checked.error());
    if (auto added = add_salvage(map, view, *volume, evidence, request.disk(), change); !added)
      return tl::unexpected(added.error());
  }
  // No salvaged volume opens before every commit log serves.
  for (const auto& [id, log] : map.get_commit_logs()) {
    const CopyEvidence evidence(map, view, log);
    if (ids.contains(id) || evidence.has_in_sync_member() || evidence.is_covered(CopyState::kWorking))
      continue;
    if (evidence.find_returning_disk() != 0) {
      evidence.describe_volume("keeps waiting for a disk that may return, and no volume opens before it",
                               change.response);
      continue;
    }
    if (auto added = add_salvage(map, view, log, evidence, "", change); !added)
      return tl::unexpected(added.error());
    ids.insert(id);
  }
  describe_absent_data(map, change.response);
  change.description = fmt::format("Accept the loss of acknowledged writes in {}: {}",
                                   format_volume_count(ids), summarize_volumes(ids));
  return check_confirmation(std::move(change), request);
}

}  // namespace twinstore
