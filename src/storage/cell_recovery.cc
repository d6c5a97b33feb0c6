#include "storage/cell_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>

#include "storage/cell_verification.h"
#include "storage/generation_set.h"
#include "upgrade/storage/shared_database.h"

namespace twinstore {
namespace {

bool is_data_loss(const auto& result) { return !result && result.error().code == ErrorCode::kDataLoss; }

// Omits the checksums in RocksDB's message, which vary if a block returns other wrong bytes in each read.
std::string identify_damage(const Error& error) {
  static const std::regex checksum_field("(stored|computed|type) = [0-9]+");
  return std::regex_replace(error.message, checksum_field, "");
}

// A missing directory has none.
Result<std::vector<std::string>> list_names(Disk& disk, const std::string& directory) {
  auto names = disk.list_directory(directory);
  if (!names && names.error().code == ErrorCode::kNotFound) return std::vector<std::string>();
  return names;
}

// Otherwise a second attempt would see the same wrong bytes.
void evict_cached_pages(Disk& disk, const std::string& directory) {
  for (const std::string& name : list_names(disk, directory).value_or(std::vector<std::string>())) {
    if (const auto file = disk.open_file(std::filesystem::path(directory) / name, FileAccess::kRead))
      (*file)->evict_pages(0, 0);
  }
}

// Returns kDataLoss only if two consecutive calls of `attempt`, which reads in `directory`, find the same
// damage. Different damage is kUnavailable. There are three calls, because RocksDB may describe the same
// damage otherwise in the first.
template <typename Attempt>
auto confirm_data_loss(Disk& disk, const std::string& directory, const Attempt& attempt)
    -> decltype(attempt()) {
  constexpr int kMaxAttemptCount = 3;
  std::string previous_damage;
  for (int count = 1;; ++count) {
    auto result = attempt();
    if (!is_data_loss(result)) return result;
    const std::string damage = identify_damage(result.error());
    if (std::exchange(previous_damage, damage) == damage) return result;
    if (count == kMaxAttemptCount) return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
    evict_cached_pages(disk, directory);
  }
}

// `shared` may be null.
Result<std::shared_ptr<Generation>> load_generation(CellContext& context, CellSpace space,
                                                    CellCatalog::Entry entry,
                                                    const std::shared_ptr<SharedDatabase>& shared,
                                                    CellOpenMode mode) {
  const GenerationId id{space, entry.directory_number};
  const auto create_base = [&](const std::string& key) {
    return shared ? shared->create_base(space, key) : nullptr;
  };
  if (entry.has_directory) {
    auto generation = std::make_shared<Generation>(context, id);
    return generation->load(mode, create_base).map([&] { return generation; });
  }
  if (!shared)
    return make_error(ErrorCode::kDataLoss, "volume {} is not migrated, and not readable", space.volume);
  return shared->read_header(space.volume).map([&](std::shared_ptr<const VolumeHeader> header) {
    return std::make_shared<Generation>(context, id, create_base(get_data_range().start), std::move(header));
  });
}

// A disk of an earlier format has none. Its catalog has the sequence number of its SharedDatabase, and lists
// no generation yet; `shared_volumes` then receives that database's volumes.
Result<CellCatalog> load_catalog(CellContext& context, uint64_t min_sequence,
                                 std::set<VolumeId>& shared_volumes) {
  Result<CellCatalog> catalog = read_cell_catalog(context.disk, context.directory);
  if (!catalog && catalog.error().code == ErrorCode::kNotFound) {
    const auto names = list_names(context.disk, context.directory);
    TWINSTORE_TRY_IO(names);
    if (std::ranges::any_of(*names,
                            [](const std::string& name) { return parse_directory_name(name).has_value(); }))
      return make_error(ErrorCode::kDataLoss, "{}", catalog.error().message);
    const auto shared = SharedDatabase::open(context, CellOpenMode::kReadOnly, 0);
    TWINSTORE_TRY_IO(shared);
    catalog = (*shared)->list_volumes().map([&](std::set<VolumeId> volumes) {
      shared_volumes = std::move(volumes);
      return CellCatalog{.sequence = (*shared)->get_sequence(), .shared_sequence = (*shared)->get_sequence()};
    });
  }
  if (!catalog || catalog->sequence >= min_sequence) return catalog;
  return make_error(ErrorCode::kDataLoss, "the cells end at sequence number {}, but {} was durable",
                    catalog->sequence, min_sequence);
}

// Null if the catalog needs none.
Result<std::shared_ptr<SharedDatabase>> open_shared_database(CellContext& context, const CellCatalog& catalog,
                                                             CellOpenMode mode) {
  if (!catalog.shared_sequence) return nullptr;
  return SharedDatabase::open(context, mode, *catalog.shared_sequence);
}

// Adds the volume's header to `survey`, and finishes a drop that a crash has interrupted.
Result<> survey_volume(CellDatabase& database, VolumeId volume, const std::shared_ptr<SharedDatabase>& shared,
                       bool verify_checksums, CellSurvey& survey) {
  CellContext& context = database.get_context();
  auto& entries = survey.catalog.generations;
  if (const auto first = entries.lower_bound({volume, 0});
      shared && (first == entries.end() || first->first.volume != volume)) {
    const auto spaces =
        confirm_data_loss(context.disk, context.directory, [&] { return shared->list_generations(volume); });
    TWINSTORE_TRY_IO(spaces);
    const uint64_t last_number = entries.empty() ? 0 : entries.rbegin()->second.directory_number;
    for (size_t index = 0; index < spaces->size(); ++index)
      entries[spaces->at(index)] = {last_number + index + 1, false};
  }
  std::shared_ptr<const VolumeHeader> newest;
  for (auto entry = entries.lower_bound({volume, 0}); entry != entries.end() && entry->first.volume == volume;
       ++entry) {
    const std::string directory =
        context.directory + '/' + format_directory_name({entry->first, entry->second.directory_number});
    const auto header = confirm_data_loss(context.disk, directory, [&]() -> Result<decltype(newest)> {
      const auto generation =
          load_generation(context, entry->first, entry->second, shared, CellOpenMode::kReadOnly);
      TWINSTORE_TRY_IO(generation);
      if (verify_checksums) {
        const auto findings = verify_generation(database, **generation);
        TWINSTORE_TRY_IO(findings);
        std::ranges::copy(*findings, std::back_inserter(survey.damaged_values));
      }
      return (*generation)->get_view()->header;
    });
    TWINSTORE_TRY_IO(header);
    if (*header && (!newest || newest->number < (*header)->number)) newest = *header;
  }
  if (!newest) return {};
  survey.headers[volume] = newest;
  std::erase_if(
      entries, [&](const auto& entry) { return entry.second.directory_number == newest->dropped_directory; });
  return {};
}

// Moves the entries of `directory` that `is_moved` accepts.
Result<> move_entries(Disk& disk, const std::string& directory, const std::filesystem::path& target,
                      absl::FunctionRef<bool(const std::string&)> is_moved) {
  const auto names = list_names(disk, directory);
  TWINSTORE_TRY_IO(names);
  TWINSTORE_TRY_IO(disk.create_directory(target));
  for (const std::string& name : *names) {
    if (is_moved(name))
      TWINSTORE_TRY_IO(disk.rename_file(std::filesystem::path(directory) / name, target / name));
  }
  return disk.sync_directory(target);
}

Result<> quarantine_volumes(CellDatabase& database, const CellSurvey& survey,
                            const std::filesystem::path& quarantine_directory) {
  CellContext& context = database.get_context();
  const std::filesystem::path target = quarantine_directory / "cells";
  TWINSTORE_TRY_IO(context.disk.create_directory(quarantine_directory));
  spdlog::error("the damaged cells are kept in {} until an operator removes them", target.string());
  if (survey.is_catalog_damaged)
    return move_entries(context.disk, context.directory, target, [](const std::string&) { return true; });
  TWINSTORE_TRY_IO(move_entries(context.disk, context.directory, target, [&](const std::string& name) {
    const std::optional<GenerationId> id = parse_directory_name(name);
    return id && survey.damaged_volumes.contains(id->space.volume);
  }));
  // Other volumes may still read these.
  for (const std::string& name : survey.shared_file_names) {
    const Result<> linked = context.disk.link_file(context.directory + '/' + name, target / name);
    if (!linked && linked.error().code != ErrorCode::kNotFound) return linked;
  }
  TWINSTORE_TRY_IO(context.disk.sync_directory(target));
  return move_entries(context.disk, database.get_values().get_directory().path, target / "values",
                      [&](const std::string& name) {
                        const auto id = parse_value_file_name(name);
                        return id && survey.damaged_volumes.contains(id->first.volume);
                      });
}

Result<> delete_unlisted_files(CellContext& context, const CellCatalog& catalog) {
  const auto names = context.disk.list_directory(context.directory);
  TWINSTORE_TRY_IO(names);
  for (const std::string& name : *names) {
    const std::string path = context.directory + '/' + name;
    if (name.ends_with(kTemporaryTableSuffix)) TWINSTORE_TRY_IO(context.disk.remove_file(path));
    const std::optional<GenerationId> id = parse_directory_name(name);
    if (!id) continue;
    const auto entry = catalog.generations.find(id->space);
    if (entry == catalog.generations.end() || entry->second != CellCatalog::Entry{id->directory_number, true})
      TWINSTORE_TRY_IO(context.disk.remove_directory(path));
  }
  return catalog.shared_sequence ? Result<>() : delete_shared_files(context);
}

}  // namespace

Result<> format_cells(CellDatabase& database) {
  CellContext& context = database.get_context();
  const auto names = list_names(context.disk, context.directory);
  TWINSTORE_TRY_IO(names);
  if (!std::ranges::all_of(*names, [](const std::string& name) { return name.ends_with(".tmp"); })) return {};
  TWINSTORE_TRY_IO(context.disk.create_directory(context.directory));
  return write_cell_catalog(context.disk, context.directory, {});
}

Result<CellSurvey> survey_cells(CellDatabase& database, CellChecks checks) {
  database.close();
  CellContext& context = database.get_context();
  std::set<VolumeId> volumes;
  Result<CellCatalog> catalog = confirm_data_loss(
      context.disk, context.directory, [&] { return load_catalog(context, checks.min_sequence, volumes); });
  if (is_data_loss(catalog)) {
    return CellSurvey{.catalog = {.sequence = checks.min_sequence},
                      .is_catalog_damaged = true,
                      .damage = {catalog.error().message}};
  }
  TWINSTORE_TRY_IO(catalog);
  CellSurvey survey{.catalog = std::move(*catalog)};
  const auto shared = confirm_data_loss(context.disk, context.directory, [&] {
    return open_shared_database(context, survey.catalog, CellOpenMode::kReadOnly);
  });
  if (is_data_loss(shared)) {
    survey.damage.push_back(shared.error().message);
    survey.catalog.shared_sequence.reset();
    const auto names = list_shared_file_names(context);
    TWINSTORE_TRY_IO(names);
    survey.shared_file_names.insert(names->begin(), names->end());
  } else {
    TWINSTORE_TRY_IO(shared);
  }
  for (const auto& [space, entry] : survey.catalog.generations) volumes.insert(space.volume);
  for (const VolumeId volume : volumes) {
    const Result<> result =
        survey_volume(database, volume, shared.value_or(nullptr), checks.verify_checksums, survey);
    if (!is_data_loss(result)) {
      TWINSTORE_TRY_IO(result);
      continue;
    }
    survey.damaged_volumes.insert(volume);
    if (shared && *shared) {
      for (std::string& name : (*shared)->list_file_names(volume))
        survey.shared_file_names.insert(std::move(name));
    }
    survey.damage.push_back(fmt::format("volume {}: {}", volume, result.error().message));
    std::erase_if(survey.catalog.generations,
                  [&](const auto& entry) { return entry.first.volume == volume; });
  }
  return survey;
}

Result<> open_cells(CellDatabase& database, CellSurvey survey,
                    const std::filesystem::path& quarantine_directory) {
  CellContext& context = database.get_context();
  for (const std::string& finding : survey.damage)
    spdlog::error("{} is damaged: {}", context.directory, finding);
  TWINSTORE_TRY_IO(context.disk.create_directory(context.directory));
  if (!survey.damage.empty()) TWINSTORE_TRY_IO(quarantine_volumes(database, survey, quarantine_directory));
  TWINSTORE_TRY_IO(context.disk.create_directory(database.get_values().get_directory().path));
  // This also repairs a damaged or outdated copy.
  CellCatalog& catalog = survey.catalog;
  ++catalog.sequence;
  TWINSTORE_TRY_IO(write_cell_catalog(context.disk, context.directory, catalog));
  TWINSTORE_TRY_IO(delete_unlisted_files(context, catalog));
  TWINSTORE_TRY_IO(database.get_values().remove_temporary_files());
  TWINSTORE_TRY_IO(context.budget.measure_capacity());

  const auto shared = open_shared_database(context, catalog, CellOpenMode::kExisting);
  TWINSTORE_TRY_IO(database.check_result(shared));
  Generations generations;
  for (const auto& [space, entry] : catalog.generations) {
    auto generation = load_generation(context, space, entry, *shared, CellOpenMode::kExisting);
    TWINSTORE_TRY_IO(database.check_result(generation));
    generations.push_back(std::move(*generation));
  }
  for (const ValueFinding& finding : survey.damaged_values)
    database.get_values().get_damage().add_finding(finding);
  return database.open(catalog, generations, *shared);
}

}  // namespace twinstore
