#include "backup/repository.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <deque>
#include <future>
#include <optional>

#include "common/token.h"

namespace twinstore {
namespace {

constexpr const char* kCatalogName = "catalog";
constexpr const char* kSegmentPrefix = "changes-";
constexpr const char* kMarkerPrefix = "restore-";
constexpr std::string_view kS3Scheme = "s3://";
constexpr uint64_t kSegmentsPerDirectory = 10'000;
constexpr size_t kReadAheadSegmentCount = 8;

std::string get_segment_name(uint64_t index) {
  return fmt::format("{}{:06}/{:010}", kSegmentPrefix, index / kSegmentsPerDirectory, index);
}

std::string get_base_prefix(const RepositoryBase& base) {
  return fmt::format("base-{:010}/", base.first_segment());
}

std::string get_chunk_prefix(const RepositoryBase& base, int partition) {
  return fmt::format("{}{:04}-", get_base_prefix(base), partition);
}

std::string get_chunk_name(const RepositoryBase& base, int partition, uint64_t index) {
  return fmt::format("{}{:08}", get_chunk_prefix(base, partition), index);
}

std::string get_marker_name(const RestoreMarker& marker) {
  return fmt::format("{}{}-{}", kMarkerPrefix, marker.source_version, marker.begin_micros);
}

}  // namespace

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

Result<Repository> Repository::open(const std::string& location, const std::filesystem::path& key_file) {
  Result<ObjectCipher> cipher = ObjectCipher::read_key_file(key_file);
  if (!cipher) return tl::unexpected(cipher.error());
  Result<std::unique_ptr<ObjectStore>> store = location.starts_with(kS3Scheme)
                                                   ? open_s3_store(location.substr(kS3Scheme.size()))
                                                   : open_directory_store(location);
  if (!store) return tl::unexpected(store.error());
  Repository repository(location, std::move(*store), std::move(*cipher));
  const Result<> loaded = repository.store_->read_object(kCatalogName)
                              .and_then(std::bind_front(&Repository::load_catalog, &repository));
  if (!loaded && loaded.error().code != ErrorCode::kNotFound) return tl::unexpected(loaded.error());
  repository.id_ = repository.catalog_.repository_id();
  return repository;
}

Result<Repository> Repository::open_existing(const std::string& location,
                                             const std::filesystem::path& key_file) {
  Result<Repository> repository = open(location, key_file);
  if (!repository || !repository->id_.empty()) return repository;
  return make_error(ErrorCode::kNotFound, "{} holds no continuous backup", location);
}

template <typename Message>
Result<Message> Repository::decode_message(const std::string& name, std::string_view object) const {
  const Result<std::string> bytes = cipher_.decrypt_object(name == kCatalogName ? name : id_ + name, object);
  if (Message message; bytes && message.ParseFromString(*bytes)) return message;
  return make_error(ErrorCode::kDataLoss, "{}/{} {}", location_, name,
                    bytes ? "is not a valid message" : bytes.error().message);
}

template <typename Message>
Result<Message> Repository::read_message(const std::string& name) const {
  Result<std::string> object = store_->read_object(name);
  // The whole backup may be missing for a while.
  if (!object && object.error().code == ErrorCode::kNotFound)
    object = pin_store().and_then([&](const PinnedStore& pinned) { return pinned.store->read_object(name); });
  return object.and_then([&](const std::string& bytes) { return decode_message<Message>(name, bytes); });
}

Result<Repository::PinnedStore> Repository::pin_store() const {
  Result<std::unique_ptr<ObjectStore>> store = store_->pin_location();
  if (!store) return tl::unexpected(store.error());
  Result<std::string> object = (*store)->read_object(kCatalogName);
  if (!object && object.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kUnavailable,
                      "{} no longer holds a catalog; its file system may be unmounted", location_);
  }
  if (!object) return tl::unexpected(object.error());
  const auto catalog = decode_message<wire::RepositoryCatalog>(kCatalogName, *object);
  if (!catalog) return tl::unexpected(catalog.error());
  if (catalog->repository_id() == id_) return PinnedStore{std::move(*store), std::move(*object)};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} now holds backup {} instead of {}; a file system may have been mounted or unmounted",
                    location_, catalog->repository_id(), id_);
}

