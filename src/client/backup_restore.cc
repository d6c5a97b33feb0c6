#include "client/backup.h"
#include "client/importer.h"
#include "common/keys.h"
#include "common/text.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

// Reads the cluster's records in key order. It needs no single snapshot, so it may pause for any time.
class StoredRecordReader {
 public:
  StoredRecordReader(BlockingClient& client, CallOptions options, v1::ScanRequest request)
      : client_(client), options_(options), request_(std::move(request)) {}

  // Returns null at the end of the range.
  Result<const v1::Record*> peek_record() {
    while (index_ == page_.records_size() && !is_last_page_) {
      if (Result<> fetched = fetch_page(); !fetched) return tl::unexpected(fetched.error());
    }
    return index_ < page_.records_size() ? &page_.records(index_) : nullptr;
  }
  void skip_record() { ++index_; }

 private:
  Result<> fetch_page() {
    if (!page_.records().empty()) last_key_ = page_.records().rbegin()->key();
    Result<v1::ScanResponse> page = client_.scan_bulk_page(request_, options_, [] {});
    if (!page && page.error().code == ErrorCode::kAborted) {
      request_.clear_page_token();
      if (!last_key_.empty()) request_.set_start_key(last_key_);
      page = client_.scan_bulk_page(request_, options_, [] {});
    }
    if (!page) return tl::unexpected(page.error());
    page_ = std::move(*page);
    index_ = !page_.records().empty() && page_.records(0).key() == last_key_ ? 1 : 0;
    is_last_page_ = page_.next_page_token().empty();
    request_.set_page_token(page_.next_page_token());
    return {};
  }

  BlockingClient& client_;
  CallOptions options_;
  v1::ScanRequest request_;
  v1::ScanResponse page_;
  std::string last_key_;
  int index_ = 0;
  bool is_last_page_ = false;
};

// Merges the backup with the cluster's records.
class BackupComparison {
 public:
  // Gets the record that the key should have, without a value if the backup lacks the key.
  using DifferenceHandler = std::function<Result<>(v1::Record, bool is_conflict)>;

  BackupComparison(BlockingClient& client, CallOptions options, const wire::BackupManifest& manifest,
                   DifferenceHandler handle_difference)
      : reader_(client, options, manifest.scan()), handle_difference_(std::move(handle_difference)) {}

  Result<> add_backup_record(v1::Record record) {
    const Result<const v1::Record*> stored = skip_extra_records(&record.key());
    if (!stored) return tl::unexpected(stored.error());
    if (*stored == nullptr || (*stored)->key() != record.key()) {
      ++counts_.missing_count;
      return handle_difference_(std::move(record), false);
    }
    reader_.skip_record();
    if (!is_same_value((*stored)->value(), record.value()))
      return add_conflict(std::move(record), counts_.different_count);
    ++counts_.equal_count;
    return {};
  }

  Result<RestoreCounts> finish_comparison() {
    return skip_extra_records(nullptr).map([&](const v1::Record*) { return counts_; });
  }

 private:
  // Handles the stored records before `end_key`, or all if it is null, and returns the next one.
  Result<const v1::Record*> skip_extra_records(const std::string* end_key) {
    while (true) {
      Result<const v1::Record*> stored = reader_.peek_record();
      if (!stored || *stored == nullptr || (end_key != nullptr && (*stored)->key() >= *end_key))
        return stored;
      v1::Record deletion;
      deletion.set_key((*stored)->key());
      reader_.skip_record();
      if (Result<> added = add_conflict(std::move(deletion), counts_.extra_count); !added)
        return tl::unexpected(added.error());
    }
  }

  Result<> add_conflict(v1::Record record, uint64_t& count) {
    ++count;
    if (counts_.first_conflict_key.empty()) counts_.first_conflict_key = record.key();
    return handle_difference_(std::move(record), true);
  }

  StoredRecordReader reader_;
  DifferenceHandler handle_difference_;
  RestoreCounts counts_;
};

Result<> check_keyspace(const v1::GetStatusResponse& status, const wire::BackupManifest& manifest,
                        std::string_view name) {
  if (std::ranges::count(status.volumes(), name, &v1::VolumeStatus::keyspace) > 0) return {};
  const auto source = std::ranges::find(manifest.keyspaces(), name, &wire::BackupManifest::Keyspace::name);
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the cluster has no keyspace {0}; create it with `twinstore keyspace add {0} --volumes {1}`", name,
      source == manifest.keyspaces().end() ? "N" : std::to_string(source->volume_count()));
}

Result<RestoreCounts> merge_backup(BlockingClient& client, CallOptions options,
                                   const BackupDirectory& directory, std::string_view progress_verb,
                                   const BackupObserver& observer,
                                   BackupComparison::DifferenceHandler handle_difference) {
  const Result<wire::BackupManifest> manifest = directory.read_manifest();
  if (!manifest) return tl::unexpected(manifest.error());
  const auto status = client.call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(), options);
  if (!status) return tl::unexpected(status.error());

  BackupComparison comparison(client, options, *manifest, std::move(handle_difference));
  std::string keyspace;
  uint64_t record_count = 0;
  const auto merge_record = [&](v1::Record& record) -> Result<> {
    if (get_keyspace_name(record.key()) != keyspace) {
      keyspace = get_keyspace_name(record.key());
      if (Result<> valid = check_keyspace(*status, *manifest, keyspace); !valid) return valid;
    }
    if (++record_count % kProgressRecordCount == 0)
      observer.report_progress(
          fmt::format("{} {} of {} records", progress_verb, record_count, manifest->record_count()));
    return comparison.add_backup_record(std::move(record));
  };
  return directory.read_records(*manifest, merge_record).and_then([&] {
    return comparison.finish_comparison();
  });
}

}  // namespace

Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options,
                                     const BackupDirectory& directory, const BackupObserver& observer) {
  return merge_backup(client, options, directory, "checked", observer,
                      [](const v1::Record&, bool) { return Result<>(); });
}

Result<RestoreCounts> restore_backup(BlockingClient& client, CallOptions options,
                                     const BackupDirectory& directory, ExistingRecords existing,
                                     const BackupObserver& observer) {
  Importer importer(client, options, existing == ExistingRecords::kReplace, observer.report_progress);
  uint64_t row_count = 0;
  const auto write_record = [&](v1::Record record, bool is_conflict) -> Result<> {
    if (!is_conflict || existing == ExistingRecords::kReplace)
      return importer.add_row(++row_count, std::move(record));
    if (existing == ExistingRecords::kKeep) return {};
    return make_error(ErrorCode::kAborted, "another client wrote {} during the restore",
                      quote_text(record.key()));
  };
  Result<RestoreCounts> counts = merge_backup(client, options, directory, "restored", observer, write_record);
  if (!counts) return counts;
  if (Result<> finished = importer.finish_import(); !finished) return tl::unexpected(finished.error());
  const uint64_t conflict_count = importer.get_counts().conflict_count;
  if (conflict_count > 0 && existing == ExistingRecords::kRefuse) {
    return make_error(ErrorCode::kAborted, "another client wrote {} of the backup's keys during the restore",
                      conflict_count);
  }
  counts->missing_count -= conflict_count;
  counts->different_count += conflict_count;
  return counts;
}

}  // namespace twinstore
