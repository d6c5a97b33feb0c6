// twinstore changes.

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <climits>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "cli/termination.h"
#include "common/files.h"
#include "common/message_codec.h"

namespace twinstore {
namespace {

struct ChangesArguments {
  v1::ReadChangesRequest request;
  std::string token_file;
  bool stops_when_caught_up = false;
};

// If standard output is a pipe, enlarges it to `byte_count`, and waits until it has that much room or is
// empty.
void wait_for_pipe_room(int byte_count) {
  int capacity = fcntl(STDOUT_FILENO, F_GETPIPE_SZ);
  if (capacity < 0) return;
  if (byte_count > capacity) capacity = std::max(capacity, fcntl(STDOUT_FILENO, F_SETPIPE_SZ, byte_count));
  constexpr int kMaxDelayMs = 100;
  pollfd closure{.fd = STDOUT_FILENO};
  for (int delay_ms = 1, unread_count = 0; ioctl(STDOUT_FILENO, FIONREAD, &unread_count) == 0;
       delay_ms = std::min(2 * delay_ms, kMaxDelayMs)) {
    // The capacity counts pages, and unread lines fill at least half of theirs.
    if (unread_count == 0 || 2 * (unread_count + 2 * getpagesize()) + byte_count <= capacity ||
        poll(&closure, 1, delay_ms) > 0)
      return;
  }
}

// A signal leaves no partial line: a pipe takes up to PIPE_BUF bytes whole, and a longer line defers it.
void print_change(const v1::Change& change) {
  const std::string json = encode_message(change, Codec::kJson);
  std::optional<TerminationDeferral> deferral;
  if (json.size() >= PIPE_BUF) {
    wait_for_pipe_room(static_cast<int>(json.size()) + 1);
    deferral.emplace();
  }
  fmt::print("{}\n", json);
  std::fflush(stdout);
}

Result<int> print_changes(ChangesArguments arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());
  const CallOptions options = client_arguments.get_call_options();
  Result<std::shared_ptr<void>> lock;
  if (!arguments.token_file.empty()) {
    // Each page replaces the token file, so that cannot hold the lock.
    lock = lock_file(arguments.token_file + ".lock");
    if (!lock) return tl::unexpected(lock.error());
    const Result<std::string> token = read_file(arguments.token_file);
    if (!token && token.error().code != ErrorCode::kNotFound) return tl::unexpected(token.error());
    arguments.request.set_token(std::string(absl::StripAsciiWhitespace(token.value_or(""))));
    if (token && arguments.request.token().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--token-file {} is empty; restore it, or delete it to start a new feed now",
                        arguments.token_file);
    }
  }
  Result<uint64_t> last_version = UINT64_MAX;
  if (arguments.stops_when_caught_up) {
    last_version = arguments.request.token().empty()
                       ? 0
                       : (*client)->read_current_version(arguments.request.prefix(), options);
    if (!last_version) return tl::unexpected(last_version.error());
  }
  uint64_t complete_version = 0;
  const auto print_page = [&](const v1::ReadChangesResponse& page) -> Result<bool> {
    for (const v1::Change& change : page.changes()) print_change(change);
    if (std::exchange(complete_version, page.complete_version()) != page.complete_version())
      fmt::print("{{\"completeVersion\":\"{}\"}}\n", complete_version);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      return make_error(ErrorCode::kInternal, "cannot write the changes: {}", get_errno_message());
    // The changes must be durable before the token that skips them. A pipe or terminal gives EINVAL.
    if (!arguments.token_file.empty() && fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL)
      return make_error(ErrorCode::kInternal, "cannot sync the changes: {}", get_errno_message());
    return (arguments.token_file.empty() ? Result<>()
                                         : write_file_atomically(arguments.token_file, page.next_token()))
        .map([&] { return complete_version < *last_version; });
  };
  // An unreachable cluster fails the first page, and only delays later ones.
  const Result<v1::ReadChangesResponse> first_page = retry_while_busy(
      [&] { return (*client)->read_changes(arguments.request, options); }, [](const Error&) { return true; });
  const Result<bool> should_continue = first_page.and_then(print_page);
  if (!should_continue.value_or(false)) return should_continue.map([](bool) { return 0; });
  arguments.request.set_token(first_page->next_token());
  return (*client)
      ->follow_changes(arguments.request, print_page, options, arguments.stops_when_caught_up)
      .map([] { return 0; });
}

void add_changes_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("changes", "Print committed changes as JSON Lines, until stopped");
  const auto arguments = std::make_shared<ChangesArguments>();
  command->add_option("PREFIX", *arguments->request.mutable_prefix(),
                      "Only keys with this prefix, such as north/");
  CLI::Option* token_file =
      command
          ->add_option("--token-file", arguments->token_file,
                       "Continue from this file, and update it; if it is missing, start now")
          ->check(check_path_argument);
  command
      ->add_flag("--until-now", arguments->stops_when_caught_up,
                 "Stop after the changes that are committed by now")
      ->needs(token_file);
  set_action(*command,
             [=, client = add_client_options(*command, {.priority = "report", .timeout_seconds = 45})] {
               return print_changes(*arguments, *client);
             });
}

const CommandRegistration kRegistration(add_changes_command);

}  // namespace
}  // namespace twinstore
