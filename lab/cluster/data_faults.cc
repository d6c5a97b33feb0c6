#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>

#include "common/process_config.h"
#include "lab/cluster/fault_actions.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

// `corrupt` inverts one bit in each block of this size, in files that hold at least one block.
constexpr uint64_t kCorruptionBlockBytes = 16 << 10;
constexpr Duration kQuiesceTimeout = 30s;

// A disk, an etcd data directory or a process's state file.
struct DataUnit {
  const ProcessSpec* process;
  fs::path path;
  fs::path snapshot_path;
  bool is_state_file = false;
};

std::vector<DataUnit> list_data_units(const Fault& fault) {
  const LabLayout& layout = fault.cluster.get_layout();
  const fs::path snapshots = layout.get_storage_directory() / "snapshots";
  std::vector<DataUnit> units;
  for (const auto& [node, disks] : fault.target.nodes) {
    for (const DiskSpec* disk : disks) units.push_back({node, disk->directory, snapshots / disk->name});
  }
  for (const ControllerSpec* controller : fault.target.controllers) {
    units.push_back({controller, controller->data_directory, snapshots / controller->name});
  }
  if (fault.target.is_disks_only) return units;
  for (const ProcessSpec* process : fault.target.list_processes()) {
    units.push_back({process, layout.directory / process->name / kStateFileName,
                     snapshots / (process->name + ".state"), true});
  }
  return units;
}

// Copies directories and regular files, which leaves out a controller's control socket.
void copy_tree(const fs::path& source, const fs::path& destination) {
  if (fs::is_regular_file(source)) {
    fs::copy_file(source, destination);
  } else if (fs::is_directory(source)) {
    fs::create_directory(destination, source);
    for (const fs::path& child : fs::directory_iterator(source))
      copy_tree(child, destination / child.filename());
  }
}

// Makes `destination` a copy of `source`, or removes it if `source` is empty or missing.
Result<> replace_path(const fs::path& destination, const fs::path& source) {
  try {
    fs::remove_all(destination);
    fs::create_directories(destination.parent_path());
    copy_tree(source, destination);
    return {};
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kInternal, "cannot replace {}: {}", destination.string(), error.what());
  }
}

Result<> wait_for_closed_files(const Fault& fault, const DataUnit& unit) {
  const std::optional<ProcessGroup> group = fault.cluster.find_process(unit.process->name);
  const std::string prefix = unit.path.string() + "/";
  const auto are_files_closed = [&] {
    return std::ranges::none_of(group->list_open_files(),
                                [&](const std::string& path) { return path.starts_with(prefix); });
  };
  if (!group || wait_until(are_files_closed, kQuiesceTimeout)) return {};
  return make_error(ErrorCode::kDeadlineExceeded, "{} did not close {} within {} s; is it paused?",
                    unit.process->name, unit.path.string(), kQuiesceTimeout / 1s);
}

Result<> replace_units(const Fault& fault, bool uses_snapshot) {
  for (const DataUnit& unit : list_data_units(fault)) {
    Result<> replaced = wait_for_closed_files(fault, unit).and_then([&] {
      return replace_path(unit.path, uses_snapshot ? unit.snapshot_path : fs::path());
    });
    if (!replaced) return replaced;
  }
  return {};
}

// A hot swap: the disks fail, their nodes close them, and they come back with their earlier faults.
Result<> replace_disks(const Fault& fault, bool uses_snapshot) {
  std::map<DiskId, DiskFaults> earlier_faults;
  Result<> result;
  for (const FaultTarget::NodeDisks& entry : fault.target.nodes) {
    if (!result) break;
    result = update_disk_faults(fault.cluster, entry, [&](DiskId disk, DiskFaults& faults) {
      earlier_faults[disk] = std::exchange(faults, {.is_failed = true});
    });
  }
  if (result) result = replace_units(fault, uses_snapshot);
  for (const FaultTarget::NodeDisks& entry : fault.target.nodes) {
    Result<> restored = update_disk_faults(fault.cluster, entry, [&](DiskId disk, DiskFaults& faults) {
      if (earlier_faults.contains(disk)) faults = earlier_faults[disk];
    });
    if (result) result = std::move(restored);
  }
  return result;
}

// Whole machines: processes that are running are killed, and started again on the replaced data.
Result<> replace_machines(const Fault& fault, bool uses_snapshot) {
  std::vector<const ProcessSpec*> running = fault.target.list_processes();
  std::erase_if(running,
                [&](const ProcessSpec* process) { return !fault.cluster.find_process(process->name); });
  Result<> result = kill_processes(fault).and_then([&] { return replace_units(fault, uses_snapshot); });
  for (const ProcessSpec* process : running) {
    if (result) result = fault.cluster.start_process(*process);
  }
  return result;
}

Result<> replace_data(const Fault& fault, bool uses_snapshot) {
  return fault.target.is_disks_only ? replace_disks(fault, uses_snapshot)
                                    : replace_machines(fault, uses_snapshot);
}

// Returns the number of bits inverted.
size_t corrupt_file(const fs::path& path, std::mt19937_64& random) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary | std::ios::ate);
  const uint64_t block_count = file ? static_cast<uint64_t>(file.tellg()) / kCorruptionBlockBytes : 0;
  for (uint64_t block = 0; block < block_count; ++block) {
    const auto offset =
        static_cast<std::streamoff>(block * kCorruptionBlockBytes + random() % kCorruptionBlockBytes);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ (1 << (random() % 8))));
  }
  return block_count;
}

}  // namespace

Result<> corrupt_data(const Fault& fault) {
  std::mt19937_64 random(fault.options.seed);
  size_t bit_count = 0;
  for (const DataUnit& unit : list_data_units(fault)) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(unit.path, error), end; !error && entry != end;
         entry.increment(error)) {
      bit_count += corrupt_file(entry->path(), random);
    }
  }
  if (bit_count > 0) return {};
  return make_error(ErrorCode::kFailedPrecondition, "the target has no file of at least {} bytes",
                    kCorruptionBlockBytes);
}

Result<> wipe_data(const Fault& fault) { return replace_data(fault, false); }

// Each process is paused while its files are copied, so the copy is what a crash would have left.
Result<> snapshot_data(const Fault& fault) {
  const std::vector<DataUnit> units = list_data_units(fault);
  Result<> result;
  for (const ProcessSpec* process : fault.target.list_processes()) {
    std::optional<ProcessGroup> group = fault.cluster.find_process(process->name);
    if (group && group->is_stopped()) group.reset();
    if (group) group->signal_all(SIGSTOP);
    if (group && !wait_until([&] { return group->is_stopped(); }, kQuiesceTimeout, 1ms)) {
      result = make_error(ErrorCode::kDeadlineExceeded, "{} did not pause within {} s", process->name,
                          kQuiesceTimeout / 1s);
    }
    for (const DataUnit& unit : units) {
      if (result && unit.process == process) result = replace_path(unit.snapshot_path, unit.path);
    }
    if (group) group->signal_all(SIGCONT);
  }
  return result;
}

Result<> roll_back_data(const Fault& fault) {
  for (const DataUnit& unit : list_data_units(fault)) {
    if (unit.is_state_file || fs::exists(unit.snapshot_path)) continue;
    return make_error(ErrorCode::kFailedPrecondition, "{} has no snapshot; run \"fault snapshot\" first",
                      unit.snapshot_path.filename().string());
  }
  return replace_data(fault, true);
}

}  // namespace twinstore
