#include "controller/etcd/member_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/files.h"
#include "common/runtime.h"
#include "controller/etcd/etcd_command.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSupervisorStateFileName = "supervisor.state";
constexpr const char* kRecoveryMapFileName = "recovery.map";
constexpr const char* kLabelFileName = "label";
constexpr const char* kLogDirectoryName = "member/wal";
constexpr uint32_t kFormatVersion = 1;

Result<> write_state(const fs::path& directory, wire::SupervisorState state) {
  state.set_format_version(kFormatVersion);
  return write_file_atomically(directory / kSupervisorStateFileName, state.SerializeAsString());
}

}  // namespace

Result<std::unique_ptr<MemberDirectory>> MemberDirectory::open(const ProcessConfig& config) {
  const fs::path path = get_data_directory(config);
  const std::string label = fmt::format("controller {} of cluster {}", config.name, config.cluster_id);
  const Result<std::string> stored_label = read_file(path / kLabelFileName);
  if (stored_label && *stored_label != label) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "data directory {} belongs to {:?}, and this is {:?}; use its own or an empty directory",
        path.string(), *stored_label, label);
  }
  std::error_code error;
  fs::create_directories(path, error);
  if (!error) fs::permissions(path, fs::perms::owner_all, error);
  const int descriptor = error ? -1 : ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot open data directory {}: {}", path.string(),
                      error ? error.message() : get_errno_message());
  }
  std::unique_ptr<MemberDirectory> directory(new MemberDirectory(path, descriptor));
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "another controller is using data directory {}",
                      path.string());
  }
  if (!stored_label) {
    if (stored_label.error().code != ErrorCode::kNotFound) return tl::unexpected(stored_label.error());
    if (const Result<> written = write_file_atomically(path / kLabelFileName, label); !written)
      return tl::unexpected(written.error());
  }
  const fs::path state_path = path / kSupervisorStateFileName;
  const Result<std::string> bytes = read_file(state_path);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) return directory;
  if (!bytes) return tl::unexpected(bytes.error());
  if (!directory->state_.ParseFromString(*bytes) || directory->state_.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kDataLoss,
                      "{} is damaged or not of format version {}; move {} aside to replace this controller",
                      state_path.string(), kFormatVersion, path.string());
  }
  return directory;
}

MemberDirectory::~MemberDirectory() {
  if (background_write_.valid()) background_write_.wait();
  close(lock_descriptor_);
}

Result<> MemberDirectory::store_state(const wire::SupervisorState& state) {
  if (background_write_.valid()) background_write_.get();
  return write_state(path_, state).map([&] { state_ = state; });
}

void MemberDirectory::store_state_in_background(const wire::SupervisorState& state) {
  has_unwritten_state_ |= std::exchange(state_, state).map_revision() != state.map_revision();
  const bool is_writing =
      background_write_.valid() && background_write_.wait_for(0s) != std::future_status::ready;
  if (is_writing || !std::exchange(has_unwritten_state_, false)) return;
  background_write_ = std::async(std::launch::async, [path = path_, state] {
    if (const Result<> result = write_state(path, state); !result) spdlog::error(result.error().message);
  });
}

Result<> MemberDirectory::write_recovery_map(const wire::MapUpdate& complete) {
  return write_file_atomically(path_ / kRecoveryMapFileName, complete.SerializeAsString());
}

Result<wire::MapUpdate> MemberDirectory::read_recovery_map() const {
  const fs::path path = path_ / kRecoveryMapFileName;
  const Result<std::string> bytes = read_file(path);
  if (!bytes && bytes.error().code != ErrorCode::kNotFound) return tl::unexpected(bytes.error());
  wire::MapUpdate complete;
  if (complete.ParseFromString(bytes.value_or(""))) return complete;
  return make_error(ErrorCode::kDataLoss, "{} is damaged", path.string());
}

Result<> MemberDirectory::copy_data() const {
  remove_copy();
  std::error_code error;
  fs::copy(get_etcd_path(), get_copy_path(), fs::copy_options::recursive, error);
  if (!error) return {};
  return make_error(ErrorCode::kInternal, "cannot copy the member's data to {}: {}", get_copy_path().string(),
                    error.message());
}

void MemberDirectory::remove_copy() const {
  std::error_code error;
  fs::remove_all(get_copy_path(), error);
  if (error) spdlog::warn("cannot remove {}: {}", get_copy_path().string(), error.message());
}

void MemberDirectory::pin_log_directory() {
  if (DIR* directory = opendir((get_etcd_path() / kLogDirectoryName).c_str()))
    pinned_log_directory_.reset(directory, closedir);
}

bool MemberDirectory::is_log_directory_replaced() const {
  std::error_code error;
  return pinned_log_directory_ &&
         !fs::equivalent(fmt::format("/proc/self/fd/{}", dirfd(pinned_log_directory_.get())),
                         get_etcd_path() / kLogDirectoryName, error);
}

Result<> MemberDirectory::retire_data() {
  pinned_log_directory_.reset();
  std::error_code error;
  if (fs::exists(get_etcd_path(), error)) {
    const fs::path target =
        path_ / (state_.is_fenced() ? fmt::format("etcd.fenced-{}", state_.generation()) : "etcd.retired");
    if (!state_.is_fenced()) fs::remove_all(target, error);
    if (!error) fs::rename(get_etcd_path(), target, error);
    if (!error && fsync(lock_descriptor_) != 0) error.assign(errno, std::generic_category());
  }
  if (!error) return {};
  return make_error(ErrorCode::kInternal, "cannot move {} aside: {}", get_etcd_path().string(),
                    error.message());
}

}  // namespace twinstore
