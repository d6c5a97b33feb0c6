#include "controller/restore_log.h"

#include <algorithm>
#include <list>

#include "cluster/timestamp_samples.h"

namespace twinstore {
namespace {

// Of all restores in the map. One by prefix takes about 150 bytes.
constexpr size_t kMaxHistoryBytes = size_t{128} << 10;
// Above this size, restores that affect only expired outcomes are summarized.
constexpr size_t kTargetHistoryBytes = size_t{16} << 10;

class RestoreLog {
 public:
  explicit RestoreLog(ClusterIdentity cluster) : cluster_(std::move(cluster)) {}

  // Adds the entries that are neither present nor summarized.
  void merge_entries(std::vector<RestoreEntry> entries) {
    // A summary does not cover the entries that are listed with it.
    std::ranges::stable_partition(entries,
                                  [](const RestoreEntry& entry) { return !entry.restore.is_summary(); });
    for (RestoreEntry& entry : entries) {
      const auto known = find_entry(entry.cluster, entry.restore.id());
      const auto summary = find_entry(entry.cluster, "");
      // A cluster's own list is complete, so any other restore in its name was discarded by a rollback.
      entry.is_discarded = entry.cluster == cluster_ && (entry.is_discarded || has_own_entries_);
      if (entry.restore.is_summary()) {
        // Another cluster's summary of this one has no end if it saw an unfinished restore.
        if (!entry.is_discarded || entry.restore.end_version() != UINT64_MAX)
          extend_summary(entry, entry.restore.end_version());
      } else if (known != entries_.end()) {
        const bool precedes_loss =
            known->restore.precedes_accepted_loss() || entry.restore.precedes_accepted_loss();
        if (known->cluster != cluster_ || known->is_discarded || !has_own_entries_)
          update_restore(known->restore, entry.restore);
        known->restore.set_precedes_accepted_loss(precedes_loss);
      } else if (summary == entries_.end() ||
                 entry.restore.begin_version() >= summary->restore.end_version()) {
        entries_.push_back(std::move(entry));
      } else {
        // The summary covers it already, unless they are from different sides of a rollback.
        extend_summary(entry, entry.restore.end_version());
      }
    }
    has_own_entries_ = true;
  }

  Result<> append_entry(RestoreEntry entry) {
    // A range without volumes has no begin_version.
    const auto is_later = [&](const RestoreEntry& other) {
      return other.cluster == cluster_ && !other.is_discarded &&
             !other.range.intersect(entry.range).is_empty() && entry.restore.begin_version() != 0 &&
             other.restore.begin_version() > entry.restore.begin_version();
    };
    if (std::ranges::any_of(entries_, is_later))
      return make_error(ErrorCode::kFailedPrecondition, "a later restore of these keys has begun");
    entries_.push_back(std::move(entry));
    return {};
  }

  Result<> limit_size(Timestamp expiry_timestamp) {
    summarize_entries(kTargetHistoryBytes, [&](const RestoreEntry& entry, Timestamp end_version) {
      return entry.cluster == cluster_ && end_version < expiry_timestamp;
    });
    const auto has_other_source = [&](const RestoreEntry& entry) {
      return entry.cluster == cluster_ && entry.source != cluster_ && !entry.source.id.empty();
    };
    if (std::ranges::none_of(entries_, has_other_source))
      std::erase_if(entries_, [&](const RestoreEntry& entry) { return entry.cluster != cluster_; });
    for (auto entry = entries_.begin(); entry != entries_.end() && count_bytes() > kMaxHistoryBytes;
         ++entry) {
      entry = std::find_if(entry, entries_.end(),
                           [](const RestoreEntry& other) { return has_key_hashes(other.restore); });
      if (entry == entries_.end()) break;
      if (!entry->restore.written_keys().hashes().empty()) entry->restore.clear_written_keys();
      if (!entry->restore.kept_keys().hashes().empty()) entry->restore.clear_kept_keys();
    }
    summarize_entries(kMaxHistoryBytes, [&](const RestoreEntry& entry, Timestamp end_version) {
      return entry.cluster != cluster_ || end_version != UINT64_MAX;
    });
    if (count_bytes() <= kMaxHistoryBytes) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "the descriptions of the unfinished restores exceed the limit of {} bytes; run those "
                      "restores again, or one that covers their keys",
                      kMaxHistoryBytes);
  }

  [[nodiscard]] RestoreList encode_entries() const {
    RestoreList restores;
    for (const RestoreEntry& entry : entries_) restores.Add(encode_restore(entry, cluster_));
    return restores;
  }

 private:
  using Iterator = std::list<RestoreEntry>::iterator;

  static bool has_key_hashes(const v1::Restore& restore) {
    return !restore.written_keys().hashes().empty() || !restore.kept_keys().hashes().empty();
  }

