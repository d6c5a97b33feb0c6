#include "backup/repository.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/empty.pb.h>
#include <xxhash.h>

#include <deque>
#include <future>
#include <map>

#include "common/text.h"
#include "common/token.h"

namespace twinstore {
namespace {

constexpr const char* kCatalogName = "catalog";
constexpr const char* kSpareCatalogName = "spare-catalog";
constexpr const char* kSegmentPrefix = "changes-";
constexpr const char* kMarkerPrefix = "restore-";
constexpr const char* kMarkerEntryPrefix = "marker-";
constexpr uint64_t kSegmentsPerDirectory = 10'000;
constexpr size_t kReadAheadSegmentCount = 8;

std::string get_segment_name(uint64_t index) {
  return fmt::format("{}{:06}/{:010}", kSegmentPrefix, index / kSegmentsPerDirectory, index);
}

std::string get_base_prefix(uint64_t first_segment) { return fmt::format("base-{:010}/", first_segment); }

std::string get_chunk_name(const RepositoryBase& base, int partition, uint64_t index) {
  return fmt::format("{}{:08}", get_chunk_prefix(base, partition), index);
}

std::string get_marker_name(const RestoreMarker& marker) {
  return fmt::format("{}{}-{}", kMarkerPrefix, marker.source_version, marker.begin_micros);
}

std::string get_marker_entry_name(uint64_t index) {
  return fmt::format("{}{:010}", kMarkerEntryPrefix, index);
}

// After a write of `object`, which a faulty store may have acknowledged and dropped.
Result<> check_stored_object(ObjectStore& store, const std::string& name, std::string_view object) {
  const Result<std::string> stored = store.read_object(name);
  if (stored && *stored == object) return {};
  return make_error(ErrorCode::kUnavailable, "{}{} cannot be read back after its write: {}",
                    store.get_address(), name, stored ? "it has other contents" : stored.error().message);
}

// The catalog is replaced after each segment, so a store that loses recent writes is likely to damage it. The
// spare changes only with the result of this function: what no reader can find in the other objects.
std::string describe_layout(const wire::RepositoryCatalog& catalog) {
  std::string layout = catalog.configuration().SerializeAsString();
  for (const RepositoryBase& base : catalog.bases())
    layout += fmt::format(" {}:{}", base.first_segment(), base.version());
  for (const wire::SegmentSkip& skip : catalog.skips()) layout += fmt::format(" {}", skip.end());
  return layout;
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& location) {
  if (location.starts_with(kS3Scheme)) return open_s3_store(location.substr(kS3Scheme.size()));
  return open_directory_store(location);
}

bool is_object_damage(const Error& error) {
  // kInternal is an I/O error of a file.
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kDataLoss ||
         error.code == ErrorCode::kInternal;
}

uint64_t pass_skip(const wire::RepositoryCatalog& catalog, uint64_t index) {
  for (const wire::SegmentSkip& skip : catalog.skips()) {
    if (skip.first() <= index && index < skip.end()) return skip.end();
  }
  return index;
}

uint64_t rewind_skip(const wire::RepositoryCatalog& catalog, uint64_t end) {
  for (const wire::SegmentSkip& skip : catalog.skips()) {
    if (skip.first() < end && end <= skip.end()) return skip.first();
  }
  return end;
}

uint64_t count_base_chunks(const RepositoryBase& base) {
  uint64_t chunk_count = 0;
  for (const RepositoryBase::Partition& partition : base.partitions()) chunk_count += partition.chunk_count();
  return chunk_count;
}

std::string get_chunk_prefix(const RepositoryBase& base, int partition) {
  if (partition >= base.partitions_size() || !base.partitions(partition).has_origin())
    return fmt::format("{}{:04}-", get_base_prefix(base.first_segment()), partition);
  const RepositoryBase::Origin& origin = base.partitions(partition).origin();
  return fmt::format("{}{:04}-", get_base_prefix(origin.first_segment()), origin.partition());
}

RepositoryBase isolate_partition(const RepositoryBase& base, int index) {
  RepositoryBase isolated;
  isolated.set_first_segment(base.first_segment());
  isolated.set_version(base.version());
  while (isolated.partitions_size() < index) isolated.add_partitions();
  RepositoryBase::Partition& partition = *isolated.add_partitions() = base.partitions(index);
  if (partition.has_shared_partition()) {
    *isolated.add_partitions() = base.partitions(partition.shared_partition());
    partition.set_shared_partition(index + 1);
  }
  return isolated;
}

uint64_t hash_change_token(const std::string& token) { return XXH64(token.data(), token.size(), 0); }

Result<wire::ChangePosition> parse_change_token(const std::string& token) {
  wire::ChangePosition position;
  if (std::string bytes; absl::WebSafeBase64Unescape(token, &bytes) && position.ParseFromString(bytes))
    return position;
  return make_error(ErrorCode::kDataLoss, "the change feed's token is invalid");
}

Result<uint64_t> find_first_index(uint64_t first, uint64_t end,
                                  const std::function<Result<bool>(uint64_t)>& is_reached) {
  while (first < end) {
    const uint64_t middle = first + (end - first) / 2;
    const Result<bool> is_middle_reached = is_reached(middle);
    if (!is_middle_reached) return tl::unexpected(is_middle_reached.error());
    (*is_middle_reached ? end : first) = *is_middle_reached ? middle : middle + 1;
  }
  return first;
}

Result<Repository> Repository::open(const std::string& location, const std::filesystem::path& key_file,
                                    std::optional<Duration> directory_timeout) {
  if (key_file.empty() && location.starts_with(kS3Scheme))
    return make_error(ErrorCode::kInvalidArgument, "{} needs --key-file, as every backup in S3 does",
                      location);
  Result<ObjectCipher> cipher =
      key_file.empty() ? ObjectCipher::make_keyless() : ObjectCipher::read_key_file(key_file);
  if (!cipher) return tl::unexpected(cipher.error());
  Result<std::unique_ptr<ObjectStore>> store = open_object_store(location);
  if (!store) return tl::unexpected(store.error());
  if (directory_timeout && !location.starts_with(kS3Scheme))
    store = add_store_timeout(std::move(*store), *directory_timeout);
  return open(location, std::move(*store), std::move(*cipher)).map_error([&](Error error) {
    if (error.code == ErrorCode::kDataLoss && key_file.empty())
      error.message += "; an encrypted backup needs --key-file";
    if (error.code == ErrorCode::kDataLoss)
      error.message += fmt::format(". If the key is right, copy {} over it", kSpareCatalogName);
    return error;
  });
}

Result<Repository> Repository::open(std::string location, std::unique_ptr<ObjectStore> store,
                                    ObjectCipher cipher) {
  Repository repository(std::move(location), std::move(store), std::move(cipher));
  const Result<> loaded = repository.store_->read_object(kCatalogName)
                              .and_then(std::bind_front(&Repository::load_catalog, &repository));
  if (!loaded && loaded.error().code != ErrorCode::kNotFound) return tl::unexpected(loaded.error());
  repository.id_ = repository.catalog_.repository_id();
  return repository;
}

Result<Repository> Repository::open_existing(const std::string& location,
                                             const std::filesystem::path& key_file,
                                             std::optional<Duration> directory_timeout) {
  Result<Repository> repository = open(location, key_file, directory_timeout);
  if (!repository || !repository->id_.empty()) return repository;
  return make_error(ErrorCode::kNotFound, "{} holds no backup", location);
}

bool Repository::is_directory() const { return !location_.starts_with(kS3Scheme); }

template <typename Message>
Result<Message> Repository::decode_message(const std::string& name, std::string_view object) const {
  const Result<std::string> bytes = cipher_.decrypt_object(name == kCatalogName ? name : id_ + name, object);
  if (Message message; bytes && message.ParseFromString(*bytes)) return message;
  return make_error(ErrorCode::kDataLoss, "{}/{} {}", location_, name,
                    bytes ? "is not a valid message" : bytes.error().message);
}

template <typename Message>
Result<Message> Repository::read_message(const std::string& name) const {
  const auto read_from = [&](ObjectStore& store) {
    return store.read_object(name).and_then(
        [&](const std::string& object) { return decode_message<Message>(name, object); });
  };
  read_observer_();
  Result<Message> message = read_from(*store_);
  if (message || !is_object_damage(message.error())) return message;
  // The reply may have been wrong, or the whole backup may be missing for a while.
  return pin_store().and_then([&](const PinnedStore& pinned) { return read_from(*pinned.store); });
}

Result<bool> Repository::has_object(const std::string& name) const {
  // Any message type parses the unknown fields of another.
  const auto message = read_message<google::protobuf::Empty>(name);
  if (message || message.error().code == ErrorCode::kDataLoss) return true;
  if (message.error().code == ErrorCode::kNotFound) return false;
  return tl::unexpected(message.error());
}

Result<Repository::PinnedStore> Repository::pin_store() const {
  Result<std::unique_ptr<ObjectStore>> store = store_->pin_location();
  if (!store) return tl::unexpected(store.error());
  Result<std::string> object = (*store)->read_object(kCatalogName);
  if (!object && object.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kUnavailable,
                      "{} no longer holds a catalog; its file system may be unmounted", location_);
  }
  auto catalog = object.and_then(
      [&](const std::string& bytes) { return decode_message<wire::RepositoryCatalog>(kCatalogName, bytes); });
  // The caller must not take it for damage to its own object.
  if (!catalog && is_object_damage(catalog.error())) catalog.error().code = ErrorCode::kUnavailable;
  if (!catalog) return tl::unexpected(catalog.error());
  if (catalog->repository_id() == id_) return PinnedStore{std::move(*store), std::move(*object)};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} now holds backup {} instead of {}; a file system may have been mounted or unmounted",
                    location_, catalog->repository_id(), id_);
}

