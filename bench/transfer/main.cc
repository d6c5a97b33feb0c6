// Measures the CPU time and disk writes of copying volumes from one disk to another, without a network.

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

struct Options {
  std::string directory;
  std::string kind = "json";
  size_t total_megabytes = 500;
  VolumeId volume_count = 28;
  size_t chunk_kibibytes = 1024;
  bool is_uncompressed = false;
  bool copies_records = false;
};

class ValueGenerator {
 public:
  explicit ValueGenerator(std::string kind) : kind_(std::move(kind)) {}

  std::string generate_cell() {
    std::string cell = encode_integer<uint64_t>((uint64_t{1} << 60) + (random_() >> 20)) + 'd';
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
    run_phase("source", *source_, [this](VolumeId volume) { read_volume(volume); });
    run_phase("source and target", *target_, [this](VolumeId volume) { store_volume(volume); });
    fmt::print("{:.0f} MB of cells, {:.2f} per byte sent, {:.2f} stored bytes per byte\n",
               cell_bytes_ / kMegabyte, cell_bytes_ / sent_bytes_,
               static_cast<double>(target_->get_health().used_bytes) / cell_bytes_);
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
        std::string cell = generator.generate_cell();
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
    fmt::print("{}: {:.2f} CPU seconds per GB, {:.2f} written bytes per byte, {:.0f} MB/s; ", name,
               (after.cpu_seconds - before.cpu_seconds) / cell_bytes_ * 1e9,
               (after.written_bytes - before.written_bytes) / cell_bytes_,
               cell_bytes_ / kMegabyte / duration.count());
  }

  // Drops the chunks, because keeping them would add page faults that a node does not have.
  void read_volume(VolumeId volume) {
    visit_chunks(volume, [this](const ExportedCells& chunk, const CellPage& /*page*/) {
      cell_bytes_ += static_cast<double>(chunk.cell_bytes);
      sent_bytes_ += static_cast<double>(chunk.bytes.size());
    });
  }

  void visit_chunks(VolumeId volume, const std::function<void(ExportedCells&, CellPage&)>& visit) {
    ExportedCells chunk;
    while (!chunk.is_last) {
      CellPage page;
      const size_t max_bytes = options_.chunk_kibibytes << 10;
      if (options_.copies_records) {
        const CellScan scan{.space = {volume}, .start_key = chunk.next_key, .max_bytes = max_bytes};
        page = wait_for_value<CellPage>([&](auto done) { source_->scan(scan, WorkClass::kResync, done); });
        chunk = {.next_key = page.is_last ? "" : page.cells.back().first + '\0', .is_last = page.is_last};
        for (const auto& [key, value] : page.cells) chunk.cell_bytes += key.size() + value.size();
        sent_bytes_ += static_cast<double>(is_storing_ ? 0 : chunk.cell_bytes);
      } else {
        const CellExport request{.space = {volume},
                                 .start_key = chunk.next_key,
                                 .max_bytes = max_bytes,
                                 .compresses = !options_.is_uncompressed};
        chunk = wait_for_value<ExportedCells>(
            [&](auto done) { source_->export_cells(request, WorkClass::kResync, done); });
      }
      visit(chunk, page);
    }
  }

  // As a replica does it, with one live write after the switch.
  void store_volume(VolumeId volume) {
    is_storing_ = true;
    const CellSpace space{volume, 1};
    visit_chunks(volume, [&](ExportedCells& chunk, CellPage& page) {
      if (options_.copies_records) {
        const auto cells = std::make_shared<CellList>();
        for (const auto& [key, value] : page.cells) cells->add_write(key, value);
        return write_batch(*target_, {.space = space, .cells = cells, .header = "header"});
      }
      const auto result = wait_for_value<IngestResult>(
          [&](auto done) { target_->ingest_cells(space, std::move(chunk.bytes), WorkClass::kResync, done); });
      if (!result.is_valid) throw std::runtime_error("a chunk is invalid");
      if (result.durable_key) write_batch(*target_, {.space = {volume}, .header = *result.durable_key});
    });
    write_batch(*target_, {.space = space,
                           .dropped_generation = 0,
                           .cells = make_cell_list({{"state/{c5}/record", "live"}}),
                           .header = "header"});
    flush_store(*target_);
  }

  const Options options_;
  EventLoop loop_;
  const std::unique_ptr<DirectoryOpener> opener_;
  std::unique_ptr<DiskStore> source_;
  std::unique_ptr<DiskStore> target_;
  double cell_bytes_ = 0;
  double sent_bytes_ = 0;
  bool is_storing_ = false;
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
  app.add_flag("--by-record", options.copies_records,
               "The control: scans the source, and writes through the memtables");
  spdlog::set_level(spdlog::level::warn);
  CLI11_PARSE(app, argc, argv);
  twinstore::TransferBenchmark(options).run_phases();
  std::filesystem::remove_all(options.directory);
  return 0;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
