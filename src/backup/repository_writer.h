#pragma once

#include <future>
#include <optional>

#include "backup/maintenance_plan.h"
#include "backup/verification.h"

namespace twinstore {

// The follower's side of a repository: it appends segments and bases, and carries out plan_maintenance(). It
// knows neither the cluster nor a clock. Only one thread may call it.
//
// Only the process that wrote the latest segment may change the bases, so call the methods that do right
// after append_segment().
class RepositoryWriter {
 public:
  // Given the time, returns the oldest version that the cluster's unfinished restores need, or UINT64_MAX.
  using RestoreLookup = std::function<Result<Timestamp>(Timestamp)>;

  struct Options {
    BackupSchedule schedule;
    // With `deferred`, a background job runs in the next call of maintain_repository().
    std::launch job_launch = std::launch::async;
    // A job's progress is stored when it ends.
    uint64_t max_job_object_count = 256;
  };

  RepositoryWriter(Repository& repository, Options options, NoticeHandler report_notice)
      : repository_(repository), options_(options), report_notice_(std::move(report_notice)) {}
  ~RepositoryWriter() { stop_.request_stop(); }

  // Reloads the catalog, and returns the segment that the next one continues. If the next one must begin a
  // feed, the result has no token, and get_segment_index() as its feed_segment.
  Result<wire::ChangeSegment> resume();
  // True at first, and after a failed write, whose effect is unknown. Only resume() and free_space() may then
  // be called.
  [[nodiscard]] bool needs_resume() const { return needs_resume_; }

  // It may have verification results that the stored one still lacks.
  [[nodiscard]] const wire::RepositoryCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] uint64_t get_segment_index() const { return segment_index_; }
  // For the status and the base's action.
  [[nodiscard]] MaintenancePlan make_plan(Timestamp now) const {
    return plan_maintenance(catalog_, options_.schedule, now);
  }

  // It is stored with the next segment.
  void set_configuration(wire::ClusterSettings configuration) {
    *catalog_.mutable_configuration() = std::move(configuration);
  }
  // Sets the `skip` of `segment`.
  Result<> append_segment(wire::ChangeSegment& segment);

  // Adds `base` before the next segment. Returns false, and adds nothing, if its name is in use.
  Result<bool> add_base(RepositoryBase base, const std::map<std::string, uint32_t>& volume_counts);
  // `written` is the newest base, with all its chunks.
  Result<> complete_base(const RepositoryBase& written, Timestamp now);
  // The newest base is unfinished, and cannot be continued.
  void abandon_base(const std::string& cause);

  // Collects and starts the background jobs that verify and delete.
  Result<> maintain_repository(Timestamp now, const RestoreLookup& find_restored_version);
  // A full directory may take no catalog, so this verifies without storing the result, and deletes until the
  // catalog fits. It then deletes the rest. It blocks.
  Result<> free_space(Timestamp now, const RestoreLookup& find_restored_version);

 private:
  struct VerificationResult {
    wire::RepositoryCatalog catalog;
    std::vector<std::string> notices;
    // Of find_lost_objects(), if it ran.
    std::optional<uint64_t> listed_object_count;
    Result<> status;
  };

  void stop_jobs();
  Result<> store_catalog(const wire::RepositoryCatalog& catalog);
  Result<wire::ChangeSegment> find_continuation();
  Result<MaintenancePlan> plan_with_restores(Timestamp now, const RestoreLookup& find_restored_version) const;
  void start_verification(Timestamp now);
  Result<> finish_verification(Timestamp now);
  Result<> start_deletion(const MaintenancePlan& plan, Timestamp now);
  Result<> finish_deletion();

  Repository& repository_;
  const Options options_;
  const NoticeHandler report_notice_;
  wire::RepositoryCatalog catalog_;
  bool needs_resume_ = true;
  // `catalog_` has an abandoned base or a skip, which must be stored before the next segment hides the cause.
  bool has_unstored_decision_ = false;
  uint64_t segment_index_ = 0;
  // The segments from this index to `segment_index_` were unreadable.
  uint64_t continued_end_ = 0;
  Timestamp next_listing_micros_ = 0;

  std::stop_source stop_;
  // Last, because destroying them waits for their threads.
  std::future<VerificationResult> verification_;
  std::future<Result<>> deletion_;
};

}  // namespace twinstore
