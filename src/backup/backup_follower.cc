#include "backup/backup_follower.h"

#include <atomic>
#include <condition_variable>
#include <future>

#include "backup/base_writer.h"
#include "backup/retention.h"
#include "backup/timeline.h"
#include "common/restore_history.h"
#include "common/text.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

using Clock = std::chrono::steady_clock;
using VolumeCounts = std::map<std::string, uint32_t>;

constexpr Duration kSegmentInterval = 2s;
constexpr Duration kReportInterval = 5s;
constexpr Duration kRetryDelay = 2s;
// A check for lost objects lists the newest base and the segments since, so it pauses longer the more there
// are.
constexpr Duration kMinCheckInterval = 5s;
constexpr Duration kCheckIntervalPerObject = 1ms;
// Changes are saved without a controller, so a call to one must not delay them much.
constexpr Duration kAdminTimeout = 1s;

// kInternal is an I/O error of a directory, which may be full or unreachable for a while.
bool should_retry(const Error& error) { return is_transient(error) || error.code == ErrorCode::kInternal; }

template <typename Value>
bool is_ready(const std::future<Value>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

// Whether `earlier` has a restore of the cluster's own history that `later` neither lists nor summarizes.
bool has_lost_restore(const RestoreList& earlier, const RestoreList& later) {
  return std::ranges::any_of(earlier, [&](const v1::Restore& restore) {
    const auto covers_restore = [&](const v1::Restore& listed) {
      return listed.cluster_id().empty() &&
             (listed.is_summary() ? restore.begin_version() <= listed.end_version()
                                  : listed.id() == restore.id());
    };
    return restore.cluster_id().empty() && !restore.is_summary() &&
           std::ranges::none_of(later, covers_restore);
  });
}

// The cluster's restores, and the feed's position before they were listed.
struct RestoreListing {
  v1::ListRestoresResponse response;
  std::string token;
  Timestamp complete_version = 0;
};

// Whether every volume has accepted the feed's position in a page from the token of `listing` through `page`.
// Otherwise the listing may be from after a rollback, and lack a restore whose writes the feed has returned.
bool is_listing_validated(const RestoreListing& listing, const v1::ReadChangesResponse& page) {
  const Result<wire::ChangePosition> earlier = parse_change_token(listing.token);
  const Result<wire::ChangePosition> later = parse_change_token(page.next_token());
  if (!earlier || !later) return false;
  // A page that leaves a volume for the next one sets next_bytes.
  if (!page.has_unavailable_volume() && later->next_bytes() == 0) return true;
  return std::ranges::mismatch(earlier->indexes(), later->indexes(), std::not_equal_to()).in1 ==
         earlier->indexes().end();
}

struct ObjectCheck {
  // Set if objects were lost. A base with a lower first_segment cannot restore the newest moment.
  std::optional<uint64_t> first_usable_segment;
  uint64_t segment_end = 0;
  uint64_t object_count = 0;
  // See find_expiry_version().
  Timestamp expiry_version = 0;
};

// Looks for lost objects among those of the newest complete base, and all later ones.
Result<ObjectCheck> check_objects(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                  Timestamp retained_version) {
  RepositoryBase base;
  base.set_first_segment(catalog.first_segment());
  for (const RepositoryBase& candidate : catalog.bases()) {
    if (candidate.version() != 0 || &candidate == &catalog.bases(0)) base = candidate;
  }
  const Result<Timestamp> expiry_version = find_expiry_version(repository, catalog, retained_version);
  if (!expiry_version) return tl::unexpected(expiry_version.error());
  ObjectCheck check;
  check.expiry_version = *expiry_version;
  for (int partition = 0; partition < base.partitions_size(); ++partition) {
    const Result<IndexSet> chunks = repository.list_chunks(base, partition);
    if (!chunks) return tl::unexpected(chunks.error());
    check.object_count += chunks->get_end();
    if (chunks->find_missing_index(0) < base.partitions(partition).chunk_count())
      check.first_usable_segment = base.first_segment() + 1;
  }
  return repository.list_segments(base.first_segment()).map([&](const IndexSet& segments) {
    check.segment_end = segments.get_end();
    check.object_count += segments.get_end() - base.first_segment();
    if (const uint64_t start = segments.find_last_run_start(); start > base.first_segment())
      check.first_usable_segment = start;
    return check;
  });
}

// Lets the threads of a base wait for the follower's segments.
class SavedVersionBarrier {
 public:
  void wait_until_saved(Timestamp version, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const auto entry = awaited_versions_.insert(version);
    condition_.wait(lock, stop, [&] { return saved_version_ >= version; });
    awaited_versions_.erase(entry);
  }

  void set_saved_version(Timestamp version) {
    const std::scoped_lock lock(mutex_);
    saved_version_ = version;
    condition_.notify_all();
  }

  // Whether saving `version` would end a wait.
  [[nodiscard]] bool is_awaited(Timestamp version) {
    const std::scoped_lock lock(mutex_);
    const auto entry = awaited_versions_.upper_bound(saved_version_);
    return entry != awaited_versions_.end() && *entry <= version;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  Timestamp saved_version_ = 0;
  std::multiset<Timestamp> awaited_versions_;
};

class BackupFollower {
 public:
  BackupFollower(const ClientFactory& create_client, BlockingClient& client, Repository& repository,
                 const FollowOptions& options, const BackupObserver& observer)
      : client_(client),
        repository_(repository),
        options_(options),
        observer_(observer),
        base_source_{create_client,
                     options.call_options,
                     options.prefix,
                     static_cast<int>(options.partition_count),
                     [this] { ++written_chunk_count_; },
                     std::bind_front(&SavedVersionBarrier::wait_until_saved, &barrier_)} {}
  ~BackupFollower() {
    base_stop_.request_stop();
    verification_stop_.request_stop();
  }

  Result<> start() {
    const auto routes = client_.get_routes(options_.call_options);
    if (!routes) return tl::unexpected(routes.error());
    if (Result<> checked = repository_.check_store(); !checked) return checked;
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    if (!catalog.repository_id().empty()) {
      if (Result<> reloaded = repository_.reload_catalog(); !reloaded) return reloaded;
      if (catalog.cluster_id() == routes->cluster_id() && catalog.prefix() == options_.prefix)
        return resume_backup().or_else([&](const Error& error) {
          // A full directory takes no catalog. The bases that it should discard are too new to replace any.
          if (needs_restart_ && error.code == ErrorCode::kInternal)
            std::ignore = read_last_segment().and_then([&] { return free_space(); });
        });
      return make_error(ErrorCode::kInvalidArgument,
                        "{} holds the backup of prefix {} of cluster {}; choose another location",
                        repository_.get_location(), quote_text(catalog.prefix()), catalog.cluster_id());
    }
    catalog.set_cluster_id(routes->cluster_id());
    catalog.set_prefix(options_.prefix);
    is_new_ = true;
    // The cluster checks the prefix and the token before anything is written.
    return read_page()
        .and_then([&] { return send_report(options_.call_options); })
        .and_then([&] { return write_catalog(catalog); })
        .map([&] { std::ignore = send_report(options_.call_options); });
  }

  // Returns how long to wait before the next step.
  Result<Duration> run_step() {
    const bool is_full = pending_bytes_ >= kTargetObjectBytes;
    if (Result<> read = is_full ? Result<>() : read_page(); !read) return restart_feed(read.error());
    if (is_new_ && pending_.complete_version() != 0) {
      // The status has only the feed's start version so far, which is old in an idle cluster.
      start_version_ = std::max(start_version_, pending_.complete_version());
      std::ignore = send_report(options_.call_options);
      is_new_ = false;
    }
    const bool is_due =
        (pending_.complete_version() > saved_version_ && Clock::now() >= next_segment_time_) ||
        (!unvalidated_listing_ && barrier_.is_awaited(pending_.complete_version()));
    if (is_full || is_due || segment_index_ == pending_.feed_segment()) {
      if (Result<> written = write_segment(); !written) return restart_feed(written.error());
      // Only the process that wrote the latest segment may change the catalog.
      const Result<> saved = advance_check().and_then([&] { return maintain_bases(); });
      if (!saved) return tl::unexpected(saved.error());
    }
    if (Clock::now() >= next_report_time_) {
      next_report_time_ = Clock::now() + kReportInterval;
      const Result<> sent = send_report({.timeout = kAdminTimeout});
      if (!sent && sent.error().code == ErrorCode::kFailedPrecondition) {
        // The rows of this repository's former locations may fill the status.
        observer_.report_notice("the status lacks this backup: " + sent.error().message);
      } else if (!sent && !is_transient(sent.error())) {
        return tl::unexpected(sent.error());
      }
    }
    return is_caught_up_ ? kChangePollInterval : Duration();
  }

  // The store's contents are unknown after a failed write.
  [[nodiscard]] bool needs_restart() const { return needs_restart_; }

 private:
  // Discards the bases with a chunk that is later than the last segment, as after a loss of segments. That
  // segment's token would stay valid if the cluster had discarded the writes in such a chunk.
  Result<> resume_backup() {
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    const RepositoryBase newest = catalog.bases().empty() ? RepositoryBase() : *catalog.bases().rbegin();
    // It is read before the segments, because another follower may be adding both.
    const Result<Timestamp> newest_version = read_max_snapshot_version(repository_, newest);
    if (!newest_version && newest_version.error().code != ErrorCode::kDataLoss)
      return tl::unexpected(newest_version.error());
    if (Result<> found = find_continuation(); !found) return found;
    catalog = repository_.get_catalog();
    const auto later = std::ranges::find_if(catalog.bases(), [&](const RepositoryBase& base) {
      const bool is_newest = base.first_segment() == newest.first_segment();
      return base.feed_segment() == pending_.feed_segment() &&
             (is_newest ? newest_version.value_or(UINT64_MAX) : base.version()) > saved_version_;
    });
    if (later == catalog.bases().end()) return {};
    observer_.report_notice(
        fmt::format("The bases of {} from segment {} on are discarded: a chunk is damaged, or later than the "
                    "last segment.",
                    repository_.get_location(), later->first_segment()));
    expire_bases_after(catalog, later->first_segment() - 1);
    // The objects of the base that is now the newest have yet to be checked.
    return write_catalog(catalog).and_then([&] { return find_continuation(); });
  }

  // Continues after the last undamaged segment. The feed repeats the changes of the damaged ones after it.
  Result<> find_continuation() {
    while (true) {
      segment_index_ = 0;
      Result<> read = expire_bases_after_last_segment().and_then([&] { return read_last_segment(); });
      if (read || read.error().code != ErrorCode::kDataLoss || segment_index_ == 0) return read;
      const Result<std::string> name = repository_.quarantine_segment(segment_index_ - 1);
      if (!name) return make_error(name.error().code, "{}; {}", read.error().message, name.error().message);
      observer_.report_notice(fmt::format("{}. It was renamed to {}.", read.error().message, *name));
      first_usable_segment_ = 0;
    }
  }

  // It must be durable before the next segment is written, which hides the loss.
  Result<> expire_bases_after_last_segment() {
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    if (catalog.bases().empty()) return {};
    const uint64_t first_segment = catalog.bases().rbegin()->first_segment();
    Result<IndexSet> segments = repository_.list_segments(first_segment - 1);
    if (segments && segments->get_end() < first_segment)
      segments = repository_.list_segments(catalog.first_segment());
    if (!segments) return tl::unexpected(segments.error());
    if (!expire_bases_after(catalog, segments->get_end())) return {};
    observer_.report_notice(
        fmt::format("{} has lost its segments from {} on. The bases after them are discarded.",
                    repository_.get_location(), segments->get_end()));
    return write_catalog(catalog);
  }

  Result<> read_last_segment() {
    const Result<ObjectCheck> check = check_objects(repository_, repository_.get_catalog(), 0);
    if (!check) return tl::unexpected(check.error());
    apply_check(*check);
    segment_index_ = check->segment_end;
    if (segment_index_ == repository_.get_catalog().first_segment()) {
      pending_.set_feed_segment(segment_index_);
      return {};
    }
    return repository_.read_segment(segment_index_ - 1).map([&](wire::ChangeSegment last) {
      pending_ = std::move(last);
      start_next_segment();
    });
  }

  Result<v1::ReadChangesResponse> fetch_page() {
    v1::ReadChangesRequest request;
    request.set_prefix(options_.prefix);
    request.set_includes_outcomes(true);
    request.set_token(pending_.next_token());
    return client_.read_changes(request, options_.call_options);
  }

  void add_page(v1::ReadChangesResponse page) {
    start_version_ = page.start_version();
    is_caught_up_ = page.is_caught_up();
    pending_.set_next_token(page.next_token());
    pending_.set_complete_version(std::max(pending_.complete_version(), page.complete_version()));
    for (v1::Change& change : *page.mutable_changes()) {
      pending_bytes_ += change.ByteSizeLong();
      *pending_.add_changes() = std::move(change);
    }
  }

  Result<> read_page() { return fetch_page().map(std::bind_front(&BackupFollower::add_page, this)); }

  // Starts a new feed if `cause` is the expiry of this one, and otherwise returns it. The pending pages are
  // discarded, because the cluster may no longer list the restores whose writes they hold.
  Result<Duration> restart_feed(const Error& cause) {
    if (cause.code != ErrorCode::kAborted) return tl::unexpected(cause);
    observer_.report_notice(fmt::format("{}. No moment after {} is restorable until a new base is complete.",
                                        cause.message, format_moment(saved_version_)));
    unvalidated_listing_.reset();
    pending_.clear_next_token();
    pending_.set_complete_version(saved_version_);
    pending_.set_feed_segment(segment_index_);
    start_next_segment();
    stop_base();
    return Duration();
  }

  void stop_base() {
    base_stop_.request_stop();
    base_write_ = {};
  }

  // Whether the segments lead from `base` to the newest one.
  [[nodiscard]] bool is_base_usable(const RepositoryBase& base) const {
    return base.feed_segment() == pending_.feed_segment() && base.first_segment() >= first_usable_segment_;
  }

  Result<> advance_check() {
    if (is_ready(check_)) return check_.get().map([&](const ObjectCheck& check) { apply_check(check); });
    if (check_.valid() || Clock::now() < next_check_time_) return {};
    return compute_retained_version().map([&](Timestamp retained_version) {
      check_ = std::async(std::launch::async, check_objects, std::cref(repository_),
                          repository_.get_catalog(), retained_version);
    });
  }

  void apply_check(const ObjectCheck& check) {
    next_check_time_ =
        Clock::now() + kMinCheckInterval + static_cast<int64_t>(check.object_count) * kCheckIntervalPerObject;
    expiry_version_ = check.expiry_version;
    if (!check.first_usable_segment || *check.first_usable_segment <= first_usable_segment_) return;
    first_usable_segment_ = *check.first_usable_segment;
    observer_.report_notice(fmt::format(
        "{} has lost objects. The newest moments are not restorable until a new base is complete.",
        repository_.get_location()));
    const auto& bases = repository_.get_catalog().bases();
    if (!bases.empty() && bases.rbegin()->first_segment() < first_usable_segment_) stop_base();
    restorable_version_ = std::min(restorable_version_, find_last_intact_version());
  }

  // 0 if no moment is known to be restorable.
  [[nodiscard]] Timestamp find_last_intact_version() const {
    const Result<std::vector<Timeline>> timelines = list_intact_timelines(repository_);
    return timelines ? timelines->back().last_version : 0;
  }

  Result<> write_catalog(const wire::RepositoryCatalog& catalog) {
    Result<> written = repository_.write_catalog(catalog);
    if (!written) needs_restart_ = true;
    return written;
  }

  Result<v1::ListRestoresResponse> list_restores() {
    auto list = client_.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(),
                                                             options_.call_options);
    if (list) listed_restores_ = list->restores();
    return list;
  }

  // Fails with kAborted if the feed has expired, or if the cluster's restores are those of another history.
  Result<> write_segment() {
    const Result<v1::ListRestoresResponse> list = list_restores();
    if (!list) return tl::unexpected(list.error());
    if (segment_index_ != pending_.feed_segment() && has_lost_restore(pending_.restores(), list->restores()))
      return make_error(ErrorCode::kAborted, "the cluster has been rolled back to before a restore");
    Result<v1::ReadChangesResponse> next_page = fetch_page();
    if (!next_page) return tl::unexpected(next_page.error());
    apply_listing({*list, pending_.next_token(), pending_.complete_version()}, *next_page);
    if (Result<> created = repository_.create_segment(segment_index_, pending_); !created) {
      needs_restart_ = true;
      // If this fails too, it is repeated with the segment.
      if (created.error().code == ErrorCode::kInternal) std::ignore = free_space();
      return created;
    }
    ++segment_index_;
    next_segment_time_ = Clock::now() + kSegmentInterval;
    start_next_segment();
    add_page(std::move(*next_page));
    return {};
  }

  // Gives `pending_` the restores and the complete_version of the newest listing that `next_page` validates.
  void apply_listing(RestoreListing listing, const v1::ReadChangesResponse& next_page) {
    pending_.set_creation_micros(listing.response.creation_micros());
    pending_.set_complete_version(saved_version_);
    if (segment_index_ == pending_.feed_segment()) *pending_.mutable_restores() = listing.response.restores();
    const auto apply_if_validated = [&](const RestoreListing& candidate) {
      if (!is_listing_validated(candidate, next_page)) return false;
      *pending_.mutable_restores() = candidate.response.restores();
      pending_.set_complete_version(candidate.complete_version);
      return true;
    };
    if (apply_if_validated(listing)) {
      unvalidated_listing_.reset();
    } else if (!unvalidated_listing_ || apply_if_validated(*unvalidated_listing_)) {
      unvalidated_listing_ = std::move(listing);
    }
  }

  // `pending_` is the latest segment in the repository.
  void start_next_segment() {
    pending_.clear_changes();
    pending_.set_first_token_hash(hash_change_token(pending_.next_token()));
    pending_bytes_ = 0;
    saved_version_ = pending_.complete_version();
    barrier_.set_saved_version(saved_version_);
    const bool has_base =
        std::ranges::any_of(repository_.get_catalog().bases(), [&](const RepositoryBase& base) {
          return is_base_usable(base) && base.version() != 0 && base.version() <= saved_version_;
        });
    if (!has_base) return;
    if (restorable_version_ == 0) next_report_time_ = {};
    restorable_version_ = saved_version_;
  }

  Result<> maintain_bases() {
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    if (is_ready(deletion_)) {
      if (Result<> deleted = deletion_.get(); !deleted) return deleted;
      catalog.clear_expired_bases();
      catalog.set_first_segment(catalog.bases(0).first_segment() - 1);
      return write_catalog(catalog);
    }
    if (is_ready(base_write_)) {
      const Result<RepositoryBase> base = base_write_.get();
      if (!base) return tl::unexpected(base.error());
      *catalog.mutable_bases()->rbegin() = *base;
      return write_catalog(catalog).map([&] {
        observer_.report_notice(fmt::format("finished a base of {} records as of {}", base->record_count(),
                                            format_moment(base->version())));
      });
    }
    if (!base_write_.valid()) {
      if (Result<> started = start_base_if_due(); !started) return started;
    }
    return deletion_.valid() ? Result<>() : start_deletion_if_due();
  }

  Result<> start_base_if_due() {
    const auto& bases = repository_.get_catalog().bases();
    const bool has_base =
        !bases.empty() && is_base_usable(*bases.rbegin()) && bases.rbegin()->is_history_checked();
    const bool is_complete = has_base && bases.rbegin()->version() != 0;
    if (is_complete && saved_version_ < bases.rbegin()->version() + options_.base_interval / 1us) return {};
    const Result<VolumeCounts> volume_counts = client_.get_volume_counts(options_.call_options);
    if (!volume_counts) return tl::unexpected(volume_counts.error());
    if (!has_base || is_complete || has_lost_keyspace(*bases.rbegin(), *volume_counts)) {
      const Result<bool> is_unused = is_next_base_name_unused();
      if (!is_unused.value_or(false)) return is_unused.map([](bool) {});
      if (Result<> added = add_base(*volume_counts); !added) return added;
    }
    base_stop_ = {};
    base_write_ = std::async(std::launch::async, write_base, std::cref(repository_),
                             *repository_.get_catalog().bases().rbegin(), std::cref(base_source_),
                             base_stop_.get_token());
    return {};
  }

  // After a loss of segments, their indexes are used again. A base must not take over an earlier one's
  // chunks.
  [[nodiscard]] Result<bool> is_next_base_name_unused() const {
    if (std::ranges::count(repository_.get_catalog().expired_bases(), segment_index_,
                           &RepositoryBase::first_segment) > 0)
      return false;
    RepositoryBase base;
    base.set_first_segment(segment_index_);
    return repository_.list_base_names(base).map([](const auto& names) { return names.empty(); });
  }

  // Whether a rollback or `controller recover` has discarded a keyspace of the unfinished `base`.
  [[nodiscard]] bool has_lost_keyspace(const RepositoryBase& base, const VolumeCounts& volume_counts) const {
    return std::ranges::any_of(base.partitions(), [&](const RepositoryBase::Partition& partition) {
      const auto entry = volume_counts.find(partition.keyspace());
      return entry == volume_counts.end() ||
             entry->second != repository_.get_catalog().volume_counts().at(partition.keyspace());
    });
  }

  Result<> add_base(const VolumeCounts& volume_counts) {
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    *catalog.mutable_volume_counts() = {volume_counts.begin(), volume_counts.end()};
    const Result<RepositoryBase> plan = plan_base(catalog, pending_.next_token(), options_.partition_count);
    if (!plan) return tl::unexpected(plan.error());
    // Earlier bases may hold keyspaces that the cluster has lost.
    const auto& earlier_counts = repository_.get_catalog().volume_counts();
    catalog.mutable_volume_counts()->insert(earlier_counts.begin(), earlier_counts.end());
    RepositoryBase& base = *catalog.add_bases() = *plan;
    base.set_first_segment(segment_index_);
    base.set_feed_segment(pending_.feed_segment());
    observer_.report_notice("starting a new base");
    return write_catalog(catalog);
  }

  [[nodiscard]] Timestamp get_retention_end() const {
    // A base whose feed expired before it reached the base's version must not replace an older one.
    // Neither the cluster's clocks nor this machine's can shorten the retention alone.
    return std::min<Timestamp>(restorable_version_,
                               std::chrono::system_clock::now().time_since_epoch() / 1us);
  }

  [[nodiscard]] Result<Timestamp> compute_retained_version() const {
    const Timestamp retention = options_.retention / 1us;
    const Timestamp end = get_retention_end();
    Timestamp oldest_version = end - std::min(end, retention);
    for (const RestoreList* restores : {&pending_.restores(), &listed_restores_})
      oldest_version = get_retained_version(repository_.get_catalog(), *restores, oldest_version, end);
    return read_marked_version(repository_, oldest_version, end);
  }

  // The follower must restart afterwards.
  Result<> free_space() {
    // Without a usable base, retention counts from the newest moment that an earlier base restores.
    if (restorable_version_ == 0) restorable_version_ = find_last_intact_version();
    const wire::RepositoryCatalog& catalog = repository_.get_catalog();
    // A full directory takes no marker, so only the cluster has a record of a new restore.
    const auto fetch_retained_version = [&] {
      return list_restores().and_then([&](const auto&) { return compute_retained_version(); });
    };
    const Result<Timestamp> expiry_version = fetch_retained_version().and_then(
        [&](Timestamp version) { return find_expiry_version(repository_, catalog, version); });
    if (!expiry_version) return tl::unexpected(expiry_version.error());
    if (*expiry_version != verified_version_ && verify_replacing_base(repository_, catalog, *expiry_version))
      verified_version_ = *expiry_version;
    // A restore may have begun during the verification.
    return fetch_retained_version().and_then([&](Timestamp retained_version) {
      const bool can_expire = *expiry_version == verified_version_ && *expiry_version <= retained_version;
      return expire_in_full_location(repository_, can_expire ? *expiry_version : 0, get_retention_end());
    });
  }

  // It runs apart from check_objects(), because a large base takes hours to read.
  Result<> advance_verification() {
    if (is_ready(verification_)) {
      const Result<Timestamp> version = verification_.get();
      verified_version_ = version.value_or(0);
      if (version) return {};
      expiry_version_ = 0;
      if (version.error().code != ErrorCode::kDataLoss && version.error().code != ErrorCode::kNotFound)
        return tl::unexpected(version.error());
      observer_.report_notice(fmt::format("{}. The base before it is retained.", version.error().message));
    } else if (!verification_.valid() && expiry_version_ != 0 && expiry_version_ != verified_version_) {
      verification_ = std::async(std::launch::async, [this, catalog = repository_.get_catalog(),
                                                      version = expiry_version_] {
        return verify_replacing_base(repository_, catalog, version, verification_stop_.get_token()).map([&] {
          return version;
        });
      });
    }
    return {};
  }

  Result<> start_deletion_if_due() {
    if (Result<> advanced = advance_verification(); !advanced) return advanced;
    const wire::RepositoryCatalog& catalog = repository_.get_catalog();
    // A check in progress would take the deleted objects for lost ones.
    if (check_.valid() || catalog.bases().empty()) return {};
    // A restore may have begun since the check.
    const Result<Timestamp> retained_version = expiry_version_ == 0 ? 0 : compute_retained_version();
    if (!retained_version) return tl::unexpected(retained_version.error());
    const Timestamp oldest_version =
        verified_version_ <= std::min(expiry_version_, *retained_version) ? verified_version_ : 0;
    if (Result<> stored = store_expiry(repository_, oldest_version, get_retention_end()); !stored) {
      needs_restart_ = true;
      return stored;
    }
    if (catalog.expired_bases().empty()) return {};
    // An earlier store_expiry() may have been interrupted.
    return has_marker_before_bases(repository_, catalog, get_retention_end()).map([&](bool is_marked) {
      if (!is_marked)
        deletion_ = std::async(std::launch::async, delete_expired_objects, std::cref(repository_), catalog);
    });
  }

  Result<> send_report(CallOptions call_options) {
    v1::ReportBackupRequest request;
    request.set_name(options_.name);
    request.set_restorable_version(restorable_version_);
    request.set_saved_version(std::max(saved_version_, start_version_));
    request.set_is_dry_run(repository_.get_catalog().repository_id().empty());
    // A report without a repository id would count as that of a follower of release 0.2.0.
    request.set_repository_id(request.is_dry_run() ? "new" : repository_.make_status_id());
    const uint64_t chunk_count = written_chunk_count_;
    const bool is_start = is_new_ && !request.is_dry_run();
    request.set_is_stalled(restorable_version_ == 0 && !is_start && chunk_count == reported_chunk_count_);
    return client_.call_admin<v1::ChangeResponse>("ReportBackup", request, call_options)
        .map([&](const auto&) { reported_chunk_count_ = chunk_count; });
  }

  BlockingClient& client_;
  Repository& repository_;
  const FollowOptions& options_;
  const BackupObserver& observer_;
  SavedVersionBarrier barrier_;
  const BaseSource base_source_;

  // The pages that have been read since the last segment.
  wire::ChangeSegment pending_;
  size_t pending_bytes_ = 0;
  // That of an earlier segment, which later pages may validate.
  std::optional<RestoreListing> unvalidated_listing_;
  // The latest result of list_restores(). `pending_` has only a validated one, which may be much older.
  RestoreList listed_restores_;
  uint64_t segment_index_ = 0;
  // See ObjectCheck.
  uint64_t first_usable_segment_ = 0;
  bool is_caught_up_ = false;
  bool needs_restart_ = false;
  // This follower created the repository, and its feed has no complete version yet.
  bool is_new_ = false;
  Timestamp start_version_ = 0;
  Timestamp saved_version_ = 0;
  Timestamp restorable_version_ = 0;
  // See ObjectCheck.
  Timestamp expiry_version_ = 0;
  // Of the base that last passed verify_replacing_base().
  Timestamp verified_version_ = 0;
  std::atomic<uint64_t> written_chunk_count_ = 0;
  // Its value at the last report.
  uint64_t reported_chunk_count_ = 0;
  Clock::time_point next_segment_time_;
  Clock::time_point next_report_time_;
  Clock::time_point next_check_time_;

  std::stop_source base_stop_;
  std::stop_source verification_stop_;
  // Last, because destroying them waits for their threads.
  std::future<Result<RepositoryBase>> base_write_;
  std::future<Result<>> deletion_;
  std::future<Result<ObjectCheck>> check_;
  std::future<Result<Timestamp>> verification_;
};

}  // namespace

Error follow_cluster(const ClientFactory& create_client, Repository& repository, const FollowOptions& options,
                     const BackupObserver& observer) {
  const auto client = create_client();
  if (!client) return client.error();
  std::optional<BackupFollower> follower;
  for (bool has_started = false;;) {
    Result<Duration> delay = Duration();
    if (follower) {
      delay = follower->run_step();
    } else {
      delay = follower.emplace(create_client, **client, repository, options, observer).start().map([] {
        return Duration();
      });
      // A failed write is retried, as in any later step.
      has_started |= follower->needs_restart() && !repository.get_catalog().repository_id().empty();
      if (!delay) follower.reset();
    }
    // A wrong location or configuration must fail the command, not be retried.
    if (!delay && (!has_started || !should_retry(delay.error()))) return delay.error();
    has_started = true;
    if (!delay) observer.report_notice("retrying after an error: " + delay.error().message);
    if (follower && follower->needs_restart()) follower.reset();
    std::this_thread::sleep_for(delay.value_or(kRetryDelay));
  }
}

}  // namespace twinstore
