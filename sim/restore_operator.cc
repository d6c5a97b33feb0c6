#include "sim/restore_operator.h"

#include <cstdlib>

#include "backup/snapshot_backup.h"
#include "cluster/restore_job.h"
#include "common/check.h"

namespace twinstore::sim {
namespace {

// While this many wait, as for a failover, further ones would only replace each other.
constexpr int kMaxBusyProcessCount = 4;
constexpr CallOptions kCallOptions = {.priority = WorkClass::kBatch, .timeout = 3s};

BackupObserver make_observer(World& world) {
  return {.report_notice = [&world](const std::string& notice) { world.trace("notice: {}", notice); },
          .report_progress = [](const std::string&) {}};
}

bool contains_range(const KeyRange& outer, const KeyRange& inner) { return outer.intersect(inner) == inner; }

}  // namespace

RestoreOperator::RestoreOperator(Cluster& cluster, ExactlyOnceModel& model, std::vector<std::string> prefixes,
                                 Duration interval)
    : cluster_(cluster),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      model_(model),
      prefixes_(std::move(prefixes)),
      interval_(interval) {
  std::string path = std::filesystem::temp_directory_path() / "twinstore-sim-XXXXXX";
  TWINSTORE_CHECK(mkdtemp(path.data()) != nullptr);
  directory_ = path;
  start_backup("");
  schedule_step();
}

RestoreOperator::~RestoreOperator() {
  std::error_code error;
  std::filesystem::remove_all(directory_, error);
}

void RestoreOperator::schedule_step() {
  world_.schedule(random_.draw_duration(0ns, interval_), [this] {
    if (is_stopped_) return;
    schedule_step();
    if (std::ranges::count_if(processes_, &BlockingProcess::is_running) >= kMaxBusyProcessCount) return;
    if (!backups_.empty() && random_.draw_chance(0.6)) return start_random_restores();
    start_backup(random_.draw_chance(0.6) ? "" : random_.choose(prefixes_));
  });
}

BlockingProcess& RestoreOperator::start_process(std::string_view kind,
                                                std::function<Result<>(Client&)> program) {
  const size_t index = processes_.size();
  return processes_.emplace_back(cluster_, fmt::format("{}{}", kind, index), index % 2,
                                 [this, program = std::move(program)](Client& client) {
                                   const Result<> result = program(client);
                                   if (!result) last_error_ = result.error().message;
                                   world_.trace("exit: {}", result ? "success" : last_error_);
                                 });
}

void RestoreOperator::start_backup(const std::string& prefix) {
  const Backup backup{
      .path = directory_ / std::to_string(processes_.size()), .prefix = prefix, .start = world_.now()};
  start_process("backup", [this, backup](Client& client) {
    world_.trace("back up prefix \"{}\"", backup.prefix);
    v1::ScanRequest range;
    range.set_prefix(backup.prefix);
    range.set_partition_count(random_.draw_integer(1, 2));
    const auto create_client = [&] { return std::make_unique<BlockingClient>(client); };
    return Repository::open(backup.path, /*key_file=*/"")
        .and_then([&](Repository&& repository) {
          return create_backup(create_client, kCallOptions, repository, range, make_observer(world_));
        })
        .map([&](const wire::BackupManifest& manifest) {
          world_.trace("the backup has version {}", manifest.snapshot_micros());
          backups_.emplace_back(backup).end = world_.now();
        });
  });
}

void RestoreOperator::start_random_restores() {
  const Backup& backup = random_.draw_chance(0.5) ? backups_.back() : random_.choose(backups_);
  // Restores of all the prefixes revert transactions that span them.
  const double probability = random_.choose({0.2, 0.5, 1.0});
  const size_t min_length = random_.choose(prefixes_).size();
  for (const std::string& prefix : prefixes_) {
    if (!prefix.starts_with(backup.prefix) ||
        !random_.draw_chance(prefix.size() == min_length ? probability : 0.05))
      continue;
    v1::ScanRequest selection;
    selection.set_prefix(prefix);
    if (random_.draw_chance(0.15)) {
      const std::string& key = random_.choose(random_.choose(model_.transactions).variants[0]);
      if (key.starts_with(prefix))
        random_.draw_chance(0.5) ? selection.set_start_key(key) : selection.set_end_key(key);
    }
    world_.schedule(random_.draw_logarithmic_duration(1ms, 200ms), [this, &backup, selection] {
      if (!is_stopped_) start_restore(backup, selection);
    });
  }
}

void RestoreOperator::start_restore(const Backup& backup, const v1::ScanRequest& selection,
                                    std::string job_id) {
  if (job_id.empty()) job_id = fmt::format("job{}", runs_.size());
  ExactlyOnceModel::Restore& restore =
      model_.restores.emplace_back(KeyRange::from_bounds(selection), world_.now());
  const RestoreRun& run = runs_.emplace_back(backup, selection, std::move(job_id), restore);
  BlockingProcess& process =
      start_process("restore", [this, &run](Client& client) { return run_restore(client, run); });
  if (is_stopped_ || !random_.draw_chance(0.3)) return;
  world_.schedule(random_.draw_duration(0ns, random_.choose<Duration>({100ms, 400ms, 1s})), [this, &process,
                                                                                             &run] {
    if (!process.is_running()) return;
    Machine& machine = process.get_machine();
    if (random_.draw_chance(0.5)) {
      world_.trace("FAULT pause of {}", machine.get_name());
      machine.pause();
      return world_.schedule(random_.draw_logarithmic_duration(20ms, 3s), [&machine] { machine.resume(); });
    }
    TWINSTORE_PROBE("sim.restore_crashed");
    world_.trace("FAULT crash of {}", machine.get_name());
    process.crash();
    if (!is_stopped_ && random_.draw_chance(0.7)) start_restore(run.backup, run.selection, run.job_id);
  });
}

Result<> RestoreOperator::run_restore(Client& client, const RestoreRun& run) {
  const auto existing =
      !is_stopped_ && random_.draw_chance(0.1) ? ExistingRecords::kKeep : ExistingRecords::kReplace;
  world_.trace("restore backup{} in {{{}}}{}", run.backup.path.filename().string(),
               run.selection.ShortDebugString().substr(0, 80),
               existing == ExistingRecords::kKeep ? ", keeping existing records" : "");
  run.restore.may_leave_uncertainty =
      existing == ExistingRecords::kKeep || std::ranges::any_of(model_.restores, [&](const auto& other) {
        return other.start <= run.backup.end && other.end >= run.backup.start;
      });

  for (const RestoreRun& other : runs_) {
    if (other.job_id == run.job_id)
      run.restore.first_run_start = std::min(run.restore.first_run_start, other.restore.start);
  }

  const Result<Repository> repository = Repository::open_existing(run.backup.path, /*key_file=*/"");
  if (!repository) return tl::unexpected(repository.error());
  Result<RestoreSource> source = open_snapshot_source(*repository, run.selection);
  if (!source) return tl::unexpected(source.error());
  source->description.set_job_id(run.job_id);
  BlockingClient blocking_client(client);
  const BackupObserver observer = make_observer(world_);
  const Result<RestoreCounts> counts =
      compare_backup(blocking_client, kCallOptions, *source, observer)
          .and_then([&](const RestoreCounts& comparison) {
            return restore_backup(blocking_client, kCallOptions, *source, existing, comparison, observer);
          });
  if (!counts) return tl::unexpected(counts.error());

  TWINSTORE_PROBE("sim.restore_succeeded");
  run.restore.end = world_.now();
  run.restore.finished_keyspaces = {counts->finished_keyspaces().begin(), counts->finished_keyspaces().end()};
  for (const RestoreRun& other : runs_) {
    if (run.restore.first_run_start < run.restore.start && other.job_id != run.job_id &&
        other.restore.end >= run.restore.first_run_start)
      run.restore.ceded_ranges.push_back(other.restore.range);
  }
  for (const v1::Restore& range :
       find_omitted_ranges(list_restores(cluster_.get_map()).restores(), source->description))
    run.restore.omitted_ranges.push_back(KeyRange::from_bounds(range));
  for (ExactlyOnceModel::Restore& other : model_.restores) {
    if (is_repeating_ && contains_range(run.restore.range, other.range))
      other.end = std::min(other.end, world_.now());
  }
  if (existing == ExistingRecords::kKeep) return {};
  std::map<std::string, int64_t> values;
  return source
      ->read_records([&](const v1::Record& record) {
        values[record.key()] = record.value().integer();
        return Result<>();
      })
      .map([&] { run.restore.restored_values = std::move(values); });
}

const ExactlyOnceModel::Restore& RestoreOperator::repeat_failed_restore() {
  TWINSTORE_CHECK(is_stopped_ && is_idle() && has_failed_restore());
  is_repeating_ = true;
  const RestoreRun& run =
      *std::ranges::find(runs_, Time::max(), [](const auto& other) { return other.restore.end; });
  // The operator may abandon a restore for one of another backup.
  const Backup& other = random_.choose(backups_);
  start_restore(run.selection.prefix().starts_with(other.prefix) ? other : run.backup, run.selection);
  return model_.restores.back();
}

}  // namespace twinstore::sim
