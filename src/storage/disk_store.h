#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/runtime.h"
#include "storage/cell_head.h"
#include "storage/cell_list.h"
#include "storage/disk_claim.h"
#include "storage/encoding.h"

namespace twinstore {

namespace wire {
class DiskLoad;
}

using Payload = std::shared_ptr<const std::string>;

// No volume has this id. Its metadata is the node's map outline, which may be durable before earlier appends.
inline constexpr VolumeId kOutlineVolumeId = 0;

// (volume, epoch, index) identifies an entry: appending it twice stores the same payload twice. Entries
// of different epochs may share an index, and indexes may arrive in any order.
struct LogEntry {
  Epoch epoch = 0;
  LogIndex index = 0;
  Payload payload;
};

// A request waits for an entry with one of these first bytes, so it does not wait to share a sync.
inline constexpr char kSnapshotStepEntryKind = 4;
inline constexpr char kAwaitedEntryKind = 12;
inline bool is_awaited_entry(std::string_view payload) {
  return payload.starts_with(kSnapshotStepEntryKind) || payload.starts_with(kAwaitedEntryKind);
}

// Entries [first, last] of one epoch.
struct LogRun {
  Epoch epoch = 0;
  LogIndex first = 0;
  LogIndex last = 0;
};

// Tells whether the reader of an entry needs one of its staged values. See value_spans.h.
struct ValueSpan;
using ValueFilter = std::function<bool(const ValueSpan&)>;

// A volume's cells live in a generation, so that a snapshot can be installed beside the old copy.
struct CellSpace {
  VolumeId volume = 0;
  uint32_t generation = 0;

  auto operator<=>(const CellSpace&) const = default;
};

// A key with this first byte has a value that starts with a big-endian 64-bit timestamp.
// The store may drop the cell once that is below its expiry timestamp.
inline constexpr char kExpiringKeyPrefix = '\x01';

// Applied atomically, in field order.
struct StoreBatch {
  CellSpace space;
  // Deletes every cell of this generation of the volume.
  std::optional<uint32_t> dropped_generation;
  // May be null.
  std::shared_ptr<const CellList> cells;
  // Replaces the volume's header.
  std::string header;
  // Once this batch is durable, the volume's log entries up to this index may be trimmed.
  LogIndex applied_index = 0;
};

// A point-in-time view of cells. It may outlive its DiskStore.
class StoreSnapshot {
 public:
  virtual ~StoreSnapshot() = default;
};

struct CellScan {
  CellSpace space;
  std::string start_key;
  // Exclusive; empty means unbounded.
  std::string end_key;
  // The scan stops after the cell that reaches either limit.
  size_t max_bytes = SIZE_MAX;
  size_t max_count = SIZE_MAX;
  // Null reads the latest state, and a cell may also show writes made during the scan.
  std::shared_ptr<const StoreSnapshot> snapshot;
  // If it is cancelled, the store may skip the scan and its callback.
  CancellationToken cancellation;
  // The store may return a cell as summarize_cell() does, which saves it the read of a large value.
  bool summarizes_large_cells = false;
  // If set, the store may offer each cell to it, once, in key order and on any thread. A cell that it accepts
  // is left out of the page, and counts toward no limit.
  std::function<bool(std::string_view key, const CellHead&)> try_consume_cell = nullptr;
};

struct CellPage {
  std::vector<std::pair<std::string, std::string>> cells;
  // No cell of the range follows.
  bool is_last = false;
};

struct CellExport {
  // In these two, `cell` may be only the head. Its version is its first 8 bytes, as a big-endian number.
  [[nodiscard]] bool omits_cell(std::string_view cell) const {
    return max_version != 0 && ByteReader(cell).read_integer<uint64_t>() > max_version;
  }
  [[nodiscard]] bool expects_in_base(std::string_view cell) const {
    const auto version = ByteReader(cell).read_integer<uint64_t>();
    return version != 0 && version < base_version;
  }

