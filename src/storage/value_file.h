#pragma once

#include <memory>
#include <span>

#include "disk/direct_appender.h"
#include "storage/disk_store.h"
#include "storage/value_reference.h"

// A value file holds large values of one generation of one volume, back to back. Everything here blocks.

namespace twinstore {

// The directory of one database's value files.
struct ValueDirectory {
  [[nodiscard]] std::string get_file_path(CellSpace space, ValueFileNumber number) const;

  Disk& disk;
  std::string path;
};

// Holds the log's files, each as generation 0 of its volume.
ValueDirectory get_log_value_directory(Disk& disk);

// Empty if `name` is not that of a value file.
std::optional<std::pair<CellSpace, ValueFileNumber>> parse_value_file_name(const std::string& name);

class ValueWriter {
 public:
  // `access` is kCreate, kUpdate to continue the file, or kCreateDirect for a file that is synced only once.
  static Result<ValueWriter> open(const ValueDirectory& directory, CellSpace space, ValueFileNumber number,
                                  FileAccess access);

  // `checksum` is that of `value`.
  Result<ValueExtent> append(std::string_view value, uint64_t checksum);
  // Makes the file and its name durable.
  Result<> sync();
  // Frees the descriptor and the buffer after sync(). Only the getters may follow.
  void close_file();

  [[nodiscard]] ValueFileNumber get_number() const { return number_; }
  [[nodiscard]] uint64_t get_size() const;

 private:
  const ValueDirectory* directory_ = nullptr;
  ValueFileNumber number_ = 0;
  std::unique_ptr<DiskFile> file_;
  std::optional<DirectAppender> appender_;
  bool is_new_ = false;
  // The device has the bytes before this offset.
  uint64_t written_offset_ = 0;
};

// Keeps the last file open. A missing file, a short one and a checksum mismatch are kDataLoss.
class ValueReader {
 public:
  ValueReader(const ValueDirectory& directory, CellSpace space) : directory_(directory), space_(space) {}

  [[nodiscard]] CellSpace get_space() const { return space_; }
  Result<> read_cached(const ValueExtent& extent, std::string& value);
  // Reads the value from the device, bypassing all caches, and reads ahead if it follows the previous one.
  // The result is valid until the next call. Do not mix it with read_cached().
  Result<std::string_view> read_uncached(const ValueExtent& extent);
  // Frees the descriptor. The last result stays valid.
  void close_file() { file_.reset(); }

 private:
  Result<size_t> read_range(ValueFileNumber number, FileAccess access, uint64_t offset,
                            std::span<char> buffer);
  // Gives `value` the extent's version, and checks it.
  [[nodiscard]] Result<std::string_view> finish_value(const ValueExtent& extent, std::span<char> value) const;

  const ValueDirectory& directory_;
  const CellSpace space_;
  ValueFileNumber number_ = 0;
  std::unique_ptr<DiskFile> file_;
  // Holds `buffered_range_` of the open file.
  std::optional<AlignedBuffer> buffer_;
  ByteRange buffered_range_;
  uint64_t previous_end_ = 0;
};

}  // namespace twinstore
