#include "storage/directory_opener.h"

#include <spdlog/spdlog.h>

#include "storage/directory_store.h"

namespace twinstore {
namespace {

constexpr Duration kCloseTimeout = 5s;
constexpr int kBulkNiceness = 16;

class DirectoryOpenerImpl final : public DirectoryOpener {
 public:
  DirectoryOpenerImpl(Runtime& runtime, StorageOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        channel_(std::make_shared<LoopChannel>(runtime)),
        block_cache_(create_block_cache(options_.block_cache_bytes)) {
    for (const auto& [id, directory] : options_.directories) {
      const DiskMode mode = options_.disk_modes.contains(id) ? options_.disk_modes.at(id) : options_.mode;
      slots_.emplace(id,
                     Slot{std::make_shared<Disk>(std::filesystem::absolute(directory), mode,
                                                 options_.enable_fault_injection, options_.open_table_count),
                          WorkQueue(pool_, 1)});
    }
  }

  ~DirectoryOpenerImpl() override {
    channel_->disconnect();
    for (auto& [id, request] : requests_) {
      // The result may hold an open database, and closing it blocks.
      slots_.at(request.disk).queue.submit(WorkClass::kCounter, [result = std::move(request.result)] {});
    }
    if (!pool_->shut_down(kCloseTimeout) || !bulk_pool_->shut_down(kCloseTimeout))
      spdlog::warn("abandoning a disk that did not close in time");
  }

  void open_disk(DiskClaim claim, Completion<OpenedDisk> done) override {
    const DiskId disk = claim.label.disk;
    const auto slot = slots_.find(disk);
    if (slot == slots_.end()) {
      return runtime_.post(lifetime_.bind([disk, done = std::move(done)] {
        done(make_error(ErrorCode::kNotFound, "disk {} has no configured directory", disk));
      }));
    }
    const auto session = std::make_shared<DiskSession>(slot->second.disk->get_directory(), channel_);
    const auto result = std::make_shared<OpenResult>(OpenResult{.disk = slot->second.disk});
    const uint64_t id = next_request_id_++;
    requests_[id] = {disk, session, result, std::move(done)};
    const CellDatabaseOptions cell_options{
        .pool = pool_,
        .block_cache = block_cache_,
        .write_buffer_bytes = options_.write_buffer_bytes / slots_.size(),
        .open_table_count = options_.open_table_count,
        .capacity_bytes = options_.capacity_bytes,
        .on_background_error = [session](const Error& error) { session->fail(error.message); }};
    slot->second.queue.submit(WorkClass::kCounter,
                              [result, claim = std::move(claim), cell_options, channel = channel_,
                               finish = lifetime_.bind([this, id] { finish_open(id); })] {
                                result->recovered = recover_disk(*result->disk, claim, cell_options);
                                channel->post(finish);
                              });
  }

  Result<> set_fault_plan(const FaultPlan& plan) override {
    if (!options_.enable_fault_injection) {
      return make_error(ErrorCode::kFailedPrecondition, "fault injection is not enabled");
    }
    for (const auto& [id, faults] : plan.disks) {
      if (!slots_.contains(id)) {
        return make_error(ErrorCode::kInvalidArgument, "fault plan names disk {}, which this node lacks", id);
      }
    }
    for (const auto& [id, slot] : slots_) {
      const auto faults = plan.disks.find(id);
      slot.disk->set_faults(faults == plan.disks.end() ? DiskFaults{} : faults->second);
    }
    return {};
  }

  void discard_unsynced_writes() override {
    if (!options_.enable_fault_injection) return;
    for (const auto& [id, slot] : slots_) slot.disk->discard_unsynced_writes();
  }

 private:
  struct Slot {
    std::shared_ptr<Disk> disk;
    // Runs the disk's opens and closes in order.
    WorkQueue queue;
  };

  struct OpenResult {
    std::shared_ptr<Disk> disk;
    Result<RecoveredDisk> recovered;
  };

  struct OpenRequest {
    DiskId disk = 0;
    std::shared_ptr<DiskSession> session;
    std::shared_ptr<OpenResult> result;
    Completion<OpenedDisk> done;
  };

  void finish_open(uint64_t id) {
    const OpenRequest request = std::move(requests_.extract(id).mapped());
    Result<RecoveredDisk>& recovered = request.result->recovered;
    if (!recovered) return request.done(tl::unexpected(recovered.error()));
    const Slot& slot = slots_.at(request.disk);
    request.done(create_directory_store(runtime_,
                                        {.pool = pool_,
                                         .bulk_pool = bulk_pool_,
                                         .disk = slot.disk,
                                         .session = request.session,
                                         .log_retention_bytes = options_.log_retention_bytes,
                                         .scrub_interval = options_.scrub_interval,
                                         .reclaim_interval = options_.reclaim_interval,
                                         .close_queue = slot.queue},
                                        std::move(*recovered)));
  }

  Runtime& runtime_;
  const StorageOptions options_;
  const std::shared_ptr<ThreadPool> pool_ = std::make_shared<ThreadPool>();
  const std::shared_ptr<ThreadPool> bulk_pool_ = std::make_shared<ThreadPool>(kBulkNiceness);
  const std::shared_ptr<LoopChannel> channel_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  std::map<DiskId, Slot> slots_;
  std::map<uint64_t, OpenRequest> requests_;
  uint64_t next_request_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<DirectoryOpener> create_directory_opener(Runtime& runtime, StorageOptions options) {
  return std::make_unique<DirectoryOpenerImpl>(runtime, std::move(options));
}

}  // namespace twinstore
