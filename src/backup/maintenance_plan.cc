#include "backup/maintenance_plan.h"

#include <array>

#include "common/check.h"

namespace twinstore {
namespace {

using Catalog = wire::RepositoryCatalog;

// The pause after a pass grows with its length, so that each sequence of objects is read at under one object
// a second on average.
constexpr Duration kMinPassPause = 5s;
constexpr Duration kPassPausePerObject = 1s;

bool is_complete(const RepositoryBase& base) { return base.version() != 0; }

// The first damaged segment that follows `base` in its feed, or null.
const Catalog::DamagedSegment* find_damaged_segment(const Catalog& catalog, const RepositoryBase& base) {
  const Catalog::DamagedSegment* first = nullptr;
  for (const Catalog::DamagedSegment& damage : catalog.damaged_segments()) {
    if (damage.feed_segment() == base.feed_segment() && damage.index() >= base.first_segment() &&
        (first == nullptr || damage.index() < first->index()))
      first = &damage;
  }
  return first;
}

bool is_damaged(const Catalog& catalog, const RepositoryBase& base) {
  return base.has_damaged_chunk() || find_damaged_segment(catalog, base) != nullptr;
}

// The newest moment that `base` restores unless there is unknown damage, or 0.
Timestamp get_last_version(const Catalog& catalog, const RepositoryBase& base) {
  if (!is_complete(base) || base.has_damaged_chunk()) return 0;
  Timestamp version =
      base.feed_segment() == catalog.feed_segment() ? catalog.saved_version() : base.feed_end_version();
  if (const Catalog::DamagedSegment* damage = find_damaged_segment(catalog, base))
    version = std::min(version, damage->last_version());
  return version >= base.version() ? version : 0;
}

BaseAction select_base_action(const Catalog& catalog, Duration base_interval, Timestamp now) {
  if (catalog.bases().empty()) return BaseAction::kStartNew;
  const RepositoryBase& newest = *catalog.bases().rbegin();
  if (newest.feed_segment() != catalog.feed_segment() || is_damaged(catalog, newest) ||
      !newest.is_history_checked())
    return BaseAction::kStartNew;
  if (!is_complete(newest)) return BaseAction::kContinueNewest;
  return has_reached_age(catalog, newest, base_interval, now) ? BaseAction::kStartNew : BaseAction::kNone;
}

// The newest base that satisfies `is_eligible`, or null. One that satisfies `is_being_read` has precedence,
// so that bases that arrive faster than they are read do not prevent expiry.
RepositoryBase* select_base(Catalog& catalog, const std::function<bool(const RepositoryBase&)>& is_eligible,
                            const std::function<bool(const RepositoryBase&)>& is_being_read) {
  RepositoryBase* selected = nullptr;
  for (RepositoryBase& base : *catalog.mutable_bases()) {
    if (!is_eligible(base)) continue;
    if (is_being_read(base)) return &base;
    selected = &base;
  }
  return selected;
}

void begin_pass(Catalog::VerificationPass& pass, uint64_t replacing_base) {
  pass.set_is_running(true);
  pass.set_cursor(0);
  pass.set_replacing_base(replacing_base);
}

// The pass ends where the next base takes over, but not before `min_version`.
void begin_segment_pass(const Catalog& catalog, RepositoryBase& base, uint64_t replacing_base,
                        Timestamp min_version) {
  const auto next = std::ranges::find_if(catalog.bases(), [&](const RepositoryBase& other) {
    return is_complete(other) && other.first_segment() > base.first_segment();
  });
  begin_pass(*base.mutable_segment_pass(), replacing_base);
  base.mutable_segment_pass()->set_end_version(
      std::max(min_version, next == catalog.bases().end() ? catalog.saved_version() : next->version()));
}

// Whether passes that began for `replacing_base` have read all that restores `base` up to `version`.
// Otherwise it begins those that are needed.
bool require_proof(const Catalog& catalog, RepositoryBase& base, uint64_t replacing_base, Timestamp version) {
  version = std::max(version, base.version());
  if (base.chunk_pass().replacing_base() != replacing_base)
    begin_pass(*base.mutable_chunk_pass(), replacing_base);
  const Catalog::VerificationPass& segment_pass = *base.mutable_segment_pass();
  if (segment_pass.replacing_base() != replacing_base ||
      (!segment_pass.is_running() && segment_pass.reached_version() < version))
    begin_segment_pass(catalog, base, replacing_base, version);
  // A pass that finds damage lowers get_last_version(), so the caller would not have selected `base`.
  TWINSTORE_CHECK(get_last_version(catalog, base) >= version);
  return !base.chunk_pass().is_running() && !segment_pass.is_running();
}

// A base replaces the earlier ones once it restores its own first moment, and it or a later base restores a
// moment that is a whole retention period later. Returns the bases whose passes have to show that.
std::array<const RepositoryBase*, 2> plan_expiry(MaintenancePlan& plan, Timestamp retention_micros,
                                                 Timestamp now, Timestamp retained_version) {
  Catalog& catalog = plan.catalog;
  const auto oldest = std::ranges::find_if(catalog.bases(), is_complete);
  // Neither the cluster's clocks nor this machine's can shorten the retention alone.
  const Timestamp period_end = std::min(plan.restorable_version, now);
  RepositoryBase* replacing = select_base(
      catalog,
      [&](const RepositoryBase& base) {
        return get_last_version(catalog, base) != 0 && &base != &*oldest &&
               base.version() <= retained_version && base.version() + retention_micros <= period_end;
      },
      [](const RepositoryBase& base) { return base.chunk_pass().replacing_base() == base.first_segment(); });
  if (replacing == nullptr) return {};
  const uint64_t id = replacing->first_segment();
  const Timestamp end_version = replacing->version() + retention_micros;
  RepositoryBase* latest = select_base(
      catalog,
      [&](const RepositoryBase& base) {
        return base.first_segment() >= id && get_last_version(catalog, base) >= end_version;
      },
      [&](const RepositoryBase& base) {
        return base.segment_pass().replacing_base() == id && base.segment_pass().end_version() >= end_version;
      });
  if (latest == nullptr) return {};
  plan.replacing_base = id;
  const bool is_end_proved = require_proof(catalog, *latest, id, end_version);
  if (require_proof(catalog, *replacing, id, 0) && is_end_proved) {
    for (const RepositoryBase& base : catalog.bases()) {
      if (is_complete(base) && base.first_segment() < id) plan.expired_bases.push_back(base.first_segment());
    }
  }
  return {replacing, latest};
}

bool is_pass_due(const Catalog::VerificationPass& pass, Timestamp now) {
  const Duration pause = kMinPassPause + static_cast<int64_t>(pass.cursor()) * kPassPausePerObject;
  // A clock that was ahead must not delay the next pass.
  return !pass.is_running() && (now >= pass.finish_micros() + pause / 1us || now < pass.finish_micros());
}

void plan_periodic_passes(const Catalog& catalog, RepositoryBase& base, Timestamp now) {
  // If its expiry becomes due again, the evidence must be new.
  base.mutable_chunk_pass()->clear_replacing_base();
  base.mutable_segment_pass()->clear_replacing_base();
  if (is_complete(base) && is_pass_due(base.chunk_pass(), now)) begin_pass(*base.mutable_chunk_pass(), 0);
  if (is_pass_due(base.segment_pass(), now)) begin_segment_pass(catalog, base, 0, 0);
}

}  // namespace

MaintenancePlan plan_maintenance(const Catalog& catalog, const BackupSchedule& schedule, Timestamp now,
                                 Timestamp retained_version) {
  MaintenancePlan plan{.damaged_object_count = static_cast<uint32_t>(catalog.damaged_segments_size()),
                       .base_action = select_base_action(catalog, schedule.base_interval, now),
                       .catalog = catalog};
  for (const RepositoryBase& base : catalog.bases()) {
    plan.restorable_version = std::max(plan.restorable_version, get_last_version(catalog, base));
    if (is_complete(base)) {
      plan.damaged_object_count += base.has_damaged_chunk() ? 1 : 0;
      plan.is_newest_base_damaged = is_damaged(catalog, base);
    } else if (&base != &*catalog.bases().rbegin()) {
      // Only the newest base is ever continued.
      plan.expired_bases.push_back(base.first_segment());
    }
  }
  const auto proving_bases = plan_expiry(plan, schedule.retention / 1us, now, retained_version);
  for (RepositoryBase& base : *plan.catalog.mutable_bases()) {
    if (std::ranges::count(proving_bases, &base) == 0) plan_periodic_passes(plan.catalog, base, now);
  }
  return plan;
}

}  // namespace twinstore
