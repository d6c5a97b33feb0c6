// twinstore get, scan, aggregate, put, delete, commit and transaction.

#include <absl/strings/ascii.h>

#include <cstring>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/option_values.h"
#include "cli/path_argument.h"
#include "cli/termination.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

struct WriteArguments {
  std::shared_ptr<ClientArguments> client;
  std::string transaction_id;
  std::string outcome_key;
  std::optional<uint32_t> attempt;
  std::string key;
  std::optional<uint64_t> expected_version;
  std::vector<std::string> empty_prefixes;
  std::optional<std::string> text;
  std::optional<std::string> integer;
  std::string path;
};

// Control characters are escaped, so that a record cannot drive the terminal.
void print_record(const v1::Record& record) {
  std::string value = record.version() == 0 ? "(absent)" : "(changed since)";
  if (record.value().has_text()) value = fmt::format("\"{}\"", escape_text(record.value().text()));
  if (record.value().has_data()) value = fmt::format("({} bytes)", record.value().data().size());
  if (record.value().has_integer()) value = std::to_string(record.value().integer());
  fmt::print("{}\t{}\t{}\n", escape_text(record.key()), record.version(), value);
}

Result<std::string> read_input(const std::string& path, size_t max_bytes) {
  return path == "-" ? read_descriptor(STDIN_FILENO, "standard input", max_bytes)
                     : read_file(path, max_bytes);
}

Result<int> get_records(const ClientArguments& arguments, const std::vector<std::string>& keys, bool is_raw) {
  if (is_raw && keys.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "--raw takes one KEY, not {}", keys.size());
  }
  v1::GetRequest request;
  request.mutable_keys()->Add(keys.begin(), keys.end());
  const auto response = arguments.create_client().and_then(
      [&](const auto& client) { return client->get(request, arguments.get_call_options()); });
  if (!response) return tl::unexpected(response.error());
  if (arguments.is_json) print_json(*response);
  int exit_code = 0;
  for (const v1::Record& record : response->records()) {
    const v1::Value& value = record.value();
    if (record.version() == 0) exit_code = kExitConditionFailed;
    if (is_raw) {
      fmt::print("{}{}{}", value.text(), value.data(),
                 value.has_integer() ? std::to_string(value.integer()) : "");
    } else if (!arguments.is_json) {
      print_record(record);
    }
  }
  return exit_code;
}

Result<int> scan_records(const ClientArguments& arguments, v1::ScanRequest request, uint64_t max_count) {
  constexpr uint64_t kPageSize = 1000;
  const auto client = arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  request.set_limit(std::min(max_count, kPageSize));
  uint64_t count = 0;
  const auto print_page = [&](const v1::ScanResponse& page) -> Result<> {
    for (const v1::Record& record : page.records()) {
      arguments.is_json ? print_json(record) : print_record(record);
      if (++count == max_count) return make_error(ErrorCode::kAborted, "--limit reached");
    }
    return {};
  };
  const Result<> scanned = (*client)->scan(request, print_page, arguments.get_call_options());
  if (!scanned && count < max_count) return tl::unexpected(scanned.error());
  return 0;
}

Result<int> aggregate_records(const ClientArguments& arguments, const std::vector<std::string>& prefixes) {
  const auto client = arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  std::vector<v1::Totals> all_totals;
  const auto aggregate_prefixes = [&](const Snapshot& snapshot) -> Result<> {
    for (const std::string& prefix : prefixes) {
      v1::ScanRequest request;
      request.set_prefix(prefix);
      request.set_page_token(snapshot.token);
      // The totals are printed only at the end, however long that takes.
      request.set_allow_stale_pages(true);
      Result<v1::Totals> totals = (*client)->aggregate(request, arguments.get_call_options());
      if (!totals) return tl::unexpected(totals.error());
      all_totals.push_back(std::move(*totals));
    }
    return {};
  };
  const Result<> aggregated = prefixes.size() == 1 ? aggregate_prefixes({})
                                                   : (*client)->read_snapshot(prefixes, aggregate_prefixes,
                                                                              arguments.get_call_options());
  if (!aggregated) return tl::unexpected(aggregated.error());
  std::vector<std::vector<std::string>> rows = {{"PREFIX", "RECORDS", "INTEGERS", "SUM"}};
  for (size_t index = 0; const v1::Totals& totals : all_totals) {
    if (arguments.is_json) print_json(totals);
    rows.push_back({escape_text(prefixes[index++]), std::to_string(totals.record_count()),
                    std::to_string(totals.integer_count()), totals.sum()});
  }
  if (!arguments.is_json) print_table(rows);
  return 0;
}

