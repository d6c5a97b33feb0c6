// Measures the CPU time and disk writes of copying volumes from one disk to another, without a network:
// to an empty disk, and then again after scattered changes.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "net/event_loop.h"
#include "storage/directory_opener.h"
#include "storage/encoding.h"

namespace twinstore {
namespace {

constexpr DiskId kSourceDisk = 1;
constexpr DiskId kTargetDisk = 2;
constexpr size_t kBatchBytes = size_t{1} << 20;
constexpr double kMegabyte = 1e6;
constexpr uint64_t kFirstVersion = uint64_t{1} << 60;
// That of the changes.
constexpr uint64_t kBaseVersion = 2 * kFirstVersion;

struct Options {
  std::string directory;
  std::string kind = "json";
  size_t total_megabytes = 500;
  VolumeId volume_count = 28;
  size_t chunk_kibibytes = 1024;
  bool is_uncompressed = false;
  double changed_percent = 1;
};

class ValueGenerator {
 public:
  explicit ValueGenerator(std::string kind) : kind_(std::move(kind)) {}

  std::string generate_cell(uint64_t min_version) {
    std::string cell = encode_integer<uint64_t>(min_version + (random_() >> 20)) + 'd';
    if (kind_ == "json") {
      append_document(cell);
      return cell;
    }
    const size_t size = kind_ == "photos" ? 100'000 : 300;
    while (cell.size() < size) append_integer(cell, random_());
    return cell;
  }

 private:
  // Of 300 to 1,000 bytes.
  void append_document(std::string& cell) {
    constexpr std::array kFields = {"surname", "given_name", "street", "city",   "county",  "licence_class",
                                    "status",  "make",       "model",  "colour", "insurer", "issuing_office"};
    const size_t size = 300 + (random_() % 700);
    for (size_t index = 0; cell.size() < size; ++index) {
      const char* field = kFields.at(index % kFields.size());
      if (index % 3 == 2) {
        fmt::format_to(std::back_inserter(cell), R"("{}_updated":"20{:02}-{:02}-{:02}",)", field,
                       random_() % 27, 1 + (random_() % 12), 1 + (random_() % 28));
        continue;
      }
      // One of 500 words for each field.
      std::minstd_rand letters((index % kFields.size() * 1000) + 1 + (random_() % 500));
      std::string word(5 + (letters() % 6), ' ');
      for (char& letter : word) letter = static_cast<char>('A' + (letters() % 26));
      fmt::format_to(std::back_inserter(cell), R"("{}":"{}",)", field, word);
    }
  }

