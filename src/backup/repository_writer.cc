#include "backup/repository_writer.h"

#include <google/protobuf/util/message_differencer.h>

#include "backup/base_writer.h"
#include "backup/retention.h"
#include "common/check.h"

namespace twinstore {
namespace {

using Catalog = wire::RepositoryCatalog;

// find_lost_objects() lists the newest base and the segments since, so it pauses longer the more there are.
constexpr Duration kMinListingPause = 5s;
constexpr Duration kListingPausePerObject = 1ms;

template <typename Value>
bool has_result(const std::future<Value>& job) {
  return job.valid() && job.wait_for(0s) != std::future_status::timeout;
}

template <typename Element, typename Predicate>
void erase_elements(google::protobuf::RepeatedPtrField<Element>& elements, const Predicate& is_erased) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), is_erased), elements.end());
}

// The next feed begins with `segment`.
void record_feed_end(Catalog& catalog, const wire::ChangeSegment& segment) {
  for (RepositoryBase& base : *catalog.mutable_bases()) {
    if (base.feed_segment() != catalog.feed_segment()) continue;
    base.set_feed_end_version(catalog.saved_version());
    if (segment.has_skip()) base.clear_segment_pass();
  }
  if (!segment.has_skip() || catalog.bases().empty()) return;
  // Nothing repeats the unreadable segments. A new pass finds the last version before them.
  const uint64_t index = pass_skip(catalog, segment.skip().first());
  erase_elements(*catalog.mutable_damaged_segments(),
                 [&](const auto& damage) { return damage.index() == index; });
  Catalog::DamagedSegment& damage = *catalog.add_damaged_segments();
  damage.set_index(index);
  damage.set_feed_segment(catalog.feed_segment());
}

// `segment` is the last readable one, and has the index `end` - 1. It may have been recorded before.
void record_last_segment(Catalog& catalog, const wire::ChangeSegment& segment, uint64_t end) {
  const wire::SegmentSkip& skip = segment.skip();
  if (segment.feed_segment() != catalog.feed_segment()) {
    record_feed_end(catalog, segment);
  } else if (skip.end() > segment.feed_segment() && pass_skip(catalog, skip.first()) != skip.end()) {
    erase_elements(*catalog.mutable_skips(),
                   [&](const auto& earlier) { return earlier.first() >= skip.first(); });
    erase_elements(*catalog.mutable_damaged_segments(),
                   [&](const auto& damage) { return damage.index() >= skip.first(); });
    *catalog.add_skips() = skip;
  }
  catalog.set_segment_end(std::max(end, catalog.segment_end()));
  catalog.set_saved_version(segment.complete_version());
  catalog.set_feed_segment(segment.feed_segment());
}

Catalog expire_bases(Catalog catalog, const std::vector<uint64_t>& expired_bases) {
  const auto is_expired = [&](const RepositoryBase& base) {
    return std::ranges::count(expired_bases, base.first_segment()) > 0;
  };
  for (const RepositoryBase& base : catalog.bases()) {
    if (is_expired(base)) *catalog.add_expired_bases() = base;
  }
  erase_elements(*catalog.mutable_bases(), is_expired);
  TWINSTORE_CHECK(expired_bases.empty() || !catalog.bases().empty());
  // No remaining base needs those segments.
  erase_elements(*catalog.mutable_damaged_segments(), [&](const auto& damage) {
    return catalog.bases().empty() || damage.index() < catalog.bases(0).first_segment();
  });
  return catalog;
}

bool is_awaited_by_expiry(const RepositoryBase& base) {
  return base.chunk_pass().replacing_base() != 0 &&
         (base.chunk_pass().is_running() || base.segment_pass().is_running());
}

}  // namespace

void RepositoryWriter::stop_jobs() {
  stop_.request_stop();
  verification_ = {};
  deletion_ = {};
  stop_ = {};
}

Result<> RepositoryWriter::store_catalog(const Catalog& catalog) {
  Result<> written = repository_.write_catalog(catalog);
  needs_resume_ |= !written;
  if (!written) return written;
  catalog_ = catalog;
  // The segments must go on, so a failure only stops the deletions until a later call succeeds.
  if (const Result<> copied = repository_.update_spare_catalog(); !copied)
    report_notice_(copied.error().message);
  return written;
}

