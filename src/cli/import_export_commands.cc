// twinstore import and export.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <set>
#include <tuple>
#include <unordered_map>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "cli/progress_printer.h"
#include "cli/rejects_file.h"
#include "cli/termination.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/text.h"
#include "common/token.h"
#include "import/importer.h"
#include "import/record_file.h"

namespace twinstore {
namespace {

struct FileArguments {
  std::shared_ptr<ClientArguments> client;
  std::string path;
  std::string format_name;
  std::string delimiter = ",";
  bool should_overwrite = false;
  bool ignores_versions = false;
  bool is_bulk_load = false;
  std::string rejects_path;

  [[nodiscard]] RecordFormat get_format() const { return get_file_format(path); }

  [[nodiscard]] RecordFormat get_file_format(const std::string& file_path) const {
    const bool has_csv_name = absl::AsciiStrToLower(file_path).ends_with(".csv");
    return {format_name.empty() ? has_csv_name : format_name == "csv",
            delimiter == "tab" ? '\t' : delimiter[0], should_overwrite && !ignores_versions};
  }
};

// Constant while remove_partial_export() is a signal handler.
std::string partial_export_path;

void remove_partial_export(int signal_number) {
  unlink(partial_export_path.c_str());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

bool is_writable(const v1::GetRoutesResponse& routes, std::string_view key) {
  return !routes.has_write_scope() ||
         std::ranges::any_of(routes.write_scope().prefixes(),
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

// Checks every row, and has the cluster check each keyspace. Returns the row count. With --overwrite, it
// appends the hash of each row's key to `key_hashes`. It adds the rows' keyspaces to `keyspaces`.
Result<uint64_t> validate_file(const FileArguments& arguments, BlockingClient& client,
                               std::deque<size_t>& key_hashes,
                               std::set<std::string, std::less<>>& keyspaces) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(arguments.path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file; import reads its input twice",
                      arguments.path);
  }
  ProgressPrinter progress;
  const BusyHandler report_wait = [&](const Error& refusal) {
    progress.print_progress("waiting: {}", refusal.message);
    return true;
  };
  const CallOptions options = arguments.client->get_call_options();
  const auto routes = retry_while_busy([&] { return client.get_routes(options); }, report_wait);
  if (!routes) return tl::unexpected(routes.error());
  uint64_t row_count = 0;
  const auto validate_row = [&](const RecordRow& row) -> Result<> {
    const auto& [line_number, record, expected_version] = row;
    progress.print_progress("checked {} rows", ++row_count);
    if (!is_writable(*routes, record.key())) {
      return make_error(ErrorCode::kPermissionDenied, "{}:{}: the token may not write key {}", arguments.path,
                        line_number, quote_text(record.key()));
    }
    if (arguments.should_overwrite) key_hashes.push_back(std::hash<std::string>()(record.key()));
    if (!keyspaces.emplace(get_keyspace_name(record.key())).second) return {};
    v1::GetRequest request;
    request.add_keys(record.key());
    const auto response = retry_while_busy([&] { return client.get(request, options); }, report_wait);
    if (response) return {};
    return make_error(response.error().code, "{}:{}: {}", arguments.path, line_number,
                      response.error().message);
  };
  return read_record_file(arguments.path, arguments.get_format(), validate_row).map([&] {
    return row_count;
  });
}

// False also if the token may not scan the keyspace, or the cluster is busy.
bool is_keyspace_empty(BlockingClient& client, CallOptions options, const std::string& keyspace) {
  v1::ScanRequest request;
  request.set_prefix(keyspace + '/');
  request.set_limit(1);
  request.set_single_page(true);
  options.timeout = std::min(options.timeout, CallOptions().timeout);
  const Result<v1::ScanResponse> page =
      client.scan_page(request, options, [](const Error&) { return false; });
  return page && page->records().empty() && page->next_start_key().empty();
}

using LastLineNumbers = std::unordered_map<std::string, uint64_t>;

// Returns the last line of each key whose hash occurs more than once in `key_hashes`.
Result<LastLineNumbers> find_repeated_keys(const FileArguments& arguments, std::deque<size_t> key_hashes) {
  LastLineNumbers last_line_numbers;
  std::ranges::sort(key_hashes);
  if (std::ranges::adjacent_find(key_hashes) == key_hashes.end()) return last_line_numbers;
  const auto add_row = [&](const RecordRow& row) -> Result<> {
    if (std::ranges::equal_range(key_hashes, std::hash<std::string>()(row.record.key())).size() > 1)
      last_line_numbers[row.record.key()] = row.line_number;
    return {};
  };
  return read_record_file(arguments.path, arguments.get_format(), add_row).map([&] {
    return std::move(last_line_numbers);
  });
}

// The result differs after `path` has been written, replaced or removed.
auto read_file_identity(const std::string& path) {
  struct stat status{};
  std::ignore = stat(path.c_str(), &status);
  return std::tuple(status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
                    status.st_mtim.tv_nsec);
}

std::string describe_conflict(const FileArguments& arguments, const RecordRow& row, uint64_t stored_version) {
  if (!arguments.should_overwrite) return "has another value in the cluster or in an earlier row";
  if (!row.expected_version) return "changed during the import";
  if (stored_version == 0) return fmt::format("is absent, and the row has version {}", *row.expected_version);
  return fmt::format("has version {}, and the row has {}", stored_version, *row.expected_version);
}

// "plates.csv" becomes "plates.import-HEX-rejects.csv".
std::filesystem::path get_rejects_path(const FileArguments& arguments, const std::string& job_id) {
  if (!arguments.rejects_path.empty()) return arguments.rejects_path;
  std::filesystem::path path = arguments.path;
  return path.replace_extension(job_id + "rejects" + path.extension().string());
}

Result<int> import_file(const FileArguments& arguments) {
  const auto client = arguments.client->create_client({});
  if (!client) return tl::unexpected(client.error());
  const auto check_file_unchanged = [&, identity = read_file_identity(arguments.path)]() -> Result<> {
    if (read_file_identity(arguments.path) == identity) return {};
    return make_error(ErrorCode::kAborted, "{} was modified while import was reading it", arguments.path);
  };
  std::deque<size_t> key_hashes;
  std::set<std::string, std::less<>> keyspaces;
  const Result<uint64_t> row_count = validate_file(arguments, **client, key_hashes, keyspaces);
  const Result<LastLineNumbers> repeated_keys =
      row_count.and_then([&](uint64_t) { return find_repeated_keys(arguments, std::move(key_hashes)); });
  if (!repeated_keys)
    return make_error(repeated_keys.error().code, "{}\nNothing was imported.", repeated_keys.error().message);

  ProgressPrinter progress;
  const std::string job_id = fmt::format("import-{}-", generate_random_hex(4));
  // The next run refuses an existing rejects file, and finds its rows again.
  const std::string advice = fmt::format("The import may be partial. {} again; no row is applied twice.",
                                         arguments.rejects_path.empty()
                                             ? "Run it"
                                             : fmt::format("Delete {}, and run it", arguments.rejects_path));
  exit_on_termination(advice);
  fmt::print(stderr, "The transaction ids start with {}\n", job_id);
  audit_transfer(**client, v1::AuditTransferRequest::KIND_IMPORT,
                 fmt::format("{} rows{}{} as {} from {}", *row_count,
                             arguments.should_overwrite ? " with --overwrite" : "",
                             arguments.ignores_versions ? " --ignore-versions" : "", job_id, arguments.path));
  if (const Result<> unchanged = check_file_unchanged(); !unchanged)
    return make_error(unchanged.error().code, "{}\nNothing was imported.", unchanged.error().message);
  const std::filesystem::path rejects_path = get_rejects_path(arguments, job_id);
  RejectsFile rejects(rejects_path, arguments.get_file_format(rejects_path));
  const auto reject_row = [&](const RecordRow& row, uint64_t stored_version) {
    fmt::print(stderr, "{}:{}: skipped, because {} {}\n", arguments.path, row.line_number,
               quote_text(row.record.key()), describe_conflict(arguments, row, stored_version));
    return rejects.append_row(row, stored_version);
  };
  Importer importer(
      **client, arguments.client->get_call_options(), job_id, arguments.should_overwrite,
      [&](const std::string& message) { progress.print_progress("{}", message); }, reject_row);
  for (const std::string& keyspace : keyspaces) {
    if (arguments.is_bulk_load || is_keyspace_empty(**client, arguments.client->get_call_options(), keyspace))
      importer.enable_bulk_load(keyspace);
  }
  const ImportCounts& counts = importer.get_counts();
  const auto import_row = [&](RecordRow row) -> Result<> {
    progress.print_progress("imported {} of {} rows",
                            counts.written_count + counts.unchanged_count + counts.conflict_count,
                            *row_count);
    // Writing a superseded row would take the record through that value again in every rerun.
    if (const auto last = repeated_keys->find(row.record.key());
        last != repeated_keys->end() && row.line_number < last->second) {
      importer.skip_row();
      return {};
    }
    return importer.add_row(row.line_number, std::move(row.record), row.expected_version);
  };
  const Result<> imported = read_record_file(arguments.path, arguments.get_format(), import_row)
                                .and_then(check_file_unchanged)
                                .and_then([&] { return importer.finish_import(); });
  if (!imported) {
    fmt::print(stderr, "twinstore: {}\n{}\n", imported.error().message, advice);
    return kExitOutcomeUnknown;
  }
  if (arguments.client->is_json) {
    fmt::print("{{\"rowCount\":{},\"writtenCount\":{},\"unchangedCount\":{},\"conflictCount\":{}}}\n",
               *row_count, counts.written_count, counts.unchanged_count, counts.conflict_count);
  } else {
    fmt::print("{} rows: {} written, {} unchanged, {} in conflict\n", *row_count, counts.written_count,
               counts.unchanged_count, counts.conflict_count);
  }
  if (counts.conflict_count == 0) return 0;
  fmt::print(stderr,
             "twinstore: the skipped rows are in {}; importing that file with --overwrite{} writes them\n",
             rejects.get_path().string(), arguments.get_format().reads_versions ? " --ignore-versions" : "");
  return kExitConditionFailed;
}

// Returns the record count.
Result<uint64_t> write_records(const FileArguments& arguments, v1::ScanRequest request, std::FILE* output) {
  const auto client = arguments.client->create_client({});
  if (!client) return tl::unexpected(client.error());
  audit_transfer(**client, v1::AuditTransferRequest::KIND_EXPORT, describe_range(request));
  ProgressPrinter progress;
  uint64_t record_count = 0;
  const RecordFormat format = arguments.get_format();
  std::string text = format_file_header(format);
  const auto write_page = [&](const v1::ScanResponse& page) -> Result<> {
    request.set_page_token(page.next_page_token());
    // The write blocks for as long as a pipe's consumer takes.
    const auto renewal = (*client)->retain_snapshot(request, arguments.client->get_call_options());
    for (const v1::Record& record : page.records()) append_record(record, record.version(), format, text);
    if (std::fwrite(text.data(), 1, text.size(), output) != text.size() || std::fflush(output) != 0) {
      return make_error(ErrorCode::kInternal, "cannot write the export: {}", get_errno_message());
    }
    text.clear();
    progress.print_progress("exported {} records", record_count += page.records_size());
    return {};
  };
  do {
    const auto page = (*client)->scan_bulk_page(request, arguments.client->get_call_options(), [&] {
      progress.print_progress("the cluster is busy; waiting after {} records", record_count);
    });
    if (const Result<> written = page.and_then(write_page); !written) return tl::unexpected(written.error());
  } while (!request.page_token().empty());
  return record_count;
}

// Without --overwrite it fails if the output path has been created during the export. A failure sets errno.
bool publish_file(const char* temporary_path, const FileArguments& arguments) {
  const unsigned flags = arguments.should_overwrite ? 0 : RENAME_NOREPLACE;
  // NFS has no RENAME_NOREPLACE, and FAT has no links.
  return renameat2(AT_FDCWD, temporary_path, AT_FDCWD, arguments.path.c_str(), flags) == 0 ||
         (errno == EINVAL && link(temporary_path, arguments.path.c_str()) == 0);
}

// The output file appears only when it is complete, with mode 0600.
Result<int> export_records(const FileArguments& arguments, const v1::ScanRequest& request) {
  if (arguments.path.empty())
    return write_records(arguments, request, stdout).map([](uint64_t) { return 0; });
  std::error_code error;
  if (std::filesystem::exists(arguments.path, error) &&
      !(arguments.should_overwrite && std::filesystem::is_regular_file(arguments.path, error))) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists; --overwrite replaces a regular file",
                      arguments.path);
  }
  std::string temporary_path = arguments.path + ".partial-XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());
  std::FILE* output = descriptor < 0 ? nullptr : fdopen(descriptor, "w");
  if (output == nullptr)
    return make_error(ErrorCode::kInternal, "cannot create {}: {}", arguments.path, get_errno_message());
  partial_export_path = temporary_path;
  set_termination_handler(remove_partial_export);
  const absl::Cleanup remove_temporary_file = [&] {
    std::fclose(output);
    unlink(temporary_path.c_str());
    set_termination_handler(SIG_DFL);
  };
  const Result<uint64_t> record_count = write_records(arguments, request, output);
  if (!record_count) return tl::unexpected(record_count.error());
  if (fsync(descriptor) != 0 || !publish_file(temporary_path.c_str(), arguments)) {
    return make_error(ErrorCode::kInternal, "cannot write {}: {}", arguments.path, get_errno_message());
  }
  if (auto synced = sync_parent_directory(arguments.path); !synced) return tl::unexpected(synced.error());
  fmt::print(fmt::runtime(arguments.client->is_json ? "{{\"recordCount\":{}}}\n" : "{} records exported\n"),
             *record_count);
  return 0;
}

std::shared_ptr<FileArguments> add_file_options(CLI::App& command, const char* overwrite_help) {
  auto arguments = std::make_shared<FileArguments>();
  command.add_option("--format", arguments->format_name, "If unset, csv for a .csv file and jsonl otherwise")
      ->check(CLI::IsMember({"jsonl", "csv"}));
  command.add_flag("--overwrite", arguments->should_overwrite, overwrite_help);
  arguments->client = add_client_options(command, {.priority = "batch", .timeout_seconds = 60});
  return arguments;
}

void add_import_export_commands(CLI::App& app) {
  CLI::App* import_command = app.add_subcommand("import", "Write the records of a JSON Lines or CSV file");
  import_command->footer(
      "Exit codes: 0 done, 1 nothing imported, 2 conflicting rows skipped, 3 interrupted.");
  const auto import_arguments = add_file_options(
      *import_command,
      "Replace records that have another value, unless their version differs from the row's");
  import_command
      ->add_flag("--ignore-versions", import_arguments->ignores_versions,
                 "Also replace records that were changed or deleted since their rows were exported")
      ->needs("--overwrite");
  import_command->add_flag(
      "--bulk-load", import_arguments->is_bulk_load,
      "Write past the commit logs, as into an empty keyspace; for continuing such an import");
  import_command
      ->add_option("--rejects", import_arguments->rejects_path,
                   "A new file for the skipped rows; if unset, one beside FILE")
      ->check(check_path_argument)
      ->check(CLI::NonexistentPath);
  import_command->add_option("FILE", import_arguments->path, "The input file")
      ->check(check_path_argument)
      ->required();
  set_action(*import_command, [=] { return import_file(*import_arguments); });

  CLI::App* export_command =
      app.add_subcommand("export", "Write one snapshot of records as JSON Lines or CSV");
  auto request = std::make_shared<v1::ScanRequest>();
  add_range_options(*export_command, *request);
  const auto export_arguments = add_file_options(*export_command, "Replace the output file if it exists");
  export_command->add_option("--output", export_arguments->path, "The output file; if unset, standard output")
      ->check(check_path_argument);
  export_command->add_option("--delimiter", export_arguments->delimiter, "The CSV field separator")
      ->check(CLI::IsMember({",", ";", "|", "tab"}))
      ->capture_default_str();
  set_action(*export_command, [=] { return export_records(*export_arguments, *request); });
}

const CommandRegistration kRegistration(add_import_export_commands);

}  // namespace
}  // namespace twinstore
