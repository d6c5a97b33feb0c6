#include "controller/member_selection.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "cluster/failure_domains.h"
#include "cluster/outvoted_copy.h"
#include "cluster/status.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

constexpr int32_t kMaxLeavingCopiesPerDisk = 2;
// A log-only second domain is replaced above kMaxCopyFraction, by a disk at or below this fraction.
constexpr double kMaxLogStartFraction = 0.88;

// A disk counts as no slower than another up to this multiple of the other's mean sync.
constexpr uint64_t kComparableDelayFactor = 4;

// What the disk of a second domain must have room for.
enum class RequiredRoom : uint8_t { kCopy, kLog, kNone };

DiskList get_disks(const CopyList& copies) {
  DiskList disks;
  for (const Copy& copy : copies) disks.push_back(copy.disk);
  return disks;
}

bool contains_disk(const CopyList& copies, DiskId disk) {
  return std::ranges::find(copies, disk, &Copy::disk) != copies.end();
}

bool is_returning(const Copy& copy) { return !copy.is_in_sync && copy.last_full_epoch != 0; }

class MemberSelector {
 public:
  MemberSelector(PlanContext& context, const wire::VolumeInfo& volume, const CopyList& copies,
                 DiskCondition service)
      : context_(context),
        volume_(volume),
        copies_(copies),
        service_(service),
        copies_per_site_(context.map.get_settings().copies_per_site()) {
    // The copy that needs the least data comes first. A returning copy displaces its replacement.
    const bool is_recovering = std::ranges::none_of(copies_, [&](const Copy& copy) {
      return copy.is_in_sync && get_view(copy.disk).condition >= DiskCondition::kCutOff;
    });
    std::ranges::sort(copies_, {}, [&](const Copy& copy) {
      const Epoch staleness = ~copy.last_full_epoch;
      const bool is_owner = copy.disk == volume.config().owner();
      // A site that failed node by node leaves more stale copies than it needs. Empty, they differ only in
      // load.
      const int32_t volume_load = copy.is_member || copy.has_data() ? 0 : get_slot(copy.disk).replica_count;
      // After a site outage, a log gives up its extra copies on the nodes that have the most.
      const int32_t load =
          is_log() && copy.is_in_sync ? context.placement.get_node_log_count(copy.disk) : volume_load;
      return std::tuple(!copy.is_in_sync, !is_usable(copy), is_recovering ? staleness : 0, !is_owner,
                        !copy.has_data(), copy.copy_start_epoch, !copy.is_member, copy.is_log_only, staleness,
                        load, copy.disk);
    });
    is_recovering_ = is_recovering;
    const auto is_working = [&](const Copy& copy) { return copy.is_member && is_in_service(copy.disk); };
    is_paced_ = service == DiskCondition::kUp && !is_recovering &&
                std::ranges::count_if(copies_, is_working) == volume.config().members_size();
  }

  MemberSelection select() {
    select_sites();
    if (is_paced_ && !is_log() && !reserve_joins()) {
      TWINSTORE_PROBE("controller.defer_join");
      is_join_deferred_ = true;
      select_sites();
    }
    const bool has_target = count_site_members(0) >= copies_per_site_ &&
                            count_site_members(1) >= copies_per_site_ &&
                            std::ranges::all_of(members_, &Copy::is_in_sync);
    const bool is_settled = has_target && volume_.activated_epoch() == volume_.config().epoch();
    const bool has_surplus = std::ranges::any_of(
        copies_, [&](const Copy& copy) { return copy.is_member && !contains_disk(members_, copy.disk); });
    if (is_settled && !has_surplus && !is_join_deferred_ && !is_log()) start_move();
    if (!is_settled) keep_full_copies();
    const DiskId shed_disk = is_paced_ && !is_log() ? shed_copy() : 0;
    if (count_domains() < 2 && !add_second_domain(RequiredRoom::kCopy) &&
        !add_second_domain(RequiredRoom::kLog))
      add_second_domain(RequiredRoom::kNone);
    if (!is_settled) keep_equally_slow_copies();
    if (count_domains() < 2) keep_one_disk_group();
    if (!is_log()) set_log_only_flags();
    return {std::move(members_), lacks_room_, shed_disk};
  }