Result<wire::ChangeSegment> RepositoryWriter::resume() {
  needs_resume_ = true;
  stop_jobs();
  const Catalog stored = repository_.get_catalog();
  if (Result<> reloaded = repository_.reload_catalog(); !reloaded) return tl::unexpected(reloaded.error());
  // A full directory stores no verification results, so they are kept unless another catalog has been
  // written.
  if (catalog_.repository_id().empty() ||
      !google::protobuf::util::MessageDifferencer::Equals(stored, repository_.get_catalog()))
    catalog_ = repository_.get_catalog();
  // A skip that is not stored counts only while the segment that has it is readable.
  *catalog_.mutable_skips() = repository_.get_catalog().skips();

  // The chunks are read before the segments, because another follower may be adding both.
  const RepositoryBase newest = catalog_.bases().empty() ? RepositoryBase() : *catalog_.bases().rbegin();
  const Result<Timestamp> chunk_version = read_max_snapshot_version(repository_, newest);
  if (!chunk_version && !is_object_damage(chunk_version.error()))
    return tl::unexpected(chunk_version.error());
  Result<wire::ChangeSegment> last = find_continuation();
  if (!last) return last;
  // The feed's token would stay valid if the cluster had discarded the writes in a later chunk. write_base()
  // finds a damaged chunk itself.
  if (!catalog_.bases().empty() && newest.version() == 0 &&
      (chunk_version.value_or(0) > last->complete_version() || newest.first_segment() > continued_end_))
    abandon_base("it is later than the last readable segment");

  // The first report must not call moments restorable whose objects were lost while no follower ran.
  Catalog checked = catalog_;
  checked.set_segment_end(continued_end_);
  const Result<uint64_t> object_count = find_lost_objects(repository_, checked, report_notice_);
  if (!object_count) return tl::unexpected(object_count.error());
  checked.set_segment_end(catalog_.segment_end());
  catalog_ = std::move(checked);
  needs_resume_ = false;
  return last;
}

// The feed continues after the last readable segment, and so repeats the changes of the unreadable ones,
// which stay as they are. That would bypass a complete base that is later than this segment, so a feed begins
// then.
Result<wire::ChangeSegment> RepositoryWriter::find_continuation() {
  const Result<uint64_t> end = repository_.find_segment_end(catalog_);
  if (!end) return tl::unexpected(end.error());
  segment_index_ = *end;
  RepositoryBase base;
  for (const RepositoryBase& candidate : catalog_.bases()) {
    if (candidate.version() != 0) base = candidate;
  }
  wire::ChangeSegment start;
  start.set_feed_segment(*end);
  start.set_complete_version(catalog_.saved_version());
  const uint64_t first = std::max(catalog_.first_segment(), catalog_.feed_segment());
  for (continued_end_ = *end; (continued_end_ = rewind_skip(catalog_, continued_end_)) > first;
       --continued_end_) {
    Result<wire::ChangeSegment> segment = repository_.read_segment(continued_end_ - 1);
    if (!segment && !is_object_damage(segment.error())) return segment;
    if (!segment) continue;
    record_last_segment(catalog_, *segment, continued_end_);
    has_unstored_decision_ |= segment->has_skip();
    if (std::pair(segment->feed_segment(), segment->complete_version()) <
        std::pair(base.feed_segment(), base.version()))
      break;
    if (continued_end_ < *end) {
      report_notice_(fmt::format("The segments {} to {} of {} are unreadable. Their changes are read again.",
                                 continued_end_, *end - 1, repository_.get_location()));
    }
    return segment;
  }
  if (continued_end_ <= first) catalog_.clear_saved_version();
  // The damage is recorded at this index, and must count for the newest complete base.
  continued_end_ = std::max(continued_end_, base.first_segment());
  if (*end > 0) {
    report_notice_(fmt::format("The newest segments of {} are unreadable. A new base is needed.",
                               repository_.get_location()));
  }
  return start;
}

Result<> RepositoryWriter::append_segment(wire::ChangeSegment& segment) {
  TWINSTORE_CHECK(!needs_resume_);
  if (has_unstored_decision_) {
    if (Result<> stored = store_catalog(catalog_); !stored) return stored;
    has_unstored_decision_ = false;
  }
  const uint64_t index = segment_index_;
  segment.clear_skip();
  if (continued_end_ < index) {
    segment.mutable_skip()->set_first(continued_end_);
    segment.mutable_skip()->set_end(index);
  }
  if (Result<> created = repository_.create_segment(index, segment); !created) {
    needs_resume_ = true;
    return created;
  }
  continued_end_ = ++segment_index_;
  Catalog catalog = catalog_;
  record_last_segment(catalog, segment, index + 1);
  return store_catalog(catalog);
}

