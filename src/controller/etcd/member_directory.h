#pragma once

#include <dirent.h>

#include <filesystem>
#include <future>
#include <memory>

#include "common/process_config.h"
#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {

// A controller's data directory. Methods block on the disk unless they say otherwise.
//
//   etcd/               the member's data
//   etcd.copy/          a temporary copy, from which a forced recovery reads the map
//   etcd.retired/       the data of the member that was replaced last
//   etcd.fenced-N/      the data that generation N fenced; never deleted
//   label               the cluster and the controller that the data belongs to
//   recovery.map        the map with which the latest forced recovery started its generation
//   supervisor.state    a SupervisorState
class MemberDirectory {
 public:
  // Creates the directory if it is missing. Fails if it is another controller's, another process has it open,
  // or the state is damaged.
  static Result<std::unique_ptr<MemberDirectory>> open(const ProcessConfig& config);

  MemberDirectory(const MemberDirectory&) = delete;
  MemberDirectory& operator=(const MemberDirectory&) = delete;
  ~MemberDirectory();

  [[nodiscard]] std::filesystem::path get_etcd_path() const { return path_ / "etcd"; }
  [[nodiscard]] std::filesystem::path get_copy_path() const { return path_ / "etcd.copy"; }
  [[nodiscard]] const wire::SupervisorState& get_state() const { return state_; }

  // Changes get_state() only once `state` is durable.
  Result<> store_state(const wire::SupervisorState& state);
  // For a state with another map revision. Does not block, and changes get_state() at once. If the previous
  // write is still running, a later call writes the state.
  void store_state_in_background(const wire::SupervisorState& state);

  // Remembers the directory that holds the member's log now, until retire_data().
  void pin_log_directory();
  // Whether another directory, such as a restored copy, has taken the path of the pinned one.
  [[nodiscard]] bool is_log_directory_replaced() const;

  // Moves the member's data aside. etcd must not be running.
  Result<> retire_data();
  // Replaces get_copy_path() with a copy of the member's data. etcd must not be running.
  Result<> copy_data() const;
  void remove_copy() const;

  Result<> write_recovery_map(const wire::MapUpdate& complete);
  // Has revision 0 if there is none.
  [[nodiscard]] Result<wire::MapUpdate> read_recovery_map() const;

 private:
  MemberDirectory(std::filesystem::path path, int lock_descriptor)
      : path_(std::move(path)), lock_descriptor_(lock_descriptor) {}

  std::filesystem::path path_;
  int lock_descriptor_;
  // Stays open, so that its inode number is not reused.
  std::shared_ptr<DIR> pinned_log_directory_;
  wire::SupervisorState state_;
  std::future<void> background_write_;
  bool has_unwritten_state_ = false;
};

}  // namespace twinstore