 private:
  [[nodiscard]] const DiskView& get_view(DiskId disk) const { return context_.view.disks[disk]; }
  [[nodiscard]] const DiskSlot& get_slot(DiskId disk) const { return context_.placement.get_slot(disk); }
  [[nodiscard]] bool is_in_service(DiskId disk) const { return get_view(disk).condition == service_; }
  [[nodiscard]] bool is_slow(DiskId disk) const {
    return get_view(disk).is_slow || (is_log() && get_view(disk).defers_to_commit_log_disk);
  }
  [[nodiscard]] bool is_draining(DiskId disk) const {
    return context_.map.get_disk(disk).is_draining() || (!is_log() && get_view(disk).is_commit_log_disk);
  }
  [[nodiscard]] bool is_usable(const Copy& copy) const {
    return copy.is_in_sync && !is_outvoted(volume_, copy.disk);
  }
  [[nodiscard]] size_t count_domains() const {
    return count_failure_domains(context_.map, get_disks(members_));
  }

  [[nodiscard]] bool is_log() const { return is_commit_log(volume_.id()); }
  [[nodiscard]] size_t count_site_members(SiteId site) const {
    return std::ranges::count(members_, site, [&](const Copy& copy) { return get_slot(copy.disk).site; });
  }

  [[nodiscard]] bool has_room(DiskId disk, double fraction) const {
    return context_.space.has_room(disk, volume_.id(), fraction);
  }

  // Whether `copy` is complete or may become so. A former full copy usually needs only the log.
  [[nodiscard]] bool can_complete(const Copy& copy) const {
    if (is_log() || copy.is_in_sync || (is_recovering_ && copy.has_data())) return true;
    if (copy.is_out_of_space && copy.is_member) return false;
    if (!copy.is_out_of_space && (copy.is_member ? !copy.is_log_only : copy.last_full_epoch != 0))
      return true;
    // The data of a copy that the map no longer has is deleted, so it cannot be resumed.
    const bool is_resumed = copy.last_full_epoch == 0 && contains_disk(copies_, copy.disk);
    // A large volume has few disks to choose from.
    return context_.space.has_room(copy.disk, volume_.id(),
                                   large_bytes_ == 0 ? kFillingFraction : kMaxCopyFraction, is_resumed);
  }

  // Whether `disk` could take a new copy beside `others`, if it had room.
  [[nodiscard]] bool is_candidate(DiskId disk, const DiskList& others) const {
    return is_in_service(disk) && (!is_paced_ || get_view(disk).is_stable) &&
           context_.placement.is_independent(disk, others) && !is_draining(disk);
  }

  [[nodiscard]] bool can_take_new_copy(DiskId disk, const DiskList& others) const {
    return is_candidate(disk, others) && !contains_disk(copies_, disk) && can_complete({.disk = disk});
  }

  [[nodiscard]] DiskId choose_lighter_disk(DiskId source, const DiskList& others) {
    if (!context_.balancer || volume_.has_foreign_cells()) return 0;
    return context_.balancer->move_copy(volume_, source, others, [&](DiskId disk) {
      return can_take_new_copy(disk, others) && has_room(disk, kRoomFraction);
    });
  }

  // A disk that has room, but that a volume without room cannot use because of its other copy, or 0. Moving
  // this volume's copy there from `source` makes room for that volume. Only one volume at a time is served in
  // this way, so that no move is reversed.
  [[nodiscard]] DiskId choose_disk_to_make_room(DiskId source, const DiskList& others) const {
    const SiteId site = get_slot(source).site;
    const auto& [blocked, held_disks] = context_.volumes_without_room[site];
    const Placement& placement = context_.placement;
    // Only a volume of the same keyspace is likely to free enough.
    if (blocked == 0 ||
        context_.map.find_volume_keyspace(blocked) != context_.map.find_volume_keyspace(volume_.id()) ||
        !placement.is_independent(source, held_disks) || !context_.space.has_spare_room(site, blocked))
      return 0;
    return placement.choose_disk(site, volume_.id(), [&](DiskId disk) {
      const bool is_useful = !placement.is_independent(disk, held_disks) && can_take_new_copy(disk, others) &&
                             context_.space.has_room(disk, blocked, kFillingFraction);
      return is_useful ? 0 : -1;
    });
  }