void print_outcome(const v1::CommitResponse& response) {
  if (response.outcome() == v1::OUTCOME_NOT_FOUND) {
    fmt::print("no outcome is stored; a request in transit can still commit\n");
  } else if (response.outcome() == v1::OUTCOME_ABORTED) {
    fmt::print("aborted; nothing has committed with this id and outcome key, and nothing ever will\n");
  } else if (response.outcome() != v1::OUTCOME_COMMITTED) {
    fmt::print("{}\n", response.conflicts().empty() ? "this attempt has already failed"
                                                    : "condition failed; the current records are:");
    for (const v1::Record& record : response.conflicts()) print_record(record);
  } else {
    fmt::print("committed version {} on {}\n", response.version(),
               response.durability() == v1::DURABILITY_TWO_SITES ? "two sites" : "two disk groups");
    for (const auto& result : response.results()) {
      fmt::print("{}\t{}\n", escape_text(result.key()), result.value());
    }
  }
}

// Returns the options with which a second command sends `request` under its name.
std::string format_name_options(const v1::CommitRequest& request) {
  // Control characters are escaped, so that a key cannot drive the terminal.
  const auto quote_for_shell = [](const std::string& text) {
    const std::string escaped = escape_text(text);
    if (escaped != text) return "$'" + escaped + "'";
    const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || std::strchr("/._-", c) != nullptr; };
    return std::ranges::all_of(text, is_plain) ? text : "'" + text + "'";
  };
  std::string options = "--transaction-id " + quote_for_shell(request.transaction_id());
  if (!request.outcome_key().empty()) options += " --outcome-key " + quote_for_shell(request.outcome_key());
  return options;
}

Result<int> commit_request(const WriteArguments& arguments, v1::CommitRequest request) {
  const auto client = arguments.client->create_client();
  if (!client) return tl::unexpected(client.error());
  if (!arguments.transaction_id.empty()) request.set_transaction_id(arguments.transaction_id);
  if (!arguments.outcome_key.empty()) request.set_outcome_key(arguments.outcome_key);
  if (arguments.attempt) request.set_attempt(*arguments.attempt);
  for (const std::string& prefix : arguments.empty_prefixes) request.add_conditions()->set_prefix(prefix);
  const bool is_id_generated = request.transaction_id().empty();
  if (is_id_generated) request.set_transaction_id((*client)->generate_transaction_id());
  // With the caller's id, a key chosen here could differ between runs, and both would commit.
  if (is_id_generated && request.outcome_key().empty() && !request.mutations().empty()) {
    request.set_outcome_key(request.mutations(0).key());
    request.set_uses_keyspace_names(true);
  }
  const std::string advice =
      fmt::format("Run the command again with {}; it applies at most once.", format_name_options(request));
  exit_on_termination(advice);
  auto response = (*client)->commit(request, arguments.client->get_call_options());
  if (!response) {
    if (is_outcome_unknown(response.error())) response.error().message += "\n" + advice;
    return report_write_error(response.error());
  }
  const bool is_committed = response->outcome() == v1::OUTCOME_COMMITTED;
  if (arguments.client->is_json) {
    print_json(*response);
  } else if (is_committed && request.mutations().empty()) {
    fmt::print("all conditions hold\n");
  } else {
    print_outcome(*response);
  }
  if (response->has_next_attempt() && !is_id_generated)
    fmt::print(stderr, "To try this id again, give --attempt {}\n", response->next_attempt());
  return is_committed ? 0 : kExitConditionFailed;
}

