#include "backup/snapshot_backup.h"

#include <mutex>
#include <numeric>

#include "backup/base_writer.h"
#include "backup/cluster_configuration.h"
#include "backup/outcome_parts.h"
#include "backup/record_history.h"
#include "backup/restore_part.h"
#include "backup/retention.h"
#include "cluster/restore_history.h"
#include "common/keys.h"
#include "common/token.h"

namespace twinstore {
namespace {

// A run fails once it has lost this many snapshots.
constexpr int kMaxSnapshotCount = 5;

// A restore can read in parallel only those partitions of a snapshot that consist of initial volumes.
Result<v1::ScanRequest> limit_partition_count(BlockingClient& client, CallOptions options,
                                              v1::ScanRequest range) {
  return client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options)
      .map([&](const v1::ListRestoresResponse& listing) {
        uint32_t initial_count = 0;
        bool has_splits = false;
        for (const v1::ListRestoresResponse::Keyspace& keyspace : listing.keyspaces()) {
          if (!KeyRange::from_bounds(range).overlaps_keyspace(keyspace.name())) continue;
          initial_count += keyspace.initial_volume_count();
          has_splits |= !keyspace.split_indexes().empty();
        }
        if (has_splits) range.set_partition_count(std::min(range.partition_count(), initial_count));
        return range;
      });
}

// Opens the snapshots of a new backup: that of the records, and then one of each keyspace's outcomes.
Result<RepositoryBase> open_snapshots(BlockingClient& client, CallOptions options,
                                      const v1::ScanRequest& range, wire::BackupManifest& manifest,
                                      const BackupObserver& observer) {
  RepositoryBase base;
  base.set_is_history_checked(true);
  const auto open_snapshot = [&](const v1::ScanRequest& request) {
    return client
        .scan_bulk_page(request, options,
                        [&] { observer.report_progress("the cluster is busy; waiting to start"); })
        .map([&](const v1::ScanResponse& response) {
          for (const std::string& token : response.partition_tokens()) {
            RepositoryBase::Partition& partition = *base.add_partitions();
            partition.set_page_token(token);
            partition.set_keyspace(request.outcome_keyspace());
            partition.set_has_outcomes(!request.outcome_keyspace().empty());
          }
          return response.snapshot_version();
        });
  };
  const auto open_records = [&] {
    return limit_partition_count(client, options, range).and_then(open_snapshot);
  };
  Result<uint64_t> version = open_records();
  if (version && base.partitions().empty()) {
    // A range without volumes has no snapshot, and had no records at any earlier version of the cluster.
    version = client.read_current_version("", options).and_then([&](uint64_t earlier_version) {
      return open_records().map([&](uint64_t opened) {
        return base.partitions().empty() ? std::max<uint64_t>(earlier_version, 1) : opened;
      });
    });
  }
  if (!version) return tl::unexpected(version.error());
  const bool has_volumes = !base.partitions().empty();
  manifest.set_snapshot_micros(*version);
  // The keyspaces are listed after the records' snapshot, so they include all of its keyspaces.
  const auto listing =
      client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options);
  if (!listing) return tl::unexpected(listing.error());
  for (const v1::ListRestoresResponse::Keyspace& listed : listing->keyspaces()) {
    wire::BackupManifest::Keyspace& keyspace = *manifest.add_keyspaces();
    keyspace.set_name(listed.name());
    keyspace.set_volume_count(listed.volume_count());
    keyspace.set_initial_volume_count(listed.initial_volume_count());
    if (!has_volumes || !KeyRange::from_bounds(range).overlaps_keyspace(keyspace.name())) continue;
    v1::ScanRequest request;
    request.set_outcome_keyspace(keyspace.name());
    request.set_partition_count(1);
    if (const Result<uint64_t> opened = open_snapshot(request); !opened)
      return tl::unexpected(opened.error());
  }
  return client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options)
      .and_then([&](const v1::ListRestoresResponse& list) {
        *manifest.mutable_restores() = list.restores();
        manifest.set_creation_micros(list.creation_micros());
        return check_outcomes_match_records(list.restores(), KeyRange::from_bounds(range),
                                            manifest.snapshot_micros())
            .map([&] { return base; });
      });
}

// Replaces the catalog's base by an empty one of new snapshots.
Result<> begin_snapshot(BlockingClient& client, CallOptions options, Repository& repository,
                        const std::string& cluster_id, const v1::ScanRequest& range,
                        const BackupObserver& observer) {
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.set_cluster_id(cluster_id);
  catalog.set_prefix(range.prefix());
  wire::BackupManifest& manifest = *catalog.mutable_snapshot() = {};
  manifest.set_backup_id(generate_random_hex(16));
  manifest.set_has_outcomes(true);
  manifest.set_cluster_id(cluster_id);
  *manifest.mutable_scan() = range;
  manifest.mutable_scan()->clear_partition_count();
  Result<RepositoryBase> base = open_snapshots(client, options, range, manifest, observer);
  if (!base) return tl::unexpected(base.error());
  Result<wire::ClusterSettings> configuration = read_configuration(client, options, repository);
  if (!configuration) return tl::unexpected(configuration.error());
  *catalog.mutable_configuration() = std::move(*configuration);
  // A new name, so that no chunk of an earlier snapshot is taken for one of this.
  base->set_first_segment(catalog.bases().empty() ? 1 : catalog.bases(0).first_segment() + 1);
  catalog.mutable_expired_bases()->MergeFrom(catalog.bases());
  catalog.clear_bases();
  *catalog.add_bases() = std::move(*base);
  return repository.write_catalog(catalog);
}

