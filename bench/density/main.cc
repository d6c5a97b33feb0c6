// Fills one disk with full-size volumes, at a real node's ratio of memory to data, and counts the device
// operations and bytes of each kind of work. Counts extrapolate to larger disks, where rates do not.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <random>

#include "bench/density/blocking_store.h"
#include "bench/density/process_usage.h"

namespace twinstore {
namespace {

constexpr double kMegabyte = 1e6;
constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr size_t kCellBytes = 300;
// With its key.
constexpr size_t kRecordBytes = 325;
constexpr size_t kPhotoBytes = 100'000;
constexpr size_t kLoadBatchCellCount = 3000;
constexpr Timestamp kHourMicros = 3'600'000'000;
// A volume's share of the registry's 2,000 tx/s.
constexpr size_t kHourlyOutcomeCount = 1800;
constexpr size_t kRecordsPerOutcome = 6;
constexpr size_t kOutcomeBytes = 60;
constexpr int kMeasuredHourCount = 4;

struct Options {
  std::string directory;
  VolumeId volume_count = 1;
  double volume_megabytes = 7400;
  double cache_mebibytes_per_gigabyte = 16;
  double write_buffer_mebibytes_per_volume = 6;
  double overwritten_fraction = 0.15;
  size_t batch_cell_count = 1000;
  size_t lookup_count = 50'000;
  int retained_hour_count = 96;
  size_t purged_count = 200'000;
  std::vector<std::string> phases{"writes", "restart",  "lookups", "scrub",
                                  "purge",  "outcomes", "photos",  "drop"};
};

StorageOptions make_storage_options(const Options& options) {
  const double gigabytes = options.volume_count * options.volume_megabytes / 1000;
  return {.directories = {{1, options.directory}},
          .block_cache_bytes =
              static_cast<uint64_t>(options.cache_mebibytes_per_gigabyte * gigabytes * kMebibyte),
          .write_buffer_bytes = static_cast<uint64_t>(options.write_buffer_mebibytes_per_volume *
                                                      options.volume_count * kMebibyte),
          .reclaim_interval = 200ms};
}

// Odd numbers name the absent records between the present ones.
std::string make_record_key(uint64_t number) { return fmt::format("state/{{c{:010}}}/record", number); }

void print_result(std::string_view name, double value) {
  fmt::print("{:<58}{:12.3f}\n", name, value);
  std::fflush(stdout);
}

class DensityBenchmark {
 public:
  explicit DensityBenchmark(const Options& options)
      : options_(options),
        record_count_(static_cast<uint64_t>(options.volume_megabytes * kMegabyte / kRecordBytes)),
        store_(make_storage_options(options)) {}

  static const std::map<std::string, void (DensityBenchmark::*)()>& get_phases() {
    static const std::map<std::string, void (DensityBenchmark::*)()> phases{
        {"writes", &DensityBenchmark::measure_writes},   {"restart", &DensityBenchmark::measure_restart},
        {"lookups", &DensityBenchmark::measure_lookups}, {"scrub", &DensityBenchmark::measure_scrub},
        {"purge", &DensityBenchmark::measure_purge},     {"outcomes", &DensityBenchmark::measure_outcomes},
        {"photos", &DensityBenchmark::measure_photos},   {"drop", &DensityBenchmark::measure_drop}};
    return phases;
  }

  void run_phases() {
    load_volumes();
    for (const std::string& phase : options_.phases) (this->*get_phases().at(phase))();
  }

 private:
  // A timestamp, the key's hash, and bytes that do not compress.
  std::string generate_cell(const std::string& key, size_t size) {
    std::string cell = encode_integer(timestamp_++) + encode_integer<uint64_t>(std::hash<std::string>()(key));
    cell.resize(size);
    for (size_t offset = 2 * sizeof(uint64_t); offset + sizeof(uint64_t) <= size; offset += sizeof(uint64_t))
      store_integer(&cell[offset], random_());
    return cell;
  }

  void add_cell(std::string key, size_t size) {
    std::string cell = generate_cell(key, size);
    cells_.insert_or_assign(std::move(key), std::move(cell));
  }

  void write_cells(VolumeId volume) {
    store_.write_batch(
        {.space = {volume}, .cells = make_cell_list(std::exchange(cells_, {})), .header = "header"});
  }