  CellSpace space;
  std::string start_key;
  // The export stops after the cell with which it has read this many bytes. With 0 it only estimates.
  size_t max_bytes = 0;
  // Omits the cells with a higher version. 0 omits none.
  uint64_t max_version = 0;
  // The receiver probably has the cells with a lower version, so the chunk has only their fingerprints and
  // their digest. See ingest_cells().
  uint64_t base_version = 0;
  bool compresses = true;
  // Null reads the latest cells. With a snapshot, consecutive chunks are one sequential read.
  std::shared_ptr<const StoreSnapshot> snapshot;
};

struct ExportedCells {
  // A checksummed chunk for DiskStore::ingest_cells(). It names no disk and no generation.
  std::string bytes;
  // Where the next chunk starts, unless no cell follows.
  std::string next_key;
  bool is_last = false;
  // The size of the keys and values that the chunk holds, before compression.
  uint64_t cell_bytes = 0;
  // The approximate stored bytes from `next_key` on.
  uint64_t remaining_bytes = 0;
};

struct IngestResult {
  // If false, the chunks since the last `durable_key` are discarded, unless `is_base_different`.
  bool is_valid = false;
  // The previous generation lacks cells that the chunk expects there. The chunks before it are kept.
  bool is_base_different = false;
  // Set if all cells below this key have now become visible and durable.
  std::optional<std::string> durable_key;
  // The last chunk is visible and durable, with all before it.
  bool is_complete = false;
};

inline constexpr double kMinReportedVolumeFraction = 0.2;

// One measurement of a disk and of the cells of each of its volumes.
struct DiskUsage {
  uint64_t used_bytes = 0;
  std::map<VolumeId, uint64_t> volume_bytes;
  // The part of each that is in value files, which no compaction rewrites. It may omit volumes.
  std::map<VolumeId, uint64_t> value_bytes;
};

// A large cell that fails its checksum, or whose file is missing.
struct DamagedValue {
  VolumeId volume = 0;
  std::string key;
  // That of the intact cell.
  uint64_t checksum = 0;

  auto operator<=>(const DamagedValue&) const = default;
};

struct DiskHealth {
  // Set for good after an I/O error, or a checksum mismatch in anything but a large value.
  std::optional<std::string> error;
  // Durable, and increased by every log sync. A lower value after reopening reveals a rollback.
  uint64_t write_counter = 0;
  // Age of the oldest unfinished log write or idle probe.
  Duration stall{};
  // The size of the log write in progress.
  uint32_t stalled_bytes = 0;
  // The stall of any operation, such as a read or a flush. See IoScheduler::get_stall().
  Duration io_stall{};
  // The range of the latest read probes; 0 if unknown. The minimum omits the time that the disk's other
  // operations may explain.
  Duration min_read_latency{};
  Duration max_read_latency{};
  // Time since the start of the last log write or idle probe that finished. After a pause of the process it
  // is long, although nothing is unfinished.
  Duration evidence_age{};
  // Moving averages over log writes: the duration, the size, and the disk's other operations in progress at
  // the start.
  Duration sync_latency{};
  double sync_bytes = 0;
  double sync_queue_length = 0;
  // How long work currently waits in the disk's queues.
  Duration queue_delay{};
  // Null if the store does not measure it.
  std::shared_ptr<const wire::DiskLoad> load;
  // The backlog of compactions, as a fraction of the one that stalls writes.
  double compaction_debt = 0;
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  // What new puts may write, and what new commits may write in all. The writes that the store has been given
  // are already subtracted.
  uint64_t growth_room_bytes = UINT64_MAX;
  uint64_t deletion_room_bytes = UINT64_MAX;
  // Damaged files that only an operator removes, as of when the disk was opened. Part of `used_bytes`.
  uint64_t quarantined_bytes = 0;
  // By volume, the damaged values that have waited for a repair for longer than a read does.
  std::map<VolumeId, size_t> unrepaired_value_counts;
  // All large values are being verified at full speed, because some may be damaged; or a damaged value is
  // not known to be lost, so another copy may have the only intact one.
  bool has_unverified_values = false;
  // The cache that would keep the indexes and filters of this disk in memory, and what all disks share.
  uint64_t index_cache_bytes = 0;
  uint64_t node_cache_bytes = 0;
  // The stored bytes of each volume that takes more than kMinReportedVolumeFraction of the capacity.
  std::map<VolumeId, uint64_t> large_volumes;
  // Null before the first measurement.
  std::shared_ptr<const DiskUsage> usage;
  // Wall time at which the last verification of all files finished; 0 if none has.
  uint64_t last_verification_micros = 0;
  // Some cells may be in the database of an earlier disk format. Once false, it stays so, also after a crash.
  bool is_migrating = false;
};

// One open disk: a log shared by its volumes, and their cells.
//
// Call from the event loop. No method blocks on I/O, the destructor included. Callbacks run on the loop
// and never inline. Once the disk has failed or the store is destroyed no callback runs, so a callback
// always reports success.
class DiskStore {
 public:
  virtual ~DiskStore() = default;

