#include "backup/restore_source.h"

#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {

Result<> narrow_range(v1::Restore& description, const v1::ScanRequest& selection) {
  if (KeyRange::from_bounds(description).intersect(KeyRange::from_bounds(selection)).is_empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup, whose prefix is {}, has none of the selected keys",
                      quote_text(description.prefix()));
  }
  // The ranges overlap, so one prefix starts with the other.
  description.set_prefix(std::max(description.prefix(), selection.prefix()));
  description.set_start_key(std::max(description.start_key(), selection.start_key()));
  if (description.end_key().empty() ||
      (!selection.end_key().empty() && selection.end_key() < description.end_key()))
    description.set_end_key(selection.end_key());
  return {};
}

v1::Restore replace_range(v1::Restore restore, const v1::Restore& range) {
  restore.set_prefix(range.prefix());
  restore.set_start_key(range.start_key());
  restore.set_end_key(range.end_key());
  return restore;
}

v1::Restore narrow_to_keyspace(v1::Restore restore, const std::string& keyspace) {
  restore.set_prefix(std::max(restore.prefix(), keyspace + '/'));
  // The ranges overlap, so a bound outside the keyspace excludes none of its keys.
  if (get_keyspace_name(restore.start_key()) != keyspace) restore.clear_start_key();
  if (get_keyspace_name(restore.end_key()) != keyspace) restore.clear_end_key();
  return restore;
}

void add_size_bound(RestoreSource& source, const std::string& keyspace, uint64_t record_count,
                    uint64_t byte_count) {
  wire::RestoreCounts& bounds = source.size_bounds ? *source.size_bounds : source.size_bounds.emplace();
  if (record_count == 0 || !KeyRange::from_bounds(source.description).overlaps_keyspace(keyspace)) return;
  bounds.set_missing_count(bounds.missing_count() + record_count);
  (*bounds.mutable_keyspace_bytes())[keyspace] += byte_count;
}

Result<RestoreSource> describe_backup(const wire::BackupManifest& manifest,
                                      const v1::ScanRequest& selection) {
  if (!manifest.is_complete())
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backup is incomplete; run `twinstore backup create` again");
  RestoreSource source{.has_outcomes = manifest.has_outcomes()};
  v1::Restore& description = source.description;
  description.set_prefix(manifest.scan().prefix());
  description.set_start_key(manifest.scan().start_key());
  description.set_end_key(manifest.scan().end_key());
  description.set_source_cluster_id(manifest.cluster_id());
  description.set_source_version(manifest.snapshot_micros());
  *description.mutable_source_restores() = manifest.restores();
  description.set_source_creation_micros(manifest.creation_micros());
  if (Result<> narrowed = narrow_range(description, selection); !narrowed)
    return tl::unexpected(narrowed.error());
  for (const wire::BackupManifest::Keyspace& keyspace : manifest.keyspaces())
    source.volume_counts[keyspace.name()] = keyspace.volume_count();
  return source;
}

Result<RestoreSource> open_backup_source(const BackupDirectory& directory, const v1::ScanRequest& selection) {
  const Result<wire::BackupManifest> manifest = directory.read_manifest();
  if (!manifest) return tl::unexpected(manifest.error());
  Result<RestoreSource> source = describe_backup(*manifest, selection);
  if (!source) return source;
  source->read_range = [=](const KeyRange& range, const RestoreSource::RecordHandler& handle_record) {
    return directory.read_records(*manifest, [&](v1::Record& record) {
      return range.contains(record.key()) ? handle_record(record) : Result<>();
    });
  };
  source->read_outcomes = std::bind_front(&BackupDirectory::read_outcomes, directory, *manifest);
  return source;
}

Result<RestoreSource> rename_keyspace(RestoreSource source, const std::string& keyspace) {
  v1::Restore& description = source.description;
  const std::string old_keyspace(get_keyspace_name(description.prefix()));
  if (old_keyspace.empty() || !is_valid_name(keyspace)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--into needs the name of a keyspace, and a PREFIX that starts with KEYSPACE/");
  }
  if (old_keyspace == keyspace) return source;
  for (std::string* bound :
       {description.mutable_prefix(), description.mutable_start_key(), description.mutable_end_key()}) {
    // The range is not empty, so a bound outside the keyspace excludes none of its keys.
    *bound = get_keyspace_name(*bound) == old_keyspace ? keyspace + bound->substr(old_keyspace.size()) : "";
  }
  // No transaction has written these keys.
  description.clear_source_cluster_id();
  description.clear_source_restores();
  source.has_outcomes = true;
  source.read_outcomes = [](const std::string&, const RestoreSource::RecordHandler&) { return Result<>(); };
  if (const auto count = source.volume_counts.find(old_keyspace); count != source.volume_counts.end())
    source.volume_counts[keyspace] = count->second;
  // A key without a tag changes its volume with its keyspace.
  source.parts.clear();
  source.list_outcome_tasks = nullptr;
  source.size_bounds.reset();
  source.read_range = [=, read_range = source.read_range](KeyRange range,
                                                          const RestoreSource::RecordHandler& handle_record) {
    for (std::string* bound : {&range.start, &range.end}) bound->replace(0, keyspace.size(), old_keyspace);
    return read_range(range, [&](v1::Record& record) -> Result<> {
      record.mutable_key()->replace(0, old_keyspace.size(), keyspace);
      if (record.key().size() <= kMaxKeyBytes) return handle_record(record);
      return make_error(ErrorCode::kInvalidArgument, "key {} would exceed {} bytes", quote_text(record.key()),
                        kMaxKeyBytes);
    });
  };
  return source;
}

}  // namespace twinstore
