#pragma once

#include <map>
#include <mutex>

#include "storage/key_filter.h"
#include "storage/value_damage.h"
#include "storage/value_file.h"
#include "storage/value_log_index.h"

namespace twinstore {

using ValueFileSizes = std::map<ValueFileNumber, uint64_t>;

// What one pass over a generation's value index found.
struct ValueIndexSummary {
  void add_entry(std::string_view key, const ValueExtent& extent);

  std::vector<ValueExtent> extents;
  std::vector<uint64_t> key_hashes;
  // Every `sample_interval`-th key.
  std::vector<std::string> sample_keys;
  size_t sample_interval = 1;
};

// Large values that a generation takes over from the previous one, without copying them.
struct InheritedValues {
  std::set<ValueFileNumber> files;
  uint64_t byte_count = 0;
  std::vector<uint64_t> key_hashes;
};

// The value files of one database, and which keys may refer to them. It is kept only in memory. Thread-safe,
// but begin_index_scan() and the remove methods must not run between the values of a write and their
// references.
class ValueCatalog {
 public:
  ValueCatalog(Disk& disk, std::string path) : directory_{disk, std::move(path)} {}

  [[nodiscard]] const ValueDirectory& get_directory() const { return directory_; }

  // Lists the directory. `indexed_spaces` have entries in the value index. Blocks.
  Result<> load(const std::vector<CellSpace>& indexed_spaces);
  // Deletes the files at the paths that an earlier process reserved. Blocks.
  Result<> remove_temporary_files();
  ValueFileNumber reserve_number();
  std::string reserve_temporary_path();
  // Opens the file to which `space` appends. That is never a file of an earlier process. Blocks.
  Result<ValueWriter> open_writer(CellSpace space);
  // Records that `writer` has stored `value_bytes` more bytes, for the keys with `key_hashes`.
  void add_values(CellSpace space, const ValueWriter& writer, uint64_t value_bytes,
                  std::span<const uint64_t> key_hashes);

  [[nodiscard]] DamagedValueSet& get_damage() { return damage_; }
  [[nodiscard]] ValueLogIndex& get_log_index() { return log_index_; }
  // Like a write and add_values(), but without writing, if the log has the cell's value in one of its files.
  // Blocks.
  Result<std::optional<ValueExtent>> try_adopt(CellSpace space, std::string_view key, std::string_view cell);
  // Deletes the log's link to a file of `size` bytes, to which no entry refers any more. Blocks.
  Result<> release_logged_file(VolumeId volume, ValueFileNumber number, uint64_t size);

  // Gives the new `target` a durable hard link to each file of `source`. Blocks.
  Result<> link_files(CellSpace source, CellSpace target);
  // The spaces with a link to the file.
  [[nodiscard]] std::vector<CellSpace> list_file_spaces(ValueFileNumber number) const;

  // False once `space` has been scanned, since what that scan found dead may still be freed.
  [[nodiscard]] bool can_inherit_values(CellSpace space) const;
  // Like a write and add_values(), but by durable links to files of `source`. Requires can_inherit_values().
  // Blocks.
  Result<> inherit_values(CellSpace source, CellSpace target, const InheritedValues& values);

  // Call before `space` stores a placeholder. Record the returned finding once it is visible.
  ValueFinding add_placeholder(CellSpace space, std::string_view key, const ValueExtent& extent);

  [[nodiscard]] bool has_values(CellSpace space) const;
  // Call before a key is overwritten or deleted. False if it certainly has no large value.
  bool release_key(CellSpace space, std::string_view key);
  // Call before `generation` of `volume` is deleted, or all of them. Returns the size of their large values.
  uint64_t release_range(VolumeId volume, std::optional<uint32_t> generation);

  // The generations whose index should be read again, because values may have died or many were added.
  [[nodiscard]] std::vector<CellSpace> list_changed_spaces() const;
  // Call before and after reading the index of `space`. A byte of the returned files that the index does
  // not refer to is dead, unless was_logged().
  ValueFileSizes begin_index_scan(CellSpace space);
  // Whether the log still needed the file when the last scan began.
  [[nodiscard]] bool was_logged(CellSpace space, ValueFileNumber number) const;
  void finish_index_scan(CellSpace space, const ValueIndexSummary& summary);
  // Forgets a file, unless it has grown beyond `size`. Returns whether it did.
  bool remove_file(CellSpace space, ValueFileNumber number, uint64_t size);
  // Forgets `space` if it has no file. It can then inherit values again, so delete the file's link first.
  void remove_empty_space(CellSpace space);

  // Those that may have large values.
  [[nodiscard]] std::vector<CellSpace> list_spaces() const;
  [[nodiscard]] std::map<CellSpace, ValueFileSizes> list_files() const;
  // The approximate size of the live large values of `space` from `start_key` on.
  [[nodiscard]] uint64_t estimate_bytes(CellSpace space, std::string_view start_key) const;
  [[nodiscard]] uint64_t estimate_volume_bytes(VolumeId volume) const;

 private:
  struct Space {
    ValueFileSizes file_sizes;
    // 0 if the next value starts a new file.
    ValueFileNumber active_file = 0;
    // Matches every key with a large value.
    RebuiltFilter filter{KeyFilter(0)};
    bool needs_scan = false;
    bool was_scanned = false;
    uint64_t scanned_bytes = 0;
    // Since the last scan began.
    uint64_t added_bytes = 0;
    std::vector<std::string> sample_keys;
    std::set<ValueFileNumber> logged_files;
    // Those of its files that are known to be links to the log's current file of the same number.
    std::set<ValueFileNumber> adopted_files;
    // The file of each staged cell that was adopted, by the hash of its key. `filter` need not match these.
    std::map<uint64_t, ValueFileNumber> staged_files;
  };

  // Returns false if the log has released the file, another generation has it, or `space` has another
  // file of that number.
  Result<bool> try_link_file(CellSpace space, ValueFileNumber number);

  // Makes the name in `target` a link to the file of `source`, whatever it was before. Does nothing if that
  // file is missing, which damages only its values.
  Result<> link_file(CellSpace source, CellSpace target, ValueFileNumber number) const;

  const ValueDirectory directory_;
  DamagedValueSet damage_;
  ValueLogIndex log_index_;
  mutable std::mutex mutex_;
  std::map<CellSpace, Space> spaces_;
  ValueFileNumber last_number_ = 0;
};

}  // namespace twinstore