  // The disk to which the copy on `source` should move now, or 0.
  [[nodiscard]] DiskId choose_move_target(DiskId source) {
    const bool must_leave = is_draining(source);
    // A filling disk frees its space late, so it sheds one copy at a time.
    if (get_slot(source).leaving_count >= (must_leave ? kMaxLeavingCopiesPerDisk : 1)) return 0;
    DiskList others = get_disks(members_);
    others.erase(std::ranges::find(others, source));
    if (must_leave || get_view(source).is_filling) {
      const DiskId disk = choose_new_disk(get_slot(source).site, others);
      if (disk != 0 && has_room(disk, must_leave ? kFillingFraction : kRoomFraction)) return disk;
    } else if (const DiskId disk = choose_lighter_disk(source, others)) {
      return disk;
    }
    return must_leave ? 0 : choose_disk_to_make_room(source, others);
  }

  // A disk with no copy of the volume that is independent of `others`, or 0. `node` restricts it unless 0.
  [[nodiscard]] DiskId choose_new_disk(SiteId site, const DiskList& others, NodeId node = 0,
                                       bool may_defer = true) const {
    return context_.placement.choose_disk(site, volume_.id(), [&](DiskId disk) {
      const DiskView& view = get_view(disk);
      if (node != 0 && get_slot(disk).node != node) return -1;
      if (!can_take_new_copy(disk, others)) return -1;
      if (is_log() && (may_defer ? is_slow(disk) : view.is_slow)) return -1;
      const int space_cost = has_room(disk, kRoomFraction) ? 0 : (has_room(disk, kFillingFraction) ? 1 : 3);
      return (view.is_slow ? 4 : 0) + space_cost;
    });
  }

  // The last nodes of a failing site, or the first of a returning one, must not take the writes of the whole
  // site.
  [[nodiscard]] bool may_add_new_disk(SiteId site) const {
    if (is_join_deferred_) return false;
    return service_ != DiskCondition::kUp || !context_.view.is_site_lost[site] ||
           std::ranges::none_of(copies_, [&](const Copy& copy) {
             return get_slot(copy.disk).site == site && get_view(copy.disk).is_expected_back;
           });
  }

  // Charges the disks that join to their nodes' budgets, or charges nothing and returns false.
  bool reserve_joins() {
    const bool joins_trial = std::ranges::any_of(members_, [&](const Copy& copy) {
      return !copy.is_member && context_.view.is_on_trial(get_slot(copy.disk).site);
    });
    if (joins_trial && context_.trial_join_budget == 0) return false;
    if (std::ranges::any_of(members_, [&](const Copy& copy) {
          return !copy.is_member &&
                 context_.join_counts[get_slot(copy.disk).node] >= context_.node_join_budget;
        })) {
      return false;
    }
    for (const Copy& copy : members_) {
      if (!copy.is_member) ++context_.join_counts[get_slot(copy.disk).node];
    }
    context_.trial_join_budget -= joins_trial ? 1 : 0;
    return true;
  }

  void select_sites() {
    members_.clear();
    for (const SiteId site : {0U, 1U}) {
      // Commits wait only for the members of commit logs.
      if (is_log() && !is_recovering_ && context_.view.is_on_trial(site)) continue;
      select_site(site, is_log() ? kCommitLogCopiesPerSite : copies_per_site_);
    }
    if (is_log() && !members_.empty() && (count_site_members(0) == 0 || count_site_members(1) == 0))
      add_outage_copies(get_slot(members_.front().disk).site);
    if (!is_log()) postpone_returning_copies();
  }