Result<bool> RepositoryWriter::add_base(RepositoryBase base,
                                        const std::map<std::string, uint32_t>& volume_counts) {
  TWINSTORE_CHECK(!needs_resume_ && continued_end_ == segment_index_ &&
                  segment_index_ == catalog_.segment_end());
  base.set_first_segment(catalog_.segment_end());
  base.set_feed_segment(catalog_.feed_segment());
  // If the store has lost the newest segments together with their catalog, their indexes are used again. A
  // base must not take over the chunks of an earlier one.
  const Result<std::vector<std::string>> names = repository_.list_base_names(base);
  if (!names) return tl::unexpected(names.error());
  if (!names->empty() ||
      std::ranges::count(catalog_.expired_bases(), base.first_segment(), &RepositoryBase::first_segment) > 0)
    return false;
  Catalog catalog = catalog_;
  // Earlier bases may hold keyspaces that the cluster has lost, so none is removed.
  for (const auto& [keyspace, volume_count] : volume_counts)
    (*catalog.mutable_volume_counts())[keyspace] = volume_count;
  *catalog.add_bases() = std::move(base);
  return store_catalog(catalog).map([] { return true; });
}

Result<> RepositoryWriter::complete_base(const RepositoryBase& written, Timestamp now) {
  Catalog catalog = catalog_;
  RepositoryBase& base = *catalog.mutable_bases()->rbegin();
  TWINSTORE_CHECK(!needs_resume_ && base.first_segment() == written.first_segment() && base.version() == 0);
  *base.mutable_partitions() = written.partitions();
  base.set_version(written.version());
  base.set_record_count(written.record_count());
  base.set_finish_micros(now);
  // Each chunk was read back after its write.
  base.mutable_chunk_pass()->set_cursor(count_base_chunks(base));
  base.mutable_chunk_pass()->set_finish_micros(now);
  if (std::ranges::any_of(base.partitions(), &RepositoryBase::Partition::has_shared_damage)) {
    base.set_has_damaged_chunk(true);
    report_notice_(fmt::format("base {} of {} shares a damaged chunk. That base replaces no earlier one.",
                               base.first_segment(), repository_.get_location()));
  }
  next_listing_micros_ = 0;
  return store_catalog(catalog);
}

void RepositoryWriter::abandon_base(const std::string& cause) {
  RepositoryBase& base = *catalog_.mutable_bases()->rbegin();
  TWINSTORE_CHECK(base.version() == 0);
  if (!base.has_damaged_chunk())
    report_notice_(
        fmt::format("The unfinished base of {} is abandoned: {}", repository_.get_location(), cause));
  base.set_has_damaged_chunk(true);
  has_unstored_decision_ = true;
}

Result<MaintenancePlan> RepositoryWriter::plan_with_restores(
    Timestamp now, const RestoreLookup& find_restored_version) const {
  if (MaintenancePlan plan = make_plan(now); plan.replacing_base == 0) return plan;
  // Neither the cluster's clocks nor this machine's can make a restore count as abandoned alone.
  const Timestamp time = std::min(now, catalog_.saved_version());
  return find_restored_version(time)
      .and_then([&](Timestamp version) { return read_marked_version(repository_, version, time); })
      .map([&](Timestamp version) { return plan_maintenance(catalog_, options_.schedule, now, version); });
}

Result<> RepositoryWriter::maintain_repository(Timestamp now, const RestoreLookup& find_restored_version) {
  TWINSTORE_CHECK(!needs_resume_);
  if (Result<> finished = finish_deletion().and_then([&] { return finish_verification(now); }); !finished)
    return finished;
  if (verification_.valid()) return {};
  const Result<MaintenancePlan> plan = plan_with_restores(now, find_restored_version);
  if (!plan) return tl::unexpected(plan.error());
  catalog_ = plan->catalog;
  Result<> started = deletion_.valid() ? Result<>() : start_deletion(*plan, now);
  if (!needs_resume_) start_verification(now);
  return started;
}

void RepositoryWriter::start_verification(Timestamp now) {
  verification_ = std::async(options_.job_launch, [this, now, catalog = catalog_, stop = stop_.get_token(),
                                                   is_listing_due = now >= next_listing_micros_] {
    VerificationResult result{.catalog = catalog};
    const NoticeHandler add_notice = [&](const std::string& notice) { result.notices.push_back(notice); };
    result.status =
        advance_passes(repository_, result.catalog, now, options_.max_job_object_count, add_notice, stop);
    if (result.status && is_listing_due) {
      result.status =
          find_lost_objects(repository_, result.catalog, add_notice).map([&](uint64_t object_count) {
            result.listed_object_count = object_count;
          });
    }
    return result;
  });
}

