#pragma once

#include <map>
#include <memory>
#include <string>
#include <variant>

#include "storage/disk_store.h"

namespace twinstore::sim {

using Cells = std::map<std::string, std::string, std::less<>>;

struct VolumeLog {
  std::string metadata;
  std::map<std::pair<Epoch, LogIndex>, Payload> entries;

  [[nodiscard]] std::vector<LogRun> get_runs() const;
};

struct VolumeCells {
  std::string header;
  LogIndex applied_index = 0;
  std::map<uint32_t, Cells> generations;
};

struct VolumeRemoval {
  VolumeId volume = 0;
};
using CellWrite = std::variant<StoreBatch, VolumeRemoval>;

using CellFilter = std::function<bool(std::string_view key, std::string_view value)>;

// The cells of one disk. A copy shares each volume's data until either side changes it.
class CellTable : public StoreSnapshot {
 public:
  void apply(const CellWrite& write);
  // Replaces the cells from `start_key` on.
  void replace_cells(CellSpace space, const std::string& start_key, const Cells& cells);

  [[nodiscard]] const std::map<VolumeId, std::shared_ptr<VolumeCells>>& get_volumes() const {
    return volumes_;
  }
  [[nodiscard]] const VolumeCells* find_volume(VolumeId volume) const;
  // Empty if the space does not exist.
  [[nodiscard]] const Cells& get_cells(CellSpace space) const;
  [[nodiscard]] CellValue read(CellSpace space, std::string_view key) const;
  [[nodiscard]] CellPage scan(const CellScan& scan, const CellFilter& is_omitted = nullptr) const;

 private:
  VolumeCells& edit_volume(VolumeId id);

  std::map<VolumeId, std::shared_ptr<VolumeCells>> volumes_;
};

// Everything that is durable on one disk.
struct DiskImage {
  // Empty if the disk is not formatted.
  std::string uuid;
  std::vector<DiskLabel> labels;
  std::vector<Incarnation> incarnations;
  uint64_t write_counter = 0;
  std::map<VolumeId, VolumeLog> logs;
  CellTable cells;
};

}  // namespace twinstore::sim