  // A syncing member keeps every new entry until its gap is closed, so a disk that is short of space catches
  // up one copy at a time (Q2). The others stay stale and keep their data, and no other disk replaces them.
  // A new copy needs no slot: it starts only with room, and is given up without.
  void postpone_returning_copies() {
    DiskList full_disks;
    for (const Copy& copy : copies_) {
      if (is_usable(copy) && is_in_service(copy.disk)) full_disks.push_back(copy.disk);
    }
    if (full_disks.empty()) return;
    const CopyList all_members = members_;
    erase_members([&](const Copy& copy) {
      return is_short_of_space(copy) &&
             !context_.space.has_sync_slot(copy.disk, volume_.id(), copy.is_member && !copy.is_log_only);
    });
    for (const SiteId site : {0U, 1U}) {
      if (std::ranges::none_of(full_disks, [&](DiskId disk) { return get_slot(disk).site == site; }))
        keep_one_returning_copy(site);
    }
    if (members_.size() == all_members.size() || count_domains() >= 2 ||
        count_failure_domains(context_.map, full_disks) >= 2)
      return;
    // Commits need a second failure domain. It is the one that they had during the outage, if that has room.
    const auto is_eligible = [&](const Copy& copy) {
      return get_slot(copy.disk).site == get_slot(full_disks.front()).site && !is_short_of_space(copy);
    };
    if (!add_second_domain(RequiredRoom::kCopy, is_eligible) &&
        !add_second_domain(RequiredRoom::kLog, is_eligible))
      members_ = all_members;
  }

  // Only one member of a site crosses the link, and another would hold its disk's slot without fetching.
  void keep_one_returning_copy(SiteId site) {
    CopyList returning;
    std::ranges::copy_if(members_, std::back_inserter(returning), [&](const Copy& copy) {
      return is_returning(copy) && get_slot(copy.disk).site == site;
    });
    if (std::ranges::none_of(returning, [&](const Copy& copy) { return is_short_of_space(copy); })) return;
    const DiskId kept_disk =
        std::ranges::max_element(returning, {}, [&](const Copy& copy) {
          return std::pair(copy.is_member, context_.space.get_staged_bytes(copy.disk, volume_.id()));
        })->disk;
    erase_members(
        [&](const Copy& copy) { return copy.disk != kept_disk && contains_disk(returning, copy.disk); });
  }

  // Whether `copy` is returning, and a snapshot would not fit beside it with room for the entries meanwhile.
  [[nodiscard]] bool is_short_of_space(const Copy& copy) const {
    return is_returning(copy) && !has_room(copy.disk, copy.is_member ? kMaxCopyFraction : kFillingFraction);
  }

  void erase_members(const auto& predicate) {
    members_.erase(std::ranges::remove_if(members_, predicate).begin(), members_.end());
  }

  // With only two copies of each commit log, two nodes that fail together often take one with them (L15).
  // Commits wait for every member, so a disk that is slow or about to leave takes none of these.
  void add_outage_copies(SiteId site) {
    const auto needs_copy = [&] { return members_.size() < 2 * kCommitLogCopiesPerSite; };
    for (const Copy& copy : copies_) {
      if (needs_copy() && get_slot(copy.disk).site == site && is_in_service(copy.disk) &&
          !is_slow(copy.disk) && !is_draining(copy.disk) &&
          context_.placement.is_independent(copy.disk, get_disks(members_)))
        members_.push_back(copy);
    }
    while (needs_copy() && may_add_new_disk(site)) {
      const DiskId disk = choose_new_disk(site, get_disks(members_));
      if (disk == 0) return;
      members_.push_back({.disk = disk});
    }
  }