  [[nodiscard]] virtual DiskHealth get_health() const = 0;
  // How often the store verifies its files.
  virtual void set_scrub_interval(Duration /*interval*/) {}

  // Callbacks run in call order, each after its entries and all earlier appends and metadata are synced.
  // With no entries, it only waits for those. Commit logs have one such order, and other volumes another,
  // which only a volume with staged values may fall behind.
  // Few requests wait for the entries of other volumes, so those may wait a few tens of milliseconds to share
  // a sync, unless metadata or an append without entries follows.
  virtual void append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) = 0;
  // Replaces the volume's log metadata. It is durable before any later append is.
  virtual void write_metadata(VolumeId volume, std::string metadata) = 0;
  // The entries whose append has completed and that are not trimmed: maximal runs, by (epoch, first).
  [[nodiscard]] virtual std::vector<LogRun> get_runs(VolumeId volume) const = 0;
  // The lowest StoreBatch::applied_index with which the volume stops holding a segment beyond the log's
  // retention, if it holds one.
  [[nodiscard]] virtual std::optional<LogIndex> find_overdue_index(VolumeId /*volume*/) const {
    return std::nullopt;
  }
  // Reads consecutive entries from `run.first`, stopping after the one that reaches `max_bytes`. It may
  // stop earlier, and returns none only if the first is not stored.
  virtual void read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                        std::function<void(std::vector<LogEntry>)> done) = 0;
  // Like read_log(), without the values that `is_needed` rejects. It is asked once for each, in order.
  virtual void read_partial_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                                ValueFilter is_needed, std::function<void(std::vector<LogEntry>)> done);

  // Batches are applied in call order, and a crash keeps a prefix of each volume's. `on_visible` runs when
  // reads see the batch; it is durable only after a later flush().
  virtual void write(StoreBatch batch, Task on_visible) = 0;
  // See kExpiringKeyPrefix. It is 0 when the disk is opened.
  virtual void set_expiry_timestamp(Timestamp timestamp) = 0;
  // Makes the earlier writes of `volume` durable.
  virtual void flush(VolumeId volume, Task on_durable) = 0;
  // Captures `space` after all earlier writes and before all later ones. No other space may be scanned
  // through the snapshot.
  virtual void create_snapshot(CellSpace space,
                               std::function<void(std::shared_ptr<const StoreSnapshot>)> done) = 0;

  // A read or scan of a damaged value waits a short time for repair_value(). It then returns a placeholder
  // for the cell; see value_reference.h. A placeholder that is written or exported stays a damaged value.
  //
  // Returns false, leaving `value` unspecified, if the answer needs I/O.
  virtual bool try_read(CellSpace space, std::string_view key, CellValue& value) = 0;
  virtual void read(CellSpace space, std::string key, WorkClass work_class,
                    std::function<void(CellValue)> done) = 0;
  // Like try_read() and read(), at a cost that does not depend on the cell's size. An absent cell has no
  // head.
  virtual bool try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) = 0;
  virtual void read_head(CellSpace space, std::string key, WorkClass work_class,
                         std::function<void(std::optional<CellHead>)> done) = 0;
  virtual void scan(CellScan scan, WorkClass work_class, std::function<void(CellPage)> done) = 0;

  // Returns up to `max_count` damaged values whose repair is due, first those for which a read waits. Each is
  // returned again after a delay, until it is repaired or overwritten.
  virtual std::vector<DamagedValue> take_due_repairs(size_t /*max_count*/) { return {}; }
  // Reads the cell that another disk lacks. `done` gets no value unless this disk has it intact.
  virtual void read_intact_value(DamagedValue /*value*/, std::function<void(CellValue)> /*done*/) {}
  // Stores `cell` in place of the damaged value of `key` that has its checksum, if there is one.
  virtual void repair_value(VolumeId /*volume*/, std::string /*key*/, std::string /*cell*/) {}
  // Records that every copy of the volume lacks `value`. A later repair_value() still repairs it.
  virtual void mark_value_lost(const DamagedValue& /*value*/) {}
  // Whether `key` has a damaged value that is not known to be overwritten. Only such a one is repaired.
  [[nodiscard]] virtual bool has_damaged_value(VolumeId /*volume*/, const std::string& /*key*/) const {
    return false;
  }
  // Whether the damaged value of `key` has the mark of mark_value_lost().
  [[nodiscard]] virtual bool is_value_lost(VolumeId /*volume*/, const std::string& /*key*/) const {
    return false;
  }

  // Reads cells into a chunk, and may omit expired ones. Unless `work_class` is kCounter, this method and the
  // next one do their work on threads of low priority. If a damaged value is neither repaired nor marked as
  // lost within a timeout, the chunk is invalid, so that the receiver tries again or uses another source.
  virtual void export_cells(CellExport request, WorkClass work_class,
                            std::function<void(ExportedCells)> done) = 0;
  // Stores an exported chunk in `space`, which write() must not change meanwhile. The callbacks of one space
  // run in call order. Every few MiB the chunks become durable together. The volume's writes before the first
  // of them are durable first, so no crash leaves cells that no header names.
  //
  // A chunk that does not continue the previous one must start at "" or at an earlier `durable_key`, and
  // replaces every cell from there on. A chunk that is damaged or does not fit is invalid, with all that wait
  // behind it. So are those that wait when `space` is deleted. An empty `chunk` makes the earlier ones
  // durable now. The cells of which a chunk has only fingerprints are taken from the generation before
  // `space`.
  virtual void ingest_cells(CellSpace space, std::string chunk, WorkClass work_class,
                            std::function<void(IngestResult)> done) = 0;

  // In order with writes, creates `batch.space` with the cells that `source` has, and with the batch's header
  // and applied index. It writes no cell again. The volume must have no cells, and the disk must not be
  // migrating. The earlier writes of the source's volume become durable too.
  virtual void fork_cells(CellSpace source, StoreBatch batch, Task on_durable) = 0;

  // Deletes the volume's cells, header, metadata and log entries, in order with other calls. After a
  // crash the cells and header, or the metadata and entries, may be back.
  virtual void remove_volume(VolumeId volume) = 0;
};

// What a disk holds for one volume when it is opened. Either string is empty if it was never written, or
// was lost to damage. A volume without a header has no cells, but may have log entries.
struct StoredVolume {
  VolumeId id = 0;
  std::string metadata;
  std::string header;
};

// Everything that an opened disk reports, log runs included, is durable.
struct OpenedDisk {
  std::unique_ptr<DiskStore> store;
  // Created when an empty directory is formatted. It is renewed, durably and before anything else is
  // changed, when synced data is found damaged, so that the disk is no longer recovery evidence.
  std::string uuid;
  // See DiskIdentity.
  std::vector<std::string> recorded_uuids;
  // See add_incarnation(). A copy of the disk lacks those that began after it was made.
  std::vector<Incarnation> incarnations;
  std::vector<StoredVolume> volumes;
};

class DiskOpener {
 public:
  virtual ~DiskOpener() = default;
  // Opens or formats the claim's disk in the background; `done` runs on the loop. If an earlier store of this
  // disk is still closing, the open waits for it.
  virtual void open_disk(DiskClaim claim, Completion<OpenedDisk> done) = 0;
};

}  // namespace twinstore