Result<> Repository::create_message(const std::string& name, const google::protobuf::Message& message) const {
  const std::string object = cipher_.encrypt_object(id_ + name, message.SerializeAsString());
  const auto create_in = [&](ObjectStore& store) {
    return store.create_object(name, object).and_then([&] {
      return check_stored_object(store, name, object);
    });
  };
  Result<> created =
      id_.empty() ? create_in(*store_)
                  : pin_store().and_then([&](const PinnedStore& pinned) { return create_in(*pinned.store); });
  if (created || created.error().code != ErrorCode::kAlreadyExists) return created;
  return make_error(ErrorCode::kAlreadyExists, "another process is writing to {}: {} exists", location_,
                    name);
}

Result<> Repository::load_catalog(std::string object) {
  return decode_message<wire::RepositoryCatalog>(kCatalogName, object)
      .map([&](wire::RepositoryCatalog catalog) {
        catalog_ = std::move(catalog);
        catalog_object_ = std::move(object);
      });
}

std::string Repository::make_status_id() const {
  if (id_.empty()) return {};
  const std::string text = id_ + store_->get_address() + instance_id_;
  return fmt::format("{:016x}", XXH64(text.data(), text.size(), 0));
}

Result<> Repository::reload_catalog() {
  return pin_store().and_then([&](PinnedStore pinned) {
    return pinned.store->read_instance_id().and_then([&](std::string instance_id) {
      instance_id_ = std::move(instance_id);
      return load_catalog(std::move(pinned.catalog_object));
    });
  });
}

