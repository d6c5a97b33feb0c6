#pragma once

#include <optional>

#include "sim/disk_image.h"
#include "sim/machine.h"

namespace twinstore::sim {

// How a disk uses the freedom that the DiskStore contract leaves it.
struct DiskOptions {
  Duration sync_latency = 500us;
  Duration read_latency = 100us;
  // The disk serves one read of a cell at a time, and each takes this long beyond `read_latency`.
  // It is a fault that heal() ends, since no timeout covers the final checks' gets of hundreds of uncached
  // keys.
  Duration read_service_time{};
  // How long a read below counter priority waits in the queue first.
  Duration background_read_delay{};
  // How long the export of a snapshot chunk takes beyond an ordinary read.
  Duration export_delay{};
  // The time until a batch is visible.
  Duration write_latency = 200us;
  // The store flushes by itself about this often.
  Duration flush_interval = 2s;
  // Each flush trims a volume's log with this probability.
  double trim_probability = 0;
  // That a trim removes every entry that it may, and not a random number of them.
  double full_trim_probability = 0.7;
  // That the fingerprints of a chunk select a wrong cell of the base.
  double collision_probability = 0.02;
  double cache_miss_probability = 0.1;
  // Of a log read that stops early.
  double short_read_probability = 0;
  // Of a sync that covers only the commit logs, or only the other volumes.
  double partial_sync_probability = 0;
  // Caps the size of scans that are limited by bytes, so that a snapshot has many chunks.
  size_t max_page_bytes = SIZE_MAX;
  // If set, reads and scans of two disks in three omit the cells that have expired.
  bool drops_expired_cells = false;
};

// Sees what the nodes write.
class DiskObserver {
 public:
  virtual ~DiskObserver() = default;
  virtual void observe_metadata(VolumeId volume, const std::string& metadata) = 0;
  virtual void observe_durable_entry(DiskId disk, VolumeId volume, const LogEntry& entry) = 0;
  virtual void observe_batch(DiskId disk, const StoreBatch& batch) = 0;
  virtual void observe_durable_batch(DiskId disk, const StoreBatch& batch) = 0;
};

class SimulatedStore;

// A device: its durable image and its faults. It outlives the processes that open it.
class Disk {
 public:
  Disk(World& world, Machine& machine, DiskId id, DiskOptions options, DiskObserver& observer);

  // Waits while a store is open. The disk then belongs to `machine`.
  void open(Machine& machine, const DiskClaim& claim, Completion<OpenedDisk> done);

  [[nodiscard]] DiskId get_id() const { return id_; }
  [[nodiscard]] Machine& get_machine() const { return machine_; }
  [[nodiscard]] const DiskImage& get_image() const { return image_; }
  // The last that a store was given. Simulated stores drop no cell.
  [[nodiscard]] Timestamp get_expiry_timestamp() const { return expiry_timestamp_; }
  // Whether a store is open and has not failed.
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] bool is_full() const { return is_full_; }
  [[nodiscard]] bool is_hung() const { return hang_start_time_.has_value(); }
  [[nodiscard]] std::optional<Time> get_hang_start_time() const { return hang_start_time_; }
  // The cells that reads see, flushed or not. The disk must be open.
  [[nodiscard]] const CellTable& get_visible_cells() const;
  [[nodiscard]] uint64_t get_open_count() const { return open_count_; }

  // Every I/O and every open fails. The data stays intact.
  void fail();
  // No I/O completes.
  void hang();
  void slow_down(Duration extra_latency) { extra_latency_ = extra_latency; }
  void delay_export(Duration delay) { options_.export_delay = delay; }
  // Each chunk of a snapshot takes this much longer to store, as on a machine with slow CPUs.
  void delay_ingestion(Duration delay) { ingestion_delay_ = delay; }
  // Each sync takes as much longer as its entries need at this rate.
  void limit_throughput(int64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The disk opens, and fails at its first write.
  void fill() { is_full_ = true; }
  // Changes only the reported usage.
  void set_used_percent(uint32_t percent) { used_percent_ = percent; }
  // Changes only the reported size of `volume`.
  void set_volume_percent(VolumeId volume, uint32_t percent) { volume_percents_[volume] = percent; }
  // Ends the faults above.
  void heal();
  // Makes the disk report the size of its log entries and cells, and fail at a sync beyond `capacity_bytes`.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // Nodes then reserve their commits' space in that capacity. Without it, a value may be a large part of a
  // disk.
  void announce_room() { announces_room_ = true; }
  // The disk must be open.
  [[nodiscard]] DiskUsage measure_usage() const;

  // The store then flushes only on request, like a real one that receives few writes.
  void disable_background_flush() { has_background_flush_ = false; }

  // These destroy data, and fail the open store.
  void wipe() { restore_image({}); }
  void restore_image(DiskImage image);
  // Damages log entries or cells. The next open notices, and renews the UUID.
  void corrupt();
  // Changes what reads of one cell return, with no checksum error. The disk must be open.
  void alter_cell(VolumeId volume, const std::string& key, const CellValue& value);
  [[nodiscard]] bool has_altered_cell() const { return has_altered_cell_; }

  // Makes the open store lose all unsynced writes when it closes. Otherwise it keeps a random prefix.
  void discard_unsynced_writes();

 private:
  friend class SimulatedStore;

  void finish_open(Machine& machine, const DiskClaim& claim, Completion<OpenedDisk> done);
  void fail_store(const char* error);

  World& world_;
  std::reference_wrapper<Machine> machine_;
  const DiskId id_;
  DiskOptions options_;
  DiskObserver& observer_;
  DiskImage image_;
  SimulatedStore* store_ = nullptr;
  Timestamp expiry_timestamp_ = 0;
  uint64_t open_count_ = 0;

  bool is_failed_ = false;
  bool is_full_ = false;
  bool has_background_flush_ = true;
  std::optional<uint64_t> capacity_bytes_;
  bool announces_room_ = false;
  uint32_t used_percent_ = 0;
  std::map<VolumeId, uint32_t> volume_percents_;
  bool has_altered_cell_ = false;
  std::optional<Time> hang_start_time_;
  Duration extra_latency_{};
  Duration ingestion_delay_{};
  std::optional<int64_t> bytes_per_second_;
};

}  // namespace twinstore::sim
