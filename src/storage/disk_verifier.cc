#include "storage/disk_verifier.h"

#include <algorithm>

#include "storage/cell_verification.h"
#include "storage/disk_layout.h"
#include "storage/encoding.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kProgressMagic = "TWINVRFY";
// Fractions of the interval. Their sum is below 1, so the interval holds for any order of the files.
constexpr double kPassPeriod = 0.7;
constexpr double kPassDuration = 0.25;
constexpr Duration kSaveInterval = 60s;

Result<> verify_manifest(Disk& disk) {
  const auto catalog = read_whole_file(disk, get_manifest_path(disk)).and_then(decode_manifest);
  if (catalog) return {};
  return make_error(catalog.error().code, "cannot verify the manifest: {}", catalog.error().message);
}

void add_file_references(const LogFrame& frame, FileReferences& references) {
  for (const LogRecord& record : frame.records) {
    if (record.type != RecordType::kEntry) continue;
    const SpannedEntry entry = decode_spanned_entry(record.payload).value_or(SpannedEntry());
    for (const ValueSpan& span : entry.spans)
      references[{record.volume, span.file}] = {record.epoch, record.index, record.index};
  }
}

// Returns false if the file does not exist.
Result<bool> verify_segment(Disk& disk, SegmentId segment, LogCatalog expected, FileReferences& references) {
  const std::string path = get_segment_path(disk, segment);
  const auto file = disk.open_file(path, FileAccess::kReadDirect);
  if (!file && file.error().code == ErrorCode::kNotFound) return false;
  TWINSTORE_TRY_IO(file);
  const auto salt = read_segment_salt(**file, segment);
  const auto data = read_frames(**file, kFirstFrameOffset, expected.segment_ends.at(segment));
  // The segment may have been trimmed meanwhile, and its file renamed and overwritten as a new one.
  const auto reopened = disk.open_file(path, FileAccess::kReadDirect);
  if (!reopened && reopened.error().code == ErrorCode::kNotFound) return false;
  TWINSTORE_TRY_IO(reopened);
  if (!salt && salt.error().code == ErrorCode::kDataLoss) {
    return report_corruption(disk, path, salt.error().message);
  }
  TWINSTORE_TRY_IO(salt);
  TWINSTORE_TRY_IO(data);
  LogCatalog readable;
  scan_frames(*data, *salt, kFirstFrameOffset, [&](const LogFrame& frame) {
    readable.add_entries(segment, frame);
    add_file_references(frame, references);
  });
  const Result<> checked = check_readable_entries(segment, std::move(expected), readable);
  if (checked) return true;
  return report_corruption(disk, path, checked.error().message);
}

}  // namespace

Result<VerificationProgress> read_verification_progress(Disk& disk) {
  const auto data = read_whole_file(disk, get_verification_path(disk));
  if (!data && (data.error().code == ErrorCode::kNotFound || data.error().code == ErrorCode::kDataLoss))
    return VerificationProgress();
  TWINSTORE_TRY_IO(data);
  ByteReader reader(decode_envelope(kProgressMagic, *data).value_or(""));
  const auto read_field = [&] { return reader.read_integer<uint64_t>(); };
  return VerificationProgress{read_field(), read_field(), read_field(), read_field()};
}

DiskVerifier::DiskVerifier(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
                           const LogCatalog& catalog, std::shared_ptr<CellDatabase> database,
                           Duration interval, VerificationProgress progress, ValueLog& values)
    : executor_(executor),
      disk_(disk),
      catalog_(catalog),
      database_(std::move(database)),
      values_(values),
      interval_(interval),
      queue_(pool, 1),
      progress_(progress),
      last_save_time_(executor.get_runtime().now()) {}

template <typename Work, typename Done>
void DiskVerifier::run_step(Work work, Done done) {
  is_step_running_ = true;
  executor_.execute(queue_, WorkClass::kScrub, std::move(work), [this, done](auto... result) {
    is_step_running_ = false;
    done(std::move(result)...);
    advance_verification();
  });
}