bool Repository::reload_after_expiry() {
  if (catalog_.bases().empty()) return false;
  const uint64_t first_segment = catalog_.bases(0).first_segment();
  return reload_catalog() && !catalog_.bases().empty() && catalog_.bases(0).first_segment() > first_segment;
}

// Objects without a catalog may be a backup that its spare can repair, and a new one would replace or delete
// them.
Result<> Repository::check_location_is_empty() const {
  // The listing may omit the spare.
  const Result<std::string> spare = store_->read_object(kSpareCatalogName);
  if (spare) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} holds a backup without its catalog; copy {} to {}, or choose another location",
                      location_, kSpareCatalogName, kCatalogName);
  }
  if (spare.error().code != ErrorCode::kNotFound) return tl::unexpected(spare.error());
  return store_->sample_names().and_then([&](const std::vector<std::string>& names) -> Result<> {
    if (names.empty()) return {};
    return make_error(
        ErrorCode::kAlreadyExists,
        "{} is not empty, and holds no backup that can be continued: it has {}; choose another location",
        location_, quote_text(names.front()));
  });
}

Result<> Repository::check_store() const {
  return (id_.empty() ? check_location_is_empty() : Result<>()).and_then([&] {
    return store_->check_features();
  });
}

Result<> Repository::write_catalog(wire::RepositoryCatalog catalog) {
  if (id_.empty()) {
    catalog.set_repository_id(generate_random_hex(16));
    return check_location_is_empty()
        .and_then([&] { return store_->create_location(); })
        .and_then([&] { return create_message(kCatalogName, catalog); })
        .and_then([&] {
          id_ = catalog.repository_id();
          return reload_catalog();
        });
  }
  std::string object = cipher_.encrypt_object(kCatalogName, catalog.SerializeAsString());
  Result<> replaced = pin_store().and_then([&](const PinnedStore& pinned) {
    return pinned.store->replace_object(kCatalogName, catalog_object_, object).and_then([&] {
      return check_stored_object(*pinned.store, kCatalogName, object);
    });
  });
  if (replaced) return load_catalog(std::move(object));
  if (replaced.error().code == ErrorCode::kAborted || replaced.error().code == ErrorCode::kNotFound)
    replaced.error().code = ErrorCode::kUnavailable;
  return replaced;
}

