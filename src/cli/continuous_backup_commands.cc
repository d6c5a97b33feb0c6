// twinstore backup create-key, follow, forget, list, history and undo.

#include <boost/json.hpp>

#include "backup/backup_follower.h"
#include "backup/job_undo.h"
#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "cli/repository_arguments.h"
#include "cli/termination.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

struct Arguments : RepositoryArguments {
  FollowOptions follow{.name = "default"};
  double base_interval_days = 7;
  double retention_days = 35;
  double share_days = 90;
  // A record's key, or the start of a job's transaction ids.
  std::string subject;
  std::optional<Timestamp> after_version;
  bool is_dry_run = false;
  bool is_json = false;
};

Duration convert_days(double days) { return std::chrono::duration_cast<Duration>(days * 24h); }

Result<int> run_follow(const Arguments& arguments, const ClientArguments& client) {
  Result<Repository> repository =
      Repository::open(arguments.location, arguments.key_file, arguments.get_store_timeout());
  if (!repository) return tl::unexpected(repository.error());
  FollowOptions options = arguments.follow;
  options.schedule.base_interval = convert_days(arguments.base_interval_days);
  options.schedule.retention = convert_days(arguments.retention_days);
  options.max_shared_age = convert_days(arguments.share_days);
  // This settles the priority.
  if (const auto created = client.create_client(); !created) return tl::unexpected(created.error());
  options.call_options = client.get_call_options();
  options.find_nodes = std::bind_front(find_task_nodes, std::cref(client), std::cref(*repository));
  return tl::unexpected(
      follow_cluster([&] { return client.create_client({}); }, *repository, options, make_backup_observer()));
}

Result<int> run_list(const Arguments& arguments) {
  const Result<Repository> repository = arguments.open_existing();
  if (!repository) return tl::unexpected(repository.error());
  return list_intact_timelines(*repository).map([&](const std::vector<Timeline>& timelines) {
    for (const Timeline& timeline : timelines) {
      if (!timeline.base->is_history_checked()) {
        fmt::print(stderr, "The moments that need the base of {} need --accept-unchecked-base.\n",
                   format_moment(timeline.base->version()));
      }
      if (arguments.is_json) {
        fmt::print("{{\"firstVersion\":\"{}\",\"lastVersion\":\"{}\"}}\n", timeline.base->version(),
                   timeline.last_version);
      } else {
        fmt::print("{} to {}\n", format_moment(timeline.base->version()),
                   format_moment(timeline.last_version));
      }
    }
    return 0;
  });
}

void print_change(const v1::Change& change, bool is_json) {
  if (is_json) return print_json(change);
  const v1::Value& value = change.record().value();
  std::string operation = value.has_integer() ? std::to_string(value.integer())
                          : value.has_data()  ? fmt::format("{} bytes of data", value.data().size())
                          : value.has_text()  ? quote_text(value.text())
                                              : "absent";
  if (change.has_delta()) operation += fmt::format(" ({:+})", change.delta());
  std::string author = change.token_name().empty() ? "" : '\t' + change.token_name();
  if (!change.actor().empty()) author += '\t' + quote_text(change.actor());
  fmt::print("{}\t{}\t{}{}\n", format_moment(change.commit_version()),
             change.transaction_id().empty() ? "(earlier)" : quote_text(change.transaction_id()), operation,
             author);
}

// Starts with the record's state at the beginning of the timeline, as a change without a transaction id.
Result<> print_history(const Repository& repository, const Timeline& timeline, const Arguments& arguments) {
  const std::string& key = arguments.subject;
  const Result<RecordHistory> history = RecordHistory::load(
      repository, timeline, [&](const v1::Change& change) { return change.record().key() == key; },
      arguments.work_directory);
  if (!history) return tl::unexpected(history.error());
  bool has_started = false;
  const auto print_start = [&](const v1::Record& record) {
    v1::Change state;
    *state.mutable_record() = record;
    state.mutable_record()->set_key(key);
    state.set_commit_version(timeline.base->version());
    if (!std::exchange(has_started, true)) print_change(state, arguments.is_json);
    return Result<>();
  };
  const auto print_step = [&](const v1::Record& before, v1::Change change) {
    v1::Record after = before;
    apply_change(change, after);
    *change.mutable_record() = after;
    return print_start(before).map([&] { print_change(change, arguments.is_json); });
  };
  const KeyRange range{key, key + '\0'};
  const Result<> read = history->read_steps(range, print_step).and_then([&] {
    return has_started ? Result<>() : history->read_records(range, print_start);
  });
  if (!read && !has_started) {
    return load_earlier_base(repository, timeline, read.error(), [&](const Timeline& extended) {
      return print_history(repository, extended, arguments);
    });
  }
  return read.and_then([&] { return print_start({}); });
}

