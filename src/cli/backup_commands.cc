// twinstore backup create, verify and restore.

#include <fmt/chrono.h>
#include <unistd.h>

#include "backup/backup.h"
#include "backup/base_writer.h"
#include "backup/cluster_configuration.h"
#include "backup/job_selection.h"
#include "backup/moment_source.h"
#include "backup/omitted_keys.h"
#include "backup/repository_verifier.h"
#include "backup/restore_marker.h"
#include "backup/restore_session.h"
#include "backup/snapshot_backup.h"
#include "backup/timeline.h"
#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/option_values.h"
#include "cli/path_argument.h"
#include "cli/repository_arguments.h"
#include "cli/termination.h"
#include "common/text.h"

namespace twinstore {
namespace {

struct BackupArguments : RepositoryArguments {
  std::optional<Timestamp> version;
  // --at has a time instead of a number.
  bool is_version_a_time = false;
  JobArguments job;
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

// Returns whether any omitted record lacks the restore's result.
bool report_omitted_records(const OmittedRecordCounts& omitted) {
  std::vector<std::string> descriptions;
  for (const auto& [keyspace, record_count] : omitted) {
    if (record_count != 0) descriptions.push_back(fmt::format("{} in keyspace {}", record_count, keyspace));
  }
  if (descriptions.empty()) return false;
  fmt::print(
      stderr,
      "twinstore: this run omits keys that have taken writes without a recorded restore by this command. "
      "Their records that differ from the backup: {}.\nTo restore all of the command's keys again, which "
      "reverts the writes since then, add a new --job-name.\n",
      fmt::join(descriptions, ", "));
  return true;
}

void print_counts(const RestoreCounts& counts, const OmittedRecordCounts& omitted,
                  const BackupArguments& arguments, bool is_json) {
  std::vector<std::string> finished(counts.finished_keyspaces().begin(), counts.finished_keyspaces().end());
  std::erase_if(finished, [&](const std::string& keyspace) { return omitted.contains(keyspace); });
  if (!finished.empty()) {
    fmt::print(stderr, "This run continues an interrupted one, without the keyspaces that it finished: {}\n",
               fmt::join(finished, ", "));
  }
  if (is_json) {
    fmt::print("{{\"missingCount\":{},\"equalCount\":{},\"differentCount\":{},\"extraCount\":{}}}\n",
               counts.missing_count(), counts.equal_count(), counts.different_count(), counts.extra_count());
    return;
  }
  const bool is_replacing = arguments.existing == ExistingRecords::kReplace;
  fmt::print(
      "{}: {} missing records written, {} already equal, {} different records {}, {} records outside the "
      "backup {}\n",
      arguments.is_dry_run ? "Dry run" : "Restored", counts.missing_count(), counts.equal_count(),
      counts.different_count(), is_replacing ? "replaced" : "kept", counts.extra_count(),
      is_replacing ? "deleted" : "kept");
}

Result<int> run_create(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  Result<Repository> repository =
      Repository::open(arguments.location, arguments.key_file, arguments.get_store_timeout());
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

// `restores` are the cluster's.
Result<RestoreSource> open_continuous_source(const BackupArguments& arguments, const Repository& repository,
                                             const RestoreList& restores, const JobArguments& job) {
  Result<std::optional<Timestamp>> version = arguments.version;
  if (!arguments.version) {
    version = describe_selection(repository, arguments.range).and_then([&](const v1::Restore& description) {
      return find_job_moment(restores, description, job);
    });
  }
  if (!version) return tl::unexpected(version.error());
  if (arguments.is_version_a_time) {
    if (Result<> checked = check_time_matches_version(repository, *arguments.version); !checked)
      return tl::unexpected(checked.error());
  }
  if (*version && !arguments.version) {
    fmt::print(stderr,
               "This run keeps the moment of an unfinished one. To restore the backup's newest moment, "
               "add a new --job-name\n");
  }
  Result<RestoreSource> source =
      open_moment_source(repository, *version, arguments.range, arguments.work_directory);
  if (source)
    fmt::print(stderr, "The records are as of {}\n", format_moment(source->description.source_version()));
  return source;
}

// Whether the location holds a backup of format 2 or 3.
Result<bool> has_old_format(const BackupArguments& arguments) {
  if (!arguments.key_file.empty()) return false;
  // BackupDirectory has no timeout.
  const auto store =
      add_store_timeout(open_directory_store(arguments.location), arguments.get_store_timeout());
  if (const auto names = store->sample_names(); !names && is_transient(names.error()))
    return tl::unexpected(names.error());
  return BackupDirectory(arguments.location).has_manifest();
}

// The result refers to `repository`, which stays empty for a backup of format 2 or 3.
Result<RestoreSource> open_source(BlockingClient& client, CallOptions options,
                                  const BackupArguments& arguments, std::optional<Repository>& repository) {
  const BackupDirectory directory(arguments.location);
  const Result<bool> is_old = has_old_format(arguments);
  if (!is_old) return tl::unexpected(is_old.error());
  if (!*is_old) {
    Result<Repository> opened = arguments.open_existing();
    if (!opened) return tl::unexpected(opened.error());
    repository.emplace(std::move(*opened));
  }
  const auto list = fetch_restores(client, options);
  if (!list) return tl::unexpected(list.error());
  JobArguments job = arguments.job;
  if (repository) job.repository_id = repository->get_id();
  const bool is_snapshot = !repository || (repository->get_catalog().has_snapshot() && !arguments.version);
  Result<RestoreSource> source = !is_snapshot
                                     ? open_continuous_source(arguments, *repository, list->restores(), job)
                                 : repository ? open_snapshot_source(*repository, arguments.range)
                                              : open_backup_source(directory, arguments.range);
  if (!source) return source;
  source->description.set_job_id(
      select_job_id(list->restores(), source->description, job, !is_snapshot && !arguments.version));
  if (arguments.job.target_keyspace.empty()) return source;
  return rename_keyspace(*source, arguments.job.target_keyspace);
}

// Reads every record and outcome of a backup of format 2 or 3.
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
  const Result<bool> is_old = has_old_format(arguments);
  if (!is_old) return tl::unexpected(is_old.error());
  if (*is_old) {
    const BackupDirectory directory(arguments.location);
    return directory.read_manifest().and_then([&](const wire::BackupManifest& manifest) {
      return verify_snapshot(manifest, open_backup_source(directory, {}), arguments.is_json);
    });
  }
  Result<Repository> repository =
      Repository::open_existing(arguments.location, arguments.key_file, arguments.get_store_timeout());
  if (!repository) return tl::unexpected(repository.error());
  return verify_repository(*repository, make_backup_observer()).map([&](uint64_t object_count) {
    if (repository->get_catalog().has_snapshot())
      return print_manifest(repository->get_catalog().snapshot(), arguments.is_json);
    fmt::print(fmt::runtime(arguments.is_json ? "{{\"objectCount\":{}}}\n" : "{} objects are intact\n"),
               object_count);
    return 0;
  });
}

// Makes the follower retain the base and the segments that `source` reads. It reloads `repository`, which
// therefore must not be that of `source`.
Result<OwnedMarker> retain_source(BlockingClient& client, CallOptions options, Repository& repository,
                                  const RestoreSource& source) {
  v1::Restore restore = source.description;
  const Result<ClusterIdentity> cluster = identify_clusters(client, options, restore);
  if (!cluster) return tl::unexpected(cluster.error());
  restore.set_cluster_id(cluster->id);
  restore.set_creation_micros(cluster->creation_micros);
  Result<OwnedMarker> marker = read_cluster_version(client, options, restore).and_then([&](Timestamp now) {
    return OwnedMarker::create(repository, source.base_version, now, restore);
  });
  if (!marker) return marker;
  // The base may have expired before the marker existed.
  const Result<Timeline> timeline =
      repository.reload_catalog()
          .and_then([&] { return find_timeline(repository, restore.source_version()); })
          .and_then([&](const Timeline& found) -> Result<Timeline> {
            if (std::ranges::count(repository.get_catalog().bases(), source.base_version,
                                   &RepositoryBase::version) > 0)
              return found;
            return make_error(ErrorCode::kAborted, "the base of {} has just expired; run the command again",
                              format_moment(source.base_version));
          });
  if (timeline) return marker;
  std::ignore = marker->remove_own_marker();
  return tl::unexpected(timeline.error());
}

// Fails with `error` unless that is the refusal to write the keys that another run has finished.
Result<int> report_refused_rerun(const Error& error) {
  if (error.code != ErrorCode::kAlreadyExists) return tl::unexpected(error);
  fmt::print(stderr, "twinstore: {}.\nNothing was restored.\n", error.message);
  return kExitConditionFailed;
}

// Fails if nothing was restored. Otherwise it returns the exit code.
Result<int> restore_source(BlockingClient& client, const RestoreSource& source,
                           const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const CallOptions options = client_arguments.get_call_options();
  const BackupObserver observer = make_backup_observer();
  RestoreOptions restore_options{.has_no_pending_resends = arguments.has_no_pending_resends,
                                 .is_dry_run = arguments.is_dry_run};
  std::optional<ConfigurationRestorer> configuration;
  if (arguments.restores_configuration) {
    if (source.repository == nullptr || !source.repository->get_catalog().has_configuration()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "--with-configuration needs a backup that release 0.3.0 or a later one has written");
    }
    configuration.emplace(client, options, *source.repository, observer.report_notice);
    restore_options.added_keyspaces = list_saved_keyspaces(*source.repository);
    restore_options.prepare_service = std::bind_front(&ConfigurationRestorer::restore_tokens, &*configuration,
                                                      KeyRange::from_bounds(source.description));
  }
  const std::unique_ptr<TaskDispatcher> nodes =
      source.parts.empty() ? nullptr : find_task_nodes(client_arguments, *source.repository, client);
  restore_options.nodes = nodes.get();
  Result<RestoreCounts> counts = compare_backup(client, options, source, observer, restore_options);
  if (counts && !arguments.has_no_pending_resends)
    counts = check_resend_safety(client, options, source, *counts).map([&] { return *counts; });
  if (!counts) return tl::unexpected(counts.error());
  if (const Result<> checked = check_rerun(client, options, source, arguments.existing, *counts); !checked) {
    Result<int> exit_code = report_refused_rerun(checked.error());
    if (!exit_code || !arguments.is_dry_run) return exit_code;
  }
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
  const Result<OmittedRecordCounts> omitted = counts.and_then([&](const RestoreCounts& result) {
    // A job's first run omits no key. For a later one, the omitted keys are final only once it has finished.
    return result.closing_restore_id().empty()
               ? compare_omitted_keys(client, options, source, arguments.existing, observer, restore_options)
               : OmittedRecordCounts();
  });
  if (omitted) {
    if (configuration && !arguments.is_dry_run) configuration->report_omitted_tokens();
    print_counts(*counts, *omitted, arguments, client_arguments.is_json);
    if (report_omitted_records(*omitted) && !arguments.is_dry_run) return kExitConditionFailed;
    // The caller reports a failure of the output, and advises a rerun.
    if (std::fflush(stdout) != 0) return 0;
    // Once the job may be closed, a signal must not advise one.
    set_termination_handler([](int) { _exit(0); });
    if (const Result<> closed = close_restore_job(client, options, *counts); !closed)
      fmt::print(stderr, "twinstore: to repeat this restore later, you may need --job-name: {}\n",
                 closed.error().message);
    return 0;
  }
  if (arguments.is_dry_run) return tl::unexpected(omitted.error());
  if (omitted.error().code == ErrorCode::kPermissionDenied ||
      omitted.error().code == ErrorCode::kAlreadyExists)
    return report_refused_rerun(omitted.error());
  fmt::print(stderr, "twinstore: {}\n{}\n", omitted.error().message, kAdvice);
  return kExitOutcomeUnknown;
}

Result<int> run_restore(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  std::optional<Repository> repository;
  const CallOptions options = client_arguments.get_call_options();
  const Result<RestoreSource> source = open_source(**client, options, arguments, repository);
  Result<int> exit_code = source.and_then([&](const RestoreSource& opened) -> Result<int> {
    // Only a continuous backup has a follower.
    if (!repository || repository->get_catalog().has_snapshot() || arguments.is_dry_run ||
        arguments.omits_marker)
      return restore_source(**client, opened, arguments, client_arguments);
    // The marker precedes the comparison, which reads every object that the writes will need.
    Result<Repository> marked =
        Repository::open_existing(arguments.location, arguments.key_file, arguments.get_store_timeout());
    if (!marked) return tl::unexpected(marked.error());
    const Result<OwnedMarker> marker = retain_source(**client, options, *marked, opened);
    if (!marker) return tl::unexpected(marker.error());
    Result<int> restored = restore_source(**client, opened, arguments, client_arguments);
    // A partial restore needs the same objects to continue.
    if (restored == kExitOutcomeUnknown) return restored;
    const auto remove_ended_markers = [&](const v1::ListRestoresResponse& list) {
      return marker->remove_ended_markers(list.restores());
    };
    const Result<> removed = restored == 0 ? fetch_restores(**client, options).and_then(remove_ended_markers)
                                           : marker->remove_own_marker();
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
      ->each([arguments](const std::string& text) {
        arguments->is_version_a_time = text.find(':') != std::string::npos;
      })
      ->needs(key_file);
  CLI::Option* with_configuration = restore->add_flag(
      "--with-configuration", arguments->restores_configuration,
      "Also add the backup's keyspaces and tokens that the cluster lacks, and apply its settings");
  restore
      ->add_option("--into", arguments->job.target_keyspace,
                   "Write the records of PREFIX to this keyspace instead")
      ->check(check_nonempty_value)
      ->excludes(with_configuration);
  restore
      ->add_option(
          "--job-name", arguments->job.job_name,
          "Start a new restore instead of continuing an interrupted one. Repeat the name to continue it")
      ->check(check_nonempty_value);
  add_history_options(*restore, *arguments);
  add_marker_option(*restore, *arguments);
  restore->footer(
      "Exit codes: 0 done, 1 nothing restored, 2 refused because of existing records or an earlier run, 3 "
      "interrupted.");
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
                    "No application will resend a transaction from before it");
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
