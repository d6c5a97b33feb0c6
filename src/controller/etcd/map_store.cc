#include "controller/etcd/map_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cluster/update_codec.h"
#include "common/check.h"

namespace twinstore {
namespace {

// '0' follows '/', so [PREFIX/, PREFIX0) holds every key under PREFIX.
constexpr const char* kSummaryBegin = "twinstore/v1/summary/";
constexpr const char* kSummaryEnd = "twinstore/v1/summary0";
constexpr const char* kHeadKey = "twinstore/v1/summary/head";
constexpr const char* kWinnerKey = "twinstore/v1/summary/winner";
constexpr const char* kRosterKey = "twinstore/v1/summary/roster";
constexpr const char* kUpdatesEnd = "twinstore/v1/update0";

constexpr size_t kMaxValueBytes = kMaxEtcdRequestBytes - 4096;
// A page of maximum-size values stays below the HTTP client's response limit.
constexpr int kPageSize = 16;
// etcd drops a proposal silently when its leader fails. By this time a new leader has been elected.
constexpr Duration kRequestTimeout = 1500ms;
constexpr Duration kTimeoutPerByte = 1us;
constexpr Duration kLoadTimeout = 3s;

std::string make_update_key(Revision revision) { return fmt::format("twinstore/v1/update/{:020}", revision); }

EtcdKeyValue make_head(Revision revision, uint64_t hash) {
  return {kHeadKey, fmt::format("{} {}", revision, hash)};
}

// Moves the head from `revision` and `hash` to `update`.
EtcdTransaction make_head_transaction(Revision revision, uint64_t hash, const wire::MapUpdate& update) {
  EtcdTransaction transaction{
      .condition = revision == 0 ? EtcdTransaction::Condition::kAbsent : EtcdTransaction::Condition::kEqual,
      .subject = make_head(revision, hash),
      .puts = {make_head(update.revision(), update.hash())}};
  if (update.has_settings()) {
    const wire::ClusterSettings& settings = update.settings();
    transaction.puts.push_back(
        {kWinnerKey, settings.has_winner_site() ? std::to_string(settings.winner_site()) : ""});
    transaction.puts.push_back({kRosterKey, std::to_string(settings.controllers_revision())});
  }
  return transaction;
}

EtcdKeyRange make_range_before(Revision revision) { return {make_update_key(0), make_update_key(revision)}; }

Result<std::string> encode_update(const wire::MapUpdate& update) {
  std::string value = pack_update(update).SerializeAsString();
  if (value.size() <= kMaxValueBytes) return value;
  return make_error(ErrorCode::kInvalidArgument,
                    "map revision {} has {} bytes when compressed; the limit is {}", update.revision(),
                    value.size(), kMaxValueBytes);
}

Result<wire::MapUpdate> decode_update(const EtcdKeyValue& entry) {
  wire::MapUpdate packed;
  if (packed.ParseFromString(entry.value) && make_update_key(packed.revision()) == entry.key) {
    if (std::optional<wire::MapUpdate> update = unpack_if_compressed(packed)) return *std::move(update);
  }
  return make_error(ErrorCode::kDataLoss, "etcd key {} does not hold its map update", entry.key);
}

Result<MapSummary> decode_summary(const EtcdPage& page) {
  MapSummary summary;
  for (const auto& [key, value] : page.entries) {
    bool is_valid = true;
    if (key == kHeadKey) {
      const std::pair<std::string, std::string> fields = absl::StrSplit(value, ' ');
      is_valid =
          absl::SimpleAtoi(fields.first, &summary.revision) && absl::SimpleAtoi(fields.second, &summary.hash);
    } else if (key == kWinnerKey && !value.empty()) {
      is_valid = absl::SimpleAtoi(value, &summary.winner_site.emplace());
    } else if (key == kRosterKey) {
      is_valid = absl::SimpleAtoi(value, &summary.controllers_revision);
    }
    if (!is_valid) return make_error(ErrorCode::kDataLoss, "etcd key {} has a malformed value", key);
  }
  return summary;
}

}  // namespace

void MapStore::load(Revision known, Completion<std::vector<wire::MapUpdate>> done) {
  load_page(known, {}, std::move(done));
}

void MapStore::load_page(Revision known, std::vector<wire::MapUpdate> updates,
                         Completion<std::vector<wire::MapUpdate>> done) {
  auto handle_page = [this, updates = std::move(updates),
                      done = std::move(done)](const Result<EtcdPage>& page) mutable {
    if (!page) return done(tl::unexpected(page.error()));
    for (const EtcdKeyValue& entry : page->entries) {
      Result<wire::MapUpdate> update = decode_update(entry);
      if (!update) return done(tl::unexpected(update.error()));
      // A compaction between two pages puts a complete update in the middle.
      if (update->is_complete()) updates.clear();
      updates.push_back(std::move(*update));
    }
    if (!page->has_more || updates.empty()) return done(std::move(updates));
    const Revision last = updates.back().revision();
    load_page(last, std::move(updates), std::move(done));
  };
  client_.read_range({make_update_key(known + 1), kUpdatesEnd}, kPageSize, kLoadTimeout,
                     lifetime_.bind(std::move(handle_page)));
}

void MapStore::commit(const wire::MapUpdate& update, Completion<> done) {
  TWINSTORE_CHECK(update.revision() > 0);
  write_update(make_head_transaction(update.revision() - 1, update.previous_hash(), update), update,
               std::move(done));
}

void MapStore::compact(const wire::MapUpdate& complete, Completion<> done) {
  TWINSTORE_CHECK(complete.is_complete());
  // The key is absent if a later compaction has run, and then there is nothing to do.
  write_update({.condition = EtcdTransaction::Condition::kPresent,
                .subject = {.key = make_update_key(complete.revision())},
                .deletion = make_range_before(complete.revision())},
               complete, [done = std::move(done)](const Result<>& result) {
                 done(!result && result.error().code == ErrorCode::kAborted ? Result<>() : result);
               });
}

void MapStore::read_summary(Duration timeout, Completion<MapSummary> done) {
  client_.read_range(
      {kSummaryBegin, kSummaryEnd}, kPageSize, timeout,
      [done = std::move(done)](const Result<EtcdPage>& page) { done(page.and_then(decode_summary)); });
}

void MapStore::restore_map(const MapSummary& current, const wire::MapUpdate& complete, Completion<> done) {
  TWINSTORE_CHECK(complete.is_complete() && complete.revision() > current.revision);
  EtcdTransaction transaction = make_head_transaction(current.revision, current.hash, complete);
  transaction.deletion = make_range_before(complete.revision());
  write_update(std::move(transaction), complete, std::move(done));
}

void MapStore::write_update(EtcdTransaction transaction, const wire::MapUpdate& update, Completion<> done) {
  Result<std::string> value = encode_update(update);
  if (!value) {
    runtime_.post([error = value.error(), done = std::move(done)] { done(tl::unexpected(error)); });
    return;
  }
  const Duration timeout = kRequestTimeout + kTimeoutPerByte * static_cast<int64_t>(value->size());
  transaction.puts.push_back({make_update_key(update.revision()), std::move(*value)});
  auto handle_reply = [this, has_deletion = transaction.deletion.has_value(),
                       done = std::move(done)](const Result<uint64_t>& etcd_revision) {
    if (!etcd_revision) return done(tl::unexpected(etcd_revision.error()));
    // If this fails, etcd's periodic compaction frees the space later.
    if (has_deletion) client_.compact_history(*etcd_revision, [](const Result<>&) {});
    done({});
  };
  client_.commit_transaction(transaction, timeout, lifetime_.bind(std::move(handle_reply)));
}

}  // namespace twinstore