Result<int> run_history(const Arguments& arguments) {
  Result<Repository> repository = arguments.open_existing();
  if (!repository) return tl::unexpected(repository.error());
  const std::string& prefix = repository->get_catalog().prefix();
  if (!arguments.subject.starts_with(prefix) || get_keyspace_name(arguments.subject).empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "KEY is {}; expected KEYSPACE/NAME with the backup's prefix {}",
                      quote_text(arguments.subject), quote_text(prefix));
  }
  const Timestamp after_version = arguments.after_version.value_or(0);
  // Of the last timeline that was printed.
  uint64_t segment_end = 0;
  const auto print_timelines = [&](const std::vector<Timeline>& timelines) {
    Result<> printed;
    for (const Timeline& timeline : timelines) {
      if (printed && timeline.segment_end > segment_end &&
          (timeline.last_version >= after_version || &timeline == &timelines.back())) {
        printed =
            print_history(*repository, shorten_timeline(*repository, timeline, after_version), arguments);
        if (printed) segment_end = timeline.segment_end;
      }
    }
    return printed.and_then([&] { return check_history_gaps(*repository, timelines, after_version); });
  };
  Result<> printed = list_timelines(*repository).and_then(print_timelines);
  // print_history() reads a timeline's objects before its first line.
  while (!printed && printed.error().code == ErrorCode::kNotFound && repository->reload_after_expiry())
    printed = list_timelines(*repository).and_then(print_timelines);
  return printed.map([] { return 0; });
}

Result<int> run_undo(const Arguments& arguments, const ClientArguments& client_arguments) {
  Result<Repository> repository = arguments.open_existing();
  if (!repository) return tl::unexpected(repository.error());
  const auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  const std::array<const char*, 4> names = {arguments.is_dry_run ? "revertible" : "reverted",
                                            "already_reverted", "changed", "needs_check"};
  std::array<uint64_t, 4> counts{};
  const auto print_key = [&](const std::string& key, UndoResult result) {
    const auto index = static_cast<size_t>(result);
    ++counts.at(index);
    if (!arguments.is_dry_run && !client_arguments.is_json && result < UndoResult::kChanged) return;
    fmt::print(fmt::runtime(client_arguments.is_json ? "{{\"result\":\"{}\",\"key\":{}}}\n" : "{}\t{}\n"),
               names.at(index), boost::json::serialize(boost::json::string_view(key)));
  };
  constexpr std::string_view kAdvice = "The undo may be partial. Run it again to continue.";
  if (!arguments.is_dry_run) {
    audit_transfer(**client, v1::AuditTransferRequest::KIND_UNDO, "transactions " + arguments.subject);
    exit_on_termination(kAdvice);
  }
  const Result<> undone = undo_job(
      **client, *repository,
      {arguments.subject, arguments.after_version.value_or(0), arguments.is_dry_run, arguments.omits_marker,
       arguments.work_directory, client_arguments.get_call_options(), make_backup_observer().report_notice},
      print_key);
  if (!undone && (arguments.is_dry_run || (counts[0] == 0 && !is_outcome_unknown(undone.error()))))
    return tl::unexpected(undone.error());
  if (!undone) {
    fmt::print(stderr, "twinstore: {}\n{}\n", undone.error().message, kAdvice);
    return kExitOutcomeUnknown;
  }
  fmt::print(stderr, "{} records {}, {} already reverted, {} left because they changed after the job\n",
             counts[0], names[0], counts[1], counts[2]);
  if (counts[3] != 0)
    fmt::print(stderr, "{} records were written by others during an undo, and need a check\n", counts[3]);
  return counts[2] + counts[3] == 0 ? 0 : kExitConditionFailed;
}