  void select_site(SiteId site, size_t target_count) {
    DiskList chosen;
    // Each volume gets one copy in the site before any gets a second.
    const auto may_take_room = [&] {
      return chosen.empty() || is_log() || context_.space.has_spare_room(site, volume_.id());
    };
    const auto add_copies = [&](const auto& is_eligible) {
      for (Copy copy : copies_) {
        if (chosen.size() >= target_count || get_slot(copy.disk).site != site || !is_in_service(copy.disk) ||
            (is_join_deferred_ && !copy.is_member) || !is_eligible(copy) ||
            !context_.placement.is_independent(copy.disk, chosen) || !can_complete(copy) ||
            (copy.is_log_only && !may_take_room())) {
          continue;
        }
        copy.is_leaving = false;
        members_.push_back(copy);
        chosen.push_back(copy.disk);
      }
    };
    const auto add_new_disk = [&](NodeId node, bool may_defer = true) {
      const DiskId disk =
          may_add_new_disk(site) && may_take_room() ? choose_new_disk(site, chosen, node, may_defer) : 0;
      if (disk == 0) return false;
      members_.push_back({.disk = disk});
      chosen.push_back(disk);
      return true;
    };
    if (is_log()) {
      // A commit log is small, so it moves at once: to its home node, and off draining disks.
      add_copies([&](const Copy& copy) {
        return get_slot(copy.disk).node == volume_.home_node() && !is_draining(copy.disk) &&
               !is_slow(copy.disk);
      });
      if (chosen.empty()) add_new_disk(volume_.home_node());
    }
    add_copies([&](const Copy& copy) {
      const bool stays_until_moved = !is_log() && (copy.is_in_sync || copy.last_full_epoch != 0);
      return !copy.is_leaving && !(is_log() && is_slow(copy.disk)) &&
             (stays_until_moved || !is_draining(copy.disk));
    });
    while (chosen.size() < target_count && add_new_disk(0)) continue;
    add_copies([&](const Copy& copy) { return is_slow(copy.disk) && !is_draining(copy.disk); });
    // The site's commit log disks may share a disk group.
    while (is_log() && chosen.size() < target_count && add_new_disk(0, false)) continue;
    target_count = copies_per_site_;
    add_copies([](const Copy&) { return true; });
    lacks_room_ |=
        chosen.size() < target_count && !is_log() && may_add_new_disk(site) &&
        std::ranges::any_of(
            context_.placement.get_site_disks(site), [&](DiskId disk) { return is_candidate(disk, chosen); });
    // A slow disk that no other can replace stays a member, unless its whole site is slow.
    for (const Copy& copy : copies_) {
      if (chosen.empty() || chosen.size() >= target_count) return;
      if (!copy.is_in_sync || get_slot(copy.disk).site != site || service_ != DiskCondition::kUp ||
          get_view(copy.disk).reason != kSlowDiskReason ||
          !context_.placement.is_independent(copy.disk, chosen)) {
        continue;
      }
      members_.push_back(copy);
      chosen.push_back(copy.disk);
    }
  }

  // When all disks are slow, each is evicted in turn for a moment. A volume that dropped them at once would
  // get no faster, and would lose its copies sooner than it regains them.
  void keep_equally_slow_copies() {
    uint32_t member_latency_us = 0;
    for (const Copy& member : members_) {
      if (const wire::DiskReport* report = get_view(member.disk).report)
        member_latency_us = std::max(member_latency_us, report->sync_latency_us());
    }
    for (const Copy& copy : copies_) {
      const DiskView& view = get_view(copy.disk);
      const bool is_delayed =
          view.is_evicted_for_delay || (view.is_slow && view.condition == DiskCondition::kSuspect);
      if (copy.is_in_sync && is_delayed && !contains_disk(members_, copy.disk) &&
          !context_.view.is_site_lost[get_slot(copy.disk).site] && view.report != nullptr &&
          std::max(view.report->stall_us(), view.report->sync_latency_us()) <
              kComparableDelayFactor * member_latency_us)
        members_.push_back(copy);
    }
  }

