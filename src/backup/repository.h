#pragma once

#include <functional>
#include <optional>

#include "backup/object_cipher.h"
#include "backup/object_store.h"
#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/change.pb.h"
#include "twinstore/wire/repository.pb.h"

namespace twinstore {

using RepositoryBase = wire::RepositoryCatalog::Base;

// An object ends with the first page that reaches this size.
inline constexpr size_t kTargetObjectBytes = size_t{16} << 20;

// Tells the follower that a restore or an undo needs a moment.
struct RestoreMarker {
  Timestamp source_version = 0;
  // The cluster's time, with random low digits. It only gives the marker's age, and does not order markers.
  Timestamp begin_micros = 0;

  bool operator==(const RestoreMarker&) const = default;
};

// The objects of one backup (docs/backup.md). The const methods are thread-safe,
// except that read_segments() and check_segments() use get_catalog().
//
// The store is not trusted. An object counts as written once it has been read back, and as missing once two
// reads have not found it; a listing only saves reads of the objects that it has. No object but the catalog
// and its spare is ever replaced.
//
// Every write first checks that the location still holds this backup. It fails with kUnavailable while the
// location holds none, and with kFailedPrecondition if it holds another.
class Repository {
 public:
  // `location` is a directory or an s3:// URL. If it has no catalog, the catalog's id is empty. Without a
  // `key_file`, the objects are not secret. `directory_timeout` is for add_store_timeout(); S3 has timeouts
  // of its own.
  static Result<Repository> open(const std::string& location, const std::filesystem::path& key_file,
                                 std::optional<Duration> directory_timeout = std::nullopt);
  static Result<Repository> open(std::string location, std::unique_ptr<ObjectStore> store,
                                 ObjectCipher cipher);
  // Fails if there is no catalog.
  static Result<Repository> open_existing(const std::string& location, const std::filesystem::path& key_file,
                                          std::optional<Duration> directory_timeout = std::nullopt);

  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] bool is_directory() const;
  // The location, for a process with another working directory.
  [[nodiscard]] std::string get_absolute_location() const {
    return is_directory() ? store_->get_address() : location_;
  }
  // Empty if there is no catalog.
  [[nodiscard]] const std::string& get_id() const { return id_; }
  [[nodiscard]] const ObjectCipher& get_cipher() const { return cipher_; }
  [[nodiscard]] const wire::RepositoryCatalog& get_catalog() const { return catalog_; }
  // Permits reads of the records in a base without is_history_checked.
  void accept_unchecked_bases() { accepts_unchecked_bases_ = true; }
  [[nodiscard]] bool accepts_unchecked_bases() const { return accepts_unchecked_bases_; }
  // `observer` runs before each read of an object, on the reading thread.
  void set_read_observer(std::function<void()> observer) { read_observer_ = std::move(observer); }
  // Identifies the repository in the cluster's status. A copy has another id. It is empty if there is no
  // catalog, and otherwise needs an earlier reload_catalog().
  [[nodiscard]] std::string make_status_id() const;
  // Fails with kAlreadyExists if the location has no catalog, and is not empty. See also
  // ObjectStore::check_features().
  [[nodiscard]] Result<> check_store() const;
  Result<> reload_catalog();
  // Reloads the catalog. Returns true if its oldest base has expired, so that a failed read should be
  // repeated.
  [[nodiscard]] bool reload_after_expiry();
  // The first call creates the repository, and chooses its id. A later one fails with kUnavailable if the
  // stored catalog is not get_catalog(). Call reload_catalog() after any failure.
  Result<> write_catalog(wire::RepositoryCatalog catalog);
  // Copies the catalog to its spare, unless this object has done so since the last change that a repair
  // needs.
  Result<> update_spare_catalog();
  // Returns whether the spare has all that a repair needs. Fails if it is missing, damaged or another
  // backup's.
  [[nodiscard]] Result<bool> is_spare_catalog_current() const;

  // A read fails with kNotFound if the object is missing, and a creation with kAlreadyExists if it is not.
  [[nodiscard]] Result<wire::ChangeSegment> read_segment(uint64_t index) const;
  [[nodiscard]] Result<> create_segment(uint64_t index, const wire::ChangeSegment& segment) const;
  [[nodiscard]] Result<> remove_segment(uint64_t index) const;
  // The index after the last segment that `catalog` requires or the store has.
  [[nodiscard]] Result<uint64_t> find_segment_end(const wire::RepositoryCatalog& catalog) const;
  // The first index in [first, end) that is missing and not skipped, or `end`.
  [[nodiscard]] Result<uint64_t> find_missing_segment(const wire::RepositoryCatalog& catalog, uint64_t first,
                                                      uint64_t end) const;
  // Fails with kDataLoss if a segment since the oldest base is missing.
  [[nodiscard]] Result<> check_segments() const;
  // Reads those of [first, end) that are not skipped, in order and with read-ahead. Fails unless each
  // continues the one before, or begins a feed.
  Result<> read_segments(uint64_t first, uint64_t end,
                         const std::function<Result<>(wire::ChangeSegment&)>& handle_segment) const;