// Nothing restores from the spare, because a wrong reply would then select an older state.
Result<> Repository::update_spare_catalog() {
  std::string layout = describe_layout(catalog_);
  if (layout == spare_layout_) return {};
  // The spare is read before the catalog, so that a delayed writer cannot replace a later one.
  const Result<std::string> stored = store_->read_object(kSpareCatalogName);
  return pin_store()
      .and_then([&](const PinnedStore& pinned) -> Result<> {
        if (pinned.catalog_object != catalog_object_)
          return make_error(ErrorCode::kAborted, "the catalog has changed");
        if (stored == catalog_object_) return {};
        ObjectStore& store = *pinned.store;
        Result<> written = stored ? store.replace_object(kSpareCatalogName, *stored, catalog_object_)
                                  : store.create_object(kSpareCatalogName, catalog_object_);
        // Another process may have written the same.
        Result<> checked = check_stored_object(store, kSpareCatalogName, catalog_object_);
        return checked || written ? checked : written;
      })
      .map([&] { spare_layout_ = std::move(layout); })
      .map_error([&](const Error& error) {
        return Error{ErrorCode::kUnavailable,
                     fmt::format("cannot update {}/{}: {}", location_, kSpareCatalogName, error.message)};
      });
}

Result<bool> Repository::is_spare_catalog_current() const {
  const auto read_spare = [&] {
    return store_->read_object(kSpareCatalogName).and_then([&](const std::string& object) {
      return decode_message<wire::RepositoryCatalog>(kCatalogName, object);
    });
  };
  // The first reply may be wrong.
  const auto spare = read_spare().or_else([&](const Error&) { return read_spare(); });
  if (spare && spare->repository_id() == id_) return describe_layout(*spare) == describe_layout(catalog_);
  if (!spare && !is_object_damage(spare.error())) return tl::unexpected(spare.error());
  const bool is_missing = !spare && spare.error().code == ErrorCode::kNotFound;
  // Release 0.2.0 saved neither a configuration nor a spare.
  if (is_missing && !catalog_.has_configuration()) return false;
  return make_error(ErrorCode::kDataLoss, "{}/{} is {}; copy {} over it", location_, kSpareCatalogName,
                    is_missing ? "missing" : "damaged", kCatalogName);
}

Result<std::vector<std::string>> Repository::list_names(const std::string& prefix,
                                                        const std::string& start_after) const {
  Result<std::vector<std::string>> names = pin_store().and_then(
      [&](const PinnedStore& pinned) { return pinned.store->list_names(prefix, start_after); });
  if (names) std::ranges::sort(*names);
  return names;
}

Result<uint64_t> Repository::find_sequence_end(const std::string& prefix, uint64_t end,
                                               const std::function<std::string(uint64_t)>& get_name) const {
  const Result<std::vector<std::string>> names = list_names(prefix, end == 0 ? "" : get_name(end - 1));
  if (!names) return tl::unexpected(names.error());
  for (const std::string& name : *names) {
    const std::string digits = name.substr(name.find_last_of("/-") + 1);
    if (uint64_t index = 0; absl::SimpleAtoi(digits, &index) && name == get_name(index))
      end = std::max(end, index + 1);
  }
  for (;; ++end) {
    const Result<bool> exists = has_object(get_name(end));
    if (!exists.value_or(false)) return exists.map([&](bool) { return end; });
  }
}

