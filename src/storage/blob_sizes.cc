#include "storage/blob_sizes.h"

#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/utilities/debug.h>

#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

constexpr size_t kPageKeyCount = 1000;

// RocksDB's blob index is a type byte, and then the file number, the offset and the size as varints.
uint64_t decode_blob_size(const std::string& index) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(index.data()),
                                               static_cast<int>(index.size()));
  uint64_t field = 0;
  const bool is_valid =
      input.Skip(1) && input.ReadVarint64(&field) && input.ReadVarint64(&field) && input.ReadVarint64(&field);
  return is_valid ? field : 0;
}

}  // namespace

Result<> BlobSizes::measure_volume(rocksdb::DB& database, VolumeId volume,
                                   const std::atomic<bool>& is_cancelled) {
  EncodedKeyRange range = get_prefix_range(encode_volume_key(kCellKeyTag, volume));
  std::map<CellSpace, uint64_t> sizes;
  std::vector<rocksdb::KeyVersion> versions;
  do {
    TWINSTORE_TRY_IO(convert_status(
        rocksdb::GetAllKeyVersions(&database, range.start, range.end, kPageKeyCount, &versions)));
    for (const rocksdb::KeyVersion& version : versions) {
      // A key's newest version comes first.
      if (version.user_key < range.start) continue;
      range.start = version.user_key + '\0';
      if (version.GetTypeName() == "TypeBlobIndex")
        sizes[decode_space(version.user_key)] += decode_blob_size(version.value);
    }
  } while (versions.size() == kPageKeyCount && !is_cancelled);
  const std::lock_guard lock(mutex_);
  std::erase_if(sizes_, [&](const auto& entry) { return entry.first.volume == volume; });
  sizes_.merge(sizes);
  return {};
}

void BlobSizes::subtract_bytes(CellSpace space, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  sizes_[space] -= std::min(sizes_[space], byte_count);
}

uint64_t BlobSizes::get_space_bytes(CellSpace space) const {
  const std::lock_guard lock(mutex_);
  const auto entry = sizes_.find(space);
  return entry == sizes_.end() ? 0 : entry->second;
}

uint64_t BlobSizes::get_volume_bytes(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (auto entry = sizes_.lower_bound({volume, 0}); entry != sizes_.end() && entry->first.volume == volume;
       ++entry)
    bytes += entry->second;
  return bytes;
}

}  // namespace twinstore
