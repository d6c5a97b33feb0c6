#pragma once

#include <functional>

#include "backup/index_set.h"
#include "backup/object_cipher.h"
#include "backup/object_store.h"
#include "common/ids.h"
#include "twinstore/wire/change.pb.h"
#include "twinstore/wire/repository.pb.h"

namespace twinstore {

using RepositoryBase = wire::RepositoryCatalog::Base;

// An object ends with the first page that reaches this size.
inline constexpr size_t kTargetObjectBytes = size_t{16} << 20;

// A restore into another cluster, which the follower's cluster does not list.
struct RestoreMarker {
  Timestamp source_version = 0;
  // On the clock of the machine that runs the restore.
  Timestamp begin_micros = 0;
};

// The objects of one continuous backup (docs/continuous-backup.md). The const methods are thread-safe.
//
// Every write first checks that the location still holds this backup. It fails with kUnavailable while the
// location holds none, and with kFailedPrecondition if it holds another.
class Repository {
 public:
  // `location` is a directory or an s3:// URL. If it has no catalog, the catalog's id is empty.
  static Result<Repository> open(const std::string& location, const std::filesystem::path& key_file);
  // Fails if there is no catalog.
  static Result<Repository> open_existing(const std::string& location, const std::filesystem::path& key_file);

  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] const wire::RepositoryCatalog& get_catalog() const { return catalog_; }
  // Identifies the repository in the cluster's status. A copy has another id. It is empty if there is no
  // catalog, and otherwise needs an earlier reload_catalog().
  [[nodiscard]] std::string make_status_id() const;
  // See ObjectStore::check_features().
  [[nodiscard]] Result<> check_store() const { return store_->check_features(); }
  Result<> reload_catalog();
  // Reloads the catalog. Returns true if its oldest base has expired, so that a failed read should be
  // repeated.
  [[nodiscard]] bool reload_after_expiry();
  // The first call creates the repository, and chooses its id. A later one fails with kUnavailable if the
  // stored catalog is not get_catalog(). Call reload_catalog() after any failure.
  Result<> write_catalog(wire::RepositoryCatalog catalog);

  // A read fails with kNotFound if the object is missing, and a creation with kAlreadyExists if it is not.
  [[nodiscard]] Result<wire::ChangeSegment> read_segment(uint64_t index) const;
  [[nodiscard]] Result<> create_segment(uint64_t index, const wire::ChangeSegment& segment) const;
  [[nodiscard]] Result<> remove_segment(uint64_t index) const;
  // Moves the segment to a name that nothing reads, and returns that name. Fails unless it is damaged, and
  // for all but one of concurrent callers.
  [[nodiscard]] Result<std::string> quarantine_segment(uint64_t index) const;
  // The stored segments from the index `first` on.
  [[nodiscard]] Result<IndexSet> list_segments(uint64_t first) const;
  // Fails with kDataLoss if a segment between the oldest base and the last segment or base is missing.
  [[nodiscard]] Result<> check_segments() const;
  // Reads [first, end) of one feed in order, with read-ahead. Fails unless each continues the one before.
  Result<> read_segments(uint64_t first, uint64_t end,
                         const std::function<Result<>(wire::ChangeSegment&)>& handle_segment) const;

  [[nodiscard]] Result<wire::BaseChunk> read_chunk(const RepositoryBase& base, int partition,
                                                   uint64_t index) const;
  [[nodiscard]] Result<> create_chunk(const RepositoryBase& base, int partition, uint64_t index,
                                      const wire::BaseChunk& chunk) const;
  [[nodiscard]] Result<> remove_chunk(const RepositoryBase& base, int partition, uint64_t index) const;
  // Moves the chunk to a name that nothing reads, and returns that name. Fails unless it is damaged.
  [[nodiscard]] Result<std::string> quarantine_chunk(const RepositoryBase& base, int partition,
                                                     uint64_t index) const;
  [[nodiscard]] Result<IndexSet> list_chunks(const RepositoryBase& base, int partition) const;
  // Whether no chunk of the complete `base` is missing.
  [[nodiscard]] Result<bool> has_all_chunks(const RepositoryBase& base) const;
  // The names that are stored under the name of `base`, which only depends on its first_segment.
  [[nodiscard]] Result<std::vector<std::string>> list_base_names(const RepositoryBase& base) const;
  // The number of chunks that the partition has so far.
  [[nodiscard]] Result<uint64_t> count_chunks(const RepositoryBase& base, int partition) const;

  // It reads only names, because another user may own the objects.
  [[nodiscard]] Result<std::vector<RestoreMarker>> list_markers() const;
  [[nodiscard]] Result<v1::Restore> read_marker(const RestoreMarker& marker) const;
  [[nodiscard]] Result<> create_marker(const RestoreMarker& marker, const v1::Restore& restore) const;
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
  template <typename Message>
  Result<std::string> quarantine_message(const std::string& name, const std::string& label) const;
  [[nodiscard]] Result<PinnedStore> pin_store() const;
  Result<> load_catalog(std::string object);
  [[nodiscard]] Result<> create_message(const std::string& name,
                                        const google::protobuf::Message& message) const;
  // Every result of `get_name` starts with `prefix`.
  [[nodiscard]] Result<IndexSet> list_indexes(const std::string& prefix, uint64_t first,
                                              const std::function<std::string(uint64_t)>& get_name) const;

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
};

uint64_t hash_change_token(const std::string& token);
Result<wire::ChangePosition> parse_change_token(const std::string& token);

// The lowest index in [first, end) that satisfies `is_reached`, or `end`. All higher indexes satisfy it too.
Result<uint64_t> find_first_index(uint64_t first, uint64_t end,
                                  const std::function<Result<bool>(uint64_t)>& is_reached);

}  // namespace twinstore