Result<int> settle_transaction(const ClientArguments& arguments, const v1::GetTransactionRequest& request) {
  const auto client = arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  if (request.abort_if_absent()) exit_on_termination("Run the command again.");
  const auto response = (*client)->get_transaction(request, arguments.get_call_options());
  if (!response && request.abort_if_absent()) return report_write_error(response.error());
  if (!response) return tl::unexpected(response.error());
  arguments.is_json ? print_json(*response) : print_outcome(*response);
  const v1::Outcome expected = request.abort_if_absent() ? v1::OUTCOME_ABORTED : v1::OUTCOME_COMMITTED;
  return response->outcome() == expected ? 0 : kExitConditionFailed;
}

Result<int> commit_mutation(const WriteArguments& arguments, v1::Mutation mutation) {
  v1::CommitRequest request;
  mutation.set_key(arguments.key);
  *request.add_mutations() = std::move(mutation);
  if (arguments.expected_version) {
    v1::Condition* condition = request.add_conditions();
    condition->set_key(arguments.key);
    condition->set_version(*arguments.expected_version);
  }
  return commit_request(arguments, std::move(request));
}

Result<int> put_record(const WriteArguments& arguments) {
  v1::Mutation mutation;
  v1::Value& value = *mutation.mutable_put();
  if (int{arguments.text.has_value()} + int{arguments.integer.has_value()} + int{!arguments.path.empty()} !=
      1) {
    return make_error(ErrorCode::kInvalidArgument, "give exactly one of TEXT, --integer and --file");
  }
  if (arguments.text) {
    value.set_text(*arguments.text);
  } else if (arguments.integer) {
    const Result<int64_t> integer = parse_integer(*arguments.integer);
    if (!integer) return make_error(integer.error().code, "--integer: {}", integer.error().message);
    value.set_integer(*integer);
  } else {
    Result<std::string> data = read_input(arguments.path, kMaxValueBytes);
    if (!data) return tl::unexpected(data.error());
    value.set_data(std::move(*data));
  }
  return commit_mutation(arguments, std::move(mutation));
}

Result<int> commit_file(const WriteArguments& arguments) {
  const Result<std::string> json = read_input(arguments.path, 2 * kMaxRequestBytes);
  if (!json) return tl::unexpected(json.error());
  v1::CommitRequest request;
  if (const Result<> decoded = decode_message(strip_byte_order_mark(*json), Codec::kJson, request);
      !decoded) {
    return make_error(decoded.error().code, "{}: {}", arguments.path, decoded.error().message);
  }
  return commit_request(arguments, std::move(request));
}

std::shared_ptr<WriteArguments> add_write_options(CLI::App& command, bool has_key) {
  auto arguments = std::make_shared<WriteArguments>();
  if (has_key) {
    command.add_option("KEY", arguments->key, "KEYSPACE/NAME")->required();
    command
        .add_option("--if-version", arguments->expected_version,
                    "Only if the record has this version; 0 means absent")
        ->check(CLI::NonNegativeNumber);
  }
  command.add_option("--transaction-id", arguments->transaction_id, "Applies at most once; random if unset")
      ->check(check_nonempty_value);
  command
      .add_option("--outcome-key", arguments->outcome_key,
                  "With the id, names the transaction: a key that the token may write")
      ->check(check_nonempty_value);
  command.add_option("--attempt", arguments->attempt, "After a failed condition, the next attempt's number")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--if-empty", arguments->empty_prefixes,
                  "Only if no record has this prefix, which must contain a whole {tag}; repeatable")
      ->allow_extra_args(false)
      ->check(check_nonempty_value);
  command.footer(
      "Exit codes: 0 committed, 1 error with nothing applied, 2 condition failed or aborted, 3 outcome "
      "unknown.");
  arguments->client = add_client_options(command);
  return arguments;
}