Result<> finish_snapshot(const ClientFactory& create_client, CallOptions options, Repository& repository,
                         const BackupObserver& observer, TaskDispatcher* nodes) {
  wire::RepositoryCatalog catalog = repository.get_catalog();
  wire::BackupManifest& manifest = *catalog.mutable_snapshot();
  std::mutex mutex;
  std::vector<uint64_t> record_counts(catalog.bases(0).partitions_size());
  std::vector<uint64_t> outcome_counts(record_counts.size());
  const auto report_progress = [&](std::string_view state) {
    observer.report_progress(fmt::format("{} {} records and {} outcomes", state,
                                         std::reduce(record_counts.begin(), record_counts.end()),
                                         std::reduce(outcome_counts.begin(), outcome_counts.end())));
  };
  // Every partition is scanned at once, because a snapshot that is not read expires.
  const BaseSource source{.create_client = create_client,
                          .options = options,
                          .range = manifest.scan(),
                          .thread_count = catalog.bases(0).partitions_size(),
                          .nodes = nodes,
                          .on_chunk_written =
                              [&](int partition, uint64_t record_count) {
                                const std::scoped_lock lock(mutex);
                                const bool has_outcomes =
                                    catalog.bases(0).partitions(partition).has_outcomes();
                                (has_outcomes ? outcome_counts : record_counts)[partition] = record_count;
                                report_progress("saved");
                              },
                          .on_busy =
                              [&] {
                                const std::scoped_lock lock(mutex);
                                report_progress("the cluster is busy; waiting after");
                              }};
  // The chunks of a lost snapshot are deleted meanwhile, because the new one does not wait for that.
  std::future<Result<>> deletion = std::async(
      std::launch::async, [&] { return delete_expired_objects(repository, repository.get_catalog()); });
  Result<RepositoryBase> base = write_base(repository, catalog.bases(0), source, {});
  if (Result<> deleted = deletion.get(); base && !deleted) return deleted;
  const Result<bool> has_all_chunks =
      base.and_then(std::bind_front(&Repository::has_all_chunks, &repository));
  if (!has_all_chunks) return tl::unexpected(has_all_chunks.error());
  if (!*has_all_chunks)
    return make_error(ErrorCode::kDataLoss, "{} has lost a chunk of the backup", repository.get_location());
  for (RepositoryBase::Partition& partition : *base->mutable_partitions()) {
    partition.clear_page_token();
    wire::BackupManifest::Partition& description = *manifest.add_partitions();
    description.set_chunk_count(partition.chunk_count());
    description.set_outcome_keyspace(partition.keyspace());
    manifest.set_byte_count(manifest.byte_count() + partition.byte_count());
    if (partition.has_outcomes())
      manifest.set_outcome_count(manifest.outcome_count() + partition.record_count());
  }
  manifest.set_record_count(base->record_count());
  manifest.set_chunk_count(count_base_chunks(*base));
  manifest.set_is_complete(true);
  base->set_version(manifest.snapshot_micros());
  *catalog.mutable_bases(0) = std::move(*base);
  catalog.clear_expired_bases();
  return repository.write_catalog(catalog).and_then([&] { return repository.update_spare_catalog(); });
}

// Fails unless `repository` has no catalog, or holds an interrupted backup of `range` in the cluster.
Result<> check_location(Repository& repository, const std::string& cluster_id, const v1::ScanRequest& range) {
  const auto refuse_location = [&](std::string_view state) {
    return make_error(ErrorCode::kAlreadyExists, "{} {}; choose another location", repository.get_location(),
                      state);
  };
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  if (catalog.repository_id().empty()) return {};
  const v1::ScanRequest& scan = catalog.snapshot().scan();
  if (!catalog.has_snapshot()) return refuse_location("holds a continuous backup");
  const bool is_same_backup =
      std::tie(catalog.cluster_id(), scan.prefix(), scan.start_key(), scan.end_key()) ==
      std::tie(cluster_id, range.prefix(), range.start_key(), range.end_key());
  if (!catalog.snapshot().is_complete())
    return is_same_backup ? Result<>()
                          : refuse_location("holds part of a backup of another cluster or key range");
  // A run may have been interrupted before this last step.
  return (is_same_backup ? repository.update_spare_catalog() : Result<>()).and_then([&]() -> Result<> {
    return refuse_location("holds a complete backup");
  });
}

