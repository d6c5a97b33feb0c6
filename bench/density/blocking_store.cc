#include "bench/density/blocking_store.h"

#include "bench/density/process_usage.h"

namespace twinstore {
namespace {

constexpr Duration kCallTimeout = 600s;
constexpr int kMaxUnfinishedBatchCount = 4;
// An idle disk stays below these limits, with its probes, for kIdleInterval.
constexpr Duration kIdleInterval = 1s;
constexpr double kMaxIdleBytes = 512 << 10;
constexpr double kMaxIdleCpuSeconds = 0.1;

}  // namespace

void BlockingStore::wait_until(const std::function<bool()>& condition) {
  if (loop_.run_until(condition, kCallTimeout)) return;
  throw std::runtime_error(store_ ? store_->get_health().error.value_or("a call timed out")
                                  : "the disk did not open");
}

void BlockingStore::restart_process() {
  store_.reset();
  opener_.reset();
  opener_ = create_directory_opener(loop_, options_);
  auto opened = wait_for_value<Result<OpenedDisk>>([&](auto done) {
    opener_->open_disk({.label = {"bench", options_.directories.begin()->first}}, done);
  });
  if (!opened) throw std::runtime_error(opened.error().message);
  store_ = std::move(opened->store);
}

void BlockingStore::write_batch(StoreBatch batch) {
  ++unfinished_batch_count_;
  written_volumes_.insert(batch.space.volume);
  store_->write(std::move(batch), [this] { --unfinished_batch_count_; });
  wait_until([this] { return unfinished_batch_count_ < kMaxUnfinishedBatchCount; });
}

void BlockingStore::flush_writes() {
  for (const VolumeId volume : std::exchange(written_volumes_, {}))
    wait_for_value<bool>([&](auto done) { store_->flush(volume, [done] { done(true); }); });
}

CellValue BlockingStore::read_cell(CellSpace space, const std::string& key) {
  if (CellValue value; store_->try_read(space, key, value)) return value;
  return wait_for_value<CellValue>([&](auto done) { store_->read(space, key, WorkClass::kCounter, done); });
}

std::shared_ptr<const StoreSnapshot> BlockingStore::create_snapshot(CellSpace space) {
  return wait_for_value<std::shared_ptr<const StoreSnapshot>>(
      [&](auto done) { store_->create_snapshot(space, done); });
}

CellPage BlockingStore::scan_page(const CellScan& scan, WorkClass work_class) {
  return wait_for_value<CellPage>([&](auto done) { store_->scan(scan, work_class, done); });
}

void BlockingStore::wait_until_idle() {
  while (true) {
    const ProcessUsage start = measure_process_usage();
    loop_.run_until([] { return false; }, kIdleInterval);
    const ProcessUsage usage = measure_process_usage() - start;
    if (usage.read_bytes + usage.written_bytes < kMaxIdleBytes &&
        usage.other_cpu_seconds < kMaxIdleCpuSeconds)
      return;
  }
}

}  // namespace twinstore