void add_read_commands(CLI::App& app) {
  CLI::App* get = app.add_subcommand("get", "Print records; exit code 2 if one is absent");
  auto keys = std::make_shared<std::vector<std::string>>();
  get->add_option("KEY", *keys, "KEYSPACE/NAME")->required();
  const auto get_arguments = add_client_options(*get);
  CLI::Option* raw =
      get->add_flag("--raw")->description("Write only the value, byte for byte")->excludes("--json");
  set_action(*get, [=] { return get_records(*get_arguments, *keys, raw->count() > 0); });

  CLI::App* scan = app.add_subcommand("scan", "Print records in key order from one snapshot");
  auto request = std::make_shared<v1::ScanRequest>();
  add_range_options(*scan, *request);
  auto max_count = std::make_shared<uint64_t>(UINT64_MAX);
  scan->add_option("--limit", *max_count, "Stop after this many records")->check(CLI::PositiveNumber);
  scan->add_flag_callback(
      "--allow-stale-pages", [request] { request->set_allow_stale_pages(true); },
      "At report priority, go on when the snapshot is over 5 minutes old");
  set_action(*scan, [=, arguments = add_client_options(*scan)] {
    return scan_records(*arguments, *request, *max_count);
  });

  CLI::App* aggregate = app.add_subcommand(
      "aggregate", "Count records and sum their integers, for each prefix, in one snapshot");
  auto prefixes = std::make_shared<std::vector<std::string>>();
  aggregate->add_option("PREFIX", *prefixes, "Such as north/receipt/")->required();
  set_action(*aggregate, [=, arguments = add_client_options(*aggregate, {.priority = "report"})] {
    return aggregate_records(*arguments, *prefixes);
  });
}

void add_transaction_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "transaction", "Settle a transaction whose outcome is unknown");
  const auto add_command = [&](const char* name, const char* description, bool should_abort) {
    CLI::App* command = group.add_subcommand(name, description);
    auto request = std::make_shared<v1::GetTransactionRequest>();
    request->set_abort_if_absent(should_abort);
    command->add_option("ID", *request->mutable_transaction_id(), "The transaction id")->required();
    command
        ->add_option("--outcome-key", *request->mutable_outcome_key(),
                     "Its outcome key, or KEYSPACE/ of a mutation if it has none")
        ->required();
    set_action(*command, [request, arguments = add_client_options(*command)] {
      return settle_transaction(*arguments, *request);
    });
  };
  add_command("show", "Print a transaction's outcome; exit code 2 unless it has committed", false);
  add_command("abort", "Ensure that a transaction never commits; exit code 2 if it has", true);
}

void add_record_commands(CLI::App& app) {
  add_read_commands(app);
  add_transaction_commands(app);

  CLI::App* put = app.add_subcommand("put", "Write one record");
  const auto put_arguments = add_write_options(*put, true);
  put->add_option_function<std::string>(
      "TEXT", [=](const std::string& text) { put_arguments->text = text; }, "A text value");
  put->add_option("--integer", put_arguments->integer, "An integer value");
  put->add_option("--file", put_arguments->path, "A data value from this file; - is standard input")
      ->check(check_path_argument);
  set_action(*put, [=] { return put_record(*put_arguments); });

  CLI::App* remove = app.add_subcommand("delete", "Delete one record");
  set_action(*remove, [arguments = add_write_options(*remove, true)] {
    v1::Mutation mutation;
    mutation.mutable_delete_();
    return commit_mutation(*arguments, std::move(mutation));
  });

  CLI::App* commit = app.add_subcommand("commit", "Commit a transaction given as a JSON CommitRequest");
  const auto commit_arguments = add_write_options(*commit, false);
  commit->add_option("FILE", commit_arguments->path, "The request; - is standard input")
      ->check(check_path_argument)
      ->required();
  set_action(*commit, [=] { return commit_file(*commit_arguments); });
}

const CommandRegistration kRegistration(add_record_commands);

}  // namespace
}  // namespace twinstore
