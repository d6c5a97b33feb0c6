#include "storage/identity_files.h"

#include <regex>

#include "storage/disk_layout.h"
#include "storage/encoding.h"
#include "storage/log_catalog.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kIncarnationsMagic = "TWININCA";
constexpr std::string_view kUuidPrefix = "uuid-";

bool is_missing_or_damaged(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kDataLoss;
}

// No damage to the contents of files can erase a name.
Result<> create_empty_file(Disk& disk, const std::string& name) {
  const std::string path = disk.get_directory() / name;
  const Result<bool> exists = disk.has_path(path);
  TWINSTORE_TRY_IO(exists);
  if (!*exists) TWINSTORE_TRY_IO(disk.open_file(path, FileAccess::kCreate));
  return disk.sync_directory(disk.get_directory());
}

}  // namespace

Result<DiskIdentity> read_disk_identity(Disk& disk) {
  static const std::regex label_pattern(R"(cluster-(.*)\.disk-(\d{1,9}))");
  const auto names = disk.list_directory(disk.get_directory());
  TWINSTORE_TRY_IO(names);
  DiskIdentity identity;
  for (const std::string& name : *names) {
    if (std::smatch match; std::regex_match(name, match, label_pattern))
      identity.labels.push_back({match[1], static_cast<DiskId>(std::stoul(match[2]))});
    if (name.starts_with(kUuidPrefix)) identity.recorded_uuids.push_back(name.substr(kUuidPrefix.size()));
    const std::filesystem::path path = disk.get_directory() / name;
    identity.has_data |= path == get_manifest_path(disk) || path == get_log_directory(disk) ||
                         path == get_cell_directory(disk);
  }
  const auto catalog = read_whole_file(disk, get_manifest_path(disk)).and_then(decode_manifest);
  if (catalog) {
    identity.uuid = catalog->uuid;
  } else if (!is_missing_or_damaged(catalog.error())) {
    return tl::unexpected(catalog.error());
  }
  return identity;
}

Result<> write_label(Disk& disk, const DiskLabel& label) {
  return create_empty_file(disk, format_label(label));
}

Result<> record_uuid(Disk& disk, const std::string& uuid) {
  return create_empty_file(disk, std::string(kUuidPrefix) + uuid);
}

Result<> remove_recorded_uuids(Disk& disk, const DiskIdentity& identity) {
  for (const std::string& uuid : identity.recorded_uuids)
    TWINSTORE_TRY_IO(disk.remove_file(disk.get_directory() / (std::string(kUuidPrefix) + uuid)));
  return {};
}

Result<std::vector<Incarnation>> store_incarnation(Disk& disk, const DiskClaim& claim) {
  const std::filesystem::path path = disk.get_directory() / "incarnations";
  const Result<std::string> contents = read_whole_file(disk, path);
  const auto body =
      contents.and_then([](const std::string& data) { return decode_envelope(kIncarnationsMagic, data); });
  if (!body && !is_missing_or_damaged(body.error())) return tl::unexpected(body.error());
  std::vector<Incarnation> incarnations;
  for (ByteReader reader(body.value_or("")); reader.is_valid() && !reader.get_remainder().empty();)
    incarnations.push_back(reader.read_integer<Incarnation>());
  add_incarnation(incarnations, claim);
  std::string new_body;
  for (const Incarnation incarnation : incarnations) append_integer(new_body, incarnation);
  TWINSTORE_TRY_IO(disk.replace_file(path, encode_envelope(kIncarnationsMagic, new_body)));
  return incarnations;
}

}  // namespace twinstore