Result<> Repository::create_message(const std::string& name, const google::protobuf::Message& message) const {
  const std::string object = cipher_.encrypt_object(id_ + name, message.SerializeAsString());
  Result<> created =
      id_.empty() ? store_->create_location().and_then([&] { return store_->create_object(name, object); })
                  : pin_store().and_then(
                        [&](const PinnedStore& pinned) { return pinned.store->create_object(name, object); });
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

Result<> Repository::write_catalog(wire::RepositoryCatalog catalog) {
  if (id_.empty()) {
    catalog.set_repository_id(generate_random_hex(16));
    return create_message(kCatalogName, catalog).and_then([&] {
      id_ = catalog.repository_id();
      return reload_catalog();
    });
  }
  std::string object = cipher_.encrypt_object(kCatalogName, catalog.SerializeAsString());
  Result<> replaced = pin_store().and_then([&](const PinnedStore& pinned) {
    return pinned.store->replace_object(kCatalogName, catalog_object_, object);
  });
  if (replaced) return load_catalog(std::move(object));
  if (replaced.error().code == ErrorCode::kAborted) replaced.error().code = ErrorCode::kUnavailable;
  return replaced;
}

Result<IndexSet> Repository::list_indexes(const std::string& prefix, uint64_t first,
                                          const std::function<std::string(uint64_t)>& get_name) const {
  const Result<std::vector<std::string>> names = pin_store().and_then([&](const PinnedStore& pinned) {
    return pinned.store->list_names(prefix, first == 0 ? "" : get_name(first - 1));
  });
  if (!names) return tl::unexpected(names.error());
  std::vector<uint64_t> indexes;
  for (const std::string& name : *names) {
    const std::string digits = name.substr(name.find_last_of("/-") + 1);
    if (uint64_t index = 0; absl::SimpleAtoi(digits, &index) && name == get_name(index))
      indexes.push_back(index);
  }
  return IndexSet(first, std::move(indexes));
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

template <typename Message>
Result<std::string> Repository::quarantine_message(const std::string& name, const std::string& label) const {
  const Result<PinnedStore> pinned = pin_store();
  if (!pinned) return tl::unexpected(pinned.error());
  const Result<std::string> object = pinned->store->read_object(name);
  if (!object) return tl::unexpected(object.error());
  if (decode_message<Message>(name, *object))
    return make_error(ErrorCode::kUnavailable, "{}/{} has changed since it was read", location_, name);
  std::string new_name = fmt::format("damaged-{}-{:016x}", label, XXH64(object->data(), object->size(), 0));
  // An interrupted call, or equal damage at an earlier time, may have left a copy.
  const Result<std::string> copy = pinned->store->read_object(new_name);
  const bool has_copy = copy && *copy == *object;
  if (copy && !has_copy) new_name += '-' + generate_random_hex(4);
  const Result<> moved =
      has_copy ? pinned->store->remove_object(name) : pinned->store->move_object(name, new_name, *object);
  return moved.map([&] { return std::string(new_name); });
}

Result<std::string> Repository::quarantine_segment(uint64_t index) const {
  return quarantine_message<wire::ChangeSegment>(get_segment_name(index), fmt::format("{:010}", index));
}

Result<std::string> Repository::quarantine_chunk(const RepositoryBase& base, int partition,
                                                 uint64_t index) const {
  return quarantine_message<wire::BaseChunk>(
      get_chunk_name(base, partition, index),
      fmt::format("base-{:010}-{:04}-{:08}", base.first_segment(), partition, index));
}

Result<IndexSet> Repository::list_segments(uint64_t first) const {
  return list_indexes(kSegmentPrefix, first, get_segment_name);
}

Result<> Repository::check_segments() const {
  if (catalog_.bases().empty()) return {};
  const uint64_t first = catalog_.bases(0).first_segment();
  return list_segments(first).and_then([&](const IndexSet& segments) -> Result<> {
    const uint64_t missing_index = segments.find_missing_index(first);
    if (missing_index >= std::max(segments.get_end(), catalog_.bases().rbegin()->first_segment())) return {};
    return make_error(ErrorCode::kDataLoss,
                      "{}/{} is missing, so no moment from there to the next base is restorable", location_,
                      get_segment_name(missing_index));
  });
}

Result<> Repository::read_segments(
    uint64_t first, uint64_t end, const std::function<Result<>(wire::ChangeSegment&)>& handle_segment) const {
  std::deque<std::future<Result<wire::ChangeSegment>>> reads;
  std::optional<uint64_t> token_hash;
  for (; first < end || !reads.empty(); reads.pop_front()) {
    for (; first < end && reads.size() < kReadAheadSegmentCount; ++first)
      reads.push_back(std::async(std::launch::async, &Repository::read_segment, this, first));
    Result<wire::ChangeSegment> segment = reads.front().get();
    if (!segment) return tl::unexpected(segment.error());
    if (token_hash && *token_hash != segment->first_token_hash()) {
      return make_error(ErrorCode::kDataLoss, "{}/{} does not continue the segment before it", location_,
                        get_segment_name(first - reads.size()));
    }
    token_hash = hash_change_token(segment->next_token());
    if (Result<> handled = handle_segment(*segment); !handled) return handled;
  }
  return {};
}

Result<wire::BaseChunk> Repository::read_chunk(const RepositoryBase& base, int partition,
                                               uint64_t index) const {
  return read_message<wire::BaseChunk>(get_chunk_name(base, partition, index));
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

Result<IndexSet> Repository::list_chunks(const RepositoryBase& base, int partition) const {
  return list_indexes(get_chunk_prefix(base, partition), 0,
                      [&](uint64_t index) { return get_chunk_name(base, partition, index); });
}

Result<std::vector<std::string>> Repository::list_base_names(const RepositoryBase& base) const {
  return pin_store().and_then(
      [&](const PinnedStore& pinned) { return pinned.store->list_names(get_base_prefix(base), ""); });
}

Result<bool> Repository::has_all_chunks(const RepositoryBase& base) const {
  return list_base_names(base).map([&](std::vector<std::string> names) {
    std::ranges::sort(names);
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      for (uint64_t index = 0; index < base.partitions(partition).chunk_count(); ++index) {
        if (!std::ranges::binary_search(names, get_chunk_name(base, partition, index))) return false;
      }
    }
    return true;
  });
}

Result<uint64_t> Repository::count_chunks(const RepositoryBase& base, int partition) const {
  return list_chunks(base, partition).map(&IndexSet::get_end);
}

Result<std::vector<RestoreMarker>> Repository::list_markers() const {
  const Result<std::vector<std::string>> names = pin_store().and_then(
      [](const PinnedStore& pinned) { return pinned.store->list_names(kMarkerPrefix, ""); });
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
  return create_message(get_marker_name(marker), restore);
}

Result<> Repository::remove_marker(const RestoreMarker& marker) const {
  return pin_store().and_then(
      [&](const PinnedStore& pinned) { return pinned.store->remove_object(get_marker_name(marker)); });
}

}  // namespace twinstore