  uint64_t draw_record_number() { return 2 * (random_() % record_count_); }
  [[nodiscard]] double get_used_bytes() const {
    return static_cast<double>(store_.get_store().get_health().used_bytes);
  }

  // Includes the background work that `work` causes.
  ProcessUsage measure_work(const Task& work) {
    const ProcessUsage start = measure_process_usage();
    work();
    store_.wait_until_idle();
    return measure_process_usage() - start;
  }

  // Ascending keys fill the last level cheaply. The overwrites then fill the levels above it.
  void load_volumes() {
    empty_disk_bytes_ = get_used_bytes();
    for (VolumeId volume = 1; volume <= options_.volume_count; ++volume) {
      for (uint64_t index = 0; index < record_count_; ++index) {
        add_cell(make_record_key(2 * index), kCellBytes);
        if (cells_.size() == kLoadBatchCellCount || index + 1 == record_count_) write_cells(volume);
      }
    }
    store_.flush_writes();
    store_.wait_until_idle();
    print_result("records, millions", static_cast<double>(record_count_ * options_.volume_count) / 1e6);
  }

  void measure_writes() {
    // One copy in four is an owner, whose writes also go to the cell cache.
    for (VolumeId volume = 1; volume <= options_.volume_count; volume += 4)
      store_.read_cell({volume}, make_record_key(0));
    const auto total_count = static_cast<double>(record_count_ * options_.volume_count);
    double cell_count = 0;
    double max_debt = 0;
    const ProcessUsage usage = measure_work([&] {
      for (VolumeId batch = 0; cell_count < options_.overwritten_fraction * total_count; ++batch) {
        for (size_t count = 0; count < options_.batch_cell_count; ++count)
          add_cell(make_record_key(draw_record_number()), kCellBytes);
        cell_count += static_cast<double>(cells_.size());
        write_cells(1 + (batch % options_.volume_count));
        max_debt = std::max(max_debt, store_.get_store().get_health().compaction_debt);
      }
      store_.flush_writes();
    });
    print_result("writes: CPU us per cell", usage.other_cpu_seconds * 1e6 / cell_count);
    print_result("writes: device bytes written per byte", usage.written_bytes / cell_count / kRecordBytes);
    print_result("writes: device reads per 1,000 cells", usage.read_count * 1000 / cell_count);
    print_result("writes: thousands of cells per second", cell_count / usage.wall_seconds / 1000);
    print_result("writes: highest compaction debt", max_debt);
    print_result("stored bytes per live byte",
                 (get_used_bytes() - empty_disk_bytes_) / total_count / kRecordBytes);
  }

  void measure_restart() {
    const ProcessUsage start = measure_process_usage();
    store_.restart_process();
    const ProcessUsage opening = measure_process_usage() - start;
    print_result("restart: seconds until the disk serves", opening.wall_seconds);
    print_result("restart: device reads until the disk serves", opening.read_count);
    const ProcessUsage background = measure_work([] {});
    print_result("restart: device reads afterwards", background.read_count);
    print_result("restart: MB read afterwards", background.read_bytes / kMegabyte);
  }

  void measure_random_lookups(std::string_view name, size_t count, bool is_present) {
    const ProcessUsage start = measure_process_usage();
    for (size_t index = 0; index < count; ++index) {
      const std::string key = make_record_key(draw_record_number() + (is_present ? 0 : 1));
      const CellValue cell =
          store_.read_cell({1 + static_cast<VolumeId>(index % options_.volume_count)}, key);
      const std::string hash = encode_integer<uint64_t>(std::hash<std::string>()(key));
      if (cell.has_value() != is_present || (cell && cell->substr(sizeof(Timestamp), hash.size()) != hash))
        throw std::runtime_error("wrong answer for key " + key);
    }
    const ProcessUsage usage = measure_process_usage() - start;
    const auto divisor = static_cast<double>(count);
    print_result(fmt::format("lookups: device reads per {}", name), usage.read_count / divisor);
    print_result(fmt::format("lookups: KB read per {}", name), usage.read_bytes / 1000 / divisor);
    print_result(fmt::format("lookups: CPU us per {}", name),
                 (usage.own_cpu_seconds + usage.other_cpu_seconds) * 1e6 / divisor);
  }

