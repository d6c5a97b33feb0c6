#include "backup/repository_verifier.h"

#include "backup/partition_reader.h"
#include "backup/timeline.h"

namespace twinstore {
namespace {

class RepositoryVerifier {
 public:
  RepositoryVerifier(Repository& repository, const BackupObserver& observer)
      : repository_(repository), observer_(observer) {}

  // A call after a reload of the catalog skips the bases that an earlier call has verified.
  Result<uint64_t> verify_objects() {
    for (const ObjectKind kind : kObjectKinds) {
      if (Result<> verified = verify_kind(kind); !verified) return tl::unexpected(verified.error());
    }
    return chunk_count_ + segment_count_;
  }

 private:
  [[nodiscard]] const wire::RepositoryCatalog& get_catalog() const { return repository_.get_catalog(); }

  Result<> verify_kind(ObjectKind kind) {
    switch (kind) {
      case ObjectKind::kCatalog:
        return verify_catalog();
      case ObjectKind::kChunk:
        return verify_chunks();
      case ObjectKind::kSegment:
        return verify_segments();
      case ObjectKind::kSpareCatalog:
        return verify_spare_catalog();
    }
    return {};
  }

  // Opening the repository has authenticated it. It must describe something restorable.
  Result<> verify_catalog() {
    if (get_catalog().has_snapshot())
      return describe_backup(get_catalog().snapshot(), {}).map([](const auto&) {});
    const auto timelines = repository_.check_segments().and_then([&] { return list_timelines(repository_); });
    if (!timelines) return tl::unexpected(timelines.error());
    if (segment_end_ > get_catalog().bases(0).first_segment()) return {};
    return repository_.find_segment_end(get_catalog()).map([&](uint64_t end) { segment_end_ = end; });
  }

  Result<> verify_chunks() {
    for (const RepositoryBase& base : get_catalog().bases()) {
      if (base.version() == 0 || (!get_catalog().has_snapshot() && base.first_segment() > segment_end_) ||
          verified_bases_.contains(base.first_segment()))
        continue;
      for (int partition = 0; partition < base.partitions_size(); ++partition) {
        if (Result<> verified = verify_partition(base, partition); !verified) return verified;
      }
      chunk_count_ += count_base_chunks(base);
      verified_bases_.insert(base.first_segment());
    }
    return {};
  }

  Result<> verify_partition(const RepositoryBase& base, int partition) {
    PartitionReader reader(repository_, base, partition);
    for (std::string key;; key = reader.get_key() + '\0') {
      const Result<bool> has_record = reader.advance_to(key);
      if (!has_record.value_or(false)) return has_record.map([](bool) {});
      if (++record_count_ % kProgressRecordCount == 0 && observer_.report_progress)
        observer_.report_progress(fmt::format("verified {} records", record_count_));
    }
  }

  Result<> verify_segments() {
    segment_count_ = 0;
    return repository_.read_segments(get_catalog().bases(0).first_segment(), segment_end_, [&](const auto&) {
      ++segment_count_;
      return Result<>();
    });
  }

  Result<> verify_spare_catalog() {
    Result<bool> is_current = repository_.is_spare_catalog_current();
    // A follower may have replaced both during the verification.
    if (is_current == false && repository_.reload_catalog())
      is_current = repository_.is_spare_catalog_current();
    if (is_current != false) return is_current.map([](bool) {});
    const std::string message =
        fmt::format("{}/spare-catalog is older than the catalog", repository_.get_location());
    if (get_catalog().has_snapshot())
      return make_error(ErrorCode::kDataLoss, "{}; copy catalog over it", message);
    // The follower writes it after the catalog, and deletes nothing in between.
    if (observer_.report_notice)
      observer_.report_notice(fmt::format("Warning: {}; `backup follow` updates it", message));
    return {};
  }

  Repository& repository_;
  const BackupObserver& observer_;
  // Later objects are verified only if all earlier ones expire, so that a slow run ends.
  uint64_t segment_end_ = 0;
  // The first_segment of each.
  std::set<uint64_t> verified_bases_;
  uint64_t record_count_ = 0;
  uint64_t chunk_count_ = 0;
  uint64_t segment_count_ = 0;
};

}  // namespace

Result<uint64_t> verify_repository(Repository& repository, const BackupObserver& observer) {
  RepositoryVerifier verifier(repository, observer);
  Result<uint64_t> object_count = verifier.verify_objects();
  while (!object_count && repository.reload_after_expiry()) object_count = verifier.verify_objects();
  return object_count;
}

}  // namespace twinstore