  // Keeps in-sync members beyond the target, and suspect disks if they hold the only full copies.
  void keep_full_copies() {
    for (const Copy& copy : copies_) {
      if (copy.is_in_sync && is_in_service(copy.disk) && !contains_disk(members_, copy.disk))
        members_.push_back(copy);
    }
    if (service_ != DiskCondition::kUp || std::ranges::any_of(members_, &Copy::is_in_sync)) return;
    const bool is_recovering = std::ranges::none_of(copies_, [&](const Copy& copy) {
      return copy.is_in_sync && get_view(copy.disk).condition == DiskCondition::kSuspect;
    });
    for (const Copy& copy : copies_) {
      // A recovering owner stays, so that its recovery does not start again.
      const bool is_owner = is_recovering && copy.is_member && copy.disk == volume_.config().owner();
      const bool is_needed = copy.is_in_sync || is_owner || (is_recovering && members_.empty());
      if (is_needed && get_view(copy.disk).condition >= DiskCondition::kSuspect &&
          !contains_disk(members_, copy.disk)) {
        TWINSTORE_PROBE("controller.keep_last_resort_copy");
        members_.push_back(copy);
      }
    }
  }

  // A disk that has taken over the copies of lost ones gives some up before it makes both sites refuse
  // writes. Each site keeps a usable copy. The usage falls late, so the assigned bytes end the shedding.
  DiskId shed_copy() {
    if (volume_.activated_epoch() != volume_.config().epoch() ||
        !std::ranges::all_of(members_, &Copy::is_in_sync))
      return 0;
    auto* const shed = std::ranges::find_if(members_, [&](const Copy& member) {
      const SiteId site = get_slot(member.disk).site;
      const wire::DiskReport* report = get_view(member.disk).report;
      const bool has_usable_sibling = std::ranges::any_of(members_, [&](const Copy& other) {
        return other.disk != member.disk && get_slot(other.disk).site == site && is_usable(other);
      });
      return context_.view.has_lost_disk[site] && report != nullptr &&
             is_filled_above(*report, kMaxCopyFraction) &&
             context_.space.get_member_fraction(member.disk) > kRoomFraction && has_usable_sibling &&
             std::ranges::any_of(members_, [&](const Copy& other) {
               return get_slot(other.disk).site != site && !get_view(other.disk).is_filling;
             });
    });
    if (shed == members_.end()) return 0;
    const DiskId disk = shed->disk;
    members_.erase(shed);
    return disk;
  }

  // Whether `copy` is a good choice for a member that takes only the log, which it cannot trim.
  [[nodiscard]] bool can_take_log(const Copy& copy) const {
    const DiskView& view = get_view(copy.disk);
    if (!is_in_service(copy.disk) || view.is_full) return false;
    if (!copy.is_member && (is_draining(copy.disk) || (is_paced_ && !view.is_stable))) return false;
    return view.report == nullptr ||
           !is_filled_above(*view.report, copy.is_member ? kMaxCopyFraction : kMaxLogStartFraction);
  }

  // Nothing commits in one failure domain (C11), so any working disk of another is better than none.
  bool add_second_domain(RequiredRoom room, const std::function<bool(const Copy&)>& is_eligible = nullptr) {
    if (members_.empty()) return false;
    const auto get_copy = [&](DiskId disk) {
      const auto copy = std::ranges::find(copies_, disk, &Copy::disk);
      return copy == copies_.end() ? Copy{.disk = disk} : *copy;
    };
    const DiskSlot& first = get_slot(members_.front().disk);
    const auto get_cost = [&](DiskId disk) {
      const bool is_suspect =
          service_ == DiskCondition::kUp && get_view(disk).condition == DiskCondition::kSuspect;
      if (!is_in_service(disk) && !is_suspect) return -1;
      if (is_eligible && (is_suspect || !is_eligible(get_copy(disk)))) return -1;
      DiskList disks = get_disks(members_);
      disks.push_back(disk);
      if (count_failure_domains(context_.map, disks) < 2) return -1;
      if (room == RequiredRoom::kCopy && (get_view(disk).is_full || !can_complete(get_copy(disk)))) return -1;
      if (room == RequiredRoom::kLog && !can_take_log(get_copy(disk))) return -1;
      const auto copy = std::ranges::find(copies_, disk, &Copy::disk);
      const int data_cost = copy == copies_.end() ? (get_view(disk).is_filling || is_draining(disk) ? 3 : 2)
                                                  : (copy->is_member ? 0 : 1);
      return (get_view(disk).is_full ? 16 : 0) + (is_suspect ? 8 : 0) + data_cost;
    };
    // A copy within the site spares the link. A log in the other site keeps the writes in two sites.
    const SiteId other_site = 1 - first.site;
    const SiteId preferred_site =
        room == RequiredRoom::kLog && !context_.view.is_site_lost[other_site] ? other_site : first.site;
    for (const SiteId site : {preferred_site, 1 - preferred_site}) {
      const DiskId disk = context_.placement.choose_disk(site, volume_.id(), get_cost);
      if (disk == 0) continue;
      members_.push_back(get_copy(disk));
      return true;
    }
    return false;
  }

