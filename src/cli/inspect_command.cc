#include <fmt/chrono.h>

#include <boost/json.hpp>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "storage/disk_inspection.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {
namespace {

namespace json = boost::json;

constexpr int kExitDamageFound = 2;

// (0, 0) if nothing is applied.
Result<wire::Checkpoint> parse_applied_position(VolumeId id, const InspectedVolume& volume) {
  wire::ReplicaHeader header;
  if (header.ParseFromString(volume.header)) return header.checkpoint();
  return make_error(ErrorCode::kDataLoss, "the header of volume {} is not a ReplicaHeader", id);
}

void print_inspection_json(const DiskInspection& disk,
                           const std::map<VolumeId, wire::Checkpoint>& positions) {
  json::array volumes;
  for (const auto& [id, volume] : disk.volumes) {
    json::array runs;
    for (const LogRun& run : volume.runs) {
      runs.push_back({{"epoch", run.epoch}, {"first", run.first}, {"last", run.last}});
    }
    volumes.push_back({{"id", id},
                       {"appliedEpoch", positions.at(id).epoch()},
                       {"appliedIndex", positions.at(id).index()},
                       {"logRuns", runs}});
  }
  fmt::print("{}\n", json::serialize(json::object{{"formatVersion", disk.format_version},
                                                  {"uuid", disk.uuid},
                                                  {"writeCounter", disk.write_counter},
                                                  {"lastVerificationMicros", disk.last_verification_micros},
                                                  {"quarantinedBytes", disk.quarantined_bytes},
                                                  {"volumes", volumes},
                                                  {"damage", json::value_from(disk.damage)}}));
}

void print_inspection_text(const DiskInspection& disk,
                           const std::map<VolumeId, wire::Checkpoint>& positions) {
  const auto verification_time = static_cast<std::time_t>(disk.last_verification_micros / 1'000'000);
  print_table({{"format version", std::to_string(disk.format_version)},
               {"uuid", disk.uuid.empty() ? "unknown" : disk.uuid},
               {"write counter", std::to_string(disk.write_counter)},
               {"last verification",
                verification_time == 0 ? "never" : fmt::format("{:%FT%TZ}", fmt::gmtime(verification_time))},
               {"quarantined bytes", std::to_string(disk.quarantined_bytes)}});
  std::vector<std::vector<std::string>> rows{{"VOLUME", "APPLIED (EPOCH:INDEX)", "LOG (EPOCH:FIRST-LAST)"}};
  for (const auto& [id, volume] : disk.volumes) {
    std::vector<std::string> runs;
    runs.reserve(volume.runs.size());
    for (const LogRun& run : volume.runs)
      runs.push_back(fmt::format("{}:{}-{}", run.epoch, run.first, run.last));
    rows.push_back({std::to_string(id),
                    fmt::format("{}:{}", positions.at(id).epoch(), positions.at(id).index()),
                    fmt::to_string(fmt::join(runs, " "))});
  }
  fmt::print("\n");
  print_table(rows);
  fmt::print("\n{}", disk.damage.empty() ? "no damage found\n" : "");
  for (const std::string& finding : disk.damage) fmt::print("damage: {}\n", finding);
}

Result<int> run_inspection(const std::string& directory, bool is_json) {
  Result<DiskInspection> disk = inspect_disk(directory);
  if (!disk) return tl::unexpected(disk.error());
  std::map<VolumeId, wire::Checkpoint> positions;
  for (const auto& [id, volume] : disk->volumes) {
    const auto position = parse_applied_position(id, volume);
    if (!position) disk->damage.push_back(position.error().message);
    positions[id] = position.value_or(wire::Checkpoint());
  }
  (is_json ? print_inspection_json : print_inspection_text)(*disk, positions);
  return disk->damage.empty() ? 0 : kExitDamageFound;
}

void add_inspect_command(CLI::App& app) {
  auto directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "inspect", "Describe and verify a stopped disk without changing it; exits with 2 if it is damaged");
  command->add_option("DIR", *directory, "The disk's directory")->check(check_path_argument)->required();
  auto is_json = std::make_shared<bool>();
  command->add_flag("--json", *is_json, "Print JSON");
  set_action(*command, [directory, is_json] { return run_inspection(*directory, *is_json); });
}

const CommandRegistration kRegistration(add_inspect_command);

}  // namespace
}  // namespace twinstore
