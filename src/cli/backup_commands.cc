// twinstore backup create, verify and restore.

#include <fmt/chrono.h>

#include "backup/backup.h"
#include "backup/base_writer.h"
#include "backup/cluster_configuration.h"
#include "backup/moment_source.h"
#include "backup/restore_session.h"
#include "backup/retention.h"
#include "backup/snapshot_backup.h"
#include "backup/timeline.h"
#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/option_values.h"
#include "cli/path_argument.h"
#include "cli/repository_arguments.h"
#include "cli/termination.h"
#include "common/map_settings.h"
#include "common/text.h"

namespace twinstore {
namespace {

struct BackupArguments : RepositoryArguments {
  std::optional<Timestamp> version;
  std::string target_keyspace;
  v1::ScanRequest range;
  uint32_t partition_count = 0;
  ExistingRecords existing = ExistingRecords::kRefuse;
  bool is_dry_run = false;
  bool restores_configuration = false;
  bool has_no_pending_resends = false;
  bool is_json = false;
};

int print_manifest(const wire::BackupManifest& manifest, bool is_json) {
  if (is_json) {
    print_json(manifest);
  } else {
    fmt::print("{} records, {:.1f} MB in {} chunks, as of {:%F %T} UTC\n", manifest.record_count(),
               static_cast<double>(manifest.byte_count()) / 1e6, manifest.chunk_count(),
               fmt::gmtime(static_cast<time_t>(manifest.snapshot_micros() / 1'000'000)));
  }
  return 0;
}

int print_counts(const RestoreCounts& counts, const BackupArguments& arguments, bool is_json) {
  if (!counts.finished_keyspaces().empty()) {
    fmt::print(stderr, "This run continues an interrupted one, without the keyspaces that it finished: {}\n",
               fmt::join(counts.finished_keyspaces(), ", "));
  }
  if (is_json) {
    fmt::print("{{\"missingCount\":{},\"equalCount\":{},\"differentCount\":{},\"extraCount\":{}}}\n",
               counts.missing_count(), counts.equal_count(), counts.different_count(), counts.extra_count());
    return 0;
  }
  const bool is_replacing = arguments.existing == ExistingRecords::kReplace;
  fmt::print(
      "{}: {} missing records written, {} already equal, {} different records {}, {} records outside the "
      "backup {}\n",
      arguments.is_dry_run ? "Dry run" : "Restored", counts.missing_count(), counts.equal_count(),
      counts.different_count(), is_replacing ? "replaced" : "kept", counts.extra_count(),
      is_replacing ? "deleted" : "kept");
  return 0;
}

Result<int> run_create(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  Result<Repository> repository = Repository::open(arguments.location, arguments.key_file);
  if (!repository) return tl::unexpected(repository.error());
  audit_transfer(**client, v1::AuditTransferRequest::KIND_BACKUP, describe_range(arguments.range));
  v1::ScanRequest range = arguments.range;
  const std::unique_ptr<TaskDispatcher> nodes = find_task_nodes(client_arguments, *repository, **client);
  range.set_partition_count(arguments.partition_count != 0 ? arguments.partition_count
                                                           : choose_partition_count(nodes.get()));
  return create_backup([&] { return client_arguments.create_client({}); },
                       client_arguments.get_call_options(), *repository, range, make_backup_observer(),
                       nodes.get())
      .map([&](const auto& manifest) {
        if (arguments.key_file.empty())
          fmt::print(stderr, "The backup is not encrypted, because --key-file was not given.\n");
        return print_manifest(manifest, client_arguments.is_json);
      });
}

// The result refers to `repository`, which stays empty for a backup of format 2 or 3.
Result<RestoreSource> open_source(const BackupArguments& arguments, std::optional<Repository>& repository,
                                  const std::function<Result<Duration>()>& get_outcome_retention) {
  const BackupDirectory directory(arguments.location);
  if (arguments.key_file.empty() && directory.has_manifest())
    return open_backup_source(directory, arguments.range);
  return arguments.open_existing().and_then([&](Repository opened) {
    if (repository.emplace(std::move(opened)).get_catalog().has_snapshot() && !arguments.version)
      return open_snapshot_source(*repository, arguments.range);
    return get_outcome_retention()
        .and_then([&](Duration retention) {
          if (arguments.restores_configuration) {
            const wire::ClusterSettings& saved = repository->get_catalog().configuration();
            retention = std::max(retention, parse_settings(saved.values()).outcome_retention);
          }
          return open_moment_source(*repository, arguments.version, arguments.range, arguments.work_directory,
                                    retention);
        })
        .map([](RestoreSource source) {
          fmt::print(stderr, "The records are as of {}\n",
                     format_moment(source.description.source_version()));
          return source;
        });
  });
}

// Reads every record and outcome of a snapshot backup.
Result<int> verify_snapshot(const wire::BackupManifest& manifest, const Result<RestoreSource>& source,
                            bool is_json) {
  if (!source) return tl::unexpected(source.error());
  const BackupObserver observer = make_backup_observer();
  uint64_t record_count = 0;
  Result<> verified = source->read_records([&](const v1::Record&) {
    if (++record_count % kProgressRecordCount == 0)
      observer.report_progress(
          fmt::format("verified {} of {} records", record_count, manifest.record_count()));
    return Result<>();
  });
  for (const auto& [keyspace, volume_count] : source->volume_counts) {
    if (verified) verified = source->read_outcomes(keyspace, [](v1::Record&) { return Result<>(); });
  }
  return verified.map([&] { return print_manifest(manifest, is_json); });
}

Result<int> run_verify(const BackupArguments& arguments) {
  if (const BackupDirectory directory(arguments.location);
      arguments.key_file.empty() && directory.has_manifest()) {
    return directory.read_manifest().and_then([&](const wire::BackupManifest& manifest) {
      return verify_snapshot(manifest, open_backup_source(directory, {}), arguments.is_json);
    });
  }
  Result<Repository> repository = Repository::open_existing(arguments.location, arguments.key_file);
  if (repository && repository->get_catalog().has_snapshot()) {
    return verify_snapshot(repository->get_catalog().snapshot(), open_snapshot_source(*repository, {}),
                           arguments.is_json);
  }
  return repository.and_then(verify_repository).map([&](uint64_t object_count) {
    fmt::print(fmt::runtime(arguments.is_json ? "{{\"objectCount\":{}}}\n" : "{} objects are intact\n"),
               object_count);
    return 0;
  });
}

// Makes the follower retain the moment of `restore`. Returns the marker's contents.
Result<v1::Restore> retain_moment(BlockingClient& client, CallOptions options,
                                  const BackupArguments& arguments, v1::Restore restore) {
  const Result<ClusterIdentity> cluster = identify_clusters(client, options, restore);
  if (!cluster) return tl::unexpected(cluster.error());
  // The restore's source refers to the catalog of another Repository, which must not be reloaded.
  Result<Repository> repository = Repository::open_existing(arguments.location, arguments.key_file);
  if (!repository) return tl::unexpected(repository.error());
  restore.clear_source_restores();
  restore.set_cluster_id(cluster->id);
  restore.set_creation_micros(cluster->creation_micros);
  restore.set_begin_version(std::chrono::system_clock::now().time_since_epoch() / 1us);
  const RestoreMarker marker{restore.source_version(), restore.begin_version()};
  if (Result<> created = create_required_marker(*repository, marker, restore); !created)
    return tl::unexpected(created.error());
  // The moment may have expired before the marker existed.
  const Result<Timeline> timeline = repository->reload_catalog().and_then(
      [&] { return find_timeline(*repository, marker.source_version); });
  if (timeline) return restore;
  std::ignore = repository->remove_marker(marker);
  return tl::unexpected(timeline.error());
}

// Fails if nothing was restored. Otherwise it returns the exit code.
Result<int> restore_source(BlockingClient& client, const RestoreSource& source,
                           const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const CallOptions options = client_arguments.get_call_options();
  const BackupObserver observer = make_backup_observer();
  RestoreOptions restore_options;
  std::optional<ConfigurationRestorer> configuration;
  if (arguments.restores_configuration) {
    if (source.repository == nullptr || !source.repository->get_catalog().has_configuration()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "--with-configuration needs a backup that release 0.3.0 or a later one has written");
    }
    configuration.emplace(client, options, *source.repository, observer.report_notice);
    restore_options.added_keyspaces = list_saved_keyspaces(*source.repository);
    restore_options.prepare_service =
        std::bind_front(&ConfigurationRestorer::restore_tokens, &*configuration);
  }
  const std::unique_ptr<TaskDispatcher> nodes =
      source.parts.empty() ? nullptr : find_task_nodes(client_arguments, *source.repository, client);
  restore_options.nodes = nodes.get();
  Result<RestoreCounts> counts =
      compare_backup(client, options, source, arguments.existing, observer, restore_options);
  if (counts && !arguments.has_no_pending_resends)
    counts = check_resend_safety(client, options, source, *counts).map([&] { return *counts; });
  if (!counts) return tl::unexpected(counts.error());
  if (arguments.existing == ExistingRecords::kRefuse && !counts->first_conflict_key().empty()) {
    fmt::print(
        stderr,
        "twinstore: in the backup's key range, {} records differ from the backup and {} are not in it; the "
        "first is {}.\nNothing was restored. Choose --existing keep or --existing replace.\n",
        counts->different_count(), counts->extra_count(), quote_text(counts->first_conflict_key()));
    return kExitConditionFailed;
  }
  constexpr std::string_view kAdvice = "The restore may be partial. Run it again to continue.";
  if (!arguments.is_dry_run) {
    exit_on_termination(kAdvice);
    counts = (configuration ? configuration->restore_keyspaces_and_settings() : Result<>()).and_then([&] {
      return restore_backup(client, options, source, arguments.existing, *counts, observer, restore_options);
    });
  }
  if (counts) return print_counts(*counts, arguments, client_arguments.is_json);
  if (counts.error().code == ErrorCode::kPermissionDenied) return tl::unexpected(counts.error());
  fmt::print(stderr, "twinstore: {}\n{}\n", counts.error().message, kAdvice);
  return kExitOutcomeUnknown;
}

Result<int> run_restore(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  std::optional<Repository> repository;
  Result<RestoreSource> source = open_source(arguments, repository, [&] {
    v1::GetStatusRequest request;
    request.set_omit_volumes(true);
    return (*client)
        ->call_admin<v1::GetStatusResponse>("GetStatus", request, client_arguments.get_call_options())
        .map([](const v1::GetStatusResponse& status) {
          return parse_settings(status.settings()).outcome_retention;
        });
  });
  if (source && !arguments.target_keyspace.empty())
    source = rename_keyspace(*source, arguments.target_keyspace);
  Result<int> exit_code = source.and_then([&](const RestoreSource& opened) -> Result<int> {
    // Only a continuous backup has a follower.
    if (!repository || repository->get_catalog().has_snapshot() || arguments.is_dry_run ||
        arguments.omits_marker)
      return restore_source(**client, opened, arguments, client_arguments);
    // The marker precedes the comparison, which reads every object that the writes will need.
    const Result<v1::Restore> marked =
        retain_moment(**client, client_arguments.get_call_options(), arguments, opened.description);
    if (!marked) return tl::unexpected(marked.error());
    Result<int> restored = restore_source(**client, opened, arguments, client_arguments);
    // A partial restore needs the same objects to continue.
    if (restored == kExitOutcomeUnknown) return restored;
    const Result<> removed =
        restored == 0 ? remove_ended_markers(*repository, *marked)
                      : repository->remove_marker({marked->source_version(), marked->begin_version()});
    if (!removed)
      fmt::print(stderr, "twinstore: the restore's marker remains: {}\n", removed.error().message);
    return restored;
  });
  if (exit_code) return exit_code;
  return make_error(exit_code.error().code, "{}\nNothing was restored.", exit_code.error().message);
}

void add_backup_commands(CLI::App& app) {
  CLI::App& group = get_backup_group(app);
  const auto arguments = std::make_shared<BackupArguments>();

  CLI::App* create =
      group.add_subcommand("create", "Save one snapshot of the records, or resume an interrupted backup");
  add_repository_options(*create, *arguments);
  add_range_options(*create, arguments->range);
  create
      ->add_option(
          "--partitions", arguments->partition_count,
          "Scans that run in parallel; if unset, at least 8, and one for each node that can write LOCATION")
      ->check(CLI::Range(1, 256));
  set_action(*create, [arguments,
                       client = add_client_options(*create, {.priority = "report", .timeout_seconds = 45})] {
    return run_create(*arguments, *client);
  });

  CLI::App* verify = group.add_subcommand("verify", "Check every object of a backup; needs no cluster");
  add_repository_options(*verify, *arguments);
  verify->add_flag("--json", arguments->is_json, "Print the result as JSON");
  set_action(*verify, [arguments] { return run_verify(*arguments); });

  CLI::App* restore =
      group.add_subcommand("restore", "Commit the records of a backup, or continue an interrupted restore");
  CLI::Option* key_file = add_repository_options(*restore, *arguments);
  add_range_options(*restore, arguments->range);
  add_moment_option(*restore, "--at", arguments->version,
                    "The moment of a continuous backup; if unset, its newest")
      ->needs(key_file);
  CLI::Option* with_configuration = restore->add_flag(
      "--with-configuration", arguments->restores_configuration,
      "Also add the backup's keyspaces and tokens that the cluster lacks, and apply its settings");
  restore
      ->add_option("--into", arguments->target_keyspace,
                   "Write the records of PREFIX to this keyspace instead")
      ->check(check_nonempty_value)
      ->excludes(with_configuration);
  add_history_options(*restore, *arguments);
  add_marker_option(*restore, *arguments);
  restore->footer(
      "Exit codes: 0 done, 1 nothing restored, 2 refused because of existing records, 3 interrupted.");
  const std::map<std::string, ExistingRecords> modes = {{"refuse", ExistingRecords::kRefuse},
                                                        {"keep", ExistingRecords::kKeep},
                                                        {"replace", ExistingRecords::kReplace}};
  restore
      ->add_option_function<std::string>(
          "--existing", [arguments, modes](const std::string& name) { arguments->existing = modes.at(name); },
          "For records in the backup's range that differ from it or are not in it; replace also deletes")
      ->check(CLI::IsMember(modes))
      ->default_str("refuse");
  restore->add_flag("--no-pending-resends", arguments->has_no_pending_resends,
                    "For a format 2 backup: no application will resend a transaction from before it");
  restore->add_flag("--dry-run", arguments->is_dry_run,
                    "Only verify the backup and compare it with the cluster");
  set_action(*restore, [arguments,
                        client = add_client_options(*restore, {.priority = "batch", .timeout_seconds = 60})] {
    return run_restore(*arguments, *client);
  });
}

const CommandRegistration kRegistration(add_backup_commands);

}  // namespace
}  // namespace twinstore
