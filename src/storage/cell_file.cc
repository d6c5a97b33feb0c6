#include "storage/cell_file.h"

#include <rocksdb/file_checksum.h>
#include <xxhash.h>

#include "disk/aligned_buffer.h"

namespace twinstore {
namespace {

constexpr size_t kReadBytes = size_t{256} << 10;

class FileHasher final : public rocksdb::FileChecksumGenerator {
 public:
  FileHasher() { TWINSTORE_CHECK(XXH3_64bits_reset(state_.get()) == XXH_OK); }

  [[nodiscard]] const char* Name() const override { return kFileChecksumName; }
  void Update(const char* data, size_t size) override { XXH3_64bits_update(state_.get(), data, size); }
  void Finalize() override {}
  [[nodiscard]] std::string GetChecksum() const override {
    return fmt::format("{:016x}", XXH3_64bits_digest(state_.get()));
  }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(), &XXH3_freeState};
};

class FileHasherFactory final : public rocksdb::FileChecksumGenFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "TwinstoreFileHasherFactory"; }
  std::unique_ptr<rocksdb::FileChecksumGenerator> CreateFileChecksumGenerator(
      const rocksdb::FileChecksumGenContext&) override {
    return std::make_unique<FileHasher>();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileChecksumGenFactory> create_file_checksum_factory() {
  return std::make_shared<FileHasherFactory>();
}

Result<> verify_file_checksum(Disk& disk, const CellFile& file) {
  const auto input = disk.open_file(file.path, FileAccess::kReadDirect);
  TWINSTORE_TRY_IO(input);
  const AlignedBuffer buffer(kReadBytes);
  FileHasher hasher;
  for (uint64_t offset = 0; offset < (*input)->get_size(); offset += kReadBytes) {
    const Result<size_t> size = (*input)->read(offset, buffer.get_span());
    TWINSTORE_TRY_IO(size);
    hasher.Update(buffer.data(), *size);
  }
  if (hasher.GetChecksum() == file.checksum) return {};
  return make_error(ErrorCode::kDataLoss, "{} has checksum {}, expected {}", file.path, hasher.GetChecksum(),
                    file.checksum);
}

}  // namespace twinstore