  // Members in two disk groups of one machine would commit (M1). The others become stale, and keep their
  // data.
  void keep_one_disk_group() {
    const auto best = std::ranges::find_first_of(copies_, members_, {}, &Copy::disk, &Copy::disk);
    if (best == copies_.end()) return;
    erase_members([&](const Copy& copy) { return get_slot(copy.disk).group != get_slot(best->disk).group; });
  }

  // Starts to move one copy off a disk that is draining, filling or overloaded, or whose room another volume
  // needs.
  void start_move() {
    if (context_.copy_move_budget == 0) return;
    for (Copy& member : members_) {
      const DiskId target = choose_move_target(member.disk);
      if (target == 0 || !get_view(target).is_stable) continue;
      TWINSTORE_PROBE("controller.move_copy");
      --context_.copy_move_budget;
      member.is_leaving = true;
      members_.push_back({.disk = target});
      return;
    }
  }

  // A replacement takes only the log while the copy that it replaces is expected back (C13), and so does a
  // second domain without room.
  void set_log_only_flags() {
    std::array<size_t, 2> covered_counts{};
    for (const Copy& copy : copies_) {
      const bool is_waiting = is_join_deferred_ && !copy.is_member && is_in_service(copy.disk);
      const bool is_expected = copy.has_data() && (get_view(copy.disk).is_expected_back || is_waiting);
      if (is_expected && !contains_disk(members_, copy.disk)) ++covered_counts[get_slot(copy.disk).site];
    }
    // Without an absent copy, a replacement displaces a member that shares a disk group or machine with
    // another.
    const std::array<size_t, 2> expected_counts = covered_counts;
    const auto is_replacement = [](const Copy& copy) {
      return copy.is_member ? copy.is_log_only : !copy.has_data();
    };
    for (const Copy& member : members_) {
      if (!is_replacement(member) && !member.is_leaving) ++covered_counts[get_slot(member.disk).site];
    }
    const bool is_last_copy =
        std::ranges::count_if(members_, [&](const Copy& member) { return is_usable(member); }) <= 1;
    for (Copy& member : members_) {
      if (&member != &members_.front() && !can_complete(member)) {
        member.is_log_only = lacks_room_ = true;
        continue;
      }
      if (!is_replacement(member)) continue;
      const SiteId site = get_slot(member.disk).site;
      size_t& covered_count = covered_counts[site];
      member.is_log_only = !is_last_copy && expected_counts[site] > 0 && covered_count >= copies_per_site_;
      if (!member.is_log_only) ++covered_count;
    }
  }

  PlanContext& context_;
  const wire::VolumeInfo& volume_;
  CopyList copies_;
  DiskCondition service_;
  size_t copies_per_site_;
  const uint64_t large_bytes_ = get_large_volume_bytes(context_.view, volume_);
  // The write set works as it is, so nothing forces a disk to join it now.
  bool is_paced_ = false;
  bool is_join_deferred_ = false;
  // No in-sync member works.
  bool is_recovering_ = false;
  bool lacks_room_ = false;
  CopyList members_;
};

}  // namespace

MemberSelection select_members(PlanContext& context, const wire::VolumeInfo& volume, const CopyList& copies,
                               DiskCondition service) {
  return MemberSelector(context, volume, copies, service).select();
}

}  // namespace twinstore
