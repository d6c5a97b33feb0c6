// Compares one database, column families and separate databases for the volumes of one node.
// Usage: cell-layouts shared|families|databases DIRECTORY DISK_COUNT CELL_COUNT
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/write_buffer_manager.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <random>

namespace fs = std::filesystem;
std::atomic<long> sync_count;
extern "C" int fsync(int) { return ++sync_count, 0; }
extern "C" int fdatasync(int) { return ++sync_count, 0; }
constexpr int kVolumeCount = 28;
constexpr size_t kBufferBytes = 21 << 20;

long read_field(const char* path, const std::string& name) {
  std::ifstream input(path);
  for (std::string line; getline(input, line);)
    if (line.starts_with(name)) return std::stol(line.substr(name.size()));
  return 0;
}
double get_cpu() { timespec t; clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec / 1e9; }
struct Volume { rocksdb::DB* database; rocksdb::ColumnFamilyHandle* family; size_t buffered_bytes = 0; };

int main(int, char** arguments) {
  const std::string mode = arguments[1], directory = arguments[2];
  const int disk_count = atoi(arguments[3]);
  const long cell_count = atol(arguments[4]);
  rocksdb::Options options;
  options.create_if_missing = options.create_missing_column_families = true;
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  options.max_file_opening_threads = 1;
  options.max_open_files = 8192;
  options.allow_fallocate = options.allow_concurrent_memtable_write = false;
  options.level_compaction_dynamic_level_bytes = true;
  options.arena_block_size = 64 << 10;
  options.max_bytes_for_level_base = mode == "shared" ? 80 << 20 : 6 << 20;
  options.target_file_size_base = 32 << 20;
  options.compression_per_level = {rocksdb::kNoCompression, rocksdb::kLZ4Compression};
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(256 << 20, 3);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  fs::remove_all(directory);
  fs::create_directories(directory);
  std::vector<Volume> volumes;
  std::vector<rocksdb::DB*> databases;
  const auto open_all = [&](const char* name) {
    const double start = get_cpu();
    const long syncs = sync_count, memory = read_field("/proc/self/status", "RssAnon:");
    for (int disk = 0; disk < disk_count; ++disk) {
      for (int index = 0; index < (mode == "databases" ? kVolumeCount : 1); ++index) {
        std::vector<rocksdb::ColumnFamilyDescriptor> families{{"default", options}};
        for (int family = 1; mode == "families" && family < kVolumeCount; ++family) families.push_back({std::to_string(family), options});
        std::vector<rocksdb::ColumnFamilyHandle*> handles;
        rocksdb::DB* database;
        if (!rocksdb::DB::Open(options, directory + "/" + std::to_string(disk * 100 + index), families, &handles, &database).ok()) abort();
        databases.push_back(database);
        for (auto* handle : handles) volumes.push_back({database, handle});
        if (mode == "shared") volumes.resize(volumes.size() + kVolumeCount - 1, volumes.back());
      }
    }
    printf("%s %s: %.2f CPU s, %ld syncs, +%ld KiB, %ld descriptors, %ld threads\n", mode.c_str(), name, get_cpu() - start, sync_count - syncs,
           read_field("/proc/self/status", "RssAnon:") - memory, std::distance(fs::directory_iterator("/proc/self/fd"), {}), read_field("/proc/self/status", "Threads:"));
  };
  const auto close_all = [&] {
    for (size_t index = 0; index < volumes.size(); index += mode == "shared" ? kVolumeCount : 1) volumes[index].database->DestroyColumnFamilyHandle(volumes[index].family);
    for (auto* database : databases) delete database;
    volumes.clear();
    databases.clear();
  };
  open_all("create");
  close_all();
  open_all("reopen");
  std::mt19937_64 random(1);
  std::string noise(1 << 20, 0);
  std::ranges::generate(noise, random);
  long flush_count = 0;
  size_t buffered_bytes = 0;
  // Writes to the first disk. The shared database flushes at half of the buffer, and the others flush their largest volume.
  const auto write_cells = [&](long count) {
    for (long written = 0; written < count; written += 100) {
      const int index = random() % kVolumeCount;
      std::vector<std::string> keys(100);
      for (auto& key : keys) key = char('A' + index) + std::string("registry/") + std::to_string(1000000 + random() % (cell_count / 2 / kVolumeCount));
      std::ranges::sort(keys);
      rocksdb::WriteBatch batch;
      for (auto& key : keys) batch.Put(volumes[index].family, key, {&noise[random() % 1000000], 309});
      rocksdb::WriteOptions write;
      write.disableWAL = true;
      volumes[index].database->Write(write, &batch);
      volumes[mode == "shared" ? 0 : index].buffered_bytes += batch.GetDataSize();
      if ((buffered_bytes += batch.GetDataSize()) < (mode == "shared" ? kBufferBytes / 2 : kBufferBytes * 3 / 4)) continue;
      Volume& largest = *std::ranges::max_element(volumes, {}, &Volume::buffered_bytes);
      buffered_bytes -= std::exchange(largest.buffered_bytes, 0);
      largest.database->Flush({}, largest.family);
      ++flush_count;
      for (uint64_t pending = 1; pending; usleep(200)) {
        uint64_t running = 0;
        largest.database->GetIntProperty(largest.family, "rocksdb.compaction-pending", &pending);
        largest.database->GetIntProperty(largest.family, "rocksdb.num-running-compactions", &running);
        pending += running;
      }
    }
  };
  const double start = get_cpu();
  const long syncs = sync_count, bytes = read_field("/proc/self/io", "wchar:");
  write_cells(cell_count);
  printf("%s write: %.2f us a cell, amplification %.1f, %.2f MB a flush, %.1f syncs a MB\n", mode.c_str(), (get_cpu() - start) * 1e6 / cell_count,
         (read_field("/proc/self/io", "wchar:") - bytes) / (cell_count * 328.0), cell_count * 328e-6 / flush_count, (sync_count - syncs) / (cell_count * 328e-6));
  const auto measure = [&] { double total = 0; std::error_code error; for (auto& entry : fs::recursive_directory_iterator(directory)) if (entry.path().extension() == ".sst") total += entry.file_size(error); return total / 1e6; };
  const double before = measure();
  const auto* snapshot = volumes[0].database->GetSnapshot();
  write_cells(cell_count);
  printf("%s snapshot of one volume: tables grow from %.0f to %.0f MB\n", mode.c_str(), before, measure());
  volumes[0].database->ReleaseSnapshot(snapshot);
  close_all();
  fs::remove_all(directory);
}
