#include "controller/etcd/etcd_preflight.h"

#include <sstream>

#include "common/child_process.h"
#include "common/files.h"
#include "controller/etcd/etcd_command.h"
#include "net/tcp_listener.h"

namespace twinstore {
namespace {

// Enough for the supervisor's state file and for etcd's start.
constexpr uintmax_t kMinFreeBytes = uintmax_t{1} << 20;
// The release of Debian 13. No earlier one was tested.
constexpr int kMinPatchOf35 = 16;

// etcd_wal.cc and the start policy rely on the internals of these series. cmake/packaging.cmake repeats them.
// Returns 4 or 5 for the output of `etcd --version`, and null for any other release.
std::optional<int> parse_supported_series(std::string_view output) {
  constexpr std::string_view kPrefix = "etcd Version: 3.";
  const size_t start = output.find(kPrefix);
  if (start == std::string_view::npos) return std::nullopt;
  std::istringstream numbers{std::string(output.substr(start + kPrefix.size()))};
  int minor = 0;
  char separator = 0;
  int patch = 0;
  numbers >> minor >> separator >> patch;
  return minor == 4 || (minor == 5 && patch >= kMinPatchOf35) ? std::optional(minor) : std::nullopt;
}

Result<> check_version(const ProcessConfig& config) {
  const std::filesystem::path output_path = config.directory / "etcd.version";
  std::error_code error;
  std::filesystem::remove(output_path, error);
  const auto process = ChildProcess::start({.arguments = {"etcd", "--version"},
                                            .log_path = output_path,
                                            .environment = std::vector<std::string>()});
  if (!process) return tl::unexpected(process.error());
  (*process)->wait_for_exit();
  const Result<std::string> output = read_file(output_path);
  if (!output) return tl::unexpected(output.error());
  const std::string first_line = output->substr(0, output->find('\n'));
  const std::optional<int> series = parse_supported_series(*output);
  if (!series) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "`etcd --version` printed {:?}; expected etcd 3.4, or 3.5 from 3.5.{} on", first_line,
                      kMinPatchOf35);
  }
  // etcd 3.4 exits on the data of a cluster that has run 3.5 everywhere, so its member would count as
  // damaged.
  const std::filesystem::path marker_path = get_data_directory(config) / "has-run-etcd-3.5";
  const bool has_marker = std::filesystem::exists(marker_path, error);
  if (series == 5) return has_marker ? Result<>() : write_file_atomically(marker_path, "");
  if (!has_marker) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "`etcd --version` printed {:?}, and this controller has run etcd 3.5; install that again, or "
      "delete {} if another controller has never run it",
      first_line, marker_path.string());
}

Result<> check_port(const std::string& address) {
  EventLoop loop;
  return TcpListener(loop, [](AcceptedSocket) {}).listen(address);
}

}  // namespace

Result<> check_free_space(const ProcessConfig& config, uintmax_t required_bytes) {
  const std::filesystem::path directory = get_data_directory(config);
  std::error_code error;
  const uintmax_t available_bytes = std::filesystem::space(directory, error).available;
  if (!error && available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::kResourceExhausted, "data directory {} needs {} free bytes: {}",
                    directory.string(), required_bytes, error ? error.message() : "its file system is full");
}

Result<> check_etcd_environment(const ProcessConfig& config) {
  const ControllerSpec& self = get_controller_spec(config);
  return check_port(get_etcd_listen_address(config, self.etcd_client_address))
      .and_then([&] { return check_port(get_etcd_listen_address(config, self.etcd_peer_listen_address)); })
      .and_then([&] { return check_free_space(config, kMinFreeBytes); })
      .and_then([&] { return check_version(config); });
}

}  // namespace twinstore
