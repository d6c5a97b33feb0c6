#include "storage/disk_files.h"

#include <array>
#include <regex>

#include "storage/disk_layout.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

using enum FileVerifier;

// A pattern with kEnvelope or `is_required` names its directory literally.
constexpr auto kFileKinds = std::to_array<DiskFileKind>({
    {R"(cluster-.*\.disk-\d+)", kNone, true},
    {"uuid-.*", kNone, true},
    {"incarnations", kEnvelope, true},
    {"manifest", kRecovery},
    {"verification", kEnvelope},
    {"reserve", kNone},
    {R"(log/\d+\.segment)", kRecovery},
    {R"(log-values/.*\.values)", kRecovery},
    {"log-values/last-indexes", kEnvelope},
    {"cells/catalog-1", kEnvelope, true},
    {"cells/catalog-2", kEnvelope, true},
    {"cells/[^/]+/state", kRecovery},
    {"cells/[^/]+/CURRENT", kRecovery},
    {R"(cells/[^/]+/MANIFEST-\d+)", kRecovery},
    {R"(cells/[^/]+/\d+\.sst)", kRecovery},
    {R"(cells/[^/]+/outcomes-\d+\.sst)", kRecovery},
    {R"(cells/[^/]+/(IDENTITY|LOCK|\d+\.log))", kNone},
    {R"(cells/values/.*\.values)", kRecovery},
    {R"(.*\.(tmp|dbtmp|free|suspect)|quarantine/.*)", kNone},
});

Result<std::vector<std::string>> find_files_of_kind(Disk& disk, const std::string& pattern) {
  const std::string directory = pattern.substr(0, pattern.rfind('/') + 1);
  const auto names = disk.list_directory(disk.get_directory() / directory);
  std::vector<std::string> paths;
  if (!names && names.error().code == ErrorCode::kNotFound) return paths;
  TWINSTORE_TRY_IO(names);
  const std::regex expression(pattern);
  for (const std::string& name : *names) {
    if (std::regex_match(directory + name, expression)) paths.push_back(directory + name);
  }
  return paths;
}

// The checksum covers the magic.
Result<> verify_envelope(const std::string& data) {
  constexpr size_t kMagicBytes = 8;
  return decode_envelope(data.substr(0, kMagicBytes), data).map([](std::string_view) {});
}

}  // namespace

std::span<const DiskFileKind> list_disk_file_kinds() { return kFileKinds; }

Result<std::vector<std::string>> verify_disk_files(Disk& disk) {
  // Earlier formats have no catalog, and lack some of the other files.
  const auto catalogs = find_files_of_kind(disk, "cells/catalog-[12]");
  TWINSTORE_TRY_IO(catalogs);
  std::vector<std::string> damage;
  for (const DiskFileKind& kind : kFileKinds) {
    if (kind.verifier != kEnvelope && !kind.is_required) continue;
    const auto paths = find_files_of_kind(disk, kind.pattern);
    TWINSTORE_TRY_IO(paths);
    if (paths->empty() && kind.is_required && !catalogs->empty())
      damage.push_back(fmt::format("the file {} is missing", kind.pattern));
    if (kind.verifier != kEnvelope) continue;
    for (const std::string& path : *paths) {
      const Result<> verified = read_whole_file(disk, disk.get_directory() / path).and_then(verify_envelope);
      if (verified) continue;
      if (verified.error().code != ErrorCode::kDataLoss) return tl::unexpected(verified.error());
      damage.push_back(fmt::format("{}: {}", path, verified.error().message));
    }
  }
  return damage;
}

}  // namespace twinstore
