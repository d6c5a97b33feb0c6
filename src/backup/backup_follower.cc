#include "backup/backup_follower.h"

#include <atomic>
#include <condition_variable>
#include <future>

#include "backup/base_writer.h"
#include "backup/cluster_configuration.h"
#include "backup/repository_writer.h"
#include "backup/restore_part.h"
#include "backup/retention.h"
#include "backup/shared_partitions.h"
#include "backup/task_dispatcher.h"
#include "backup/timeline.h"
#include "cluster/restore_history.h"
#include "common/text.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

using Clock = std::chrono::steady_clock;
using VolumeCounts = std::map<std::string, uint32_t>;

constexpr Duration kSegmentInterval = 2s;
constexpr Duration kReportInterval = 5s;
constexpr Duration kRetryDelay = 2s;
// Changes are saved without a controller, so a call to one must not delay them much.
constexpr Duration kAdminTimeout = 1s;

// kInternal is an I/O error of a directory, which may be full or unreachable for a while.
bool should_retry(const Error& error) { return is_transient(error) || error.code == ErrorCode::kInternal; }

Timestamp read_wall_clock() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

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
                 RepositoryWriter& writer, const FollowOptions& options, const BackupObserver& observer)
      : client_(client),
        repository_(repository),
        writer_(writer),
        options_(options),
        observer_(observer),
        base_source_{.create_client = create_client,
                     .options = options.call_options,
                     .on_chunk_written = [this](int, uint64_t) { ++written_chunk_count_; },
                     .wait_until_saved = std::bind_front(&SavedVersionBarrier::wait_until_saved, &barrier_)} {
    base_source_.range.set_prefix(options.prefix);
  }
  ~BackupFollower() { base_stop_.request_stop(); }

  Result<> start() {
    const auto routes = client_.get_routes(options_.call_options);
    if (!routes) return tl::unexpected(routes.error());
    wire::RepositoryCatalog catalog = repository_.get_catalog();
    if (catalog.has_snapshot()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} holds the single snapshot of `backup create`; choose another location",
                        repository_.get_location());
    }
    if (Result<> checked = repository_.check_store(); !checked) return checked;
    if (!catalog.repository_id().empty()) {
      if (catalog.cluster_id() == routes->cluster_id() && catalog.prefix() == options_.prefix) {
        return writer_.resume().map([&](wire::ChangeSegment last) {
          pending_ = std::move(last);
          start_next_segment();
        });
      }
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
        .and_then([&] { return repository_.write_catalog(catalog); })
        .and_then([&] { return writer_.resume(); })
        .map([&](const wire::ChangeSegment&) { std::ignore = send_report(options_.call_options); });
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
    if (is_full || is_due || is_feed_new()) {
      if (Result<> written = write_segment(); !written) return restart_feed(written.error());
      const Result<> based = maintain_bases();
      // A base that cannot be written must not stop the retention that may make room for it.
      const Result<> maintained = writer_.needs_resume()
                                      ? based
                                      : writer_.maintain_repository(read_wall_clock(), [&](Timestamp time) {
                                          return find_restored_version(time);
                                        });
      if (!based || !maintained) return tl::unexpected(based ? maintained.error() : based.error());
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

  // A full directory takes no marker, so only the cluster has a record of a new restore.
  Result<> free_space() {
    return writer_.free_space(read_wall_clock(), [&](Timestamp time) {
      return list_restores().map([&](const auto&) { return find_restored_version(time); });
    });
  }

 private:
  [[nodiscard]] bool is_feed_new() const { return pending_.feed_segment() == writer_.get_segment_index(); }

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
    pending_.set_feed_segment(writer_.get_segment_index());
    start_next_segment();
    stop_base();
    return Duration();
  }

  void stop_base() {
    base_stop_.request_stop();
    base_write_ = {};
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
    if (!is_feed_new() && has_lost_restore(pending_.restores(), list->restores()))
      return make_error(ErrorCode::kAborted, "the cluster has been rolled back to before a restore");
    Result<v1::ReadChangesResponse> next_page = fetch_page();
    if (!next_page) return tl::unexpected(next_page.error());
    apply_listing({*list, pending_.next_token(), pending_.complete_version()}, *next_page);
    // After a failure, the catalog keeps the former configuration until the next segment.
    if (auto configuration = read_configuration(client_, {.timeout = kAdminTimeout}, repository_)) {
      pending_.set_expiry_timestamp(configuration->expiry_timestamp());
      configuration->clear_expiry_timestamp();
      writer_.set_configuration(std::move(*configuration));
    }
    pending_.set_write_micros(read_wall_clock());
    if (Result<> appended = writer_.append_segment(pending_); !appended) return appended;
    next_segment_time_ = Clock::now() + kSegmentInterval;
    start_next_segment();
    add_page(std::move(*next_page));
    return {};
  }

  // Gives `pending_` the restores and the complete_version of the newest listing that `next_page` validates.
  void apply_listing(RestoreListing listing, const v1::ReadChangesResponse& next_page) {
    pending_.set_creation_micros(listing.response.creation_micros());
    pending_.set_complete_version(saved_version_);
    if (is_feed_new()) *pending_.mutable_restores() = listing.response.restores();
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
  }

  Result<> maintain_bases() {
    const MaintenancePlan plan = writer_.make_plan(read_wall_clock());
    if (plan.base_action == BaseAction::kNone) return {};
    if (plan.base_action == BaseAction::kStartNew) stop_base();
    if (base_write_.valid())
      return base_write_.wait_for(0s) == std::future_status::ready ? finish_base() : Result<>();
    const Result<VolumeCounts> volume_counts = client_.get_volume_counts(options_.call_options);
    if (!volume_counts) return tl::unexpected(volume_counts.error());
    nodes_ = options_.find_nodes ? options_.find_nodes(client_) : nullptr;
    const uint32_t partition_count =
        options_.partition_count != 0 ? options_.partition_count : choose_partition_count(nodes_.get());
    base_source_.nodes = nodes_.get();
    base_source_.thread_count = static_cast<int>(partition_count);
    const auto& bases = writer_.get_catalog().bases();
    if (plan.base_action == BaseAction::kStartNew || has_lost_keyspace(*bases.rbegin(), *volume_counts)) {
      const Result<bool> is_added =
          plan_base(options_.prefix, *volume_counts, pending_.next_token(), partition_count)
              .and_then([&](RepositoryBase base) -> Result<bool> {
                const auto listing = client_.call_admin<v1::ListRestoresResponse>(
                    "ListRestores", v1::ListRestoresRequest(), options_.call_options);
                if (!listing) return tl::unexpected(listing.error());
                describe_split_partitions(*listing, base);
                add_shared_partitions(writer_.get_catalog(), options_.max_shared_age, read_wall_clock(),
                                      base);
                return writer_.add_base(base, *volume_counts);
              });
      if (!is_added.value_or(false)) return is_added.map([](bool) {});
      observer_.report_notice("starting a new base");
    }
    base_stop_ = {};
    base_write_ = std::async(std::launch::async, write_base, std::cref(repository_), *bases.rbegin(),
                             std::cref(base_source_), base_stop_.get_token());
    return {};
  }

  Result<> finish_base() {
    const Result<RepositoryBase> base = base_write_.get();
    if (!base && (base.error().code == ErrorCode::kDataLoss || base.error().code == ErrorCode::kNotFound)) {
      writer_.abandon_base(base.error().message);
      return {};
    }
    if (!base) return tl::unexpected(base.error());
    return writer_.complete_base(*base, read_wall_clock()).map([&] {
      next_report_time_ = {};
      observer_.report_notice(fmt::format("finished a base of {} records as of {}", base->record_count(),
                                          format_moment(base->version())));
    });
  }

  // Whether a rollback or `controller recover` has discarded a keyspace of the unfinished `base`.
  [[nodiscard]] bool has_lost_keyspace(const RepositoryBase& base, const VolumeCounts& volume_counts) const {
    return std::ranges::any_of(base.partitions(), [&](const RepositoryBase::Partition& partition) {
      const auto entry = volume_counts.find(partition.keyspace());
      return entry == volume_counts.end() ||
             entry->second < repository_.get_catalog().volume_counts().at(partition.keyspace());
    });
  }

  [[nodiscard]] Timestamp find_restored_version(Timestamp time) const {
    Timestamp version = UINT64_MAX;
    for (const RestoreList* restores : {&pending_.restores(), &listed_restores_})
      version = get_retained_version(repository_.get_catalog(), *restores, version, time);
    return version;
  }

  Result<> send_report(CallOptions call_options) {
    v1::ReportBackupRequest request;
    request.set_name(options_.name);
    const MaintenancePlan plan = writer_.make_plan(read_wall_clock());
    request.set_restorable_version(plan.restorable_version);
    request.set_damaged_object_count(plan.damaged_object_count);
    request.set_is_newest_base_damaged(plan.is_newest_base_damaged);
    request.set_saved_version(std::max(saved_version_, start_version_));
    request.set_is_dry_run(repository_.get_catalog().repository_id().empty());
    request.set_repository_id(request.is_dry_run() ? "new" : repository_.make_status_id());
    const uint64_t chunk_count = written_chunk_count_;
    const bool is_start = is_new_ && !request.is_dry_run();
    request.set_is_stalled(plan.restorable_version == 0 && !is_start && chunk_count == reported_chunk_count_);
    return client_.call_admin<v1::ChangeResponse>("ReportBackup", request, call_options)
        .map([&](const auto&) { reported_chunk_count_ = chunk_count; });
  }

  BlockingClient& client_;
  Repository& repository_;
  RepositoryWriter& writer_;
  const FollowOptions& options_;
  const BackupObserver& observer_;
  SavedVersionBarrier barrier_;
  std::unique_ptr<TaskDispatcher> nodes_;
  BaseSource base_source_;

  // The pages that have been read since the last segment.
  wire::ChangeSegment pending_;
  size_t pending_bytes_ = 0;
  // That of an earlier segment, which later pages may validate.
  std::optional<RestoreListing> unvalidated_listing_;
  // The latest result of list_restores(). `pending_` has only a validated one, which may be much older.
  RestoreList listed_restores_;
  bool is_caught_up_ = false;
  // This follower created the repository, and its feed has no complete version yet.
  bool is_new_ = false;
  Timestamp start_version_ = 0;
  Timestamp saved_version_ = 0;
  std::atomic<uint64_t> written_chunk_count_ = 0;
  // Its value at the last report.
  uint64_t reported_chunk_count_ = 0;
  Clock::time_point next_segment_time_;
  Clock::time_point next_report_time_;

  std::stop_source base_stop_;
  // Last, because destroying it waits for its thread.
  std::future<Result<RepositoryBase>> base_write_;
};

}  // namespace

Error follow_cluster(const ClientFactory& create_client, Repository& repository, const FollowOptions& options,
                     const BackupObserver& observer) {
  const auto client = create_client();
  if (!client) return client.error();
  RepositoryWriter writer(repository, {.schedule = options.schedule}, observer.report_notice);
  std::optional<BackupFollower> follower;
  for (bool has_started = false;;) {
    Result<Duration> delay = Duration();
    if (follower) {
      delay = follower->run_step();
      // A write has failed. If freeing space fails too, it is repeated with that write.
      if (!delay && delay.error().code == ErrorCode::kInternal && writer.needs_resume())
        std::ignore = follower->free_space();
    } else {
      delay =
          follower.emplace(create_client, **client, repository, writer, options, observer).start().map([] {
            return Duration();
          });
      if (!delay) follower.reset();
    }
    // A wrong location or configuration must fail the command, not be retried.
    if (!delay && (!has_started || !should_retry(delay.error()))) return delay.error();
    has_started = true;
    if (!delay) observer.report_notice("retrying after an error: " + delay.error().message);
    if (writer.needs_resume()) follower.reset();
    std::this_thread::sleep_for(delay.value_or(kRetryDelay));
  }
}

}  // namespace twinstore