  // `listed` is the same restore as `known`, from an earlier or later list.
  static void update_restore(v1::Restore& known, const v1::Restore& listed) {
    // A concurrent restore of other keys may be recorded later, with a lower begin_version.
    const Timestamp previous = std::max(known.previous_begin_version(), listed.previous_begin_version());
    const bool is_later = (known.end_version() == 0 && listed.end_version() != 0) ||
                          (known.lacks_outcomes() && !listed.lacks_outcomes());
    if (is_later) known = listed;
    if (previous != 0) known.set_previous_begin_version(previous);
  }

  // A summary has an empty id.
  Iterator find_entry(const ClusterIdentity& cluster, std::string_view id) {
    return std::ranges::find_if(entries_, [&](const RestoreEntry& entry) {
      return entry.restore.id() == id && entry.cluster == cluster;
    });
  }

  [[nodiscard]] size_t count_bytes() const {
    size_t bytes = 0;
    for (const RestoreEntry& entry : entries_) bytes += encode_restore(entry, cluster_).ByteSizeLong();
    return bytes;
  }

  // An unfinished restore ends with a later one that covers its keys. UINT64_MAX if there is none.
  [[nodiscard]] Timestamp get_end_version(Iterator entry) {
    const auto last = std::find_if(entry, entries_.end(),
                                   [&](const RestoreEntry& later) { return later.ends_restore(*entry); });
    return last == entries_.end() ? UINT64_MAX : last->restore.end_version();
  }

  void extend_summary(const RestoreEntry& entry, Timestamp end_version) {
    auto summary = find_entry(entry.cluster, "");
    if (summary == entries_.end()) {
      summary = entries_.insert(entries_.begin(), {.cluster = entry.cluster, .range = entry.range});
      summary->restore.set_is_summary(true);
      summary->restore.set_begin_version(UINT64_MAX);
    }
    KeyRange& range = summary->range;
    range = {std::min(range.start, entry.range.start), std::max(range.end, entry.range.end)};
    v1::Restore& restore = summary->restore;
    restore.set_start_key(range.start);
    // The end of a prefix's range is not valid UTF-8.
    restore.set_end_key(range.end.ends_with('\xff') ? "" : range.end);
    restore.set_begin_version(std::min(restore.begin_version(), entry.restore.begin_version()));
    restore.set_end_version(std::max(restore.end_version(), end_version));
  }

  // The rollback ended an unfinished one before the next restore, which added it to the list.
  [[nodiscard]] Timestamp get_discarded_end_version(Iterator entry) {
    if (entry->restore.end_version() != 0) return entry->restore.end_version();
    const auto next = std::find_if(entry, entries_.end(), [&](const RestoreEntry& later) {
      return later.cluster == cluster_ && !later.is_discarded &&
             later.restore.begin_version() > entry->restore.begin_version();
    });
    return next == entries_.end() ? UINT64_MAX : next->restore.begin_version();
  }

  // Summarizes the oldest entries that `is_eligible` accepts, until the size is at most `max_bytes`.
  void summarize_entries(size_t max_bytes, const auto& is_eligible) {
    size_t bytes = count_bytes();
    for (auto entry = entries_.begin(); entry != entries_.end() && bytes > max_bytes;) {
      const Timestamp end_version =
          entry->is_discarded ? get_discarded_end_version(entry) : get_end_version(entry);
      if (entry->restore.is_summary() || !is_eligible(*entry, end_version)) {
        ++entry;
        continue;
      }
      extend_summary(*entry, end_version);
      bytes -= encode_restore(*entry, cluster_).ByteSizeLong();
      entry = entries_.erase(entry);
      // The summaries may have grown.
      if (bytes <= max_bytes) bytes = count_bytes();
    }
  }

  const ClusterIdentity cluster_;
  std::list<RestoreEntry> entries_;
  // The cluster's own list, which is merged first, is in `entries_`.
  bool has_own_entries_ = false;
};

}  // namespace

Result<> record_restore(wire::ClusterSettings& settings, v1::Restore restore) {
  const ClusterIdentity cluster = get_cluster_identity(settings);
  const ClusterIdentity source = get_source_cluster(restore, cluster);
  RestoreLog log(cluster);
  log.merge_entries(decode_all_restores(settings.restores(), cluster));
  std::vector<RestoreEntry> source_entries = decode_all_restores(restore.source_restores(), source);
  restore.set_source_begin_version(find_latest_begin_version(source_entries, source));
  log.merge_entries(std::move(source_entries));
  restore.clear_source_restores();
  return log
      .append_entry(
          {.restore = restore, .cluster = cluster, .source = source, .range = KeyRange::from_bounds(restore)})
      .and_then([&] { return log.limit_size(get_expiry_timestamp(settings)); })
      .map([&] { *settings.mutable_restores() = log.encode_entries(); });
}

void record_accepted_loss(wire::ClusterSettings& settings) {
  for (v1::Restore& restore : *settings.mutable_restores()) {
    if (restore.cluster_id().empty()) restore.set_precedes_accepted_loss(true);
  }
}

}  // namespace twinstore
