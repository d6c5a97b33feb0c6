#include "controller/etcd/member_directory.h"

#include <endian.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "common/files.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStateFileName = "supervisor.state";
constexpr const char* kRecoveryMapFileName = "recovery.map";
constexpr uint32_t kFormatVersion = 1;

// From etcd's wal/wal.go and wal/decoder.go.
constexpr int64_t kEntryRecordType = 2;
constexpr int64_t kSnapshotRecordType = 5;
constexpr uint64_t kMaxRecordBytes = uint64_t{10} << 20;

// A frame is a little-endian length, whose top byte describes the padding, then a record padded to 8 bytes.
// Reading stops at the preallocated zeros or at a torn frame.
wire::EtcdLogEntry read_last_segment_entry(const fs::path& path) {
  std::ifstream segment(path, std::ios::binary);
  wire::EtcdLogEntry last;
  wire::EtcdLogRecord record;
  std::string frame;
  uint64_t length_field = 0;
  while (segment.read(reinterpret_cast<char*>(&length_field), sizeof length_field)) {
    const uint64_t length = le64toh(length_field) & ((uint64_t{1} << 56) - 1);
    if (length == 0 || length > kMaxRecordBytes) break;
    frame.resize((length + 7) / 8 * 8);
    if (!segment.read(frame.data(), std::ssize(frame)) ||
        !record.ParseFromArray(frame.data(), static_cast<int>(length))) {
      break;
    }
    wire::EtcdLogEntry entry;
    wire::EtcdLogSnapshot snapshot;
    if (record.type() == kEntryRecordType && entry.ParseFromString(record.data())) {
      last = entry;
    } else if (record.type() == kSnapshotRecordType && snapshot.ParseFromString(record.data()) &&
               snapshot.index() > last.index()) {
      last.set_term(snapshot.term());
      last.set_index(snapshot.index());
    }
  }
  return last;
}

Result<> write_state(const fs::path& directory, wire::SupervisorState state) {
  state.set_format_version(kFormatVersion);
  return write_file_atomically(directory / kStateFileName, state.SerializeAsString());
}

}  // namespace

Result<std::unique_ptr<MemberDirectory>> MemberDirectory::open(const fs::path& path) {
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
  const fs::path state_path = path / kStateFileName;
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
  if (background_write_.valid() && background_write_.wait_for(0s) != std::future_status::ready) return;
  state_ = state;
  background_write_ = std::async(std::launch::async, [path = path_, state] {
    if (const Result<> result = write_state(path, state); !result) spdlog::error(result.error().message);
  });
}

wire::EtcdLogEntry MemberDirectory::read_last_log_entry() const {
  // Segment names begin with a fixed-width sequence number.
  std::set<fs::path, std::greater<>> segments;
  std::error_code error;
  for (fs::directory_iterator file(get_etcd_path() / "member" / "wal", error), end; file != end;
       file.increment(error)) {
    if (file->path().extension() == ".wal") segments.insert(file->path());
  }
  for (const fs::path& segment : segments) {
    if (wire::EtcdLogEntry entry = read_last_segment_entry(segment); entry.index() > 0) return entry;
  }
  return {};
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

Result<> MemberDirectory::retire_data() {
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