void DiskVerifier::advance_verification() {
  if (is_step_running_) return;
  if (!pending_files_.empty()) {
    if (executor_.get_runtime().now() >= next_file_time_) verify_next_file();
    return;
  }
  // The difference wraps around if the wall clock was set back, which starts a pass too.
  const uint64_t elapsed_micros = executor_.get_runtime().get_wall_micros() - progress_.start_micros;
  const bool is_interrupted = progress_.segment != 0;
  if (is_interrupted || elapsed_micros >= static_cast<uint64_t>(interval_ * kPassPeriod / 1us)) start_pass();
}

void DiskVerifier::start_pass() {
  if (progress_.segment == 0) progress_.start_micros = executor_.get_runtime().get_wall_micros();
  run_step(
      [&disk = disk_, database = database_] {
        return verify_manifest(disk).and_then([&] { return verify_cell_manifest(*database); }).map([&] {
          return list_cell_files(*database);
        });
      },
      [this](std::vector<CellFile> cell_files) { plan_pass(std::move(cell_files)); });
}

void DiskVerifier::plan_pass(std::vector<CellFile> cell_files) {
  pass_bytes_ = 0;
  for (const auto& [segment, size] : catalog_.segment_ends) {
    pass_bytes_ += size;
    // The last segment may have grown since it was verified.
    if (segment >= std::min(progress_.segment, catalog_.segment_ends.rbegin()->first)) {
      pending_files_.push_back({segment, size});
    }
  }
  for (CellFile& file : cell_files) {
    const uint64_t size = file.size;
    pass_bytes_ += size;
    if (file.number > progress_.cell_file_number) pending_files_.push_back({std::move(file), size});
  }
  next_file_time_ = executor_.get_runtime().now();
}

void DiskVerifier::verify_next_file() {
  const PendingFile& pending = pending_files_.front();
  if (const auto* file = std::get_if<CellFile>(&pending.file)) {
    progress_.cell_file_number = file->number;
    return run_step([database = database_, file = *file] { return verify_cell_file(*database, file); },
                    [this] { finish_file(); });
  }
  const SegmentId segment = progress_.segment = std::get<SegmentId>(pending.file);
  open_segment_ = segment;
  const auto references = std::make_shared<FileReferences>();
  run_step(
      [&disk = disk_, segment, references, expected = catalog_.select_segment(segment)]() -> Result<bool> {
        if (expected.segment_ends.empty()) return false;
        return verify_segment(disk, segment, expected, *references);
      },
      [this, segment, references](bool exists) {
        open_segment_ = 0;
        // A trimmed segment leaves the catalog before its file is deleted.
        if (!exists && catalog_.segment_ends.contains(segment)) {
          return executor_.get_session().fail(fmt::format("log segment {} is missing", segment));
        }
        values_.check_files(*references);
        finish_file();
      });
}

void DiskVerifier::finish_file() {
  const double fraction = static_cast<double>(pending_files_.front().size) / static_cast<double>(pass_bytes_);
  next_file_time_ += std::chrono::duration_cast<Duration>(interval_ * kPassDuration * fraction);
  pending_files_.pop_front();
  if (pending_files_.empty()) {
    progress_ = {.finish_micros = executor_.get_runtime().get_wall_micros(),
                 .start_micros = progress_.start_micros};
  }
  if (pending_files_.empty() ||
      executor_.get_runtime().now() - last_save_time_ >= std::min(kSaveInterval, interval_ / 16)) {
    save_progress();
  }
}

void DiskVerifier::save_progress() {
  last_save_time_ = executor_.get_runtime().now();
  std::string body;
  for (const uint64_t field :
       {progress_.finish_micros, progress_.start_micros, progress_.segment, progress_.cell_file_number}) {
    append_integer(body, field);
  }
  run_step(
      [&disk = disk_, body] {
        return disk.replace_file(get_verification_path(disk), encode_envelope(kProgressMagic, body));
      },
      [] {});
}

Task DiskVerifier::create_close_task() const {
  return [queue = queue_] { queue.wait_until_idle(); };
}

}  // namespace twinstore
