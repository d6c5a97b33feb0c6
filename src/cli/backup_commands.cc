// twinstore backup create, verify and restore.

#include <fmt/chrono.h>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/progress_printer.h"
#include "client/backup.h"
#include "common/text.h"

namespace twinstore {
namespace {

struct BackupArguments {
  std::string path;
  v1::ScanRequest range;
  uint32_t partition_count = 8;
  ExistingRecords existing = ExistingRecords::kRefuse;
  bool is_dry_run = false;
  bool has_no_pending_resends = false;
  bool is_json = false;
};

BackupObserver make_observer() {
  return {.report_notice = [](const std::string& text) { fmt::print(stderr, "{}\n", text); },
          .report_progress = [printer = ProgressPrinter()](
                                 const std::string& text) mutable { printer.print_progress("{}", text); }};
}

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
  if (is_json) {
    fmt::print("{{\"missingCount\":{},\"equalCount\":{},\"differentCount\":{},\"extraCount\":{}}}\n",
               counts.missing_count, counts.equal_count, counts.different_count, counts.extra_count);
    return 0;
  }
  const bool is_replacing = arguments.existing == ExistingRecords::kReplace;
  fmt::print(
      "{}: {} missing records written, {} already equal, {} different records {}, {} records outside the "
      "backup {}\n",
      arguments.is_dry_run ? "Dry run" : "Restored", counts.missing_count, counts.equal_count,
      counts.different_count, is_replacing ? "replaced" : "kept", counts.extra_count,
      is_replacing ? "deleted" : "kept");
  return 0;
}

Result<int> run_create(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  v1::ScanRequest range = arguments.range;
  range.set_partition_count(arguments.partition_count);
  return create_backup([&] { return client_arguments.create_client({}); },
                       client_arguments.get_call_options(), BackupDirectory(arguments.path), range,
                       make_observer())
      .map([&](const auto& manifest) { return print_manifest(manifest, client_arguments.is_json); });
}

Result<int> run_restore(const BackupArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  const BackupDirectory directory(arguments.path);
  const CallOptions options = client_arguments.get_call_options();
  Result<RestoreCounts> counts = compare_backup(**client, options, directory, make_observer());
  if (counts && !arguments.has_no_pending_resends)
    counts = check_resend_safety(**client, options, directory, *counts).map([&] { return *counts; });
  if (!counts) return make_error(counts.error().code, "{}\nNothing was restored.", counts.error().message);
  if (arguments.existing == ExistingRecords::kRefuse && !counts->first_conflict_key.empty()) {
    fmt::print(
        stderr,
        "twinstore: in the backup's key range, {} records differ from the backup and {} are not in it; the "
        "first is {}.\nNothing was restored. Choose --existing keep or --existing replace.\n",
        counts->different_count, counts->extra_count, quote_text(counts->first_conflict_key));
    return kExitConditionFailed;
  }
  if (!arguments.is_dry_run)
    counts = restore_backup(**client, options, directory, arguments.existing, *counts, make_observer());
  if (counts) return print_counts(*counts, arguments, client_arguments.is_json);
  if (counts.error().code == ErrorCode::kPermissionDenied)
    return make_error(counts.error().code, "{}\nNothing was restored.", counts.error().message);
  fmt::print(stderr, "twinstore: {}\nThe restore may be partial. Run it again to continue.\n",
             counts.error().message);
  return kExitOutcomeUnknown;
}

void add_backup_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "backup", "Create, verify and restore backups");
  const auto arguments = std::make_shared<BackupArguments>();
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("DIRECTORY", arguments->path, "The backup's directory")->required();
    return command;
  };

  CLI::App* create =
      add_command("create", "Save one snapshot of the records, or resume an interrupted backup");
  add_range_options(*create, arguments->range);
  create
      ->add_option("--partitions", arguments->partition_count,
                   "Scans that run in parallel; a resumed backup keeps its own count")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  set_action(*create, [arguments,
                       client = add_client_options(*create, {.priority = "report", .timeout_seconds = 45})] {
    return run_create(*arguments, *client);
  });

  CLI::App* verify = add_command("verify", "Check every file of a backup; needs no cluster");
  verify->add_flag("--json", arguments->is_json, "Print the manifest as JSON");
  set_action(*verify, [arguments] {
    return verify_backup(BackupDirectory(arguments->path), make_observer()).map([&](const auto& manifest) {
      return print_manifest(manifest, arguments->is_json);
    });
  });

  CLI::App* restore =
      add_command("restore", "Commit the records of a backup, or continue an interrupted restore");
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
