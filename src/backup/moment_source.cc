#include "backup/moment_source.h"

#include <mutex>

#include "backup/outcome_parts.h"
#include "backup/record_history.h"
#include "backup/restore_part.h"
#include "client/busy_retry.h"
#include "common/keys.h"

namespace twinstore {
namespace {

Result<Timeline> select_timeline(const Repository& repository, std::optional<Timestamp> version) {
  if (version) return find_timeline(repository, *version);
  return list_timelines(repository).and_then([&](const std::vector<Timeline>& timelines) {
    return check_timeline_end(repository, timelines.back())
        .map_error([](Error error) {
          if (!is_transient(error)) error.message += "; restore that moment or an earlier one with --at";
          return error;
        })
        .map([&] { return shorten_timeline(repository, timelines.back(), UINT64_MAX); });
  });
}

// Reads the records at the end of a timeline. After a damaged or unreadable chunk, it continues from an
// earlier base.
class MomentReader {
 public:
  MomentReader(const Repository& repository, Timeline timeline, RecordHistory::ChangeFilter is_needed,
               RecordHistory::GroupSelector select_group, std::filesystem::path work_directory)
      : repository_(repository),
        timeline_(std::move(timeline)),
        is_needed_(std::move(is_needed)),
        select_group_(std::move(select_group)),
        work_directory_(std::move(work_directory)) {}

  Result<> load_history() {
    return RecordHistory::load(repository_, timeline_, is_needed_, work_directory_, select_group_)
        .map([&](RecordHistory history) {
          history_ = std::make_shared<RecordHistory>(std::move(history));
          if (!first_history_) first_history_ = history_;
        });
  }

  // For this method and the next, load_history() must have succeeded. Both are thread-safe.
  [[nodiscard]] const ChangeIndex& get_changes() const { return first_history_->get_changes(); }

  Result<> read_records(KeyRange range, const RecordHistory::RecordHandler& handle_record) {
    const std::scoped_lock lock(mutex_);
    Result<> handled;
    const auto forward_record = [&](v1::Record& record) {
      range.start.assign(record.key()).push_back('\0');
      return handled = handle_record(record);
    };
    while (true) {
      Result<> read = history_->read_records(KeyRange(range), forward_record);
      if (read || !handled) return read;
      Result<> loaded = load_earlier_base(repository_, timeline_, read.error(), [&](Timeline extended) {
        timeline_ = std::move(extended);
        return load_history();
      });
      if (!loaded) return loaded;
    }
  }

 private:
  const Repository& repository_;
  Timeline timeline_;
  const RecordHistory::ChangeFilter is_needed_;
  const RecordHistory::GroupSelector select_group_;
  const std::filesystem::path work_directory_;
  // Guards `timeline_` and `history_`.
  std::mutex mutex_;
  std::shared_ptr<const RecordHistory> history_;
  // That of the parts' base, whose cursors are in use while another thread replaces `history_`.
  std::shared_ptr<const RecordHistory> first_history_;
};

// Of the changes since a base that a restore needs.
struct ChangeSummary {
  struct Size {
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
  };

  void add_change(const v1::Record& record) {
    if (record.key() < kFirstRecordKey) {
      if (++outcome_count % kOutcomeSampleInterval == 0) outcome_keys.insert(record.key());
      return;
    }
    Size& size = keyspace_sizes[std::string(get_keyspace_name(record.key()))];
    ++size.record_count;
    size.byte_count += record.ByteSizeLong();
  }

