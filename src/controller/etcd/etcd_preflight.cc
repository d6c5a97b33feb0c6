#include "controller/etcd/etcd_preflight.h"

#include "common/child_process.h"
#include "common/files.h"
#include "controller/etcd/etcd_command.h"
#include "net/tcp_listener.h"

namespace twinstore {
namespace {

// etcd_wal.cc and the start policy rely on the internals of this series. cmake/packaging.cmake repeats it.
constexpr std::string_view kVersionPrefix = "etcd Version: 3.4.";
// Enough for the supervisor's state file and for etcd's start.
constexpr uintmax_t kMinFreeBytes = uintmax_t{1} << 20;

Result<> check_version(const ProcessConfig& config) {
  const std::filesystem::path output_path = config.directory / "etcd.version";
  std::error_code error;
  std::filesystem::remove(output_path, error);
  const auto process = ChildProcess::start({.arguments = {"etcd", "--version"},
                                            .log_path = output_path,
                                            .environment = std::vector<std::string>()});
  if (!process) return tl::unexpected(process.error());
  (*process)->wait_for_exit();
  return read_file(output_path).and_then([](const std::string& output) -> Result<> {
    if (output.find(kVersionPrefix) != std::string::npos) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "`etcd --version` printed {:?}; only etcd 3.4 is supported",
                      output.substr(0, output.find('\n')));
  });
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