// Only a further page shows that the cluster still has the snapshot, and so that it was read within 60 s.
Result<> check_snapshot_has_pages(const Repository& repository) {
  const RepositoryBase& base = repository.get_catalog().bases(0);
  for (int partition = 0; partition < base.partitions_size(); ++partition) {
    const Result<bool> is_last = repository.count_chunks(base, partition).and_then([&](uint64_t count) {
      return count == 0 ? false
                        : repository.read_chunk(base, partition, count - 1).map(&wire::BaseChunk::is_last);
    });
    if (!is_last.value_or(false)) return is_last.map([](bool) {});
  }
  return make_error(ErrorCode::kAborted, "its snapshot has been closed for an unknown time");
}

// A scan numbers the initial volumes in the order of the manifest's keyspaces, and deals them to its
// partitions.
void add_parts(const wire::BackupManifest& manifest, const RepositoryBase& base, RestoreSource& source) {
  const auto count = static_cast<uint32_t>(
      std::ranges::count(base.partitions(), false, &RepositoryBase::Partition::has_outcomes));
  uint32_t first_volume = 0;
  for (const wire::BackupManifest::Keyspace& keyspace : manifest.keyspaces()) {
    if (!KeyRange::from_bounds(manifest.scan()).overlaps_keyspace(keyspace.name())) continue;
    const uint32_t volume_count =
        keyspace.initial_volume_count() != 0 ? keyspace.initial_volume_count() : keyspace.volume_count();
    for (uint32_t index = 0; index < count; ++index) {
      source.parts[keyspace.name()].push_back(make_restore_part(
          base, static_cast<int>((first_volume + index) % count), volume_count, count, index));
    }
    first_volume += volume_count;
  }
}

void add_size_bounds(const RepositoryBase& base, RestoreSource& source) {
  for (const RepositoryBase::Partition& partition : base.partitions()) {
    if (partition.has_outcomes()) continue;
    if (partition.sections().empty() && partition.record_count() != 0) return source.size_bounds.reset();
    for (const wire::PartitionSection& section : partition.sections()) {
      add_size_bound(source, std::string(get_keyspace_name(section.start_key())), section.record_count(),
                     section.byte_count());
    }
  }
}

}  // namespace

Result<wire::BackupManifest> create_backup(const ClientFactory& create_client, CallOptions options,
                                           Repository& repository, const v1::ScanRequest& range,
                                           const BackupObserver& observer, TaskDispatcher* nodes) {
  const auto client = create_client();
  if (!client) return tl::unexpected(client.error());
  const auto routes = (*client)->get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  const Result<> checked = check_location(repository, routes->cluster_id(), range).and_then([&] {
    return repository.check_store();
  });
  if (!checked) return tl::unexpected(checked.error());
  const auto get_manifest = [&] { return repository.get_catalog().snapshot(); };
  if (repository.get_catalog().has_snapshot()) {
    observer.report_notice("resuming the interrupted backup");
    const Result<> resumed = check_snapshot_has_pages(repository).and_then([&] {
      return finish_snapshot(create_client, options, repository, observer, nodes);
    });
    if (resumed ||
        (resumed.error().code != ErrorCode::kAborted && resumed.error().code != ErrorCode::kDataLoss))
      return resumed.map(get_manifest);
    observer.report_notice(
        fmt::format("the interrupted backup cannot continue: {}; starting again with a new snapshot",
                    resumed.error().message));
  }
  for (int snapshot_count = 1;; ++snapshot_count) {
    const Result<> saved =
        begin_snapshot(**client, options, repository, routes->cluster_id(), range, observer).and_then([&] {
          return finish_snapshot(create_client, options, repository, observer, nodes);
        });
    if (saved || saved.error().code != ErrorCode::kAborted || snapshot_count == kMaxSnapshotCount)
      return saved.map(get_manifest);
    observer.report_notice("the cluster has lost the backup's snapshot; starting again with a new one");
  }
}

Result<RestoreSource> open_snapshot_source(const Repository& repository, const v1::ScanRequest& selection) {
  Result<RestoreSource> source = describe_backup(repository.get_catalog().snapshot(), selection);
  if (!source) return source;
  const RepositoryBase& base = repository.get_catalog().bases(0);
  source->repository = &repository;
  source->base = &base;
  add_size_bounds(base, *source);
  add_parts(repository.get_catalog().snapshot(), base, *source);
  source->read_range = [&](const KeyRange& range, const RestoreSource::RecordHandler& handle_record) {
    return read_base_records(repository, base,
                             range.intersect({std::string(kFirstRecordKey), std::string(kEndRecordKey)}),
                             nullptr, handle_record);
  };
  source->read_outcomes = [&](const std::string& keyspace,
                              const RestoreSource::RecordHandler& handle_outcome) {
    return read_base_records(repository, base, KeyRange::from_prefix(get_outcome_prefix(keyspace)), nullptr,
                             make_outcome_handler(0, handle_outcome));
  };
  source->list_outcome_tasks = make_outcome_task_lister(repository, base);
  return source;
}

}  // namespace twinstore