void add_continuous_backup_commands(CLI::App& app) {
  CLI::App& group = get_backup_group(app);
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = group.add_subcommand(name, description);
    add_repository_options(*command, *arguments)->required();
    return command;
  };

  CLI::App* create_key = group.add_subcommand("create-key", "Write a new encryption key for backups");
  create_key->add_option("FILE", arguments->key_file, "It must not exist")
      ->check(check_path_argument)
      ->required();
  set_action(*create_key,
             [=] { return ObjectCipher::create_key_file(arguments->key_file).map([] { return 0; }); });

  CLI::App* follow = add_command("follow", "Keep a continuous backup up to date, until stopped");
  follow->add_option("PREFIX", arguments->follow.prefix, "Only keys with this prefix, such as north/");
  follow->add_option("--name", arguments->follow.name, "The backup's name in the cluster's status")
      ->capture_default_str();
  follow
      ->add_option("--partitions", arguments->follow.partition_count,
                   "Scans that copy a base in parallel; if unset, at least 8, and one for each node that can "
                   "write LOCATION")
      ->check(CLI::Range(1, 64));
  follow
      ->add_option("--base-interval-days", arguments->base_interval_days,
                   "The time between copies of all records")
      ->check(CLI::Range(0.0, 36500.0))
      ->capture_default_str();
  follow->add_option("--retention-days", arguments->retention_days, "How long a moment stays restorable")
      ->check(CLI::Range(0.0, 36500.0))
      ->capture_default_str();
  follow
      ->add_option("--share-days", arguments->share_days,
                   "How long later bases may refer to a base's large values; 0 makes each base independent")
      ->check(CLI::Range(0.0, 36500.0))
      ->capture_default_str();
  set_action(*follow,
             [=, client = add_client_options(*follow, {.priority = "batch", .timeout_seconds = 20})] {
               return run_follow(*arguments, *client);
             });

  CLI::App* forget =
      group.add_subcommand("forget", "Remove a continuous backup that has ended from the status");
  forget->add_option("NAME", arguments->follow.name, "Its name in the status")->required();
  set_action(*forget, [=, client = add_client_options(*forget)] {
    v1::ForgetBackupRequest request;
    request.set_name(arguments->follow.name);
    return run_admin_call<v1::ChangeResponse>(*client, "ForgetBackup", request, [](const auto& response) {
      fmt::print("{}\n", response.description());
    });
  });

  CLI::App* list =
      add_command("list", "Show the periods that a continuous backup can restore; needs no cluster");
  list->add_flag("--json", arguments->is_json, "Print one JSON object per period");
  set_action(*list, [=] { return run_list(*arguments); });

  CLI::App* history =
      add_command("history", "Show a record's changes in a continuous backup; needs no cluster");
  history->add_option("KEY", arguments->subject, "The record's key")->required();
  add_moment_option(*history, "--after", arguments->after_version,
                    "Skip the bases before the last one up to this moment");
  history->add_flag("--json", arguments->is_json, "Print one JSON object per change");
  add_history_options(*history, *arguments);
  set_action(*history, [=] { return run_history(*arguments); });

  CLI::App* undo = add_command("undo", "Revert one job's transactions, and keep all later writes");
  undo->footer(
      "Exit codes: 0 done, 1 nothing reverted, 2 some records changed after the job, 3 interrupted.");
  undo->add_option("ID_PREFIX", arguments->subject, "What the ids of the job's transactions start with")
      ->required();
  add_moment_option(*undo, "--after", arguments->after_version,
                    "A moment before the job began, to read less of the backup");
  undo->add_flag("--dry-run", arguments->is_dry_run, "Only name the keys");
  add_history_options(*undo, *arguments);
  add_marker_option(*undo, *arguments);
  set_action(*undo, [=, client = add_client_options(*undo, {.priority = "batch", .timeout_seconds = 60})] {
    return run_undo(*arguments, *client);
  });
}

const CommandRegistration kRegistration(add_continuous_backup_commands);

}  // namespace
}  // namespace twinstore