  void measure_lookups() {
    // What a hard disk serves in the first seconds after it has become an owner.
    measure_random_lookups("present key, first 1,000", 1000, true);
    measure_random_lookups("present key", options_.lookup_count, true);
    measure_random_lookups("absent key", options_.lookup_count, false);
    print_result("anonymous memory, MB", measure_anonymous_bytes() / kMegabyte);
    print_result("cache that keeps the indexes in memory, MB",
                 static_cast<double>(store_.get_store().get_health().index_cache_bytes) / kMegabyte);
    print_result("descriptors", static_cast<double>(count_descriptors()));
  }

  // The first page that ReplicaScrubber asks for.
  CellScan make_scrub_scan(VolumeId volume) {
    return {.space = {volume},
            .start_key = "a",
            .max_bytes = 256 << 10,
            .max_count = 1000,
            .snapshot = store_.create_snapshot({volume}),
            .summarizes_large_cells = true};
  }

  void measure_scrub() {
    constexpr uint64_t kMaxRecordCount = 500'000;
    CellScan scan = make_scrub_scan(1);
    uint64_t count = 0;
    const ProcessUsage start = measure_process_usage();
    while (count < std::min(record_count_, kMaxRecordCount)) {
      const CellPage page = store_.scan_page(scan, WorkClass::kScrub);
      count += page.cells.size();
      scan.start_key = page.cells.at(page.cells.size() - 1).first + '\0';
    }
    const ProcessUsage usage = measure_process_usage() - start;
    const auto byte_count = static_cast<double>(count * kRecordBytes);
    print_result("scrub: device reads per MB", usage.read_count * kMegabyte / byte_count);
    print_result("scrub: bytes read per byte", usage.read_bytes / byte_count);
  }

  double measure_search_milliseconds(const std::string& prefix) {
    const ProcessUsage start = measure_process_usage();
    const CellScan scan{.space = {1}, .start_key = prefix, .end_key = prefix + '\x7f', .max_count = 1};
    if (store_.scan_page(scan, WorkClass::kCounter).cells.size() != 1)
      throw std::runtime_error("a search found no record under " + prefix);
    return 1000 * (measure_process_usage() - start).wall_seconds;
  }

  // A work queue, of which only the last record remains.
  void measure_purge() {
    // Among the other records, with which its tables are compacted.
    const std::string prefix = make_record_key(1) + "/queue/";
    for (const bool is_deletion : {false, true}) {
      const size_t count = options_.purged_count + (is_deletion ? 0 : 1);
      for (size_t index = 0; index < count; ++index) {
        cells_[fmt::format("{}{:010}", prefix, index)] = is_deletion ? CellValue() : CellValue("job");
        if (cells_.size() == kLoadBatchCellCount || index + 1 == count) write_cells(1);
      }
      store_.wait_until_idle();
    }
    print_result("purge: ms for a search of a live prefix", measure_search_milliseconds(make_record_key(2)));
    const ProcessUsage usage = measure_work(
        [&] { print_result("purge: ms for the first search", measure_search_milliseconds(prefix)); });
    print_result("purge: ms for a later search", measure_search_milliseconds(prefix));
    print_result("purge: MB written because of the search", usage.written_bytes / kMegabyte);
  }

  void write_hour(bool has_ascending_ids) {
    constexpr size_t kBatchCount = 12;
    const Timestamp start = timestamp_;
    for (size_t batch = 0; batch < kBatchCount; ++batch) {
      timestamp_ = start + (batch * kHourMicros / kBatchCount);
      for (size_t count = 0; count < kHourlyOutcomeCount / kBatchCount; ++count) {
        // Otherwise the id is the office, the counter and the time, as the manual advises.
        const uint64_t counter = has_ascending_ids ? 0 : random_() % 3800;
        add_cell(fmt::format("{}{:03}-{:02}-{}", kExpiringKeyPrefix, counter / 20, counter % 20, timestamp_),
                 kOutcomeBytes);
        for (size_t record = 0; record < kRecordsPerOutcome; ++record)
          add_cell(make_record_key(draw_record_number()), kCellBytes);
      }
      write_cells(1);
    }
    timestamp_ = start + kHourMicros;
  }