Result<> RepositoryWriter::finish_verification(Timestamp now) {
  if (!has_result(verification_)) return {};
  VerificationResult result = verification_.get();
  for (const std::string& notice : result.notices) report_notice_(notice);
  if (const std::optional<uint64_t> count = result.listed_object_count)
    next_listing_micros_ =
        now + (kMinListingPause + static_cast<int64_t>(*count) * kListingPausePerObject) / 1us;
  // While the job ran, only segments and bases were added, and the newest base was completed or abandoned.
  *catalog_.mutable_damaged_segments() = result.catalog.damaged_segments();
  for (int index = 0; index < result.catalog.bases_size(); ++index) {
    const RepositoryBase& verified = result.catalog.bases(index);
    RepositoryBase& base = *catalog_.mutable_bases(index);
    TWINSTORE_CHECK(base.first_segment() == verified.first_segment());
    *base.mutable_segment_pass() = verified.segment_pass();
    if (verified.feed_segment() != result.catalog.feed_segment())
      base.set_feed_end_version(verified.feed_end_version());
    if (verified.version() == 0) continue;
    *base.mutable_chunk_pass() = verified.chunk_pass();
    base.set_has_damaged_chunk(verified.has_damaged_chunk());
  }
  return result.status;
}

// A restore creates its marker before it reads the catalog, and this stores the catalog before it lists the
// markers. So either the restore sees the expiry before its first write, or the expiry is reverted.
Result<> RepositoryWriter::start_deletion(const MaintenancePlan& plan, Timestamp now) {
  if (!plan.expired_bases.empty()) {
    if (Result<> stored = store_catalog(expire_bases(plan.catalog, plan.expired_bases)); !stored)
      return stored;
  }
  // An outdated spare may have no other bases than the expired ones.
  if (catalog_.expired_bases().empty() || !repository_.update_spare_catalog()) return {};
  const Result<bool> is_marked =
      has_marker_before_bases(repository_, catalog_, std::min(now, catalog_.saved_version()));
  if (!is_marked) return tl::unexpected(is_marked.error());
  if (*is_marked) {
    const bool has_replaced_base = catalog_.bases(0).first_segment() == plan.replacing_base;
    return has_replaced_base ? store_catalog(plan.catalog) : Result<>();
  }
  deletion_ = std::async(options_.job_launch, delete_expired_objects, std::cref(repository_), catalog_,
                         stop_.get_token(), [] {});
  return {};
}

Result<> RepositoryWriter::finish_deletion() {
  if (!has_result(deletion_)) return {};
  return deletion_.get().map([&] {
    catalog_.clear_expired_bases();
    if (catalog_.bases().empty()) return;
    const uint64_t first = rewind_skip(catalog_, catalog_.bases(0).first_segment()) - 1;
    catalog_.set_first_segment(std::max(first, catalog_.first_segment()));
    erase_elements(*catalog_.mutable_skips(), [&](const auto& skip) { return skip.end() <= first; });
  });
}

Result<> RepositoryWriter::free_space(Timestamp now, const RestoreLookup& find_restored_version) {
  needs_resume_ = true;
  stop_jobs();
  // A restore cannot pass a skip that is not stored, so the retention period ends before it.
  const Catalog& stored = repository_.get_catalog();
  const auto is_unstored = [&](const wire::SegmentSkip& skip) {
    return pass_skip(stored, skip.first()) != skip.end();
  };
  if (std::ranges::any_of(catalog_.skips(), is_unstored)) {
    Timestamp last_version = stored.saved_version();
    for (const RepositoryBase& base : stored.bases()) last_version = std::max(last_version, base.version());
    now = std::min(now, last_version);
  }
  // Each round looks for restores again, because one may begin during the verification.
  Result<MaintenancePlan> plan = plan_with_restores(now, find_restored_version);
  for (; plan && std::ranges::any_of(plan->catalog.bases(), is_awaited_by_expiry);
       plan = plan_with_restores(now, find_restored_version)) {
    catalog_ = plan->catalog;
    const Result<> advanced =
        advance_passes(repository_, catalog_, now, options_.max_job_object_count, report_notice_);
    if (!advanced) return advanced;
  }
  if (!plan) return tl::unexpected(plan.error());
  catalog_ = plan->catalog;
  const Catalog catalog = expire_bases(catalog_, plan->expired_bases);
  if (catalog.expired_bases().empty()) return {};
  const Result<bool> is_marked =
      has_marker_before_bases(repository_, catalog, std::min(now, catalog.saved_version()));
  if (is_marked.value_or(true)) return is_marked.map([](bool) {});
  // Until the catalog is stored, a reader takes a deleted object for a lost one.
  Result<> written = store_catalog(catalog);
  const auto retry_catalog = [&] {
    written = written.or_else([&](const Error&) { return store_catalog(catalog); });
  };
  return delete_expired_objects(repository_, catalog, {}, retry_catalog).and_then([&] { return written; });
}

}  // namespace twinstore
