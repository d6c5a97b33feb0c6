#include "storage/value_audit.h"

#include <algorithm>

#include "storage/cell_verification.h"
#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr uint64_t kStepBytes = uint64_t{8} << 20;
constexpr size_t kRecheckedFindingCount = 16;

Result<> repair_reused_file(CellDatabase& database, CellSpace space, const LoggedValueFile& file) {
  const ValueDirectory& directory = database.get_values().get_directory();
  const ValueDirectory log_directory = get_log_value_directory(directory.disk);
  const auto logged = directory.disk.measure_file(log_directory.get_file_path({file.volume}, file.number));
  const auto kept = directory.disk.measure_file(directory.get_file_path(space, file.number));
  TWINSTORE_TRY_IO(logged);
  TWINSTORE_TRY_IO(kept);
  if (logged->inode == kept->inode) return {};
  const auto findings = verify_value_file(database, space, file.number);
  TWINSTORE_TRY_IO(findings);
  ValueReader reader(log_directory, {file.volume});
  for (const ValueFinding& finding : *findings) {
    const Result<std::string_view> cell = reader.read_uncached(finding.extent);
    if (!cell && cell.error().code == ErrorCode::kDataLoss) continue;
    TWINSTORE_TRY_IO(cell);
    TWINSTORE_TRY_IO(database.repair_value(space.volume, finding.key, *cell));
  }
  return database.flush(space.volume);
}

}  // namespace

Result<> repair_reused_files(CellDatabase& database, const std::vector<LoggedValueFile>& files) {
  for (const LoggedValueFile& file : files) {
    for (const CellSpace space : database.get_values().list_file_spaces(file.number))
      TWINSTORE_TRY_IO(repair_reused_file(database, space, file));
  }
  return {};
}

// It holds no pin, so an extent that has died meanwhile may be a hole. Only the confirmation counts.
Result<bool> ValueAudit::Pass::read_next_values(CellDatabase& database) {
  if (unread_extents.empty()) {
    // A space that was created during the pass may have links to damaged files.
    for (const CellSpace space : database.get_values().list_spaces()) {
      if (std::ranges::count(spaces, space) != 0) continue;
      spaces.push_back(space);
      Result<ValueIndexSummary> summary = database.read_value_index(space);
      TWINSTORE_TRY_IO(database.check_result(summary));
      std::ranges::sort(summary->extents);
      unread_extents.assign(summary->extents.begin(), summary->extents.end());
      return true;
    }
    return false;
  }
  std::vector<ValueExtent> extents;
  for (uint64_t bytes = 0; bytes < kStepBytes && !unread_extents.empty(); unread_extents.pop_front())
    bytes += extents.emplace_back(unread_extents.front()).size;
  TWINSTORE_TRY_IO(find_suspect_extents(database, spaces.back(), extents, suspect_extents));
  if (!unread_extents.empty()) return true;
  return confirm_value_damage(database, spaces.back(), std::exchange(suspect_extents, {}))
      .map([](const auto&) { return true; });
}

ValueAudit::ValueAudit(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool,
                       std::shared_ptr<CellDatabase> database, bool is_verified)
    : executor_(executor), database_(std::move(database)), queue_(pool, 1), is_verified_(is_verified) {
  if (!is_verified_ && !database_->get_values().list_spaces().empty()) start_pass();
}

void ValueAudit::advance_audit() {
  DamagedValueSet& damage = database_->get_values().get_damage();
  const bool has_recent_damage = damage.take_recent_damage();
  if (!is_pass_running_ && (damage.take_audit_request() || (is_verified_ && has_recent_damage))) {
    set_verified(false);
    start_pass();
  }
  if (!is_pass_running_ && !is_verified_ && damage.is_empty()) set_verified(true);
  if (damage.is_empty() || std::exchange(is_rechecking_, true)) return;
  executor_.execute(
      queue_, WorkClass::kScrub,
      [database = database_, findings = damage.take_next_findings(kRecheckedFindingCount)]() -> Result<> {
        for (const ValueFinding& finding : findings) TWINSTORE_TRY_IO(database->recheck_finding(finding));
        return {};
      },
      [this] { is_rechecking_ = false; });
}

void ValueAudit::start_pass() {
  pass_ = std::make_shared<Pass>();
  is_pass_running_ = true;
  continue_pass();
}

void ValueAudit::continue_pass() {
  executor_.execute(
      queue_, WorkClass::kScrub,
      [database = database_, pass = pass_] { return pass->read_next_values(*database); },
      [this](bool has_more) {
        is_pass_running_ = has_more;
        has_more ? continue_pass() : pass_.reset();
      });
}

void ValueAudit::set_verified(bool is_verified) {
  is_verified_ = is_verified;
  executor_.execute(
      queue_, WorkClass::kScrub,
      [database = database_, is_verified]() -> Result<> {
        Disk& disk = database->get_values().get_directory().disk;
        if (!is_verified) return disk.remove_file(get_verified_values_path(disk));
        // No crash may bring back a value that was repaired or overwritten.
        for (const CellSpace space : database->get_values().list_spaces())
          TWINSTORE_TRY_IO(database->flush(space.volume));
        return disk.open_file(get_verified_values_path(disk), FileAccess::kCreate).map([](const auto&) {});
      },
      [] {});
}

Task ValueAudit::create_close_task() const {
  return [queue = queue_] { queue.wait_until_idle(); };
}

}  // namespace twinstore