  // Fails with kDataLoss if the chunk does not match the complete `base`, as one of another writer may.
  [[nodiscard]] Result<wire::BaseChunk> read_chunk(const RepositoryBase& base, int partition,
                                                   uint64_t index) const;
  [[nodiscard]] Result<> create_chunk(const RepositoryBase& base, int partition, uint64_t index,
                                      const wire::BaseChunk& chunk) const;
  [[nodiscard]] Result<> remove_chunk(const RepositoryBase& base, int partition, uint64_t index) const;
  // Whether no chunk of the complete `base` is missing.
  [[nodiscard]] Result<bool> has_all_chunks(const RepositoryBase& base) const;
  // The names that are stored under the name of `base`, which only depends on its first_segment.
  [[nodiscard]] Result<std::vector<std::string>> list_base_names(const RepositoryBase& base) const;
  // The number of chunks that the partition has so far.
  [[nodiscard]] Result<uint64_t> count_chunks(const RepositoryBase& base, int partition) const;

  // It reads only names, because another user may own the objects.
  [[nodiscard]] Result<std::vector<RestoreMarker>> list_markers() const;
  [[nodiscard]] Result<v1::Restore> read_marker(const RestoreMarker& marker) const;
  // First appends its name to a log of consecutively numbered objects, which reads can find without a
  // listing.
  [[nodiscard]] Result<> create_marker(const RestoreMarker& marker, const v1::Restore& restore) const;
  // Whether that log, from `min_begin_micros` on, has an existing marker of a version below `end_version`.
  [[nodiscard]] Result<bool> has_logged_marker(Timestamp end_version, Timestamp min_begin_micros) const;
  [[nodiscard]] Result<> remove_marker(const RestoreMarker& marker) const;

 private:
  // A store that holds this backup.
  struct PinnedStore {
    std::unique_ptr<ObjectStore> store;
    std::string catalog_object;
  };

  Repository(std::string location, std::unique_ptr<ObjectStore> store, ObjectCipher cipher)
      : location_(std::move(location)), store_(std::move(store)), cipher_(std::move(cipher)) {}

  template <typename Message>
  Result<Message> decode_message(const std::string& name, std::string_view object) const;
  template <typename Message>
  Result<Message> read_message(const std::string& name) const;
  [[nodiscard]] Result<bool> has_object(const std::string& name) const;
  [[nodiscard]] Result<PinnedStore> pin_store() const;
  Result<> load_catalog(std::string object);
  [[nodiscard]] Result<> check_location_is_empty() const;
  [[nodiscard]] Result<> create_message(const std::string& name,
                                        const google::protobuf::Message& message) const;
  // The result is sorted.
  [[nodiscard]] Result<std::vector<std::string>> list_names(const std::string& prefix,
                                                            const std::string& start_after = "") const;
  // The index after the last object of a sequence, and at least `end`. Every name starts with `prefix`.
  [[nodiscard]] Result<uint64_t> find_sequence_end(
      const std::string& prefix, uint64_t end, const std::function<std::string(uint64_t)>& get_name) const;

  std::string location_;
  std::unique_ptr<ObjectStore> store_;
  ObjectCipher cipher_;
  // Apart from `catalog_`, which may be replaced while other threads write objects.
  std::string id_;
  // Of the location as of reload_catalog(), so that an unmount does not change it.
  std::string instance_id_;
  wire::RepositoryCatalog catalog_;
  // `catalog_` as it is stored.
  std::string catalog_object_;
  // What a repair needs of the spare catalog, if this object has written it.
  std::optional<std::string> spare_layout_;
  bool accepts_unchecked_bases_ = false;
  std::function<void()> read_observer_ = [] {};
};

// Whether a read failed because of its object, and not because of the whole store.
bool is_object_damage(const Error& error);
// `index`, or the end of the skip that contains it.
uint64_t pass_skip(const wire::RepositoryCatalog& catalog, uint64_t index);
// The index after the last segment before `end` that is not skipped.
uint64_t rewind_skip(const wire::RepositoryCatalog& catalog, uint64_t end);
// Whether `age` has passed since the completion of `base`, a RepositoryBase or an Origin. `now` is this
// machine's time. After the cluster's clocks were ahead its versions advance slowly, so either clock
// suffices.
template <typename Base>
bool has_reached_age(const wire::RepositoryCatalog& catalog, const Base& base, Duration age, Timestamp now) {
  return catalog.saved_version() >= base.version() + age / 1us ||
         (base.finish_micros() != 0 && now >= base.finish_micros() + age / 1us);
}
uint64_t count_base_chunks(const RepositoryBase& base);
// Starts the names of the partition's chunks. It is equal in all bases that have those chunks.
std::string get_chunk_prefix(const RepositoryBase& base, int partition);
// `base`, with all partitions empty but the one at `index` and its shared partition.
RepositoryBase isolate_partition(const RepositoryBase& base, int index);

uint64_t hash_change_token(const std::string& token);
Result<wire::ChangePosition> parse_change_token(const std::string& token);

// The lowest index in [first, end) that satisfies `is_reached`, or `end`. All higher indexes satisfy it too.
Result<uint64_t> find_first_index(uint64_t first, uint64_t end,
                                  const std::function<Result<bool>(uint64_t)>& is_reached);

}  // namespace twinstore