  const std::string kind_;
  std::mt19937_64 random_{std::random_device()()};
};

struct Usage {
  double cpu_seconds = 0;
  double written_bytes = 0;
  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
};

Usage measure_usage() {
  Usage usage{.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
  std::ifstream counters("/proc/self/io");
  for (std::string name; name != "wchar:" && counters >> name >> usage.written_bytes;) {
  }
  return usage;
}

class TransferBenchmark {
 public:
  explicit TransferBenchmark(Options options)
      : options_(std::move(options)),
        opener_(create_directory_opener(loop_,
                                        {.directories = {{kSourceDisk, options_.directory + "/source"},
                                                         {kTargetDisk, options_.directory + "/target"}}})) {}

  void run_phases() {
    source_ = open_store(kSourceDisk);
    target_ = open_store(kTargetDisk);
    load_source();
    run_phase("source", *source_, [this](VolumeId volume) { cell_bytes_ += read_volume(volume); });
    const double full_bytes = copy_volumes("source and target", 1, 0);
    fmt::print(
        "{:.0f} MB of cells; per byte of them, {:.3f} are sent, {:.3f} are in the source's files, and "
        "{:.3f} in the target's\n",
        cell_bytes_ / kMegabyte, full_bytes / cell_bytes_,
        static_cast<double>(source_->get_health().used_bytes) / cell_bytes_,
        static_cast<double>(target_->get_health().used_bytes) / cell_bytes_);
    change_source();
    const double changed_bytes = copy_volumes("differences", 2, kBaseVersion);
    fmt::print("after the changes, {:.2f}% of the first copy's bytes are sent\n",
               100 * changed_bytes / full_bytes);
  }

 private:
  template <typename T, typename Start>
  T wait_for_value(const Start& start) {
    std::optional<T> result;
    start([&](T value) { result = std::move(value); });
    if (!loop_.run_until([&] { return result.has_value(); }, 600s) || !result)
      throw std::runtime_error("a disk failed");
    return std::move(*result);
  }

  void write_batch(DiskStore& store, StoreBatch batch) {
    wait_for_value<bool>([&](auto done) { store.write(std::move(batch), [done] { done(true); }); });
  }
  void flush_store(DiskStore& store) {
    for (VolumeId volume = 0; volume < options_.volume_count; ++volume)
      wait_for_value<bool>([&](auto done) { store.flush(volume, [done] { done(true); }); });
  }

  std::unique_ptr<DiskStore> open_store(DiskId disk) {
    auto opened = wait_for_value<Result<OpenedDisk>>(
        [&](auto done) { opener_->open_disk({.label = {"bench", disk}}, done); });
    if (!opened) throw std::runtime_error(opened.error().message);
    return std::move(opened->store);
  }

  void load_source() {
    ValueGenerator generator(options_.kind);
    uint64_t key_count = 0;
    for (size_t batch = 0; batch < options_.total_megabytes; ++batch) {
      auto cells = std::make_shared<CellMap>();
      for (size_t bytes = 0; bytes < kBatchBytes;) {
        std::string key = fmt::format("state/{{c{:09}}}/record", ++key_count * 2'654'435'761 % 1'000'000'007);
        std::string cell = generator.generate_cell(kFirstVersion);
        bytes += key.size() + cell.size();
        cells->emplace(std::move(key), std::move(cell));
      }
      write_batch(*source_, {.space = {static_cast<VolumeId>(batch % options_.volume_count)},
                             .cells = make_cell_list(*cells),
                             .header = "header"});
    }
    flush_store(*source_);
    wait_until_idle();
  }

  // Overwrites half of the changed cells, and deletes a quarter. The others are new.
  void change_source() {
    ValueGenerator generator(options_.kind);
    std::mt19937_64 random{std::random_device()()};
    std::bernoulli_distribution is_changed(options_.changed_percent / 100);
    for (VolumeId volume = 0; volume < options_.volume_count; ++volume) {
      CellScan scan{.space = {volume}, .max_bytes = 16 * kBatchBytes, .summarizes_large_cells = true};
      for (CellPage page; !page.is_last;) {
        page = wait_for_value<CellPage>([&](auto done) { source_->scan(scan, WorkClass::kBatch, done); });
        CellMap cells;
        for (const auto& [key, value] : page.cells) {
          scan.start_key = key + '~';
          if (!is_changed(random)) continue;
          const uint64_t kind = random() % 4;
          cells[kind == 0 ? key + '+' : key] =
              kind == 1 ? CellValue() : generator.generate_cell(kBaseVersion);
        }
        write_batch(*source_, {.space = {volume}, .cells = make_cell_list(cells), .header = "header"});
      }
    }
    flush_store(*source_);
    wait_until_idle();
  }

  void wait_until_idle() {
    for (double written_bytes = 0;
         std::exchange(written_bytes, measure_usage().written_bytes) + kMegabyte < written_bytes;)
      loop_.run_until([] { return false; }, 2s);
  }

  void run_phase(std::string_view name, DiskStore& store, const std::function<void(VolumeId)>& copy_volume) {
    const Usage before = measure_usage();
    for (VolumeId volume = 0; volume < options_.volume_count; ++volume) copy_volume(volume);
    const std::chrono::duration<double> duration = measure_usage().time - before.time;
    flush_store(store);
    wait_until_idle();
    const Usage after = measure_usage();
    fmt::print("{}: {:.2f} CPU seconds per GB, {:.2f} written bytes per byte, {:.0f} MB/s\n", name,
               (after.cpu_seconds - before.cpu_seconds) / cell_bytes_ * 1e9,
               (after.written_bytes - before.written_bytes) / cell_bytes_,
               cell_bytes_ / kMegabyte / duration.count());
  }

  CellExport make_request(VolumeId volume, uint64_t base_version) {
    return {.space = {volume},
            .max_bytes = options_.chunk_kibibytes << 10,
            .base_version = base_version,
            .compresses = !options_.is_uncompressed,
            .snapshot = wait_for_value<std::shared_ptr<const StoreSnapshot>>(
                [&](auto done) { source_->create_snapshot({volume}, done); })};
  }

  ExportedCells export_chunk(const CellExport& request) {
    return wait_for_value<ExportedCells>(
        [&](auto done) { source_->export_cells(request, WorkClass::kResync, done); });
  }

  // Returns the bytes of the cells. It drops the chunks, because keeping them would add page faults.
  double read_volume(VolumeId volume) {
    double cell_bytes = 0;
    CellExport request = make_request(volume, 0);
    for (ExportedCells chunk; !chunk.is_last; request.start_key = chunk.next_key) {
      chunk = export_chunk(request);
      cell_bytes += static_cast<double>(chunk.cell_bytes);
    }
    return cell_bytes;
  }

  // Returns the bytes sent.
  double copy_volumes(std::string_view name, uint32_t generation, uint64_t base_version) {
    double sent_bytes = 0;
    run_phase(name, *target_,
              [&](VolumeId volume) { sent_bytes += copy_volume({volume, generation}, base_version); });
    return sent_bytes;
  }

  // As a replica does it, but one step at a time.
  double copy_volume(CellSpace space, uint64_t base_version) {
    double sent_bytes = 0;
    CellExport request = make_request(space.volume, base_version);
    for (IngestResult result; !result.is_complete;) {
      ExportedCells chunk = export_chunk(request);
      sent_bytes += static_cast<double>(chunk.bytes.size());
      result = wait_for_value<IngestResult>(
          [&](auto done) { target_->ingest_cells(space, std::move(chunk.bytes), WorkClass::kResync, done); });
      request.base_version = result.is_base_different ? 0 : base_version;
      if (result.is_base_different) continue;
      if (!result.is_valid) throw std::runtime_error("a chunk is invalid");
      request.start_key = chunk.next_key;
      if (result.durable_key)
        write_batch(*target_, {.space = {space.volume, space.generation - 1}, .header = *result.durable_key});
    }
    write_batch(*target_, {.space = space, .dropped_generation = space.generation - 1, .header = "header"});
    return sent_bytes;
  }

  const Options options_;
  EventLoop loop_;
  const std::unique_ptr<DirectoryOpener> opener_;
  std::unique_ptr<DiskStore> source_;
  std::unique_ptr<DiskStore> target_;
  double cell_bytes_ = 0;
};

}  // namespace
}  // namespace twinstore

int main(int argc, char** argv) try {
  twinstore::Options options;
  CLI::App app("Copies volumes between two disks in one process, and prints the cost per byte of cells.");
  app.add_option("directory", options.directory, "Is created, and deleted at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--kind", options.kind)->check(CLI::IsMember({"json", "records", "photos"}));
  app.add_option("--megabytes", options.total_megabytes)->check(CLI::PositiveNumber);
  app.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  app.add_option("--chunk-kib", options.chunk_kibibytes)->check(CLI::PositiveNumber);
  app.add_flag("--uncompressed", options.is_uncompressed);
  app.add_option("--changed-percent", options.changed_percent, "Of the cells, before the second copy")
      ->check(CLI::Range(0.0, 100.0));
  spdlog::set_level(spdlog::level::warn);
  CLI11_PARSE(app, argc, argv);
  twinstore::TransferBenchmark(options).run_phases();
  std::filesystem::remove_all(options.directory);
  return 0;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
