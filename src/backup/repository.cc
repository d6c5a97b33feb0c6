#include "backup/repository.h"

#include <xxhash.h>

#include <deque>
#include <future>
#include <optional>

#include "common/token.h"

namespace twinstore {
namespace {

constexpr const char* kCatalogName = "catalog";
constexpr std::string_view kS3Scheme = "s3://";
constexpr uint64_t kSegmentsPerDirectory = 10'000;
constexpr size_t kReadAheadSegmentCount = 8;

std::string get_segment_name(uint64_t index) {
  return fmt::format("changes-{:06}/{:010}", index / kSegmentsPerDirectory, index);
}

std::string get_chunk_name(const RepositoryBase& base, int partition, uint64_t index) {
  return fmt::format("base-{:010}/{:04}-{:08}", base.first_segment(), partition, index);
}

}  // namespace

uint64_t hash_change_token(const std::string& token) { return XXH64(token.data(), token.size(), 0); }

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
  auto catalog = repository.read_message<wire::RepositoryCatalog>(kCatalogName);
  if (!catalog && catalog.error().code != ErrorCode::kNotFound) return tl::unexpected(catalog.error());
  if (catalog) repository.catalog_ = std::move(*catalog);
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
Result<Message> Repository::read_message(const std::string& name) const {
  const Result<std::string> object = store_->read_object(name);
  if (!object) return tl::unexpected(object.error());
  const Result<std::string> bytes = cipher_.decrypt_object(id_ + name, *object);
  if (Message message; bytes && message.ParseFromString(*bytes)) return message;
  return make_error(ErrorCode::kDataLoss, "{}/{} {}", location_, name,
                    bytes ? "is not a valid message" : bytes.error().message);
}

Result<> Repository::create_message(const std::string& name, const google::protobuf::Message& message) const {
  Result<> created =
      store_->create_object(name, cipher_.encrypt_object(id_ + name, message.SerializeAsString()));
  if (created || created.error().code != ErrorCode::kAlreadyExists) return created;
  return make_error(ErrorCode::kAlreadyExists, "another process is writing to {}: {} exists", location_,
                    name);
}

Result<> Repository::write_catalog(wire::RepositoryCatalog catalog) {
  const bool is_new = id_.empty();
  if (is_new) catalog.set_repository_id(generate_random_hex(16));
  const Result<> written =
      is_new ? create_message(kCatalogName, catalog)
             : store_->replace_object(kCatalogName,
                                      cipher_.encrypt_object(kCatalogName, catalog.SerializeAsString()));
  return written.map([&] {
    if (is_new) id_ = catalog.repository_id();
    catalog_ = std::move(catalog);
  });
}

Result<uint64_t> Repository::find_end(uint64_t first,
                                      const std::function<std::string(uint64_t)>& get_name) const {
  const auto is_missing = [&](uint64_t index) -> Result<bool> {
    const Result<std::string> object = store_->read_object(get_name(index));
    if (object || object.error().code == ErrorCode::kNotFound) return !object;
    return tl::unexpected(object.error());
  };
  // The names have no gaps, so the end is found without a listing.
  for (uint64_t step = 1;; first += step, step *= 2) {
    const Result<bool> is_beyond = is_missing(first + step - 1);
    if (!is_beyond) return tl::unexpected(is_beyond.error());
    if (!*is_beyond) continue;
    Result<uint64_t> end = find_first_index(first, first + step - 1, is_missing);
    if (!end) return end;
    const Result<bool> is_end = is_missing(*end + 1);
    if (!is_end) return tl::unexpected(is_end.error());
    // A lost object must not hide the later ones. A writer may also have added both meanwhile.
    return *is_end ? end : find_end(*end + 1, get_name);
  }
}

Result<wire::ChangeSegment> Repository::read_segment(uint64_t index) const {
  return read_message<wire::ChangeSegment>(get_segment_name(index));
}

Result<> Repository::create_segment(uint64_t index, const wire::ChangeSegment& segment) const {
  return create_message(get_segment_name(index), segment);
}

Result<> Repository::remove_segment(uint64_t index) const {
  return store_->remove_object(get_segment_name(index));
}

Result<uint64_t> Repository::find_segment_end() const {
  return find_end(catalog_.bases().empty() ? 0 : catalog_.bases().rbegin()->first_segment(),
                  get_segment_name);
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
  return store_->remove_object(get_chunk_name(base, partition, index));
}

Result<uint64_t> Repository::count_chunks(const RepositoryBase& base, int partition) const {
  return find_end(0, [&](uint64_t index) { return get_chunk_name(base, partition, index); });
}

}  // namespace twinstore