  std::map<std::string, Size> keyspace_sizes;
  uint64_t outcome_count = 0;
  // A sample.
  std::set<std::string> outcome_keys;
};

void add_parts(const RepositoryBase& base, RestoreSource& source) {
  for (int index = 0; index < base.partitions_size(); ++index) {
    const RepositoryBase::Partition& partition = base.partitions(index);
    // Earlier releases could not change a keyspace's volume count.
    const uint32_t volume_count =
        partition.volume_count() != 0 ? partition.volume_count() : source.volume_counts[partition.keyspace()];
    if (partition.has_outcomes() || partition.has_origin() || volume_count == 0 || partition.count() == 0)
      continue;
    source.parts[partition.keyspace()]
        .emplace_back(
            partition.has_volume_index()
                ? make_restore_part(base, index, volume_count, volume_count, partition.volume_index())
                : make_restore_part(base, index, volume_count, partition.count(), partition.index()))
        .set_has_changes(true);
  }
}

}  // namespace

Result<v1::Restore> describe_selection(const Repository& repository, const v1::ScanRequest& selection) {
  v1::Restore description;
  description.set_prefix(repository.get_catalog().prefix());
  description.set_source_cluster_id(repository.get_catalog().cluster_id());
  return narrow_range(description, selection).map([&] { return description; });
}

Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory) {
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  const Result<Timeline> timeline = select_timeline(repository, version);
  if (!timeline) return tl::unexpected(timeline.error());
  Result<v1::Restore> description = describe_selection(repository, selection);
  if (!description) return tl::unexpected(description.error());
  RestoreSource source{.description = std::move(*description),
                       .base_version = timeline->base->version(),
                       .volume_counts = {catalog.volume_counts().begin(), catalog.volume_counts().end()}};
  source.description.set_source_version(timeline->last_version);
  *source.description.mutable_source_restores() = timeline->restores;
  source.description.set_source_creation_micros(timeline->creation_micros);

  const KeyRange range =
      KeyRange::from_bounds(source.description).intersect({std::string(kFirstRecordKey), "\xff"});
  // The feed does not show the expiry of an outcome, and a version does not tell its age.
  const Timestamp min_outcome_version = timeline->expiry_timestamp;
  const auto summary = std::make_shared<ChangeSummary>();
  const auto is_needed = [=](const v1::Change& change) {
    const std::string& key = change.record().key();
    if (key < kFirstRecordKey ? change.commit_version() < min_outcome_version : !range.contains(key))
      return false;
    summary->add_change(change.record());
    return true;
  };
  source.base = timeline->base;
  source.repository = &repository;
  add_parts(*timeline->base, source);
  const auto select_group = [parts = source.parts](const std::string& key) {
    const auto found = parts.find(get_keyspace_name(key));
    return static_cast<uint8_t>(found == parts.end() ? 0 : find_part(found->second, key));
  };
  const auto reader =
      std::make_shared<MomentReader>(repository, *timeline, is_needed, select_group, work_directory);
  if (Result<> loaded = reader->load_history(); !loaded) return tl::unexpected(loaded.error());
  for (const auto& [keyspace, size] : summary->keyspace_sizes) {
    // A keyspace may have been added since the newest base.
    source.volume_counts.try_emplace(keyspace);
    add_size_bound(source, keyspace, size.record_count, size.byte_count);
  }
  for (const RepositoryBase::Partition& partition : timeline->base->partitions()) {
    if (partition.has_outcomes() || partition.has_origin()) continue;
    add_size_bound(source, partition.keyspace(), partition.record_count(),
                   partition.byte_count() + partition.omitted_byte_count());
  }
  source.list_outcome_tasks =
      make_outcome_task_lister(repository, *timeline->base, summary->outcome_keys, min_outcome_version);
  source.read_range = [=](const KeyRange& keys, const RestoreSource::RecordHandler& handle_record) {
    return reader->read_records(keys.intersect(range), handle_record);
  };
  source.read_changes = [=](uint8_t group, const std::string& cursor, const std::string& end_key) {
    return reader->get_changes().read_page(group, cursor, end_key);
  };
  source.read_outcomes = [=](const std::string& keyspace,
                             const RestoreSource::RecordHandler& handle_outcome) {
    return reader->read_records(KeyRange::from_prefix(get_outcome_prefix(keyspace)),
                                make_outcome_handler(min_outcome_version, handle_outcome));
  };
  return source;
}

}  // namespace twinstore