Result<wire::ChangeSegment> Repository::read_segment(uint64_t index) const {
  return read_message<wire::ChangeSegment>(get_segment_name(index));
}

Result<> Repository::create_segment(uint64_t index, const wire::ChangeSegment& segment) const {
  return create_message(get_segment_name(index), segment);
}

Result<> Repository::remove_segment(uint64_t index) const {
  return pin_store().and_then(
      [&](const PinnedStore& pinned) { return pinned.store->remove_object(get_segment_name(index)); });
}

Result<uint64_t> Repository::find_segment_end(const wire::RepositoryCatalog& catalog) const {
  const uint64_t base_start = catalog.bases().empty() ? 0 : catalog.bases().rbegin()->first_segment();
  return find_sequence_end(kSegmentPrefix,
                           std::max({catalog.segment_end(), catalog.first_segment(), base_start}),
                           get_segment_name);
}

Result<uint64_t> Repository::find_missing_segment(const wire::RepositoryCatalog& catalog, uint64_t first,
                                                  uint64_t end) const {
  const Result<std::vector<std::string>> names =
      list_names(kSegmentPrefix, first == 0 ? "" : get_segment_name(first - 1));
  if (!names) return tl::unexpected(names.error());
  for (uint64_t index = pass_skip(catalog, first); index < end; index = pass_skip(catalog, index + 1)) {
    const std::string name = get_segment_name(index);
    const Result<bool> exists = std::ranges::binary_search(*names, name) ? true : has_object(name);
    if (!exists.value_or(false)) return exists.map([&](bool) { return index; });
  }
  return end;
}

Result<> Repository::check_segments() const {
  if (catalog_.bases().empty() || catalog_.has_snapshot()) return {};
  return find_segment_end(catalog_).and_then([&](uint64_t end) {
    return find_missing_segment(catalog_, catalog_.bases(0).first_segment(), end)
        .and_then([&](uint64_t missing_index) -> Result<> {
          if (missing_index == end) return {};
          return make_error(ErrorCode::kDataLoss,
                            "{}/{} is missing, so no moment from there to the next base is restorable",
                            location_, get_segment_name(missing_index));
        });
  });
}

Result<> Repository::read_segments(
    uint64_t first, uint64_t end, const std::function<Result<>(wire::ChangeSegment&)>& handle_segment) const {
  std::deque<std::pair<uint64_t, std::future<Result<wire::ChangeSegment>>>> reads;
  std::optional<uint64_t> token_hash;
  for (uint64_t next = pass_skip(catalog_, first); next < end || !reads.empty(); reads.pop_front()) {
    for (; next < end && reads.size() < kReadAheadSegmentCount; next = pass_skip(catalog_, next + 1))
      reads.emplace_back(next, std::async(std::launch::async, &Repository::read_segment, this, next));
    const uint64_t index = reads.front().first;
    Result<wire::ChangeSegment> segment = reads.front().second.get();
    if (!segment) return tl::unexpected(segment.error());
    if (token_hash && *token_hash != segment->first_token_hash() && segment->feed_segment() != index) {
      return make_error(ErrorCode::kDataLoss, "{}/{} does not continue the segment before it", location_,
                        get_segment_name(index));
    }
    token_hash = hash_change_token(segment->next_token());
    if (Result<> handled = handle_segment(*segment); !handled) return handled;
  }
  return {};
}

Result<wire::BaseChunk> Repository::read_chunk(const RepositoryBase& base, int partition,
                                               uint64_t index) const {
  const std::string name = get_chunk_name(base, partition, index);
  Result<wire::BaseChunk> chunk = read_message<wire::BaseChunk>(name);
  if (!chunk || base.version() == 0) return chunk;
  const RepositoryBase::Partition& entry = base.partitions(partition);
  if ((chunk->is_last() || index + 1 != entry.chunk_count()) &&
      chunk->max_snapshot_version() <= (entry.has_origin() ? entry.origin().version() : base.version()))
    return chunk;
  return make_error(ErrorCode::kDataLoss, "{}/{} is not the chunk that the catalog describes", location_,
                    name);
}