  void measure_outcomes() {
    const Timestamp retention = options_.retained_hour_count * kHourMicros;
    for (const bool has_ascending_ids : {false, true}) {
      for (int hour = 0; hour < options_.retained_hour_count; ++hour) write_hour(has_ascending_ids);
      store_.get_store().set_expiry_timestamp(timestamp_ - retention);
      double written_bytes = 0;
      for (int hour = 0; hour < kMeasuredHourCount; ++hour) {
        write_hour(has_ascending_ids);
        store_.wait_until_idle();
        written_bytes += measure_work([&] {
                           store_.get_store().set_expiry_timestamp(timestamp_ - retention);
                         }).written_bytes;
      }
      print_result(fmt::format("expiry: MB written per volume-hour, {} ids",
                               has_ascending_ids ? "ascending" : "office"),
                   written_bytes / kMeasuredHourCount / kMegabyte);
    }
  }

  // One copy's cells, without the logs.
  void measure_photos() {
    constexpr size_t kPhotoCount = 2000;
    const VolumeId volume = options_.volume_count + 1;
    const ProcessUsage usage = measure_work([&] {
      for (size_t count = 0; count < kPhotoCount; ++count) {
        add_cell(fmt::format("photos/{:020}", random_()), kPhotoBytes);
        if (cells_.size() == 10) write_cells(volume);
      }
      store_.flush_writes();
    });
    print_result("photos: device bytes written per byte, one copy, no log",
                 usage.written_bytes / (kPhotoCount * kPhotoBytes));
    const ProcessUsage start = measure_process_usage();
    CellScan scan = make_scrub_scan(volume);
    for (CellPage page; !page.is_last; scan.start_key = page.cells.back().first + '\0')
      page = store_.scan_page(scan, WorkClass::kScrub);
    print_result("photos: device reads per MB of a scrub",
                 (measure_process_usage() - start).read_count * kMegabyte / (kPhotoCount * kPhotoBytes));
  }

  void measure_drop() {
    const double used_bytes = get_used_bytes();
    const ProcessUsage usage = measure_work([&] {
      store_.get_store().remove_volume(1);
      store_.flush_writes();
      // The search for garbage pauses between its runs.
      const ProcessUsage start = measure_process_usage();
      while (get_used_bytes() > used_bytes - (options_.volume_megabytes * kMegabyte / 2) &&
             (measure_process_usage() - start).wall_seconds < 120)
        store_.wait_until_idle();
    });
    print_result("drop: MB freed", (used_bytes - get_used_bytes()) / kMegabyte);
    print_result("drop: percent of the volume read",
                 100 * usage.read_bytes / kMegabyte / options_.volume_megabytes);
  }

  const Options options_;
  // Of each volume.
  const uint64_t record_count_;
  BlockingStore store_;
  std::mt19937_64 random_{std::random_device()()};
  // The fast clock.
  Timestamp timestamp_ = std::chrono::system_clock::now().time_since_epoch() / 1us;
  // The next batch.
  CellMap cells_;
  double empty_disk_bytes_ = 0;
};

}  // namespace
}  // namespace twinstore

int main(int argc, char** argv) try {
  twinstore::Options options;
  CLI::App app("Fills one disk with volumes of small records, and counts the cost of each kind of work.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Is created, and deleted at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  app.add_option("--volume-mb", options.volume_megabytes)->check(CLI::Range(1.0, 1e6));
  app.add_option("--cache-mib-per-gb", options.cache_mebibytes_per_gigabyte)->check(CLI::PositiveNumber);
  app.add_option("--write-buffer-mib-per-volume", options.write_buffer_mebibytes_per_volume)
      ->check(CLI::PositiveNumber);
  app.add_option("--overwritten-fraction", options.overwritten_fraction,
                 "Of the records, by the phase writes")
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-cells", options.batch_cell_count)->check(CLI::PositiveNumber);
  app.add_option("--lookups", options.lookup_count)->check(CLI::PositiveNumber);
  app.add_option("--retained-hours", options.retained_hour_count, "Of outcomes")->check(CLI::PositiveNumber);
  app.add_option("--purged-records", options.purged_count)->check(CLI::PositiveNumber);
  app.add_option("--phases", options.phases, "Run in this order; drop must be the last")
      ->delimiter(',')
      ->check(CLI::IsMember(twinstore::DensityBenchmark::get_phases()));
  spdlog::set_level(spdlog::level::warn);
  CLI11_PARSE(app, argc, argv);
  twinstore::DensityBenchmark(options).run_phases();
  std::filesystem::remove_all(options.directory);
  return 0;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
