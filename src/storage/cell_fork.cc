// The parts of DiskStore::fork_cells() in each class that has files.

#include <filesystem>

#include "common/check.h"
#include "disk/rocksdb_env.h"
#include "storage/cell_database.h"
#include "storage/generation_set.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

Result<> link_into_directory(Disk& disk, const std::string& path, const std::string& directory) {
  return disk.link_file(path, directory / std::filesystem::path(path).filename());
}

// It does not sync the directory.
Result<> create_synced_file(Disk& disk, const std::string& path, std::string_view contents) {
  const auto file = disk.open_file(path, FileAccess::kCreate);
  TWINSTORE_TRY_IO(file);
  TWINSTORE_TRY_IO((*file)->append(contents));
  return (*file)->sync();
}

Result<> copy_file_start(Disk& disk, const std::string& source, uint64_t size, const std::string& target) {
  const auto file = disk.open_file(source, FileAccess::kRead);
  TWINSTORE_TRY_IO(file);
  std::string bytes(size, '\0');
  const Result<size_t> read_size = (*file)->read(0, bytes);
  TWINSTORE_TRY_IO(read_size);
  if (*read_size != size)
    return make_error(ErrorCode::kDataLoss, "{} has {} bytes; expected {}", source, *read_size, size);
  return create_synced_file(disk, target, bytes);
}

}  // namespace

// RocksDB's Checkpoint does the same, but calls LinkFile(), which this disk's file system takes for a move.
Result<> TableSet::link_tables(const std::string& directory) {
  std::vector<std::string> names;
  uint64_t manifest_size = 0;
  rocksdb::Status status;
  mutex_monitor_->run_as_holder([&] { status = database_->DisableFileDeletions(); });
  TWINSTORE_TRY_IO(convert_status(status));
  mutex_monitor_->run_as_holder([&] { status = database_->GetLiveFiles(names, &manifest_size, false); });
  Result<> result = convert_status(status);
  Disk& disk = context_.disk;
  for (const std::string& name : names) {
    if (result && name.ends_with(".sst")) result = disk.link_file(directory_ + name, directory + name);
    if (!result || !name.starts_with("/MANIFEST-")) continue;
    result = copy_file_start(disk, directory_ + name, manifest_size, directory + name).and_then([&] {
      return create_synced_file(disk, directory + "/CURRENT", name.substr(1) + '\n');
    });
  }
  mutex_monitor_->run_as_holder([&] { status = database_->EnableFileDeletions(false); });
  return result.and_then([&] { return convert_status(status); });
}

Result<> Generation::link_files(const std::string& directory, std::shared_ptr<const VolumeHeader> header) {
  return change_files([&]() -> Result<> {
    TWINSTORE_CHECK(!durable_.base);
    TWINSTORE_TRY_IO(write_runs());
    TWINSTORE_TRY_IO(context_.disk.create_directory(directory));
    if (tables_) TWINSTORE_TRY_IO(tables_->link_tables(directory));
    GenerationState state{.ingestion_count = ingestion_count_,
                          .has_large_values = has_large_values_,
                          .header = std::move(header)};
    for (const auto& file : *durable_.outcome_files) {
      TWINSTORE_TRY_IO(link_into_directory(context_.disk, file->get_path(), directory));
      state.outcome_files.push_back(file->get_info());
    }
    // This also syncs the names of all other files.
    return context_.disk.replace_file(directory + "/state", encode_generation_state(state));
  });
}

Result<> ValueCatalog::link_files(CellSpace source, CellSpace target) {
  Space linked{.filter = RebuiltFilter(), .needs_scan = true};
  {
    const std::lock_guard lock(mutex_);
    const auto found = spaces_.find(source);
    if (found == spaces_.end()) return {};
    // A file that several spaces link then never grows, unless the log appends to it.
    found->second.active_file = 0;
    linked.file_sizes = found->second.file_sizes;
    linked.scanned_bytes = found->second.scanned_bytes + found->second.added_bytes;
    linked.sample_keys = found->second.sample_keys;
  }
  for (const auto& [number, size] : linked.file_sizes) TWINSTORE_TRY_IO(link_file(source, target, number));
  TWINSTORE_TRY_IO(directory_.disk.sync_directory(directory_.path));
  const std::lock_guard lock(mutex_);
  spaces_[target] = std::move(linked);
  return {};
}

std::vector<CellSpace> ValueCatalog::list_file_spaces(ValueFileNumber number) const {
  const std::lock_guard lock(mutex_);
  std::vector<CellSpace> spaces;
  for (const auto& [id, space] : spaces_) {
    if (space.file_sizes.contains(number)) spaces.push_back(id);
  }
  return spaces;
}

// The catalog's entry is the commit point. Without it, the next open deletes the directory, and the reclaimer
// the value files' links.
Result<> CellDatabase::fork_space(const CellFork& fork) {
  // The volume is paused for as long as these sequential reads and syncs take.
  const ScopedIoSequence sequence;
  const ScopedReadCache cache;
  const auto source = open_generation(fork.source);
  TWINSTORE_TRY_IO(source);
  const std::shared_ptr<Generation> target = generations_->create_generation(fork.batch.space);
  TWINSTORE_TRY_IO((*source)->link_files(
      target->get_directory(), std::make_shared<const VolumeHeader>(VolumeHeader{
                                   fork.batch.applied_index, fork.batch.header, ++last_header_number_})));
  TWINSTORE_TRY_IO(generations_->register_directory(**source));
  TWINSTORE_TRY_IO(values_.link_files(fork.source, fork.batch.space));
  TWINSTORE_TRY_IO(target->load(CellOpenMode::kExisting, nullptr));
  TWINSTORE_TRY_IO(generations_->replace_generations({}, target));
  values_.get_damage().copy_findings(fork.source.volume, fork.batch.space.volume);
  update_compaction_debt();
  return generations_->register_directory(*target);
}

}  // namespace twinstore