Result<> Repository::create_chunk(const RepositoryBase& base, int partition, uint64_t index,
                                  const wire::BaseChunk& chunk) const {
  return create_message(get_chunk_name(base, partition, index), chunk);
}

Result<> Repository::remove_chunk(const RepositoryBase& base, int partition, uint64_t index) const {
  return pin_store().and_then([&](const PinnedStore& pinned) {
    return pinned.store->remove_object(get_chunk_name(base, partition, index));
  });
}

Result<std::vector<std::string>> Repository::list_base_names(const RepositoryBase& base) const {
  return list_names(get_base_prefix(base.first_segment()));
}

Result<bool> Repository::has_all_chunks(const RepositoryBase& base) const {
  std::map<std::string, Result<std::vector<std::string>>> listings;
  for (int partition = 0; partition < base.partitions_size(); ++partition) {
    const std::string prefix = get_chunk_prefix(base, partition);
    const auto [listing, is_new] = listings.try_emplace(prefix.substr(0, prefix.find('/') + 1));
    const auto& names = is_new ? listing->second = list_names(listing->first) : listing->second;
    if (!names) return tl::unexpected(names.error());
    for (uint64_t index = 0; index < base.partitions(partition).chunk_count(); ++index) {
      const std::string name = get_chunk_name(base, partition, index);
      Result<bool> exists = std::ranges::binary_search(*names, name) ? true : has_object(name);
      if (!exists.value_or(false)) return exists;
    }
  }
  return true;
}

Result<uint64_t> Repository::count_chunks(const RepositoryBase& base, int partition) const {
  return find_sequence_end(get_chunk_prefix(base, partition), base.partitions(partition).chunk_count(),
                           [&](uint64_t index) { return get_chunk_name(base, partition, index); });
}

Result<std::vector<RestoreMarker>> Repository::list_markers() const {
  const Result<std::vector<std::string>> names = list_names(kMarkerPrefix);
  if (!names) return tl::unexpected(names.error());
  std::vector<RestoreMarker> markers;
  for (const std::string& name : *names) {
    const std::vector<std::string> fields = absl::StrSplit(name, '-');
    if (RestoreMarker marker; fields.size() == 3 && absl::SimpleAtoi(fields[1], &marker.source_version) &&
                              absl::SimpleAtoi(fields[2], &marker.begin_micros))
      markers.push_back(marker);
  }
  return markers;
}

Result<v1::Restore> Repository::read_marker(const RestoreMarker& marker) const {
  return read_message<v1::Restore>(get_marker_name(marker));
}

Result<> Repository::create_marker(const RestoreMarker& marker, const v1::Restore& restore) const {
  v1::Restore entry;
  entry.set_source_version(marker.source_version);
  entry.set_begin_version(marker.begin_micros);
  return find_sequence_end(kMarkerEntryPrefix, 0, get_marker_entry_name)
      .and_then([&](uint64_t end) {
        for (uint64_t index = end;; ++index) {
          Result<> created = create_message(get_marker_entry_name(index), entry);
          if (created || created.error().code != ErrorCode::kAlreadyExists) return created;
        }
      })
      .and_then([&] { return create_message(get_marker_name(marker), restore); });
}

Result<bool> Repository::has_logged_marker(Timestamp end_version, Timestamp min_begin_micros) const {
  const Result<uint64_t> end = find_sequence_end(kMarkerEntryPrefix, 0, get_marker_entry_name);
  if (!end) return tl::unexpected(end.error());
  for (uint64_t index = *end; index-- > 0;) {
    const auto entry = read_message<v1::Restore>(get_marker_entry_name(index));
    if (!entry && !is_object_damage(entry.error())) return tl::unexpected(entry.error());
    // Another user may own it.
    if (!entry) continue;
    if (entry->begin_version() < min_begin_micros) break;
    if (entry->source_version() >= end_version) continue;
    Result<bool> exists = has_object(get_marker_name({entry->source_version(), entry->begin_version()}));
    if (exists.value_or(true)) return exists;
  }
  return false;
}

Result<> Repository::remove_marker(const RestoreMarker& marker) const {
  return pin_store().and_then(
      [&](const PinnedStore& pinned) { return pinned.store->remove_object(get_marker_name(marker)); });
}

}  // namespace twinstore
